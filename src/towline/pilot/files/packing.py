"""Packs ranges of files into chunks, and packs again what is left of chunks that are mostly out of date or small.

A chunk is kept whole for as long as any byte of it is needed. So a few lines of a log would otherwise keep each
checkpoint's restart file that they were packed with.
"""

import asyncio
import itertools
import os
from collections import Counter, defaultdict

from towline.pilot.files.disk import read_at
from towline.pilot.files.model import InChunk
from towline.pilot.files.replica import Replica
from towline.pilot.files.snapshot import SavedFiles
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError, Writer
from towline.store.tree import Extent, File, cut_extent, read_tree

Extents = dict[int, list[Extent]]  # by file id

_LEAST_USE = 0.75  # of a chunk's bytes, so an output keeps under 1.5 times its size
_PATIENCE_S = 10.0
# A restore pays for each chunk and each extent, and a log or a patched file would gain some at every checkpoint.
_SMALL_CHUNK_BYTES, _MOST_SMALL_CHUNKS = 512 << 10, 8
_FREE_SEAMS, _BYTES_A_SEAM = 16, 32 << 10


class Packer:
    """Small ranges share a chunk. A large one starts its own, so that equal files give equal chunks."""

    def __init__(self, writer: Writer, chunk_bytes: dict[Digest, int]) -> None:
        self._writer, self._chunk_bytes = writer, chunk_bytes
        self._buffer, self._used = memoryview(b""), 0
        self._packed: list[tuple[int, int, int, int]] = []
        self.stored: list[tuple[int, Extent]] = []

    async def room_for(self, file_id: int, start: int, length: int) -> memoryview:
        """To be filled before the next call."""
        if self._used + length > MAX_CHUNK_BYTES:
            await self.finish_chunk()
        self._buffer = self._buffer or memoryview(bytearray(MAX_CHUNK_BYTES))
        last_id, last_start, last_length, last_at = self._packed[-1] if self._packed else (None, 0, 0, 0)
        if (last_id, last_start + last_length) == (file_id, start):
            self._packed[-1] = (file_id, last_start, last_length + length, last_at)
        else:
            self._packed.append((file_id, start, length, self._used))
        self._used += length
        return self._buffer[self._used - length : self._used]

    async def finish_chunk(self) -> None:
        if self._packed:
            chunk = await self._writer.put(self._buffer[: self._used])
            self._chunk_bytes[chunk] = self._used
            self.stored += [(file_id, Extent(start, length, chunk, at)) for file_id, start, length, at in self._packed]
            self._packed, self._used = [], 0


def _used_bytes(extents: Extents) -> Counter[Digest]:
    used: Counter[Digest] = Counter()
    for of_file in extents.values():
        for extent in of_file:
            used[extent.chunk] += extent.length
    return used


