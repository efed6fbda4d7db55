"""A pack: one file with many chunks. A node writes it to its site's shared file system, or a server as it copies.

    chunk ... chunk | table | zeros | table's length (8 bytes) | table's BLAKE3 (32 bytes) | MAGIC

Each chunk is an ordinary one, with its own hash for a name. A large one starts at a page boundary, and the file ends at
one, so that both are moved past the page cache. The table alone is enough to index the pack again.

1. A server makes a directory with a random name for one cut and one node. The node only creates files in it.
2. A file is written once. After any error it is left alone, and its chunks go through the servers.
3. A pack exists once it is handed over: its writers have ended, and it is synced and closed.
4. Handed over is not verified. A server hashes a chunk before anything relies on it.
"""

import contextlib
import errno
import mmap
import os
import re
import threading
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Annotated, NamedTuple, Protocol

import msgspec
from blake3 import blake3

from towline.protocol.base import Digest, Versioned
from towline.protocol.store import Hold
from towline.protocol.versions import check_version
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.pool import LEAST_POOLED_BYTES, borrow, whole_pages
from towline.store.spent import Timed

PACK_VERSION = 1
MAX_PACK_BYTES = 1 << 30
MAX_PACK_CHUNKS = 1 << 16
_MAGIC = b"towpack\n"
_FOOTER_BYTES = 8 + 32 + len(_MAGIC)

DIRECTORY = r"p-([0-9]+)\.([0-9]+)\.([0-9]+)-[0-9a-f]+"  # a job, an epoch and a cut, and then a random part
PACK_NAME = rf"{DIRECTORY}/[0-9]+\.pack"
_PLACE = re.compile(rf"(?P<pack>{PACK_NAME})@(?P<offset>[0-9]{{1,12}})\+(?P<size>[0-9]{{1,7}}):(?P<of>[0-9a-f]{{64}})")

_Entry = tuple[
    Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)],
    Annotated[int, msgspec.Meta(ge=0, le=2 * MAX_PACK_BYTES)],
    Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNK_BYTES)],
]


class _Table(Versioned):
    chunks: list[_Entry]  # digest, offset and size


class Place(NamedTuple):
    """Where a chunk lies. As text, it is the name of the chunk's blob."""

    pack: str
    offset: int
    size: int
    digest: Digest

    def __str__(self) -> str:
        return f"{self.pack}@{self.offset}+{self.size}:{self.digest}"


def place_in_name(blob: str) -> Place | None:
    if "@" in blob and (match := _PLACE.fullmatch(blob)) and int(match["size"]) <= MAX_CHUNK_BYTES:
        return Place(match["pack"], int(match["offset"]), int(match["size"]), match["of"])
    return None


def hold_of(name: str) -> Hold | None:
    """Of a directory of packs, or a file in one."""
    match = re.fullmatch(DIRECTORY, name.partition("/")[0])
    return Hold(match[1], int(match[2]), int(match[3])) if match else None


def to_pages(size_bytes: int) -> int:
    return -(-size_bytes // mmap.PAGESIZE) * mmap.PAGESIZE


def most_bytes_for(sizes: Collection[int]) -> int:
    """What these chunks can add to a pack, with their padding and their share of its table."""
    return sum(sizes) + sum(mmap.PAGESIZE if size >= LEAST_POOLED_BYTES else 64 for size in sizes) + 4 * mmap.PAGESIZE


def lay_out(pack: str, offset: int, chunks: dict[Digest, Data]) -> tuple[list[Place], int]:
    """The large chunks each begin a page, and the small ones follow them end to end. Also returns the next offset."""
    places = []
    for digest, data in sorted(chunks.items(), key=lambda item: len(item[1]) < LEAST_POOLED_BYTES):
        places.append(Place(pack, offset, len(data), digest))
        offset += to_pages(len(data)) if len(data) >= LEAST_POOLED_BYTES else len(data)
    return places, to_pages(offset)


def encode_ending(places: Sequence[Place]) -> tuple[bytes, bytes]:
    """What follows the chunks, and the table's hash."""
    entries = [(bytes.fromhex(place.digest), place.offset, place.size) for place in places]
    table = msgspec.msgpack.encode(_Table(PACK_VERSION, entries))
    checksum = blake3(table).digest()
    padded = table.ljust(to_pages(len(table) + _FOOTER_BYTES) - _FOOTER_BYTES, b"\0")
    return padded + len(table).to_bytes(8, "little") + checksum + _MAGIC, checksum


def read_table(pack: str, size_bytes: int, read: Callable[[int, int], Data]) -> tuple[list[Place], bytes]:
    """Also returns the table's hash. `read` takes an offset and a size. `invalid`: the file has no whole table."""
    footer = bytes(read(size_bytes - _FOOTER_BYTES, _FOOTER_BYTES)) if size_bytes >= _FOOTER_BYTES else b""
    table_bytes, checksum = int.from_bytes(footer[:8], "little"), footer[8:40]
    start = size_bytes - to_pages(table_bytes + _FOOTER_BYTES)
    if footer[40:] != _MAGIC or start < 0 or table_bytes > MAX_CHUNK_BYTES:
        raise StoreError(f"{pack} does not end in a table", "invalid")
    if blake3(data := read(start, table_bytes)).digest() != checksum:
        raise StoreError(f"the table of {pack} is damaged", "invalid")
    try:
        version = msgspec.msgpack.decode(data, type=Versioned).version
        check_version(pack, version, PACK_VERSION, error=lambda text: StoreError(text, "newer"))
        entries = msgspec.msgpack.decode(data, type=_Table).chunks
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"the table of {pack} is invalid: {error}", "invalid") from None
    if any(offset + size > start for _, offset, size in entries):
        raise StoreError(f"the table of {pack} names more than the file holds", "invalid")
    return [Place(pack, offset, size, digest.hex()) for digest, offset, size in entries], checksum


