"""The stored form of a directory: one manifest whose payload lists every entry.

Rules, checked whenever a tree is stored or loaded:
- A path is relative, and has no empty, `.` or `..` component. No path appears twice.
- An entry's parent is the root or an earlier Directory, so no path leads through a symbolic link.
- A HardLink names an earlier File.
- A file's extents are in order, do not overlap, and end within its size. What they leave out reads as zeros.

`tree_in.py` stores a real directory, and `tree_out.py` writes one.
"""

import asyncio
from collections.abc import Callable, Iterable
from typing import Annotated

import msgspec

from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError, Writer
from towline.store.versioned import Versioned, decode_versioned

TREE_VERSION = 1
MAX_PATH_BYTES = 4095
MAX_NAME_BYTES = 255

Progress = Callable[[int, int], None]  # bytes done, bytes in all

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_Mode = Annotated[int, msgspec.Meta(ge=0, le=0o7777)]
_Time = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The file's bytes from `offset` are the chunk's from `chunk_offset`."""

    offset: _Count
    length: _Count
    chunk: Digest
    chunk_offset: _Count = 0


class Directory(msgspec.Struct, array_like=True, tag="d"):
    path: bytes
    mode: _Mode = 0o755
    mtime_ns: _Time = 0


class File(msgspec.Struct, array_like=True, tag="f"):
    path: bytes
    mode: _Mode = 0o644
    mtime_ns: _Time = 0
    size_bytes: _Count = 0
    extents: list[Extent] = []


class Symlink(msgspec.Struct, array_like=True, tag="s"):
    path: bytes
    target: bytes
    mtime_ns: _Time = 0


class HardLink(msgspec.Struct, array_like=True, tag="h"):
    path: bytes
    target: bytes


Entry = Directory | File | Symlink | HardLink


class _Tree(Versioned):
    entries: list[Entry]


def _check_file(file: File) -> str | None:
    end = 0
    for extent in file.extents:
        if extent.offset < end or extent.length <= 0 or extent.chunk_offset + extent.length > MAX_CHUNK_BYTES:
            return "has a bad extent"
        end = extent.offset + extent.length
    return "has data past its end" if end > file.size_bytes else None


def _check_entry(entry: Entry, earlier: dict[bytes, Entry]) -> str | None:
    parent, slash, name = entry.path.rpartition(b"/")
    if name in (b"", b".", b"..") or b"\0" in name or len(name) > MAX_NAME_BYTES or len(entry.path) > MAX_PATH_BYTES:
        return "is not a valid path"
    if slash and not isinstance(earlier.get(parent), Directory):
        return "is not in a directory of the tree"
    if entry.path in earlier:
        return "appears twice"
    if isinstance(entry, HardLink) and not isinstance(earlier.get(entry.target), File):
        return "is a hard link to no file of the tree"
    if isinstance(entry, Symlink) and (not 0 < len(entry.target) <= MAX_PATH_BYTES or b"\0" in entry.target):
        return "has an invalid target"
    return _check_file(entry) if isinstance(entry, File) else None


def check_tree(entries: Iterable[Entry]) -> None:
    earlier: dict[bytes, Entry] = {}
    for entry in entries:
        if fault := _check_entry(entry, earlier):
            raise StoreError(f"invalid tree: {entry.path[:200]!r} {fault}", "invalid")
        earlier[entry.path] = entry


def encode_tree(entries: list[Entry]) -> bytes:
    check_tree(entries)
    return msgspec.msgpack.encode(_Tree(TREE_VERSION, entries))


def decode_tree(payload: bytes) -> list[Entry]:
    entries = decode_versioned(payload, _Tree, TREE_VERSION, name="tree", it_has="a tree has").entries
    check_tree(entries)
    return entries


async def put_tree(writer: Writer, entries: list[Entry]) -> Digest:
    """The caller has put the chunks, and syncs the writer."""
    payload = await asyncio.to_thread(encode_tree, entries)
    chunks = {extent.chunk: None for entry in entries if isinstance(entry, File) for extent in entry.extents}
    return await writer.put_manifest(payload, chunks)


async def get_tree(reader: Reader, tree: Digest) -> list[Entry]:
    return await asyncio.to_thread(decode_tree, await reader.get_manifest(tree))


def cut_extent(chunk: memoryview, extent: Extent) -> memoryview:
    data = chunk[extent.chunk_offset : extent.chunk_offset + extent.length]
    if len(data) != extent.length:
        raise StoreError(f"invalid tree: an extent runs past the end of chunk {extent.chunk}", "invalid")
    return data
