"""A node's images between `freeze` and `store`."""

import asyncio
import contextlib
import functools
import os
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar, TypeVarTuple

import msgspec

from towline.host.tasks import together
from towline.pilot.contracts import CannotCut
from towline.pilot.image import codec, pages
from towline.pilot.image.buffers import Buffer, Room
from towline.pilot.image.capture import CapturedProcess, CapturedRank
from towline.pilot.image.copies import Copies, put_file
from towline.pilot.image.head_starts import to_announce
from towline.pilot.image.page_table import Chunk, PageTable
from towline.pilot.image.records import FileCopy, NodeImages
from towline.pilot.image.sharing import choose_templates
from towline.pilot.process.layout import PAGE_BYTES
from towline.protocol.base import Digest
from towline.store.api import Writer

_SEGMENT_PAGES = 64 * codec.RAW_PAGES_A_CHUNK  # a larger process is encoded by several threads
_MOST_AT_ONCE, _MOST_WINDOWS = 64, 16
_LEAST_THREADS, _LEAST_BYTES_A_THREAD = 4, 32 << 20
_SMALL_TABLE_PAGES = 16384  # threads that work on such tables only take the interpreter's lock from each other
_SMALL_IMAGE_BYTES = 128 << 10  # of a rank's record
_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")


@dataclass
class StoredPages:
    """The page tables of the last stored cut, by pid. Inside a rank, a restore would bring back stale ones."""

    key: codec.Key = field(default_factory=codec.Key)
    tables: dict[int, PageTable] = field(default_factory=dict)


@dataclass
class _Encoder:
    """A thread that encodes one segment of a process's memory at a time."""

    thread: ThreadPoolExecutor
    window: Buffer | None = None  # through which a parked process passes its pages; made on first use


class StoredRank(NamedTuple):
    rank: int
    image: bytes
    chunks: list[Digest]


async def put_node_manifest(writer: Writer, node: NodeImages, ranks: Sequence[StoredRank]) -> Digest:
    small = {each.rank: each for each in ranks if len(each.image) <= _SMALL_IMAGE_BYTES}
    large = {each.rank: each for each in ranks if each.rank not in small}
    manifests = await together(writer.put_manifest(each.image, each.chunks) for each in large.values())
    node = msgspec.structs.replace(node, ranks=dict(zip(large, manifests, strict=True)))
    node.small_ranks = {rank: each.image for rank, each in small.items()}
    chunks = [chunk for each in small.values() for chunk in each.chunks]
    return await writer.put_manifest(msgspec.msgpack.encode(node), chunks, manifests)


def _bind_thread(core: int) -> None:
    with contextlib.suppress(OSError):  # only speed depends on it
        os.sched_setaffinity(0, {core})


