"""Adds the versions that `snapshot.Earlier` lists to a job's files, as NAME.before-restart-N."""

import bisect
import itertools
import os
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from towline.pilot.files.model import SCRATCH_TOP, TOPS, WORK
from towline.store.api import MAX_CHUNK_BYTES, Data, Reader
from towline.store.tree import MAX_NAME_BYTES, Directory, Entry, File, cut_extent

_WORK = TOPS[WORK] + b"/"


async def copies_of(versions: Sequence[File], entries: Sequence[Entry], reader: Reader, *, compare: bool) -> list[File]:
    """Each lies beside the file that replaced it, or else at the top of the working directory.

    With `compare`, one is left out if that file, or a later version, begins with all its bytes.
    """
    by_path = {entry.path: entry for entry in entries if not entry.path.startswith(SCRATCH_TOP)}
    by_name = {os.path.basename(path): path for path, entry in by_path.items() if isinstance(entry, File)}
    in_order: dict[bytes, list[File]] = defaultdict(list)
    for file in versions:
        # What was in $TMPDIR matters only if a file of its name has been put into the output.
        if path := (by_name.get(os.path.basename(file.path)) if file.path.startswith(SCRATCH_TOP) else file.path):
            in_order[path].append(file)
    copies, contents = [], _Contents(reader)
    for path, files in in_order.items():
        directory, _, name = path.rpartition(b"/")
        is_beside = path.startswith(_WORK) and isinstance(by_path.get(directory), Directory)
        stem = (directory + b"/" if is_beside else _WORK) + name[: MAX_NAME_BYTES - 32]
        present = [entry] if isinstance(entry := by_path.get(path), File) else []
        for index, file in enumerate(files):
            if not (compare and await contents.begins_any(file, [*present, *files[index + 1 :]])):
                names = (b"%b.before-restart-%d" % (stem, number) for number in itertools.count(1))
                copies.append(msgspec.structs.replace(file, path=next(each for each in names if each not in by_path)))
                by_path[copies[-1].path] = copies[-1]
    return copies


class _Contents:
    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._chunks: dict[str, Data] = {}  # the last few: neighbouring small files share one

    async def begins_any(self, start: File, files: Sequence[File]) -> bool:
        for file in (file for file in files if file.size_bytes >= start.size_bytes):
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
