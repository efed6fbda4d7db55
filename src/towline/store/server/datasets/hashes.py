"""Remembers the digests of a dataset's files at this site, so that a survey reads only those that have changed.

It is only a cache, in a file of batches that each have their length and their hash. Whatever goes wrong with it, the
files are read again.
"""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.host.disk import replace_file

_VERSION = b"dataset hashes 1"  # part of each batch's hash, so another release's batches are passed over
_LENGTH_BYTES, _HASH_BYTES = 8, 16

Stamp = tuple[int, int, int, int]


class Hashed(msgspec.Struct, array_like=True, gc=False):
    stamp: Stamp | None  # None: nothing could show that the file is still the same
    pieces: bytes  # their raw digests, end to end


def stamp_of(status: os.stat_result) -> Stamp:
    """Without the device, whose number may change when the host restarts."""
    return status.st_ino, status.st_size, status.st_mtime_ns % 2**64, status.st_ctime_ns % 2**64


def _batch(files: dict[bytes, Hashed]) -> bytes:
    data = msgspec.msgpack.encode(files)
    return len(data).to_bytes(_LENGTH_BYTES) + blake3(_VERSION).update(data).digest(_HASH_BYTES) + data


class KnownHashes:
    """Its calls block."""

    def __init__(self, path: Path) -> None:
        self._path, self._size_bytes, self._saved = path, 0, 0
        self.files: dict[bytes, Hashed] = {}  # by path
        with contextlib.suppress(OSError), open(path, "rb") as file:
            most_bytes = os.fstat(file.fileno()).st_size
            while 0 < (length := int.from_bytes(file.read(_LENGTH_BYTES))) < most_bytes:
                if file.read(_HASH_BYTES) != blake3(_VERSION).update(data := file.read(length)).digest(_HASH_BYTES):
                    break
                self.files |= (files := msgspec.msgpack.decode(data, type=dict[bytes, Hashed]))
                self._size_bytes, self._saved = file.tell(), self._saved + len(files)

    def add(self, files: dict[bytes, Hashed]) -> None:
        self.files |= files
        with contextlib.suppress(OSError):
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with open(self._path, "ab") as file:
                file.truncate(self._size_bytes)
                file.write(batch := _batch(files))
            self._size_bytes, self._saved = self._size_bytes + len(batch), self._saved + len(files)

    def keep_only(self, paths: Collection[bytes]) -> None:
        """Does so once most of what has been saved is out of date."""
        if self._saved > 2 * len(paths):
            self.files = {path: self.files[path] for path in paths if path in self.files}
            with contextlib.suppress(OSError):
                replace_file(self._path, batch := _batch(self.files))
                self._size_bytes, self._saved = len(batch), len(self.files)
