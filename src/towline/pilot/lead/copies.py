"""Finds where a file that a job wrote holds a copy of one that it was given, such as the log of an earlier run.

Equal bytes prove nothing, since a model may write the same log every time. The job must also have read the original
before it wrote the file. Of a file outside its directory it is only known that it was read, or that it was brought.
"""

import asyncio
import contextlib
import mmap
import os
import re
from collections.abc import AsyncIterator
from pathlib import Path

from towline.pilot.files.snapshot import get_saved
from towline.pilot.lead.gang import Gang
from towline.protocol.gang import ListReads
from towline.protocol.software import COPIES
from towline.store.api import Data
from towline.store.tree import File, cut_extent, read_tree

_SOFTWARE = re.compile(rb"/(lib\w*|s?bin|share|etc|include|conda-meta|pkgs)/|\.(so[\d.]*|pyc?)$")


class Originals:
    def __init__(self, nodes: Gang, text: str) -> None:
        self._nodes, self._text = nodes, text.encode()
        self._files, self._reader = nodes.own.files, nodes.own.context.reader
        self._last_chunk: tuple[str, Data] = "", b""  # neighbouring small files share one

    async def copied_to(self, path: Path) -> list[tuple[int, int]]:
        """The ranges of the file that are whole copies of another file which holds the text."""
        ranges = []
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            async for original in self._candidates(path, len(data)):
                end = 0 if self._text in original else len(data)
                while (start := await asyncio.to_thread(data.find, original, end)) >= 0 and original:
                    ranges.append((start, end := start + len(original)))
        return ranges

    async def _candidates(self, path: Path, most_bytes: int) -> AsyncIterator[bytes]:
        spec, inode = self._nodes.launch.spec, self._files.inode_at(path)
        reads = await self._nodes.ask_all(ListReads(), dict[int, int])
        own_path = b"work/" + os.fsencode(os.path.relpath(path, self._files.cwd.resolve()))
        for file_id, entry, _ in (await get_saved([spec.inputs], self._reader)).listing:
            times_ns = [each[file_id] for each in reads if file_id in each]
            was_read = times_ns and (inode is None or min(times_ns) <= inode.ctime_ns)
            if was_read and isinstance(entry, File) and entry.size_bytes <= most_bytes:
                original = await self._read(entry)
                if entry.path != own_path or b"\n" in original.strip():  # a lone line is a status file
                    yield original
        for entry in (await read_tree(self._reader, spec.bundle)).entries if spec.bundle else ():
            is_data = entry.path.startswith(COPIES.encode()) and not _SOFTWARE.search(entry.path)
            if is_data and isinstance(entry, File) and entry.size_bytes <= most_bytes:
                yield await self._read(entry)
        for outside in map(Path, map(os.fsdecode, self._files.read_outside())):
            with contextlib.suppress(OSError):  # another site's
                if outside.stat().st_size <= most_bytes and outside.resolve() != path:
                    yield await asyncio.to_thread(outside.read_bytes)

    async def _read(self, file: File) -> bytes:
        data = bytearray(file.size_bytes)
        for extent in file.extents:
            if self._last_chunk[0] != extent.chunk:
                self._last_chunk = extent.chunk, await self._reader.get(extent.chunk)
            data[extent.offset : extent.offset + extent.length] = cut_extent(memoryview(self._last_chunk[1]), extent)
        return bytes(data)
