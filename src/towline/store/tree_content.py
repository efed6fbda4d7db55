"""Reads the content of a tree's files from the store, by range."""

import bisect
import itertools
from collections.abc import Iterator, Sequence

from towline.protocol.base import Digest
from towline.store.api import Data, Reader, StoreError
from towline.store.tree import Extent, File, cut_extent

_CHUNKS_KEPT = 4  # neighbouring small files share one


def extents_within(file: File, start: int, end: int) -> list[Extent]:
    """The file's extents, cut to a range."""
    first = bisect.bisect_right(file.extents, start, key=lambda extent: extent.offset + extent.length)
    after = bisect.bisect_left(file.extents, end, key=lambda extent: extent.offset)
    return [
        Extent(low, high - low, extent.chunk, extent.chunk_offset + low - extent.offset)
        for extent in file.extents[first:after]
        if (low := max(start, extent.offset)) < (high := min(end, extent.offset + extent.length))
    ]


def ranges_of(end: int, *files: File) -> Iterator[tuple[int, int]]:
    """Divides the bytes below `end` so that each range lies within one extent or one hole of each file."""
    edges = {edge for file in files for each in file.extents for edge in (each.offset, each.offset + each.length)}
    return itertools.pairwise(sorted({0, end, *(edge for edge in edges if edge < end)}))


class StoredContent:
    def __init__(self, readers: Sequence[Reader]) -> None:
        """A chunk is asked of each reader in turn."""
        self._readers = readers
        self._chunks: dict[Digest, Data] = {}  # the one that was used last comes last

    async def read(self, file: File, start: int, end: int) -> bytes:
        data = bytearray(max(0, min(end, file.size_bytes) - start))
        for extent in extents_within(file, start, end):
            at = extent.offset - start
            data[at : at + extent.length] = cut_extent(memoryview(await self._chunk(extent.chunk)), extent)
        return bytes(data)

    async def are_equal(self, one: File, other: File) -> bool:
        """Reads only where the extents differ, as they do when equal bytes were packed with other neighbours."""
        if one.size_bytes != other.size_bytes:
            return False
        for start, end in ranges_of(one.size_bytes, one, other):
            is_same = extents_within(one, start, end) == extents_within(other, start, end)
            if not is_same and await self.read(one, start, end) != await self.read(other, start, end):
                return False
        return True

    async def _chunk(self, chunk: Digest) -> Data:
        data = self._chunks.pop(chunk, None)
        for reader in self._readers:
            try:
                data = await reader.get(chunk) if data is None else data
            except StoreError:
                if reader is self._readers[-1]:
                    raise
        assert data is not None
        self._chunks[chunk] = data
        if len(self._chunks) > _CHUNKS_KEPT:
            del self._chunks[next(iter(self._chunks))]
        return data
