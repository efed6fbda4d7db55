"""Keeps the pieces that came from other sites, each in a file under its digest. Those longest unused go first.

They lie beside the store and not in it, since a collection would take them for garbage. The cache gives way as the
store grows: it never holds more than half of the room that the store has left.
"""

import contextlib
import os
import shutil
import threading
from collections import OrderedDict
from collections.abc import Callable
from pathlib import Path

from towline.protocol.base import Digest
from towline.store.api import Data, digest_of

_MOST_PIECES = 1_000_000
_BLOCK_BYTES = 4096


def _on_disk(size_bytes: int) -> int:
    return -(-size_bytes // _BLOCK_BYTES) * _BLOCK_BYTES


class PieceCache:
    """Its calls block, and may come from several threads. Nothing is synced, since every read checks the hash."""

    def __init__(self, path: Path, unused_quota_bytes: Callable[[], float]) -> None:
        self._path, self._unused_quota_bytes = path, unused_quota_bytes
        self._sizes: OrderedDict[Digest, int] = OrderedDict()
        self._lock = threading.Lock()
        self.size_bytes = 0

    def load(self) -> None:
        """Takes in what an earlier run has left."""
        found = []
        for directory, _, names in os.walk(self._path):
            for name in names:
                with contextlib.suppress(OSError):
                    status = os.stat(os.path.join(directory, name))
                    found.append((status.st_mtime, name, status.st_size))
        for _, name, size_bytes in sorted(found):
            self._note_used(name, size_bytes)

    def get(self, digest: Digest) -> bytes | None:
        with contextlib.suppress(OSError):
            if digest_of(data := self._file(digest).read_bytes()) == digest:
                self._note_used(digest, len(data))
                return data
        return None

    def put(self, digest: Digest, data: Data) -> None:
        with contextlib.suppress(OSError):
            self._file(digest).parent.mkdir(0o700, parents=True, exist_ok=True)
            if self.make_room(len(data)):
                try:
                    self._file(digest).write_bytes(data)
                finally:
                    self._note_used(digest, len(data))

    def make_room(self, for_bytes: int = 0) -> bool:
        """Returns whether that much more fits."""
        try:
            most_bytes = min(shutil.disk_usage(self._path).free + self.size_bytes, self._unused_quota_bytes()) / 2
        except OSError:
            most_bytes = 0
        while self.size_bytes + for_bytes > most_bytes or len(self._sizes) >= _MOST_PIECES:
            with self._lock:
                if not self._sizes:
                    return False
                digest, size_bytes = self._sizes.popitem(last=False)
                self.size_bytes -= size_bytes
            with contextlib.suppress(OSError):
                self._file(digest).unlink()
        return True

    def _file(self, digest: Digest) -> Path:
        return self._path / digest[:2] / digest

    def _note_used(self, digest: Digest, size_bytes: int) -> None:
        with self._lock:
            self.size_bytes += _on_disk(size_bytes) - self._sizes.pop(digest, 0)
            self._sizes[digest] = _on_disk(size_bytes)
