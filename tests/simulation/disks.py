"""A store server's disk: its real SQLite index, kept in memory, and blobs that a power loss can take."""

import errno
import random
import sqlite3
from collections.abc import Callable, Iterable, Sequence
from types import SimpleNamespace
from typing import Any, cast

from tests.simulation.breach import Breach
from tests.simulation.kernel import Kernel
from towline.protocol.base import Digest
from towline.store.api import Data
from towline.store.pack import place_in_name, to_pages
from towline.store.pool import LEAST_POOLED_BYTES
from towline.store.server.blobs import blob_name


def flip_a_bit(data: bytes, draw: random.Random) -> bytes:
    flipped = bytearray(data or b"\0")
    flipped[draw.randrange(len(flipped))] ^= 1 << draw.randrange(8)
    return bytes(flipped)


class Archive(dict[Digest, bytes]):
    """Every chunk that any disk has ever held."""

    def __init__(self, kernel: Kernel) -> None:
        self._kernel, self.first_written_s = kernel, dict[Digest, float]()

    def add(self, digest: Digest, data: Data) -> None:
        if digest not in self:
            self[digest], self.first_written_s[digest] = bytes(data), self._kernel.now_s


class Disk:
    """Implements `Blobs`, and is the path of the index as well."""

    inline_below_bytes = 512
    checks_itself = False
    least_packed_bytes, full_pack_bytes = 600, 2000

    def __init__(self, kernel: Kernel, archive: Archive, on_deleted: Callable[[set[Digest]], None]) -> None:
        self._kernel, self._archive, self._on_deleted = kernel, archive, on_deleted
        self.parent = self
        self.full_until_s = self.failing_until_s = 0.0
        self.failing_share = 1.0  # of the reads of blobs and of the index, until then
        self.fails_index = False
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

    def fails_a_read(self) -> bool:
        return self._unreadable and self._kernel.chance(self.failing_share)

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
                self._archive.add(digest, data)
        if deleted := before.keys() - self.chunks.keys():
            self._on_deleted(deleted)

    def _contents(self, name: str) -> memoryview:
        """A pack cannot grow while this view of it lasts."""
        if place := place_in_name(name):
            return memoryview(self._blobs.get(place.pack, b""))[place.offset : place.offset + place.size]
        return memoryview(self._blobs.get(name, b""))

    def spared(self, root: Digest) -> set[Digest]:
        """The chunks that were here when the server first heard that no site has a manifest of that root."""
        if not self.chunks:
            return set()
        query = "SELECT digest FROM chunks WHERE rowid <= (SELECT value FROM checked_facts WHERE key = ?)"
        return {row[0] for row in self.database.execute(query, [f"missed/{root}"])}

    def has_file(self, digest: Digest) -> bool:
        """The index keeps the others, and those are hashed at every look."""
        return bool(
            self.database.execute("SELECT 1 FROM chunks WHERE digest = ? AND blob NOT NULL", [digest]).fetchall()
        )

    def has_mirror(self) -> bool:
        """Of a lone coordinator's records."""
        has_table = self.database.execute("SELECT 1 FROM sqlite_master WHERE name = 'records'").fetchall()
        return bool(has_table and self.database.execute("SELECT 1 FROM records").fetchall())

    def copy_mirror(self) -> dict[str, list[Any]]:
        return {table: self.database.execute(f"SELECT * FROM {table}").fetchall() for table in ("records", "marks")}

    def put_back_mirror(self, older: dict[str, list[Any]]) -> None:
        for table, rows in older.items():
            self.database.execute(f"DELETE FROM {table}")
            for row in rows:
                self.database.execute(f"INSERT INTO {table} VALUES ({', '.join('?' * len(row))})", row)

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

    def __str__(self) -> str:
        return "its index"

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
        if self.fails_a_read():
            raise OSError(errno.EIO, "Input/output error")
        if name.partition("@")[0] not in self._blobs:
            raise FileNotFoundError(errno.ENOENT, name)
        return bytes(self._contents(name))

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

    def create_pack(self, name: str) -> "PackFile":
        return PackFile(self, name)

    def add_pack(self, name: str) -> bytearray:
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

    def read_part(self, name: str, offset: int, size_bytes: int, *, cached: bool = False) -> bytes:
        return self.read(name)[offset : offset + size_bytes]

    def hollow_out(self, name: str, ranges: Sequence[tuple[int, int]]) -> int:
        self._blobs[name] = pack = bytearray(self.read(name))
        for start, end in ranges:
            pack[start:end] = bytes(end - start)
        self._seen_changes = -1
        return len(pack) - sum(end - start for start, end in ranges)

    def free_bytes(self) -> int:
        return 0 if self._kernel.now_s < self.full_until_s else 1 << 40


class PackFile:
    """It goes on writing to its file after that has been deleted, as an open descriptor does."""

    def __init__(self, disk: Disk, name: str) -> None:
        self._disk, self._name = disk, name
        self._data = self._disk.add_pack(self._name)

    def write(self, offset: int, pieces: Sequence[Data]) -> None:
        if not self._disk.free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")
        padded = (bytes(each).ljust(to_pages(len(each)) * (len(each) >= LEAST_POOLED_BYTES), b"\0") for each in pieces)
        data = b"".join(padded)  # as `lay_out` has placed them
        self._data.extend(bytes(max(0, offset - len(self._data))))
        self._data[offset : offset + len(data)] = data

    def finish(self, offset: int, ending: bytes) -> None:
        self.write(offset, [ending])
        self._disk.sync_pack(self._name)

    def close(self) -> None:
        pass


_STATUS = SimpleNamespace(st_ino=1)
_PAGES_OF_INDEX = 20


class _Connection:
    """While the disk fails, so do statements, and as in SQLite a failed read is reported as corruption."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self._database = disk, disk.database

    def __getattr__(self, name: str) -> object:
        if name.startswith("execute") and self._disk.fails_index and self._disk.fails_a_read():
            error = sqlite3.DatabaseError("database disk image is malformed")
            error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
            raise error
        return getattr(self._database, name)

    def __enter__(self) -> object:
        return self._database.__enter__()

    def __exit__(self, *error: Any) -> object:
        return self._database.__exit__(*error)

    def close(self) -> None:
        """The database lives as long as the disk."""

    interrupt = close

    def set_progress_handler(self, *_: object) -> None:
        """All connections are one here, and no query takes any time."""


def connect(disk: Disk) -> sqlite3.Connection:
    return cast(sqlite3.Connection, _Connection(disk))


def read_whole(disk: Disk) -> None:
    if disk.fails_index and any(disk.fails_a_read() for _ in range(_PAGES_OF_INDEX)):
        raise OSError(errno.EIO, "Input/output error")


def move_aside(disk: Disk) -> None:
    """No fault here harms the structure of an index."""
    raise Breach("a sound index was set aside as damaged")
