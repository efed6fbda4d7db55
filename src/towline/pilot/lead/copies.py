"""Finds where a file that a job wrote holds a copy of one that it was given, such as the log of an earlier run.

Equal bytes prove nothing, since a model may write the same log every time. The job must also have read the original
before it wrote the file. Of a file outside its directory it is only known that it was read, or that it was brought.
The original may lie in an archive or a compressed file, of which only the smallest are opened.
"""

import asyncio
import contextlib
import functools
import mmap
import os
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from dataclasses import dataclass
from pathlib import Path

from towline.pilot.files.model import Inode
from towline.pilot.files.snapshot import get_saved, is_input
from towline.pilot.lead import archives
from towline.pilot.lead.gang import Gang
from towline.pilot.node.words import LineSearch
from towline.protocol.gang import ListReads
from towline.protocol.software import COPIES
from towline.store.tree import File, read_tree
from towline.store.tree_content import StoredContent

_TAIL_BYTES = 64 << 10
_MOST_OPENED_BYTES = 64 << 20  # of all archives together, and of any other file that is searched whole
_SOFTWARE = re.compile(rb"/(lib\w*|s?bin|share|etc|include|conda-meta|pkgs)/|\.(so[\d.]*|pyc?)$")


@dataclass(frozen=True, eq=False)
class _Given:
    """A file that the job was given, and has read."""

    size_bytes: int
    mtime_ns: int
    read: Callable[[int, int], Awaitable[bytes]]
    first_read_ns: int = 0
    path: bytes = b""  # in the tree of inputs, or on this node
    id: int = 0  # of an input

    def was_read_before(self, inode: Inode | None) -> bool:
        return inode is None or self.first_read_ns <= inode.ctime_ns

    async def end(self, most_bytes: int) -> bytes:
        """With one byte more, which shows whether the rest begins a line, and keeps it from passing for the whole."""
        return await self.read(max(0, self.size_bytes - most_bytes - 1), self.size_bytes)


