"""Remembers the digests of a dataset's files at this site, so that a survey reads only those that have changed.

It is only a cache: whatever goes wrong with it, the files are read again.
"""

import contextlib
import os
import threading
from collections.abc import Collection
from pathlib import Path

import msgspec

from towline.host.disk import replace_file
from towline.store.server.checked_batches import framed, read_batches

Stamp = tuple[int, int, int, int]


class Hashed(msgspec.Struct, array_like=True, gc=False):
    stamp: Stamp | None  # None: nothing could show that the file is still the same
    pieces: bytes  # their raw digests, end to end


def stamp_of(status: os.stat_result) -> Stamp:
    """Without the device, whose number may change when the host restarts."""
    return status.st_ino, status.st_size, status.st_mtime_ns % 2**64, status.st_ctime_ns % 2**64


class KnownHashes:
    """Its calls block."""

    def __init__(self, path: Path) -> None:
        self._path, self._size_bytes, self._saved = path, 0, 0
        self.files: dict[bytes, Hashed] = {}  # by path
        self._saving = threading.Lock()  # several surveys may share it
        with contextlib.suppress(OSError, msgspec.DecodeError), open(path, "rb") as file:
            for data in read_batches(file):
                self.files |= (files := msgspec.msgpack.decode(data, type=dict[bytes, Hashed]))
                self._size_bytes, self._saved = file.tell(), self._saved + len(files)

    def add(self, files: dict[bytes, Hashed]) -> None:
        with self._saving, contextlib.suppress(OSError):
            self.files |= files
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with open(self._path, "ab") as file:
                file.truncate(self._size_bytes)
                file.write(batch := framed(msgspec.msgpack.encode(files)))
            self._size_bytes, self._saved = self._size_bytes + len(batch), self._saved + len(files)

    def keep_only(self, paths: Collection[bytes]) -> None:
        """Does so once most of what has been saved is out of date."""
        with self._saving, contextlib.suppress(OSError):
            if self._saved > 2 * len(paths):
                self.files = {path: self.files[path] for path in paths if path in self.files}
                replace_file(self._path, batch := framed(msgspec.msgpack.encode(self.files)))
                self._size_bytes, self._saved = len(batch), len(self.files)
