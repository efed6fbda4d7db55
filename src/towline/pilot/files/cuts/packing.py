"""Packs ranges of files into chunks, and packs again what is left of chunks that are mostly out of date or small.

A chunk is kept whole for as long as any byte of it is needed. So a few lines of a log would otherwise keep each
checkpoint's restart file that they were packed with.
"""

import asyncio
import itertools
import os
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence

from towline.pilot.files.cuts.pages import ChunkUse, Draft
from towline.pilot.files.replica.disk import read_at
from towline.pilot.files.replica.replica import Replica
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError, Writer
from towline.store.paged.records import Piece, Record
from towline.store.tree import File, cut_extent, read_tree

Packed = dict[int, list[Piece]]  # by file id

_LEAST_USE = 0.75  # of a chunk's bytes, so an output keeps under 1.5 times its size
_PATIENCE_S = 10.0
# A restore pays for each chunk and each extent, and a log or a patched file would gain some at every checkpoint.
_SMALL_CHUNK_BYTES, _MOST_SMALL_CHUNKS = 512 << 10, 8
_MANY_PIECES = 1000  # a chunk with more does not count as small, since moving them would touch as many files
_FREE_SEAMS, _BYTES_A_SEAM = 16, 32 << 10


class Packer:
    """Small ranges share a chunk. A large one starts its own, so that equal files give equal chunks."""

    def __init__(self, writer: Writer, node_writer: int, cuts: int) -> None:
        """The last two are as in `Piece`."""
        self._writer, self._node_writer, self.cuts = writer, node_writer, cuts
        self._buffer, self._used = memoryview(b""), 0
        self._packed: list[tuple[int, int, int, int]] = []
        self._stored: Packed = {}
        self.has_put = False

    async def room_for(self, file_id: int, start: int, length: int) -> memoryview:
        """To be filled before the next call."""
        if self._used + length > MAX_CHUNK_BYTES:
            await self._finish_chunk()
        if self._used + length > len(self._buffer):  # most cuts need far less than a chunk
            grown = memoryview(bytearray(min(max(8 * (self._used + length), 1 << 16), MAX_CHUNK_BYTES)))
            grown[: self._used], self._buffer = self._buffer[: self._used], grown
        last_id, last_start, last_length, last_at = self._packed[-1] if self._packed else (None, 0, 0, 0)
        if (last_id, last_start + last_length) == (file_id, start):
            self._packed[-1] = (file_id, last_start, last_length + length, last_at)
        else:
            self._packed.append((file_id, start, length, self._used))
        self._used += length
        return self._buffer[self._used - length : self._used]

    async def _finish_chunk(self) -> None:
        if self._packed:
            chunk = await self._writer.put(self._buffer[: self._used])
            for file_id, start, length, at in self._packed:
                piece = Piece(start, length, chunk, at, self._used, self._node_writer, self.cuts)
                self._stored.setdefault(file_id, []).append(piece)
            self._packed, self._used, self.has_put = [], 0, True

    async def finish(self) -> Packed:
        """All that was packed since the last call. What comes next starts a new chunk."""
        await self._finish_chunk()
        stored, self._stored = self._stored, {}
        return stored


def fill_in(records: Iterable[Record], packed: Packed) -> None:
    """Each new piece takes the place of one or more whole pieces."""
    for record in records:
        if new := packed.get(record.id):
            pieces, end = sorted([*new, *record.pieces], key=lambda piece: piece.offset), 0
            record.pieces = []
            for piece in pieces:
                if piece.offset >= end:
                    record.pieces.append(piece)
                    end = piece.offset + piece.length