class Originals:
    def __init__(self, nodes: Gang, text: str) -> None:
        self._nodes, self._text = nodes, text.encode()
        self._files, self._reader = nodes.own.files, nodes.own.context.reader
        self._content = StoredContent([self._reader])
        self._listed: list[_Given] | None = None
        self._members: dict[_Given, list[archives.Member] | None] | None = None

    async def copied_to(self, path: Path) -> list[tuple[int, int]]:
        """The ranges of the file that are copies of another file which holds the text: of all of it, or of its end."""
        ranges = []
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            async for original, is_namesake in self._candidates(path, len(data)):
                if self._text not in original:
                    continue
                if 0 < (end := await asyncio.to_thread(_tail_at_start, original, data)) < len(data) + is_namesake:
                    ranges.append((0, end))
                ranges += await asyncio.to_thread(_copies_in, data, original)
        return ranges

    async def unpacked_to(self, path: Path, *, has_begun_mpi: bool) -> list[tuple[int, int]]:
        """The ranges of the file that have come out of an archive or a compressed file.

        Archives often hold a reference log, which a true run may equal. So there must be another sign: the file has
        got an old date, or the member's name. What `zcat` writes has neither, and is known by its bytes alone, unless
        something else shows the model's writes: it has called MPI_Init, or has begun the job's own file anew.
        """
        if not (inode := self._files.inode_at(path)):
            return []
        ranges, is_anew = [], inode.was_emptied and not is_input(inode.id)
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            for archive, members in (await self._archives()).items():
                if not archive.was_read_before(inode):
                    continue
                is_dated_back = inode.mtime_ns < inode.btime_ns and inode.mtime_ns <= archive.mtime_ns
                if is_dated_back and (members is None or any(len(each.data) == len(data) for each in members)):
                    return [(0, len(data))]
                for each in () if is_anew or not members else members:
                    if not each.name and not has_begun_mpi:
                        ranges += await asyncio.to_thread(_copies_in, data, each.data)
                    elif each.name and path.as_posix().endswith("/" + os.path.normpath(each.name)):
                        is_start = len(each.data) < len(data) and data[: len(each.data)] == each.data
                        ranges += [(0, len(each.data))] * is_start
        return ranges

    async def may_account_for(self, lines: Collection[bytes], inode: Inode | None = None) -> bool:
        """Whether all these lines, which came before MPI_Init, may be something else than a model's last words.

        They may if an old log has them, or if the words belong to an MPI program, which had yet to run.
        """
        old, packed = LineSearch(self._text.decode()), await self._archives()
        for given in await self._given():
            if given not in packed or not given.was_read_before(inode):
                texts = [await given.end(_MOST_OPENED_BYTES if given.size_bytes <= _MOST_OPENED_BYTES else _TAIL_BYTES)]
            elif (members := packed[given]) is None:
                return True
            else:
                texts = [each.data for each in members]
            for data in (each for each in texts if self._text in each):
                if data.startswith(b"\x7fELF") and b"mpi_init" in data.lower():
                    return True
                if given.was_read_before(inode):
                    old.feed(data)
                    old.feed(b"")
        return all(any(each in line for each in old.lines) for line in lines)

    async def _candidates(self, path: Path, most_bytes: int) -> AsyncIterator[tuple[bytes, bool]]:
        """Yields what the job has read, or the end of it, and whether the file has taken that one's place."""
        inode = self._files.inode_at(path)
        own_path = b"work/" + os.fsencode(os.path.relpath(path, self._files.cwd.resolve()))
        for given in await self._given():
            if given.was_read_before(inode) and given.path != bytes(path) and await self._may_fit(given, most_bytes):
                original = await given.end(most_bytes)
                if given.path != own_path or b"\n" in original.strip():  # a lone line is a status file
                    yield original, given.path == own_path and inode is not None and inode.id != given.id

    async def _may_fit(self, given: _Given, most_bytes: int) -> bool:
        """A larger input is read only if the text is near its end, as in a log."""
        return given.size_bytes <= most_bytes or (bool(given.id) and self._text in await given.end(_TAIL_BYTES))

    async def _archives(self) -> dict[_Given, list[archives.Member] | None]:
        """The members that hold the text. None for an archive that was not opened."""
        if self._members is None:
            self._members, room_bytes = {}, _MOST_OPENED_BYTES
            for given in sorted(await self._given(), key=lambda each: each.size_bytes):
                if archives.is_packed(await given.read(0, archives.HEAD_BYTES)):
                    self._members[given] = None
                    if (room_bytes := room_bytes - given.size_bytes) >= 0:
                        packed = await given.read(0, given.size_bytes)
                        with contextlib.suppress(archives.CannotUnpack):
                            self._members[given] = await asyncio.to_thread(archives.members_with, self._text, packed)
        return self._members

    async def _given(self) -> list[_Given]:
        if self._listed is None:
            self._listed = [each async for each in self._list_given()]
        return self._listed

    async def _list_given(self) -> AsyncIterator[_Given]:
        spec, reads = self._nodes.launch.spec, await self._nodes.ask_all(ListReads(), dict[int, int])
        for file_id, entry, _ in (await get_saved([spec.inputs], self._reader)).listing:
            if isinstance(entry, File) and (times_ns := [each[file_id] for each in reads if file_id in each]):
                read = functools.partial(self._content.read, entry)
                yield _Given(entry.size_bytes, entry.mtime_ns, read, min(times_ns), entry.path, file_id)
        for entry in (await read_tree(self._reader, spec.bundle)).entries if spec.bundle else ():
            is_data = entry.path.startswith(COPIES.encode()) and not _SOFTWARE.search(entry.path)
            if is_data and isinstance(entry, File):
                placed_ns = int(self._nodes.launch.placed_at * 1e9)  # a bundle need not keep a file's date
                yield _Given(entry.size_bytes, placed_ns, functools.partial(self._content.read, entry))
        for outside in map(Path, map(os.fsdecode, self._files.read_outside())):
            with contextlib.suppress(OSError):  # another site's
                status, read_here = outside.stat(), functools.partial(_read_range, outside)
                yield _Given(status.st_size, status.st_mtime_ns, read_here, path=bytes(outside.resolve()))


async def _read_range(path: Path, start: int, end: int) -> bytes:
    def read() -> bytes:
        with contextlib.suppress(OSError), path.open("rb") as file:
            file.seek(start)
            return file.read(end - start)
        return b""

    return await asyncio.to_thread(read)


def _copies_in(data: mmap.mmap, original: bytes) -> list[tuple[int, int]]:
    ranges, end = [], 0
    while (start := data.find(original, end)) >= 0:
        ranges.append((start, end := start + len(original)))
    return ranges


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
