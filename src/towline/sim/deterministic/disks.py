"""A store server's disk: its real SQLite index, kept in memory, and blobs that a power loss can take."""

import errno
import sqlite3
from collections.abc import Callable, Iterable
from types import SimpleNamespace

from towline.protocol.base import Digest
from towline.sim.deterministic.kernel import Kernel
from towline.store.api import Data
from towline.store.server.blobs import blob_name


class Disk:
    """Implements `Blobs`, and is the path of the index as well."""

    inline_below_bytes = 512
    checks_itself = False

    def __init__(self, kernel: Kernel, archive: dict[Digest, bytes], on_deleted: Callable[[set[Digest]], None]) -> None:
        self._kernel, self._archive, self._on_deleted = kernel, archive, on_deleted
        self.parent = self
        self.full_until_s = self.failing_until_s = 0.0
        self.failing_share = 1.0  # of the reads of blobs, until then
        self.chunks: dict[Digest, None] = {}  # those that are indexed and whole, as the checker sees them
        self.wipe()

    def wipe(self) -> None:
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self._blobs: dict[str, bytes] = {}
        self._unsettled: dict[str, None] = {}
        self._seen_changes = 0
        self.chunks = {}

    def lose_power(self) -> None:
        for name in self._unsettled:
            if self._kernel.chance(0.5):
                self.delete(name)
        self.audit()

    @property
    def _unreadable(self) -> bool:
        return self._kernel.now_s < self.failing_until_s

    def damage(self, digest: Digest, *, silently: bool = False) -> None:
        """Silent damage keeps the size, so only reading the chunk shows it."""
        sql = "UPDATE chunks SET data = zeroblob(iif(?, size, size + 1)) WHERE digest = ? AND blob IS NULL"
        self.database.execute(sql, (silently, digest))
        for name in [name for name in self._blobs if name.startswith(digest)]:
            self._blobs[name] = bytes(len(self._blobs[name]) if silently else 1)
        self.chunks.pop(digest, None)

    def damage_facts(self) -> None:
        """Such as the highest term that it has seen. The server reads them when it next starts."""
        if self.database.execute("PRAGMA user_version").fetchone()[0]:
            self.database.execute("UPDATE checked_facts SET value = value + 1000 WHERE typeof(value) = 'integer'")

    def audit(self) -> None:
        if self.database.total_changes == self._seen_changes:
            return
        self._seen_changes, before, self.chunks = self.database.total_changes, self.chunks, {}
        for digest, size, blob, data in self.database.execute("SELECT digest, size, blob, data FROM chunks"):
            if len(data := self._blobs.get(blob, b"") if blob else data) == size and (any(data) or not size):
                self.chunks[digest] = None
                self._archive[digest] = data
        if deleted := before.keys() - self.chunks.keys():
            self._on_deleted(deleted)

    # As a path

    def __truediv__(self, name: str) -> "Disk":
        return self

    def stat(self) -> object:
        return _STATUS

    def with_suffix(self, suffix: str) -> object:
        return SimpleNamespace(exists=lambda: False)

    # As blobs

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        if not self.free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")
        name = blob_name(digest)
        self._blobs[name], self._unsettled[name] = bytes(data), None
        return name, self.stamp(name)

    def settle(self, names: Iterable[str]) -> None:
        for name in names:
            self._unsettled.pop(name, None)

    def read(self, name: str, *, cached: bool = True) -> bytes:
        if self._unreadable and self._kernel.chance(self.failing_share):
            raise OSError(errno.EIO, "Input/output error")
        if name not in self._blobs:
            raise FileNotFoundError(errno.ENOENT, name)
        return self._blobs[name]

    def stamp(self, name: str) -> str:
        return str(len(self.read(name)))

    def delete(self, name: str) -> None:
        self._blobs.pop(name, None)
        self._seen_changes = -1

    def listing(self) -> dict[str, tuple[int, str]]:
        is_readable = not self._unreadable
        return {name: (len(data), str(len(data)) * is_readable) for name, data in self._blobs.items()}

    def adopt(self, names: Iterable[str]) -> None:
        self.settle(names)

    def free_bytes(self) -> int:
        return 0 if self._kernel.now_s < self.full_until_s else 1 << 40


_STATUS = SimpleNamespace(st_ino=1)


def connect(disk: Disk) -> sqlite3.Connection:
    return disk.database
