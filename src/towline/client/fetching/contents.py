"""Reads files to tell the user's changes from those of a fetch, where sizes and times are not enough."""

import asyncio
import contextlib
import errno
import itertools
import mmap
import os
from bisect import bisect_left, bisect_right
from collections.abc import Sequence

from towline.client.fetching.record import Appending, Record, Written, is_as
from towline.client.fetching.transfer import opened
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data, Reader, StoreError, digest_of
from towline.store.tree import Extent, File, cut_extent

_CHUNKS_KEPT = 4


class Contents:
    """Compares files with stored versions. A whole chunk is checked by its hash, and a part is read from the store."""

    def __init__(self, readers: Sequence[Reader]) -> None:
        self._readers = readers
        self._chunks: dict[Digest, Data] = {}  # the oldest first

    async def is_made_of(self, real: bytes, *versions: File) -> bool:
        """Whether each byte of the file equals the byte at that offset in one of the versions. False if unknown."""
        with contextlib.suppress(OSError, StoreError), opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
            size, sizes = os.fstat(fd).st_size, [version.size_bytes for version in versions]
            extents = [extent for version in versions for extent in version.extents]
            edges = {0, size, *(e.offset for e in extents), *(e.offset + e.length for e in extents)}
            for start, end in itertools.pairwise(sorted(edge for edge in edges if edge <= size)):
                if not await self._matches(fd, start, end, [_extent_at(version, start) for version in versions]):
                    return False
            return min(sizes) <= size <= max(sizes)
        return False

    async def _matches(self, fd: int, start: int, end: int, extents: list[Extent | None]) -> bool:
        """Whether each byte of the range equals the byte at that offset in one of the extents. None is a hole."""
        if not any(extents):
            return await asyncio.to_thread(_is_zeros, fd, start, end)
        data = await asyncio.to_thread(os.pread, fd, end - start, start)
        digest = await asyncio.to_thread(digest_of, data)
        if any(
            extent and extent.chunk == digest and extent.offset - extent.chunk_offset == start for extent in extents
        ):
            return True
        expected = [await self._read(extent, start, end) if extent else bytes(end - start) for extent in extents]
        return data in expected or all(byte in others for byte, *others in zip(data, *expected, strict=False))

    async def _read(self, extent: Extent, start: int, end: int) -> bytes:
        for reader in self._readers:
            if extent.chunk not in self._chunks:
                with contextlib.suppress(StoreError):
                    self._chunks[extent.chunk] = await reader.get(extent.chunk)
        if (chunk := self._chunks.get(extent.chunk)) is None:
            raise StoreError("the store no longer has that version")
        if len(self._chunks) > _CHUNKS_KEPT:
            del self._chunks[next(iter(self._chunks))]
        return bytes(cut_extent(memoryview(chunk), extent)[start - extent.offset : end - extent.offset])

    async def settle(self, record: Record) -> None:
        """Notes how far a fetch that was killed had got with the files that it changed."""
        await asyncio.to_thread(settle_appends, record)
        for old, new in record.being_changed:
            with contextlib.suppress(OSError):
                status, known = os.lstat(real := old.path), record.written.get(old.path)
                is_whole = known and is_as(known.entry, known.mtime_ns, status, real)
                if not is_whole and status.st_mtime_ns != old.mtime_ns and await self.is_made_of(real, old, new):
                    half_written = File(real, 0, 0, status.st_size)
                    record.written[real] = Written(half_written, "", status.st_mtime_ns, ctime_ns=status.st_ctime_ns)
        record.being_changed = []


def _extent_at(file: File, offset: int) -> Extent | None:
    index = bisect_right(file.extents, offset, key=lambda extent: extent.offset) - 1
    return (
        file.extents[index] if index >= 0 and offset < file.extents[index].offset + file.extents[index].length else None
    )


def _is_zeros(fd: int, start: int, end: int) -> bool:
    try:
        while (start := os.lseek(fd, start, os.SEEK_DATA)) < end:
            data = os.pread(fd, min(end - start, MAX_CHUNK_BYTES), start)
            if data.count(0) != len(data):
                return False
            start += len(data)
    except OSError as error:
        return error.errno == errno.ENXIO  # no data follows
    return True


def settle_appends(record: Record) -> None:
    """Notes how much of each interrupted append was written. Call it before the drafts are removed."""
    for appending in record.being_appended:
        with contextlib.suppress(OSError, ValueError):  # a file has gone, or is empty
            done_bytes = _appended_bytes(appending)
            record.appended.setdefault(appending.real, {})[appending.job] = appending.start + done_bytes
    record.being_appended = []


def _appended_bytes(appending: Appending) -> int:
    """How many of the job's bytes the file has. Others may have appended lines before or after the job's."""
    if not os.path.lexists(appending.draft):  # the draft has been renamed to the file
        return appending.end - appending.start
    with _mapped(appending.draft) as draft, _mapped(appending.real) as file:
        lines, size = draft[appending.start :], appending.size_before
        if file.find(lines, size) >= 0:
            return len(lines)
        found = file[size : size + len(lines)]
        common = lines[: bisect_left(range(len(found)), True, key=lambda at: not lines.startswith(found[: at + 1]))]
        if size + len(common) == len(file):
            return len(common)
        whole_pages = len(common) - (size + len(common)) % mmap.PAGESIZE  # a killed write ends at a page boundary
        return max(common.rfind(b"\n") + 1, whole_pages)


def _mapped(real: bytes) -> mmap.mmap:
    with opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
        return mmap.mmap(fd, 0, prot=mmap.PROT_READ)
