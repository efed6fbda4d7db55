"""Starts, parks, images and kills the simulated ranks of one node, as `pilot/node/rank_processes.py` does real ones."""

import asyncio
import copy
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Executor
from typing import cast

import msgspec

from tests.simulation import events
from tests.simulation.breach import require
from tests.simulation.links import Place
from tests.simulation.parts import (
    POLL_S,
    Frozen,
    Output,
    Workspace,
    a_while,
    load_pieces,
    piece_of,
    tenant_of,
)
from tests.simulation.program import Piece, Rank, ballast_of, pages_of
from towline.host.tasks import together
from towline.pilot.contracts import CannotCut, NodeContext, Pages
from towline.pilot.image.refusals import Patience
from towline.pilot.node.step_table import NodeStep, StepTable
from towline.pilot.node.verdict import Ending
from towline.protocol.base import Digest
from towline.store.api import Writer, digest_of

PARKING_LIMIT_S = 20.0


class FrozenImages(Frozen):
    """As `pilot/image/page_table.py`: a page that the last stored cut has is named, and not written again."""

    def __init__(
        self, piece: Callable[[], Piece], table: dict[bytes, Digest], ballast_bytes: int, *, is_wide: bool
    ) -> None:
        self._piece, self._table, self._ballast_bytes, self._is_wide = piece, table, ballast_bytes, is_wide

    async def _put(self, writer: Writer, page: bytes, rank: int) -> Digest:
        if not self._is_wide:
            return await writer.put(page)
        return (await writer.put_some(iter([page]), cast(Executor, None), rank))[0][0]

    async def store(self, writer: Writer) -> Digest:
        piece, named = self._piece(), {}
        for number, rank in piece.images.items():
            pages = pages_of(piece.job, number, rank)
            for page in pages:
                named[page] = self._table.get(page) or await self._put(writer, page, number)
            piece.pages[number] = [named[page] for page in pages]
            chunks = ballast_of(piece.job, number, rank, self._ballast_bytes)
            while self._ballast_bytes and (done := await writer.put_some(chunks, cast(Executor, None), number)):
                piece.ballast[number] = [*piece.ballast.get(number, ()), *(digest for digest, _ in done)]
        ballast = [digest for digests in piece.ballast.values() for digest in digests]
        manifest = await writer.put_manifest(msgspec.msgpack.encode(piece), [*named.values(), *ballast])
        await writer.sync()
        self._table.clear()
        self._table.update(named)
        return manifest


