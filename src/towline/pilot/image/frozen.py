"""A node's images between `freeze` and `store`."""

import asyncio
from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import msgspec

from towline.host.tasks import together
from towline.pilot.image import pages
from towline.pilot.image.address_space import Run
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.capture import CapturedProcess, CapturedRank
from towline.pilot.image.copies import Copies, put_file
from towline.pilot.image.records import IMAGE_VERSION, FileCopy, NodeImages, Pages
from towline.pilot.parts import CannotCut
from towline.protocol.base import Digest
from towline.store.api import Data, Writer

_BATCHES_A_STEP = 2
_PROCESSES_AT_ONCE = 8


class FrozenImages:
    """Implements `Frozen`. A process that has no entry in `buffers` is read bit by bit, and must stay parked."""

    def __init__(
        self,
        ranks: Sequence[CapturedRank],
        buffers: dict[int, Buffer],
        copies: Copies,
        threads: Executor,
        on_done: Callable[["FrozenImages"], None],
    ) -> None:
        self.buffers = buffers
        self._ranks = ranks
        self._copies = copies
        self._threads = threads
        self._on_done = on_done
        self._windows: asyncio.Queue[Buffer] = asyncio.Queue(_PROCESSES_AT_ONCE)

    async def store(self, writer: Writer) -> Digest:
        while not self._windows.full():
            self._windows.put_nowait(Buffer())
        outside = {path: found for captured in self._ranks for path, found in captured.outside_files.items()}
        copies: dict[bytes, FileCopy] = {}

        async def store_copies() -> None:
            copies.update(await self._copies.store(writer, outside))

        try:
            await together([store_copies(), *(self._store_memory(writer, p) for r in self._ranks for p in r.processes)])
            manifests = {captured.rank: await self._store_rank(writer, captured, copies) for captured in self._ranks}
        finally:
            self.discard()
        payload = msgspec.msgpack.encode(NodeImages(version=IMAGE_VERSION, ranks=manifests))
        return await writer.put_manifest(payload, manifests=manifests.values())

    async def _store_memory(self, writer: Writer, process: CapturedProcess) -> None:
        window = await self._windows.get()
        whole, offset = self.buffers.get(process.puppet.pid), 0

        def prepare(first: int, offset: int) -> list[tuple[Data, list[Run]]]:
            batches = process.space.batches[first : first + _BATCHES_A_STEP]
            if whole:
                return pages.read_chunks(batches, whole, offset)
            try:
                pages.copy_out(process.puppet, process.space, batches, window)
            except OSError as error:
                raise CannotCut(f"a process could not be read: {error}") from error
            return pages.read_chunks(batches, window, 0)

        for first in range(0, len(process.space.batches), _BATCHES_A_STEP):
            for data, runs in await asyncio.get_running_loop().run_in_executor(self._threads, prepare, first, offset):
                process.state.pages.append(Pages(await writer.put(data), runs))
            offset += sum(batch.size_bytes for batch in process.space.batches[first : first + _BATCHES_A_STEP])
        self._windows.put_nowait(window)

    async def _store_rank(self, writer: Writer, captured: CapturedRank, copies: dict[bytes, FileCopy]) -> Digest:
        image = captured.image
        image.copies = [copies[path] for path in captured.outside_files]
        image.unnamed = [await put_file(writer, file) if file else None for file in captured.files.unnamed]
        chunks = {stored.chunk for process in captured.processes for stored in process.state.pages}
        chunks.update(*filter(None, image.unnamed), *(copy.chunks or () for copy in image.copies))
        return await writer.put_manifest(msgspec.msgpack.encode(image), chunks=sorted(chunks))

    def discard(self) -> None:
        for captured in self._ranks:
            captured.files.close()
        while not self._windows.empty():
            self._windows.get_nowait()
        self._on_done(self)
