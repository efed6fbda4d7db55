"""A store server's disk: its real SQLite index, kept in memory, and blobs that a power loss can take."""

import errno
import sqlite3
from collections.abc import Callable, Iterable
from types import SimpleNamespace

from tests.simulation.kernel import Kernel
from towline.protocol.base import Digest
from towline.store.api import Data
from towline.store.pack import place_in_name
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
        self._blobs: dict[str, bytes | bytearray] = {}  # with the packs
        self._directories: dict[str, None] = {}
        self._unsynced_packs: dict[str, None] = {}
        self._unsettled: dict[str, None] = {}
        self._seen_changes = 0
        self.chunks = {}

    def lose_power(self) -> None:
        for name in self._unsettled:
            if self._kernel.chance(0.5):
                self.delete(name)
        for name in [name for name in self._unsynced_packs if name in self._blobs]:
            self._blobs[name], self._seen_changes = bytes(len(self._blobs[name])), -1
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
        for (blob,) in self.database.execute("SELECT blob FROM chunks WHERE digest = ?", (digest,)).fetchall():
            if blob and (place := place_in_name(blob)) and isinstance(pack := self._blobs.get(place.pack), bytearray):
                pack[place.offset : place.offset + place.size] = bytes(place.size)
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
            if len(data := self._contents(blob) if blob else data) == size and (any(data) or not size):
                self.chunks[digest] = None
                self._archive[digest] = data
        if deleted := before.keys() - self.chunks.keys():
            self._on_deleted(deleted)

    def _contents(self, name: str) -> bytes:
        if place := place_in_name(name):
            return bytes(self._blobs.get(place.pack, b"")[place.offset : place.offset + place.size])
        return bytes(self._blobs.get(name, b""))

    def spared(self) -> set[Digest]:
        """The chunks that were here when the server first heard of a manifest that no site has."""
        if not self.chunks:
            return set()
        highest = "SELECT max(value) FROM checked_facts WHERE key LIKE 'missed/%'"
        return {row[0] for row in self.database.execute(f"SELECT digest FROM chunks WHERE rowid <= ({highest})")}

    def leftovers(self) -> list[str]:
        """Packs in which the index has no chunk."""
        if not self._blobs:  # a wiped disk has no index until its server starts
            return []
        used = {
            blob.partition("@")[0] for (blob,) in self.database.execute("SELECT blob FROM chunks WHERE blob NOT NULL")
        }
        return [name for name in self._blobs if name.endswith(".pack") and name not in used]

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
            self._unsettled.pop(name.partition("@")[0], None)

    def read(self, name: str, *, cached: bool = True) -> bytes:
        if self._unreadable and self._kernel.chance(self.failing_share):
            raise OSError(errno.EIO, "Input/output error")
        if name.partition("@")[0] not in self._blobs:
            raise FileNotFoundError(errno.ENOENT, name)
        return self._contents(name)

    def stamp(self, name: str) -> str:
        return str(len(self.read(name.partition("@")[0])))

    def delete(self, name: str) -> None:
        self._blobs.pop(name, None)
        self._seen_changes = -1

    def listing(self) -> dict[str, tuple[int, str]]:
        is_readable = not self._unreadable
        empty = {name: (0, "") for name in self._directories if not self.list_directory(name)}
        return empty | {name: (len(data), str(len(data)) * is_readable) for name, data in self._blobs.items()}

    def adopt(self, names: Iterable[str]) -> None:
        for name in names:
            self.settle([name])
            self.sync_pack(name)

    # As the files of packs

    @property
    def pack_files(self) -> "Disk":
        return self

    def make_directory(self, name: str) -> None:
        self._directories[name] = None

    def list_directory(self, name: str) -> list[str]:
        return [each for each in self._blobs if each.startswith(f"{name}/")]

    def remove_if_empty(self, directory: str) -> None:
        if not self.list_directory(directory):
            self._directories.pop(directory, None)

    def create_pack(self, name: str) -> bytearray:
        if name.partition("/")[0] not in self._directories:
            raise FileNotFoundError(errno.ENOENT, name)
        assert name not in self._blobs, "a pack is written once"
        self._blobs[name] = data = bytearray()
        self._unsettled[name] = self._unsynced_packs[name] = None
        return data

    def sync_pack(self, name: str) -> None:
        self._unsynced_packs.pop(name, None)

    def open_pack(self, name: str) -> tuple[int, str]:
        return len(self.read(name)), self.stamp(name)

    def read_part(self, name: str, offset: int, size_bytes: int) -> bytes:
        return self.read(name)[offset : offset + size_bytes]

    def free_bytes(self) -> int:
        return 0 if self._kernel.now_s < self.full_until_s else 1 << 40


_STATUS = SimpleNamespace(st_ino=1)


def connect(disk: Disk) -> sqlite3.Connection:
    return disk.database