class Repacking:
    """For one cut."""

    def __init__(self, replica: Replica, draft: Draft, packer: Packer) -> None:
        self._replica, self._draft, self._packer, self._writer = replica, draft, packer, replica.records.writer
        self._patchworks: dict[Digest, set[int]] = defaultdict(set)  # files, by each of their chunks
        self._touched: set[int] = set()  # the numbers of pages

    def consider(self, changed: Iterable[Record]) -> None:
        """Notes the files of which packing this node's part again would join enough pieces to be worth it."""
        for record in changed:
            if len(record.pieces) > _FREE_SEAMS:
                own = [piece for piece in record.pieces if piece.chunk and piece.writer == self._writer]
                seams = sum(one.offset + one.length == other.offset for one, other in itertools.pairwise(own))
                if seams > _FREE_SEAMS + sum(piece.length for piece in own) // _BYTES_A_SEAM:
                    for piece in own:
                        self._patchworks[piece.chunk].add(record.id)

    def _wasteful_own_chunks(self) -> set[Digest]:
        uses: dict[Digest, ChunkUse] = {}
        for page in self._draft.pages.values():
            for chunk, use in page.own_chunks.items():
                if other := uses.get(chunk):
                    use = ChunkUse(
                        use.size_bytes, use.cuts, use.used_bytes + other.used_bytes, use.pieces + other.pieces
                    )
                uses[chunk] = use
        earlier = [(chunk, use) for chunk, use in uses.items() if use.cuts < self._packer.cuts]
        thin = {chunk for chunk, use in earlier if use.used_bytes < _LEAST_USE * use.size_bytes}
        small = {chunk for chunk, use in earlier if use.size_bytes < _SMALL_CHUNK_BYTES and use.pieces < _MANY_PIECES}
        return thin | small if len(small - thin) > _MOST_SMALL_CHUNKS else thin

    async def pack_own(self) -> None:
        chunks = self._wasteful_own_chunks()
        affected = chunks | self._patchworks.keys()
        for number, page in self._draft.pages.items():
            if not page.own_chunks.keys().isdisjoint(affected):
                self._touched.add(number)
                for record in page.records():
                    if pieces := [piece for piece in record.pieces if self._is_to_move(record.id, piece, chunks)]:
                        await self._pack_from_disk(record.id, pieces)
                await asyncio.sleep(0)

    def _is_to_move(self, file_id: int, piece: Piece, chunks: Collection[Digest]) -> bool:
        is_chosen = piece.chunk in chunks or file_id in self._patchworks.get(piece.chunk, ())
        return is_chosen and piece.writer == self._writer

    async def _pack_from_disk(self, file_id: int, pieces: Sequence[Piece]) -> None:
        """It skips any piece that the program has overwritten since the cut."""
        replica = self._replica
        fd = await replica.open(file_id, os.O_RDONLY)
        try:
            for count, piece in enumerate(pieces, 1):
                start, end, data = piece.offset, piece.offset + piece.length, bytearray(piece.length)
                as_at_the_cut = [(start, end, replica.records.source_of(piece))]
                async with replica.entry(file_id).lock:
                    replica.drain()
                    may_differ = replica.entry(file_id).lock.torn or file_id in replica.held
                    if may_differ or replica.model.inodes[file_id].sources.within(start, end) != as_at_the_cut:
                        continue
                    await read_at(fd, memoryview(data), start)
                (await self._packer.room_for(file_id, start, piece.length))[:] = data
                if count % 256 == 0:
                    await asyncio.sleep(0)
        finally:
            os.close(fd)

    async def _in_thin_inherited_chunks(self) -> dict[Digest, list[tuple[int, Piece]]]:
        used, sizes, pages = Counter[Digest](), dict[Digest, int](), defaultdict[Digest, set[int]](set)
        for number, page in self._draft.pages.items():
            for record in page.records() if page.weight > len(page.ids) else ():
                for piece in record.pieces:
                    if piece.writer != self._writer and piece.length < _LEAST_USE * piece.chunk_bytes:
                        sizes[piece.chunk] = piece.chunk_bytes
                        pages[piece.chunk].add(number)
                    used[piece.chunk] += piece.length
            await asyncio.sleep(0)
        holds = {chunk: list[tuple[int, Piece]]() for chunk, size in sizes.items() if used[chunk] < _LEAST_USE * size}
        for number in {number for chunk in holds for number in pages[chunk]}:
            self._touched.add(number)
            for record in self._draft.pages[number].records():
                for piece in record.pieces:
                    if piece.writer != self._writer and piece.chunk in holds:
                        holds[piece.chunk].append((record.id, piece))
            await asyncio.sleep(0)
        return holds

    async def pack_inherited(self, reader: Reader, inputs: Digest) -> None:
        """Only for the final cut, since until then any node may fetch from those chunks. It reads them from the store.

        The inputs' chunks are shared, and are left as they are. This only saves room, so it gives up if the store does
        not answer.
        """
        if not (holds := await self._in_thin_inherited_chunks()):
            return
        try:
            entries = (await asyncio.wait_for(read_tree(reader, inputs), _PATIENCE_S)).entries
        except (StoreError, TimeoutError):
            return
        given = {extent.chunk for entry in entries if isinstance(entry, File) for extent in entry.extents}
        for chunk in (chunk for chunk in holds if chunk not in given):
            try:
                data = memoryview(await asyncio.wait_for(reader.get(chunk), _PATIENCE_S))
            except (StoreError, TimeoutError):
                break
            for file_id, piece in holds[chunk]:
                (await self._packer.room_for(file_id, piece.offset, piece.length))[:] = cut_extent(data, piece)

    async def finish(self) -> None:
        if packed := await self._packer.finish():
            for number in self._touched:
                fill_in(records := self._draft.pages[number].records(), packed)
                self._draft.replace(number, records)
                await asyncio.sleep(0)
