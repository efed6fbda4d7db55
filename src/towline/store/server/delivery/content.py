"""A counted snapshot's files, as a delivery reads them."""

import asyncio
import os
from collections import OrderedDict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from blake3 import blake3

from towline.host.tasks import cancel_all, for_each
from towline.protocol.base import Digest
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import decode_snapshot
from towline.store.api import Data, Reader, StoreError, is_in_dataset, is_in_place
from towline.store.datasets.addresses import Address
from towline.store.in_place import PIECE_BYTES, Piece, count_pieces, digest_in
from towline.store.paged.tree import decode_paged_tree
from towline.store.server.delivery.memory import Memory
from towline.store.server.delivery.named_pieces import NamedPieces
from towline.store.server.site_calls import in_thread, turn
from towline.store.tree import TREE_VERSION, Extent, File, Tree, cut_extent, decode_tree, read_tree, version_of
from towline.store.tree_content import extents_within
from towline.store.tree_namespace import Namespace
from towline.store.tree_out import write_all
from towline.store.tree_patterns import Patterns

_CHUNKS_KEPT = 8  # neighbouring small files share one
_PIECES_AT_ONCE = 8
_PIECES_PER_SYNC = 64  # one sync of a whole large file would take so long that it would pass for a hang

Parts = list[tuple[int, memoryview]]  # a piece's data, each with its offset in the file. Holes lie between


def mark_of(size_bytes: int, extents: Sequence[Extent]) -> bytes:
    """Files with the same mark have the same content."""
    plain = [(each.offset, each.length, digest_in(each.chunk), each.chunk_offset) for each in extents]
    return blake3(msgspec.msgpack.encode((size_bytes, plain))).digest(16)


def hash_piece(parts: Parts, number: int, size_bytes: int) -> bytes:
    hasher, at = blake3(), number * PIECE_BYTES
    for offset, data in parts:
        hasher.update(bytes(offset - at)).update(data)
        at = offset + len(data)
    return hasher.update(bytes(min(size_bytes, (number + 1) * PIECE_BYTES) - at)).digest()


class SourceError(StoreError):
    """A file's content lies in another plain file, a delivered one or a dataset's, and that cannot be read."""


class Input(NamedTuple):
    file: File
    is_listed_as_given: bool  # in `Tree.given`
    submitted_from: bytes  # its absolute path on the submitter's machine


class CountedFiles:
    def __init__(self, roots: Sequence[Stored], reader: Reader, memory: Memory, room: asyncio.Semaphore) -> None:
        """`room` bounds the pieces that are in memory."""
        self._reader, self.room = reader, room
        self._trees: dict[Digest, asyncio.Future[tuple[Tree, Namespace, set[bytes]]]] = {}
        self._chunks: OrderedDict[str, asyncio.Future[Data]] = OrderedDict()
        self._out_of_reach: dict[tuple[str, str], str] = {}  # why, by site or dataset
        self.pages, self.named = memory.pages, NamedPieces(roots, self._reader, memory.summaries)

    async def read_listing(self, root: Stored, patterns: Patterns) -> tuple[Tree, list[bytes]]:
        """The tree without the files that earlier rounds have dealt with, and the paths in it that are open."""
        snapshot = decode_snapshot("the checkpoint", await self._reader.get_manifest(root.root))
        if version_of(payload := await self._reader.get_manifest(snapshot.files)) == TREE_VERSION:
            return await self.pages.read(self._reader, decode_paged_tree(payload), patterns), snapshot.in_use or []
        self.pages.forget()
        return await asyncio.to_thread(decode_tree, payload), snapshot.in_use or []

    async def _read_tree(self, root: Digest, *, is_output: bool = False) -> tuple[Tree, Namespace, set[bytes]]:
        async def read() -> tuple[Tree, Namespace, set[bytes]]:
            files = decode_snapshot("the output", await self._reader.get_manifest(root)).files if is_output else root
            tree = await read_tree(self._reader, files)
            return await asyncio.to_thread(
                lambda: (tree, Namespace(tree), {tree.entries[at].path for at in tree.given})
            )

        if root not in self._trees:
            self._trees[root] = asyncio.ensure_future(read())
        return await asyncio.shield(self._trees[root])

    async def was_removed(self, inputs: Stored, path: bytes, writer: int, written_ns: int) -> bool:
        """Whether this job's chain has had that job's file, and has removed it. Another deployment may use its id."""
        tree, files, _ = await self._read_tree(inputs.root)
        history = tree.history.get(files.resolve(files.directory + b"/" + path))
        is_since = tree.lineage is not None and written_ns >= tree.lineage.submitted_ns
        return bool(history and history.writes[-1].is_removal) and writer in tree.had and is_since

    async def input_at(self, inputs: Stored, path: bytes) -> Input | None:
        """The file that the job started with under this name."""
        _, files, given = await self._read_tree(inputs.root)
        found = files.entries.get(real := files.resolve(files.directory + b"/" + path))
        return Input(found, found.path in given, real) if isinstance(found, File) else None

    async def output_at(self, output: Stored, path: bytes) -> File | None:
        """The file that another job ended with under this name."""
        _, files, _ = await self._read_tree(output.root, is_output=True)
        found = files.entries.get(files.resolve(files.directory + b"/" + path))
        return found if isinstance(found, File) else None

    async def read_piece(self, file: File, number: int) -> Parts:
        extents = extents_within(file, number * PIECE_BYTES, (number + 1) * PIECE_BYTES)
        return [(each.offset, cut_extent(memoryview(await self._get(each.chunk)), each)) for each in extents]

    async def copy_piece(self, file: File, number: int, fd: int | None = None) -> bytes:
        """Gives its digest, and writes it to `fd` if there is one."""

        def write(parts: Parts) -> bytes:
            if fd is not None:
                for offset, data in parts:
                    write_all(fd, data, offset)
                if not (number + 1) % _PIECES_PER_SYNC:
                    os.fdatasync(fd)
            return hash_piece(parts, number, file.size_bytes)

        async with turn(self.room):
            return await in_thread(write, await self.read_piece(file, number))

    async def copy(self, file: File, fd: int | None = None) -> bytes:
        """Likewise, for all pieces."""
        pieces = [b""] * count_pieces(file.size_bytes)

        async def copy(number: int) -> None:
            pieces[number] = await self.copy_piece(file, number, fd)

        await for_each(range(len(pieces)), copy, _PIECES_AT_ONCE)
        return b"".join(pieces)

    async def _get(self, chunk: str) -> Data:
        self._chunks[chunk] = getting = self._chunks.pop(chunk, None) or asyncio.ensure_future(self._read(chunk))
        if len(self._chunks) > _CHUNKS_KEPT:
            self._chunks.popitem(last=False)
        return await asyncio.shield(getting)

    async def _read(self, chunk: str) -> Data:
        """A round waits only once for a source that is out of reach, however many files come from there."""
        if not is_in_place(chunk):
            return await self._reader.get(chunk)
        source = ("dataset", Address.parse(chunk).dataset) if is_in_dataset(chunk) else ("site", Piece.at(chunk).site)
        if why := self._out_of_reach.get(source):
            raise SourceError(why)
        try:
            return await self._reader.get(chunk)
        except StoreError as error:
            if error.code == "unreachable":
                self._out_of_reach[source] = str(error)
            raise SourceError(str(error), error.code) from None

    async def close(self) -> None:
        await cancel_all([*self._chunks.values(), *self._trees.values()])