class FrozenImages:
    """Implements `Frozen`. What is not in `buffers` is read from the processes bit by bit, and is stored first.

    `on_read` is called once they need not stay parked any more.
    """

    def __init__(
        self,
        ranks: Sequence[CapturedRank],
        node: NodeImages,
        copies: Copies,
        stored: StoredPages,
        threads: Executor,
        ranks_cores: int,
        on_read: Callable[["FrozenImages"], None],
        on_done: Callable[["FrozenImages"], None],
    ) -> None:
        self.buffers: dict[int, Room] = {}  # by pid, each with the first of the process's pages
        self.leads_other_nodes = False
        self.announce_image: Callable[[int, bytes], None] | None = None  # as in `NodeContext`
        self._ranks, self._node = ranks, node
        self._copies = copies
        self._stored = stored
        self._threads = threads
        self._ranks_cores = ranks_cores
        self._on_read, self._on_done = on_read, on_done
        self._unread: set[int] = set()  # the pids of the processes that are still needed
        self._all_read = asyncio.Event()
        self._idle: asyncio.LifoQueue[_Encoder] = asyncio.LifoQueue()

    async def _run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    def _processes(self) -> Iterator[CapturedProcess]:
        return (process for rank in self._ranks for process in rank.processes)

    def _buffered_bytes(self, process: CapturedProcess) -> int:
        return room.size_bytes if (room := self.buffers.get(process.remote.pid)) else 0

    @property
    def needs_processes(self) -> bool:
        lacking = (self._buffered_bytes(process) < process.space.size_bytes for process in self._processes())
        return not self._all_read.is_set() and any(lacking)

    def _add_encoders(self) -> None:
        """Ranks wait for each other, so all lose as much time as the core that encodes the most.

        So there is a thread for each core, and where running ranks have most of the cores, each keeps to its own.
        A small image gets fewer, since each takes fresh memory and the interpreter's lock.
        """
        cores, size_bytes = sorted(os.sched_getaffinity(0)), sum(p.space.size_bytes for p in self._processes())
        most = _MOST_WINDOWS if self.needs_processes else _MOST_AT_ONCE
        count = min(most, max(_LEAST_THREADS, size_bytes // _LEAST_BYTES_A_THREAD))
        is_crowded = not self.needs_processes and 2 * self._ranks_cores > len(cores)
        for core in cores[:count]:
            bind = functools.partial(_bind_thread, core) if is_crowded else None
            self._idle.put_nowait(_Encoder(ThreadPoolExecutor(1, "encode", bind)))

    async def store(self, writer: Writer) -> Digest:
        self._add_encoders()
        outside = {path: found for captured in self._ranks for path, found in captured.outside_files.items()}
        copies: dict[bytes, FileCopy] = {}
        earlier, self._stored.tables = self._stored.tables, {}  # after a failure, nothing is known to be kept
        tables: dict[int, PageTable] = {}
        images = {each.rank: each.image for each in self._ranks}

        async def store_copies() -> None:
            # Many nodes have the same libraries. One that looks for them last mostly finds another's.
            memory_bytes = sum(process.space.size_bytes for _, process in processes)
            has_time = memory_bytes > sum(found.st_size for found in outside.values())
            if has_time and not (self.leads_other_nodes or self._copies.has_stored(outside)):
                await asyncio.gather(*memories)
                await writer.sync()
            copies.update(await self._copies.store(writer, outside))

        async def store_memory(rank: int, process: CapturedProcess) -> None:
            pid = process.remote.pid
            tables[pid] = await self._store_memory(writer, rank, process, earlier.pop(pid, PageTable()))
            if self.announce_image and (payload := to_announce(images[rank], process.space.size_bytes)):
                self.announce_image(rank, payload)

        try:
            processes = [(each.rank, process) for each in self._ranks for process in each.processes]
            self._unread = {process.remote.pid for _, process in processes}
            memories = [asyncio.ensure_future(store_memory(*each)) for each in processes]
            await together([store_copies(), *memories])
            for captured in (captured for captured in self._ranks if len(captured.processes) > 1):
                live = (process.pid for process in captured.image.processes if process.state)
                own = {pid: tables[p.remote.pid].pages for pid, p in zip(live, captured.processes, strict=True)}
                await self._run(choose_templates, captured.image.processes, own)
            stored = await together(self._store_rank(writer, captured, copies) for captured in self._ranks)
        finally:
            self.discard()
        manifest = await put_node_manifest(writer, self._node, stored)
        await writer.sync()
        self._stored.tables = tables
        return manifest

    async def _store_memory(self, writer: Writer, rank: int, process: CapturedProcess, earlier: PageTable) -> PageTable:
        async def run(function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
            return function(*arguments) if is_small else await self._run(function, *arguments)

        async def store(some: codec.Table, buffer: Buffer | None) -> None:
            segments = (some[first : first + _SEGMENT_PAGES] for first in range(0, len(some), _SEGMENT_PAGES))
            await together(self._store_segment(writer, rank, process, table, each, buffer) for each in segments)

        async def store_part(first: int, end: int, buffer: Buffer | None) -> None:
            await store(table.pages[first:end], buffer)
            # Leftover pages get chunks of their own, so those that seldom change end up apart from the others.
            if earlier_chunks and first < end:
                again = await run(table.to_store_again, earlier_chunks)
                if len(again := again[(first <= again) & (again < end)]):
                    leftovers = table.pages.take(again)
                    leftovers["chunk"] = codec.NOT_STORED
                    await store(leftovers, buffer)
                    table.pages.put(again, leftovers)

        earlier_chunks, buffered_pages = len(earlier.chunks), self._buffered_bytes(process) // PAGE_BYTES
        is_small = len(earlier.pages) + process.space.size_bytes // PAGE_BYTES < _SMALL_TABLE_PAGES
        table = await run(earlier.carried_to, process.space.runs)
        del earlier
        await store_part(buffered_pages, len(table.pages), None)
        self._unread.remove(process.remote.pid)
        if not self._unread:
            self._all_read.set()
            self._on_read(self)
        if room := self.buffers.get(process.remote.pid):
            await self._all_read.wait()
            await store_part(0, buffered_pages, room.buffer)
        process.state.memory = await run(table.finish, self._stored.key)
        return table

    async def _store_segment(
        self,
        writer: Writer,
        rank: int,
        process: CapturedProcess,
        table: PageTable,
        some: codec.Table,
        buffer: Buffer | None,
    ) -> None:
        encoder = await self._idle.get()
        if buffer:
            parts = pages.from_buffer(buffer, some)
        else:
            encoder.window = encoder.window or Buffer()
            parts = pages.through_window(process.remote, process.space, encoder.window, some)
        unnamed: deque[Chunk] = deque()
        is_read = False  # this saves a small process half of its calls to a thread

        def until_read() -> Iterator[tuple[Buffer, codec.Table]]:
            nonlocal is_read
            yield from parts
            is_read = True

        chunks = pages.changed_chunks(self._stored.key, table, until_read(), len(some), unnamed.append)
        while not is_read:
            try:
                for digest, _ in await writer.put_some(chunks, encoder.thread, rank):
                    unnamed.popleft().digest = digest
            except OSError:
                if not (buffer and buffer.is_recalled):
                    raise
            if buffer and buffer.is_recalled:  # so what has been read of it may be wrong
                raise CannotCut("the node's jobs needed the memory in which the checkpoint waited to be stored")
        self._idle.put_nowait(encoder)

    async def _store_rank(self, writer: Writer, captured: CapturedRank, copies: dict[bytes, FileCopy]) -> StoredRank:
        image = captured.image
        image.copies = [copies[path] for path in captured.outside_files]
        image.unnamed = [await put_file(writer, file) if file else None for file in captured.files.unnamed]
        image.unread = await put_file(writer, unread) if (unread := captured.files.unread.file) else None
        # In the order in which a restore reads them, since a copy brings them in this order.
        chunks = [chunk for copy in image.copies for chunk in copy.chunks or ()]
        chunks += [chunk for file in (image.unread, *image.unnamed) for chunk in file or ()]
        chunks += [use.chunk for p in captured.processes if p.state.memory for use in p.state.memory.chunks]
        return StoredRank(captured.rank, msgspec.msgpack.encode(image), chunks)

    def summary(self) -> bytes:
        return msgspec.msgpack.encode(self._node)

    def discard(self) -> None:
        for captured in self._ranks:
            captured.files.close()
        while not self._idle.empty():
            self._idle.get_nowait()  # its thread ends with the last reference
        self._on_done(self)