class Repacking:
    def __init__(self, replica: Replica, reader: Reader, inputs: Digest) -> None:
        self._replica, self._reader, self._inputs = replica, reader, inputs
        self.chunk_bytes: dict[Digest, int] = {}  # of those that this node has put
        self._inherited_bytes: Counter[Digest] = Counter()

    def inherit(self, saved: SavedFiles) -> None:
        """Learns the sizes of the chunks in the checkpoint that this incarnation resumes."""
        for _, entry, _ in saved.listing:
            for extent in entry.extents if isinstance(entry, File) else ():
                self._inherited_bytes[extent.chunk] += extent.length
        self._inherited_bytes |= Counter(saved.chunk_bytes)

    def sizes_of_partly_used(self, extents: Extents) -> dict[Digest, int]:
        """For the checkpoint, since a later incarnation could not tell them from the extents."""
        used = _used_bytes(extents)
        sizes = {chunk: self.chunk_bytes.get(chunk) or self._inherited_bytes[chunk] for chunk in used}
        return {chunk: size for chunk, size in sizes.items() if used[chunk] < size}

    async def repack(self, extents: Extents, packer: Packer, *, final: bool) -> set[Digest]:
        """Moves some of `extents` to the packer, and returns the chunks that they were in.

        Inherited chunks wait for the final cut, since any node may yet fetch from them.
        """
        used = _used_bytes(extents)
        for chunk in self.chunk_bytes.keys() - used.keys():
            del self.chunk_bytes[chunk]
        own = {chunk for chunk, size in self.chunk_bytes.items() if used[chunk] < _LEAST_USE * size}
        small = {chunk for chunk, size in self.chunk_bytes.items() if size < _SMALL_CHUNK_BYTES}
        own |= small if len(small - own) > _MOST_SMALL_CHUNKS else set()
        left: set[Digest] = set()
        for file_id, of_file in extents.items():
            chunks = self.chunk_bytes.keys() if len(of_file) > _FREE_SEAMS and self._is_patchwork(of_file) else own
            if sparse := [extent for extent in of_file if extent.chunk in chunks]:
                left.update(extent.chunk for extent in sparse)
                moved = await self._pack_from_disk(file_id, sparse, packer)
                of_file[:] = [extent for extent in of_file if extent not in moved]
        if final:
            sizes = self._inherited_bytes
            await self._pack_from_store({c for c in used if used[c] < _LEAST_USE * sizes[c]}, extents, packer)
        await packer.finish_chunk()  # repacked bytes tend to last, so they share no chunk with new ones
        return left

    def _is_patchwork(self, of_file: list[Extent]) -> bool:
        """Whether packing this node's part of the file again would join enough extents to be worth it."""
        own = [extent for extent in of_file if extent.chunk in self.chunk_bytes]
        seams = sum(one.offset + one.length == other.offset for one, other in itertools.pairwise(own))
        return seams > _FREE_SEAMS + sum(extent.length for extent in own) // _BYTES_A_SEAM

    async def _pack_from_disk(self, file_id: int, extents: list[Extent], packer: Packer) -> set[Extent]:
        """Packs extents from this node's disk, and returns those that it packed.

        It skips any that the program has overwritten since the cut.
        """
        replica, moved = self._replica, set()
        fd = await replica.open(file_id, os.O_RDONLY)
        try:
            for extent in extents:
                start, end, data = extent.offset, extent.offset + extent.length, bytearray(extent.length)
                as_at_the_cut = [(start, end, InChunk(extent.chunk, start - extent.chunk_offset, True))]
                async with replica.entry(file_id).lock:
                    replica.drain()
                    is_torn = replica.entry(file_id).lock.torn
                    if is_torn or replica.model.inodes[file_id].sources.within(start, end) != as_at_the_cut:
                        continue
                    await read_at(fd, memoryview(data), start)
                (await packer.room_for(file_id, start, extent.length))[:] = data
                moved.add(extent)
                if len(moved) % 256 == 0:
                    await asyncio.sleep(0)
        finally:
            os.close(fd)
        return moved

    async def _pack_from_store(self, chunks: set[Digest], extents: Extents, packer: Packer) -> None:
        """Packs extents by reading their chunks from the store.

        The inputs' chunks are shared, and are left as they are. This only saves room, so it gives up if the store does
        not answer.
        """
        if not chunks:
            return
        holds: dict[Digest, list[tuple[int, Extent]]] = defaultdict(list)
        for file_id, of_file in extents.items():
            for extent in of_file:
                if extent.chunk in chunks:
                    holds[extent.chunk].append((file_id, extent))
        try:
            inputs = await asyncio.wait_for(read_tree(self._reader, self._inputs), _PATIENCE_S)
        except (StoreError, TimeoutError):
            return
        given = {extent.chunk for entry in inputs.entries if isinstance(entry, File) for extent in entry.extents}
        moved = set()
        for chunk in (chunk for chunk in holds if chunk not in given):
            try:
                data = memoryview(await asyncio.wait_for(self._reader.get(chunk), _PATIENCE_S))
            except (StoreError, TimeoutError):
                break
            for file_id, extent in holds[chunk]:
                (await packer.room_for(file_id, extent.offset, extent.length))[:] = cut_extent(data, extent)
            moved.add(chunk)
        for of_file in extents.values():
            of_file[:] = [extent for extent in of_file if extent.chunk not in moved]
