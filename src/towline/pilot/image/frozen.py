"""A node's images between `freeze` and `store`."""

import asyncio
import os
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import TypeVar, TypeVarTuple

import msgspec

from towline.host.tasks import together
from towline.pilot.image import codec, pages
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.capture import CapturedProcess, CapturedRank
from towline.pilot.image.copies import Copies, put_file
from towline.pilot.image.page_table import PageTable
from towline.pilot.image.records import IMAGE_VERSION, FileCopy, NodeImages
from towline.protocol.base import Digest
from towline.store.api import Writer

_SEGMENT_PAGES = 64 * codec.RAW_PAGES_A_CHUNK  # a larger process is encoded by several threads
_MOST_AT_ONCE, _MOST_WINDOWS = 64, 16
_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")


@dataclass
class StoredPages:
    """What the last cut that was stored holds, by pid. It lives in the proxy: a rank's image would bring it back."""

    key: codec.Key = field(default_factory=codec.Key)
    tables: dict[int, PageTable] = field(default_factory=dict)


class FrozenImages:
    """Implements `Frozen`. A process that has no entry in `buffers` is read bit by bit, and must stay parked."""

    def __init__(
        self,
        ranks: Sequence[CapturedRank],
        copies: Copies,
        stored: StoredPages,
        threads: Executor,
        on_done: Callable[["FrozenImages"], None],
    ) -> None:
        self.buffers: dict[int, Buffer] = {}
        self._ranks = ranks
        self._copies = copies
        self._stored = stored
        self._threads = threads
        self._on_done = on_done
        self._turns: asyncio.LifoQueue[Buffer | None] = (
            asyncio.LifoQueue()
        )  # each with its window, if it has needed one

    async def _run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    async def store(self, writer: Writer) -> Digest:
        # Ranks wait for each other, so work on some of their cores would hold up all of them, and for longer.
        for _ in range(min(len(os.sched_getaffinity(0)), _MOST_AT_ONCE if self.buffers else _MOST_WINDOWS)):
            self._turns.put_nowait(None)
        outside = {path: found for captured in self._ranks for path, found in captured.outside_files.items()}
        copies: dict[bytes, FileCopy] = {}
        earlier, self._stored.tables = self._stored.tables, {}  # after a failure, nothing is known to be kept
        tables: dict[int, PageTable] = {}

        async def store_copies() -> None:
            copies.update(await self._copies.store(writer, outside))

        async def store_memory(process: CapturedProcess) -> None:
            pid = process.remote.pid
            tables[pid] = await self._store_memory(writer, process, earlier.pop(pid, PageTable()))

        try:
            await together([store_copies(), *(store_memory(p) for rank in self._ranks for p in rank.processes)])
            manifests = {captured.rank: await self._store_rank(writer, captured, copies) for captured in self._ranks}
        finally:
            self.discard()
        payload = msgspec.msgpack.encode(NodeImages(version=IMAGE_VERSION, ranks=manifests))
        manifest = await writer.put_manifest(payload, manifests=manifests.values())
        await writer.sync()
        self._stored.tables = tables
        return manifest

    async def _store_memory(self, writer: Writer, process: CapturedProcess, earlier: PageTable) -> PageTable:
        async def store(some: codec.Table) -> None:
            segments = (some[first : first + _SEGMENT_PAGES] for first in range(0, len(some), _SEGMENT_PAGES))
            await together(self._store_segment(writer, process, table, segment) for segment in segments)

        earlier_chunks = len(earlier.chunks)
        table = await self._run(earlier.carried_to, process.space.runs)
        del earlier
        await store(table.pages)
        # These go into chunks of their own, so pages that seldom change end up apart from those that always do.
        if earlier_chunks and len(again := await self._run(table.to_store_again, earlier_chunks)):
            leftovers = table.pages.take(again)
            leftovers["chunk"] = codec.NOT_STORED
            await store(leftovers)
            table.pages.put(again, leftovers)
        process.state.memory = await self._run(table.finish, self._stored.key)
        return table

    async def _store_segment(
        self, writer: Writer, process: CapturedProcess, table: PageTable, some: codec.Table
    ) -> None:
        window = await self._turns.get()
        if whole := self.buffers.get(process.remote.pid):
            parts = pages.from_buffer(whole, some)
        else:
            parts = pages.through_window(process.remote, process.space, window := window or Buffer(), some)
        chunks = pages.changed_chunks(self._stored.key, table, parts, len(some))
        while made := await self._run(lambda: next(chunks, None)):
            made[0].digest = await writer.put(made[1])
        self._turns.put_nowait(window)

    async def _store_rank(self, writer: Writer, captured: CapturedRank, copies: dict[bytes, FileCopy]) -> Digest:
        image = captured.image
        image.copies = [copies[path] for path in captured.outside_files]
        image.unnamed = [await put_file(writer, file) if file else None for file in captured.files.unnamed]
        chunks = {use.chunk for p in captured.processes if p.state.memory for use in p.state.memory.chunks}
        chunks.update(*filter(None, image.unnamed), *(copy.chunks or () for copy in image.copies))
        return await writer.put_manifest(msgspec.msgpack.encode(image), chunks=sorted(chunks))

    def discard(self) -> None:
        for captured in self._ranks:
            captured.files.close()
        while not self._turns.empty():
            self._turns.get_nowait()
        self._on_done(self)