def _open(path: Path | str, flags: int, *, direct: bool) -> int:
    """Past the page cache, if the file system allows that."""
    try:
        return os.open(path, flags | (os.O_DIRECT if direct else 0), 0o600)
    except OSError as error:
        if error.errno != errno.EINVAL or not direct:
            raise
    return os.open(path, flags & ~os.O_EXCL, 0o600)  # the refused call has created the file


def read_range(path: Path | str, offset: int, size_bytes: int, flags: int = 0, *, cached: bool = True) -> Data:
    """Blocks. Returns fewer bytes if the file is shorter."""
    direct = size_bytes >= LEAST_POOLED_BYTES and not offset % mmap.PAGESIZE
    fd = _open(path, os.O_RDONLY | flags, direct=direct)
    try:
        if not cached and not direct:
            os.posix_fadvise(
                fd, offset - offset % mmap.PAGESIZE, size_bytes + 2 * mmap.PAGESIZE, os.POSIX_FADV_DONTNEED
            )
        view = borrow(to_pages(size_bytes) if direct else size_bytes)
        return view[: min(os.preadv(fd, [view], offset), size_bytes)]
    finally:
        os.close(fd)


def is_shared(directory: Path) -> bool:
    """Blocks. Whether this host has such a directory. Only creating a file in a new one shows that it is the same."""
    return os.access(directory, os.W_OK | os.X_OK)


class PackFile:
    """A pack that is being written. Every call blocks, and fails with OSError. Writes may overlap."""

    def __init__(self, path: Path) -> None:
        self._file = open(_open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, direct=True), "wb", buffering=0)  # noqa: SIM115
        self._file.truncate(MAX_PACK_BYTES)  # direct writes that lengthen a file must take turns

    def write(self, offset: int, pieces: Sequence[Data]) -> None:
        """As `lay_out` has placed them."""
        views = [whole_pages([piece]) for piece in pieces if len(piece) >= LEAST_POOLED_BYTES]
        if small := [piece for piece in pieces if 0 < len(piece) < LEAST_POOLED_BYTES]:
            views.append(whole_pages(small))
        if views and os.pwritev(self._file.fileno(), views, offset) != sum(map(len, views)):
            raise OSError(errno.ENOSPC, "a write came up short")

    def finish(self, offset: int, ending: bytes) -> None:
        with self._file:
            self._file.truncate(offset + len(ending))
            self.write(offset, [ending])
            os.fsync(self._file.fileno())

    def close(self) -> None:
        self._file.close()


class OpenPack(Protocol):
    """As `PackFile`."""

    def write(self, offset: int, pieces: Sequence[Data]) -> None: ...

    def finish(self, offset: int, ending: bytes) -> None: ...

    def close(self) -> None: ...


class GrowingPack:
    """A pack that many fetches write to, each from its own thread. Every call blocks."""

    def __init__(self, name: str, create: Callable[[], OpenPack]) -> None:
        self._name, self._create = name, create
        self._lock = threading.Lock()
        self._file: OpenPack | None = None
        self._end = 0
        self.places: list[Place] = []
        self.failure: OSError | None = None

    def write(self, chunks: dict[Digest, Data]) -> None:
        """The caller has checked the hashes. An error is raised only by `finish`, since it spoils the whole pack."""
        try:
            with self._lock:
                if self.failure or not chunks:
                    return
                self._file, offset = self._file or self._create(), self._end
                places, self._end = lay_out(self._name, offset, chunks)
            with Timed("disk write"):
                self._file.write(offset, [chunks[place.digest] for place in places])
            with self._lock:  # only now, so that the table never names a chunk that is not in the file
                self.places += places
        except OSError as error:
            self.failure = error

    def finish(self) -> bytes:
        """Adds the table, syncs and closes. Returns the table's hash."""
        ending, table_hash = encode_ending(self.places)
        if self._file:
            with contextlib.closing(self._file), Timed("disk sync"):
                if not self.failure:
                    self._file.finish(self._end, ending)
        if self.failure:
            raise self.failure
        return table_hash
