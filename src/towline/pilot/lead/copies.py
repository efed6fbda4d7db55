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
from towline.store.tree import File, read_tree
from towline.store.tree_content import StoredContent

_TAIL_BYTES = 64 << 10
_SOFTWARE = re.compile(rb"/(lib\w*|s?bin|share|etc|include|conda-meta|pkgs)/|\.(so[\d.]*|pyc?)$")


class Originals:
    def __init__(self, nodes: Gang, text: str) -> None:
        self._nodes, self._text = nodes, text.encode()
        self._files, self._reader = nodes.own.files, nodes.own.context.reader
        self._content = StoredContent([self._reader])

    async def copied_to(self, path: Path) -> list[tuple[int, int]]:
        """The ranges of the file that are copies of another file which holds the text: of all of it, or of its end."""
        ranges = []
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            async for original, is_namesake in self._candidates(path, len(data)):
                if self._text not in original:
                    continue
                if 0 < (end := await asyncio.to_thread(_tail_at_start, original, data)) < len(data) + is_namesake:
                    ranges.append((0, end))
                end = 0
                while (start := await asyncio.to_thread(data.find, original, end)) >= 0:
                    ranges.append((start, end := start + len(original)))
        return ranges

    async def _candidates(self, path: Path, most_bytes: int) -> AsyncIterator[tuple[bytes, bool]]:
        """Yields what the job has read, or the end of it, and whether the file has taken that one's place."""
        spec, inode = self._nodes.launch.spec, self._files.inode_at(path)
        reads = await self._nodes.ask_all(ListReads(), dict[int, int])
        own_path = b"work/" + os.fsencode(os.path.relpath(path, self._files.cwd.resolve()))
        for file_id, entry, _ in (await get_saved([spec.inputs], self._reader)).listing:
            times_ns = [each[file_id] for each in reads if file_id in each]
            was_read = times_ns and (inode is None or min(times_ns) <= inode.ctime_ns)
            if was_read and isinstance(entry, File) and await self._may_be_copied(entry, most_bytes):
                original = await self._end_of(entry, most_bytes)
                if entry.path != own_path or b"\n" in original.strip():  # a lone line is a status file
                    yield original, entry.path == own_path and inode is not None and inode.id != file_id
        for entry in (await read_tree(self._reader, spec.bundle)).entries if spec.bundle else ():
            is_data = entry.path.startswith(COPIES.encode()) and not _SOFTWARE.search(entry.path)
            if is_data and isinstance(entry, File) and entry.size_bytes <= most_bytes:
                yield await self._end_of(entry, most_bytes), False
        for outside in map(Path, map(os.fsdecode, self._files.read_outside())):
            with contextlib.suppress(OSError):  # another site's
                if outside.stat().st_size <= most_bytes and outside.resolve() != path:
                    yield await asyncio.to_thread(outside.read_bytes), False

    async def _may_be_copied(self, file: File, most_bytes: int) -> bool:
        """A larger file is read only if the text is near its end, as in a log."""
        return file.size_bytes <= most_bytes or self._text in await self._end_of(file, _TAIL_BYTES)

    async def _end_of(self, file: File, most_bytes: int) -> bytes:
        """With one byte more, which shows whether the rest begins a line, and keeps it from passing for the whole."""
        return await self._content.read(file, max(0, file.size_bytes - most_bytes - 1), file.size_bytes)


def _tail_at_start(original: bytes, data: mmap.mmap) -> int:
    """The length of the original's last lines, if the data begins with two or more of them, as `tail` leaves it.

    Elsewhere in a file they prove nothing: every run of a model may end with the same lines.
    """
    first_line, at = data[: data.find(b"\n") + 1], 0
    while first_line and (at := original.find(b"\n" + first_line, at) + 1):
        length = len(original) - at
        if (
            len(first_line) < length <= len(data)
            and data[length - 1] == original[-1]
            and data[:length] == original[at:]
        ):
            return length
    return 0
