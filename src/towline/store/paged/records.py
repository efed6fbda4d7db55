"""The stored form of one inode, and of a page of them.

A page is a MessagePack list, compressed with zlib. A record names its parents by their ids, so renaming a directory
changes no record below it. A file's pieces are in order, do not overlap, and end within its size.
"""

import re
import stat
import zlib
from collections.abc import Iterable, Sequence
from typing import Annotated, TypeVar

import msgspec

from towline.store.api import invalid
from towline.store.tree import MAX_NAME_BYTES, Directory, Entry, Extent, File, HardLink, Symlink, fault_in_extents

NO_WRITER = -1
_MOST_PAGE_BYTES = 1 << 30
_NAME = re.compile(rb"(?!\.\.?\Z)[^/\0]{1,%d}" % MAX_NAME_BYTES)
_KINDS = (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK, stat.S_IFIFO)

_T = TypeVar("_T")
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_Time = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]


class Piece(Extent, frozen=True, gc=False):
    """With an empty `chunk`, only the writer knows where the bytes are, and its `Share` says so."""

    chunk_bytes: _Count = 0  # the chunk's whole size, or 0 if that is unknown, as for an input
    writer: int = NO_WRITER  # stands for one node of one incarnation
    cuts: _Count = 0  # the number of the cut in which that node stored the bytes


class Record(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """The fields are those of `Inode` in pilot/files/replica/model.py."""

    id: _Count
    mode: Annotated[int, msgspec.Meta(ge=0, le=0o177777)]
    links: tuple[tuple[int, bytes], ...]  # each is a directory's id and a name there
    mtime_ns: _Time = 0
    btime_ns: _Time = 0
    atime_ns: _Time = 0
    changed_ns: _Time = 0
    size: _Count = 0
    pieces: list[Piece] = []
    is_rewritten: bool = False
    was_emptied: bool = False
    is_reserved: bool = False
    target: bytes = b""
    read_ns: _Time = 0  # if not 0: the access time that a read has given it since `atime_ns`
    counted: list[tuple[int, int, int]] | None = None


class Share(msgspec.Struct, array_like=True, gc=False):
    """What a node other than the first adds to a file's record: the bytes that it wrote, and its first read."""

    id: _Count
    pieces: list[Piece]
    read_ns: _Time = 0


def encode_page(items: Sequence[Record | Share]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(items), 1)


def decode_page(payload: bytes, shape: type[list[_T]]) -> list[_T]:
    try:
        return msgspec.msgpack.decode(zlib.decompressobj().decompress(payload, _MOST_PAGE_BYTES), type=shape)
    except (zlib.error, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise invalid(f"invalid saved files: a page is damaged: {error}") from None


def check_records(records: Iterable[Record]) -> None:
    is_name = _NAME.fullmatch
    for record in records:
        if not record.links or stat.S_IFMT(record.mode) not in _KINDS:
            raise invalid("invalid saved files: one has no name, or is of an unknown kind")
        for _, name in record.links:
            if not is_name(name):
                raise invalid(f"invalid saved files: {name[:200]!r} is not a name")
        if record.pieces:
            is_whole = all(piece.chunk for piece in record.pieces)
            if fault := fault_in_extents(record.pieces, record.size) if is_whole else "lacks a node's part":
                raise invalid(f"invalid saved files: {name[:200]!r} {fault}")


def entry_of(record: Record, path: bytes) -> Directory | File | Symlink:
    if stat.S_ISDIR(record.mode):
        return Directory(path, stat.S_IMODE(record.mode), record.mtime_ns)
    if stat.S_ISLNK(record.mode):
        return Symlink(path, record.target, record.mtime_ns)
    extents = [Extent(piece.offset, piece.length, piece.chunk, piece.chunk_offset) for piece in record.pieces]
    return File(path, stat.S_IMODE(record.mode), record.mtime_ns, record.size, extents)


def records_of(listing: Iterable[tuple[int, Entry]], root: int) -> dict[int, Record]:
    """By id, from checked entries with their ids. Two symbolic links of one id are one inode."""
    records: dict[int, Record] = {}
    ids = {b"": root}
    for file_id, entry in listing:
        parent, _, name = entry.path.rpartition(b"/")
        ids[entry.path] = file_id = ids[entry.target] if isinstance(entry, HardLink) else file_id
        links = ((ids[parent], name),)
        if isinstance(entry, HardLink) or file_id in records:
            records[file_id].links += links
            continue
        record = records[file_id] = Record(file_id, 0, links, entry.mtime_ns, entry.mtime_ns, entry.mtime_ns)
        if isinstance(entry, File):
            record.mode, record.size = stat.S_IFREG | entry.mode, entry.size_bytes
            record.pieces = [Piece(each.offset, each.length, each.chunk, each.chunk_offset) for each in entry.extents]
        elif isinstance(entry, Symlink):
            record.mode, record.target = stat.S_IFLNK | 0o777, entry.target
        else:
            record.mode = stat.S_IFDIR | entry.mode
    return records