class RankProcesses:
    """Also its own `processes` and `diagnosis`."""

    left_behind: list[str] = []
    in_use: set[bytes] = set()

    def __init__(self, context: NodeContext, files: Workspace, steps: StepTable, output: Output, *_: object) -> None:
        self._context, self._spec, self._world = context, context.launch.spec, cast(Place, context.home).world
        self._hosted = output.hosted = hosted = tenant_of(context)
        self.processes = self.diagnosis = self
        self._statuses: dict[int, asyncio.Future[int]] = {}
        self._unreleased, self._patience, self._looks = False, Patience(0), 0
        self._page_table: dict[bytes, Digest] = {}
        hosted.on_exit = lambda rank, status: hosted.node.host.after(0.001, self._statuses[rank].set_result, status)

    async def spawn(self, step: NodeStep) -> None:
        self._world.kernel.watch(self._world.checker.started, self._hosted)
        await self._start_processes()
        self._adopt({rank: Rank(value=rank) for rank in step.processes})
        self._hosted.wake()

    async def load(self, running: Sequence[NodeStep], saved: Sequence[Digest]) -> None:
        ranks = [rank for step in running for rank in step.processes]
        whole = await load_pieces(self._context.reader, saved)
        pages = cast(Pages, self._context.pages)

        async def fill(chunk: Digest) -> None:
            await pages.wait_for(chunk)
            require(digest_of(await pages.get(chunk)) == chunk, "a rank was filled with other bytes")

        memories = [whole.pages[rank] + whole.ballast.get(rank, []) for rank in ranks]
        pages.expect_only(memories)
        await together(fill(chunk) for memory in memories for chunk in memory)
        await self._start_processes()
        self._hosted.parked = self._hosted.ready = self._unreleased = True
        self._adopt({rank: whole.images[rank] for rank in ranks})

    async def _start_processes(self) -> None:
        await a_while(self._hosted, 0.5)
        await (machine := self._hosted.node.machine).use_disk()
        if machine.has("disk", "fork", "faults"):
            self._context.break_off("its processes could not be started")
            await asyncio.Event().wait()

    def _adopt(self, ranks: dict[int, Rank]) -> None:
        self._hosted.ranks = ranks
        for number, rank in ranks.items():
            self._statuses[number] = asyncio.get_running_loop().create_future()
            if rank.status is not None:
                self._statuses[number].set_result(rank.status)

    async def park(self) -> None:
        await a_while(self._hosted, 0.5)
        await self._hosted.node.machine.use_disk()
        if self._hosted.is_suspended:
            await asyncio.sleep(PARKING_LIMIT_S)
            if self._patience.is_worn_out_by_standstill():
                self._context.break_off("a rank is suspended")
            raise CannotCut("a rank is suspended")
        while not self._hosted.node.programs.awake:
            await asyncio.sleep(POLL_S)
        if self._world.stormy and self._world.kernel.chance(0.03):
            raise CannotCut("a rank has a socket open")
        self._hosted.parked = True

    async def settle(self) -> None:
        """No simulated rank has a connection."""

    async def watch_background(self, ranks: Sequence[int], tell: Callable[[list[str]], None]) -> None:
        """No simulated step leaves a process behind."""

    async def let_catch_up(self, step: NodeStep | None = None) -> None:
        pass

    def look_for_suspended(self) -> None:
        self._looks += self._hosted.is_suspended
        if self._looks > 3:
            self._context.break_off("a rank is suspended")

    def stderr_tail(self, rank: int) -> str:
        return ""

    async def progress(self, asks_for_timers: bool) -> None:
        """It cannot tell."""

    def leftover_names(self) -> list[str]:
        return []

    async def come_to_rest(self) -> None:
        self._hosted.parked = True

    def open_desk(self, desk):
        pass

    def signal_ranks(self, number: int) -> bool:
        return events.signal_ranks(self._hosted, number)

    def are_ready_for(self, number: int) -> bool | None:
        return events.are_ready(self._hosted)

    def release(self) -> None:
        if self._unreleased:
            self._unreleased = False
            self._world.kernel.watch(self._world.checker.started, self._hosted)
        self._hosted.parked = False
        self._hosted.wake()

    async def freeze(self, *, stay_parked: bool) -> Frozen:
        """Ranks that stay parked are not copied: their memory is read when it is stored."""

        live = [number for number, rank in self._hosted.ranks.items() if rank.status is None]

        def capture() -> Piece:
            images = {number: copy.copy(rank) for number, rank in self._hosted.ranks.items()}
            if any(rank.status and number in live for number, rank in images.items()):
                raise ProcessLookupError("a rank has died, and its memory with it")
            return piece_of(self._hosted, images=images, nonce=self._world.kernel.now_s)

        piece = None if stay_parked else capture()
        ballast_bytes = self._world.ballast_bytes(self._context.launch)
        return FrozenImages(
            lambda: piece or capture(), self._page_table, ballast_bytes, is_wide=self._world.kernel.is_wide
        )

    async def ending(self, rank: int) -> Ending:
        return Ending(f"rank {rank}", rank, await asyncio.shield(self._statuses[rank]))

    async def any_ended_badly(self) -> bool:
        return any(rank.status for rank in self._hosted.ranks.values())

    async def outgrown_memory(self) -> None:
        await asyncio.Event().wait()

    def resident_bytes(self) -> int:
        return len(self._hosted.ranks) * (self._world.ballast_bytes(self._context.launch) or 1 << 20)

    def oom_killed(self) -> bool:
        return False

    async def prepare_buffers(self, within_s: float, is_awaited: bool = False) -> None:
        pass

    def forget_stored(self, kept: Collection[Digest] = ()) -> None:
        for page in [page for page, chunk in self._page_table.items() if chunk not in kept]:
            del self._page_table[page]

    async def close(self) -> None:
        await a_while(self._hosted, 1.0)
        self._hosted.kill()
