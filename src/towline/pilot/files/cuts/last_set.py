"""Keeps every record of a job that an earlier release accepted with restart markers.

Such a job starts afresh once more, from its last restart set, and goes on with process images. Many models then begin
their history anew. So every later cut names the files of that set, and the earlier versions that the set held. Each
that the output does not begin with is added to it as NAME.before-restart-N. The program never sees those.
"""

import bisect
import itertools
import os
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from towline.protocol.orders import Launch
from towline.protocol.snapshot import decode_snapshot
from towline.protocol.steps import MAIN
from towline.store.api import MAX_CHUNK_BYTES, Data, Reader
from towline.store.paged.names import OUTPUT_TOPS, SCRATCH_TOP, TOPS, WORK
from towline.store.tree import MAX_NAME_BYTES, Directory, Entry, File, cut_extent, read_tree

_WORK = TOPS[WORK] + b"/"


class Earlier(msgspec.Struct):
    """The versions of files that a job with restart markers had at its restarts."""

    files: list[File] = []  # oldest first, under the paths that they had
    is_final: bool = False  # only the output is worth comparing byte by byte
    has_last_set: bool = False  # False only in the cuts of earlier releases


async def versions_to_keep(launch: Launch, earlier: Earlier, entries: Iterable[Entry], reader: Reader) -> list[File]:
    """For an incarnation that starts from a checkpoint with these `entries`."""
    if earlier.has_last_set or launch.resume is None:
        return earlier.files
    if decode_snapshot("the checkpoint", await reader.get_manifest(launch.resume.root)).step != MAIN:
        return earlier.files  # the ranks have yet to start, or have ended
    inputs = (await read_tree(reader, launch.spec.inputs)).entries
    submitted = {_content_of(entry) for entry in inputs if isinstance(entry, File)}
    files = (each for each in entries if isinstance(each, File) and each.path.startswith((*OUTPUT_TOPS, SCRATCH_TOP)))
    return earlier.files + [file for file in files if file.size_bytes and _content_of(file) not in submitted]


def _content_of(file: File) -> bytes:
    return msgspec.msgpack.encode((file.size_bytes, file.extents))


async def copies_of(versions: Sequence[File], entries: Sequence[Entry], reader: Reader, *, compare: bool) -> list[File]:
    """Each lies beside the file that replaced it, or else at the top of the working directory.

    One is left out if that file, or a later version, begins with all its bytes. Unless `compare`, nothing is read, so
    that is seen only where both are made of the same pieces of chunks.
    """
    by_path = {entry.path: entry for entry in entries if not entry.path.startswith(SCRATCH_TOP)}
    by_name = {os.path.basename(path): path for path, entry in by_path.items() if isinstance(entry, File)}
    in_order: dict[bytes, list[File]] = defaultdict(list)
    for file in versions:
        # What was in $TMPDIR may have been moved into the output since.
        moved_to = by_name.get(os.path.basename(file.path)) if file.path.startswith(SCRATCH_TOP) else None
        in_order[moved_to or file.path].append(file)
    copies, contents = [], _Contents(reader)
    for path, files in in_order.items():
        directory, _, name = path.rpartition(b"/")
        is_beside = path.startswith(_WORK) and isinstance(by_path.get(directory), Directory)
        stem = (directory + b"/" if is_beside else _WORK) + name[: MAX_NAME_BYTES - 32]
        present = [entry] if isinstance(entry := by_path.get(path), File) else []
        for index, file in enumerate(files):
            later = [each for each in (*present, *files[index + 1 :]) if each.size_bytes >= file.size_bytes]
            is_named = any(_names_same_start(file, each) for each in later)
            if not (is_named or (compare and await contents.begins_any(file, later))):
                names = (b"%b.before-restart-%d" % (stem, number) for number in itertools.count(1))
                copies.append(msgspec.structs.replace(file, path=next(each for each in names if each not in by_path)))
                by_path[copies[-1].path] = copies[-1]
    return copies


def _names_same_start(start: File, file: File) -> bool:
    return start.extents == [extent for extent in file.extents if extent.offset < start.size_bytes]


class _Contents:
    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._chunks: dict[str, Data] = {}  # the last few: neighbouring small files share one

    async def begins_any(self, start: File, files: Sequence[File]) -> bool:
        for file in files:
            for offset in range(0, start.size_bytes, MAX_CHUNK_BYTES):
                end = min(offset + MAX_CHUNK_BYTES, start.size_bytes)
                if await self._read(start, offset, end) != await self._read(file, offset, end):
                    break
            else:
                return True
        return False

    async def _read(self, file: File, start: int, end: int) -> bytearray:
        data = bytearray(end - start)
        first = bisect.bisect_right(file.extents, start, key=lambda extent: extent.offset + extent.length)
        for extent in itertools.takewhile(lambda extent: extent.offset < end, file.extents[first:]):
            if extent.chunk not in self._chunks:
                self._chunks = dict(list(self._chunks.items())[-3:])
                self._chunks[extent.chunk] = await self._reader.get(extent.chunk)
            low, high = max(start, extent.offset), min(end, extent.offset + extent.length)
            piece = cut_extent(memoryview(self._chunks[extent.chunk]), extent)
            data[low - start : high - start] = piece[low - extent.offset : high - extent.offset]
        return data
