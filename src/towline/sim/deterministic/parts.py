"""The parts of an incarnation that `pilot/parts.py` describes, around simulated ranks.

Each keeps to its own contract and no more, so a cut is consistent only if the real lead and members drive them rightly.
"""

import asyncio
import copy
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, cast

import msgspec

from towline.host.tasks import together
from towline.pilot.fabric.part import Traffic
from towline.pilot.parts import CannotCut, NodeContext
from towline.pilot.verdict import Ending
from towline.protocol.base import Digest
from towline.protocol.snapshot import Phase
from towline.sim.deterministic.disks import Disk
from towline.sim.deterministic.links import Place, pause, resolve
from towline.sim.deterministic.program import EMPTY_LOG, Piece, Rank, decode_piece, joined
from towline.sim.deterministic.ranks import Tenant
from towline.store.api import Reader, Writer

STEPS_PER_BLOCK = 10
_RANKS_PER_BLOCK = 4
_SETTLE_POLL_S = 0.1
_LONGEST_HOLD_S = 10.0


def _tenant(context: NodeContext) -> Tenant:
    return cast(Place, context.home).world.tenant_of(context)


def _while(tenant: Tenant, most_s: float) -> Awaitable[None]:
    host = tenant.node.host
    tenant.world.faults.tempt(host)
    return pause(host, most_s * host.kernel.random.random() ** 3)


def _piece(tenant: Tenant, **state: Any) -> Piece:
    incarnation = tenant.launch.incarnation
    return Piece(incarnation.job, [(incarnation.epoch, tenant.gang.acts)], **state)


async def _load(reader: Reader, saved: Sequence[Digest]) -> Piece:
    return joined([decode_piece(payload) for payload in await together(map(reader.get_manifest, saved))])


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    whole = await _load(reader, parts)
    return await writer.put_manifest(msgspec.msgpack.encode(whole), whole.blocks.values())


class Frozen:
    def __init__(self, piece: Callable[[], Piece]) -> None:
        self._piece = piece

    async def store(self, writer: Writer) -> Digest:
        return await writer.put_manifest(msgspec.msgpack.encode(self._piece()))

    def discard(self) -> None:
        pass


def _frozen(piece: Piece) -> Frozen:
    return Frozen(lambda: piece)


class _Part:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._tenant = context, _tenant(context)

    def standing(self) -> str:
        return ""

    def may_cut(self, standings: Sequence[str]) -> bool:
        return True

    async def settle(self) -> None:
        pass

    def thaw(self) -> None:
        pass

    async def close(self) -> None:
        pass


class Fabric(_Part):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self.aborted = asyncio.get_running_loop().create_future()

    async def start(self, saved: Sequence[Digest] | None) -> None:
        if saved:
            inboxes = (await _load(self._context.reader, saved)).inboxes
            self._tenant.inboxes = {rank: inboxes[rank] for rank in self._tenant.own_ranks}

    def standing(self) -> str:
        return " ".join("runs" if rank.status is None else "ended" for rank in self._tenant.ranks.values())

    def may_cut(self, standings: Sequence[str]) -> bool:
        return len(set(" ".join(standings).split())) == 1

    async def settle(self) -> None:
        while self._tenant.arriving:
            await asyncio.sleep(_SETTLE_POLL_S)

    async def freeze(self) -> Frozen:
        return _frozen(_piece(self._tenant, inboxes={rank: list(box) for rank, box in self._tenant.inboxes.items()}))

    def unreachable(self) -> list[int]:
        host, tenants = self._tenant.node.host, self._tenant.gang.tenants
        return [
            index for index, other in tenants.items() if other is not self._tenant and not host.reaches(other.node.host)
        ]

    def profile(self) -> Traffic:
        return Traffic(exchanges=self._tenant.gang.steps)


class _FrozenFiles(Frozen):
    def __init__(self, piece: Piece, stored: dict[bytes, Digest]) -> None:
        self._files, self._stored = piece, stored

    async def store(self, writer: Writer) -> Digest:
        """Puts a block only if the last cut did not, as `store/api.py` allows."""
        piece, named = self._files, {}
        for rank, (lines, _) in piece.files.items():
            if not rank % _RANKS_PER_BLOCK:
                block = f"{piece.job} {rank} {lines // STEPS_PER_BLOCK}".encode().ljust(Disk.inline_below_bytes)
                piece.blocks[rank] = named[block] = self._stored.get(block) or await writer.put(block)
        manifest = await writer.put_manifest(msgspec.msgpack.encode(piece), piece.blocks.values())
        await writer.sync()
        self._stored.clear()
        self._stored.update(named)
        return manifest


class Workspace(_Part):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._stored: dict[bytes, Digest] = {}

    async def start(self, saved: Sequence[Digest] | None) -> None:
        reader, tenant = self._context.reader, self._tenant
        if not saved:
            await reader.get_manifest(tenant.launch.spec.inputs)
            return
        whole = await _load(reader, saved[1:])
        tenant.files = {
            rank: log for rank, log in whole.files.items() if tenant.gang.node_of.get(rank, 0) == tenant.index
        }
        tenant.restarts = {rank: whole.restarts[rank] for rank in tenant.own_ranks if rank in whole.restarts}
        tenant.gang.marked_steps = tenant.gang.free_steps = whole.restarts.get(0, (0, 0))[0]
        for rank, digest in whole.blocks.items():
            if rank in tenant.files:
                self._stored[bytes(await reader.get(digest))] = digest

    async def whole_set(self) -> None:
        tenant, written = self._tenant, asyncio.get_running_loop().create_future()

        def hold() -> None:
            tenant.on_marker = tenant.let_go
            tenant.node.host.after(_LONGEST_HOLD_S, tenant.let_go, tenant.gang.marked_steps)
            resolve(written)

        tenant.on_marker = hold
        await written

    def standing(self) -> str:
        """How many steps its ranks have done, and at which they wrote their restart files."""
        tenant = self._tenant
        counts = (logs.get(rank, (0, 0))[0] for logs in (tenant.files, tenant.restarts) for rank in tenant.own_ranks)
        return " ".join(map(str, counts)) if tenant.launch.spec.restart_marker else ""

    def may_cut(self, standings: Sequence[str]) -> bool:
        return len(set(" ".join(standings).split())) <= 1

    def pass_over(self) -> None:
        self._tenant.let_go()

    async def settle(self) -> None:
        self._tenant.let_go()

    async def flush(self) -> None:
        await _while(self._tenant, 0.1)

    async def freeze(self) -> Frozen:
        await _while(self._tenant, 0.3)
        return _FrozenFiles(
            _piece(self._tenant, files=dict(self._tenant.files), restarts=dict(self._tenant.restarts)), self._stored
        )

    def forget_stored(self) -> None:
        self._stored.clear()


class Output:
    tenant: Tenant  # from the crew

    def __init__(self, path: Path, reader: Reader, break_off: object) -> None:
        self._reader = reader

    async def start(self, ranks: Sequence[int], saved: Sequence[Digest]) -> None:
        stdout = (await _load(self._reader, saved)).stdout if saved else {}
        self.tenant.stdout = {rank: stdout.get(rank, EMPTY_LOG) for rank in ranks}
        self.tenant.ready = True

    def freeze(self) -> Frozen:
        return _frozen(_piece(self.tenant, stdout=dict(self.tenant.stdout)))

    def stderr_tail(self, rank: int) -> str:
        return ""

    def forget_stored(self) -> None:
        pass

    def close(self) -> None:
        pass


class Crew:
    """Also its own `processes`."""

    def __init__(self, context: NodeContext, files: Workspace, fabric: Fabric, output: Output, *_: object) -> None:
        self._context, self._spec, self._world = context, context.launch.spec, cast(Place, context.home).world
        self._tenant = output.tenant = tenant = _tenant(context)
        self.processes = self
        self._statuses: dict[int, asyncio.Future[int]] = {}
        self._unreleased = False
        tenant.on_exit = lambda rank, status: tenant.node.host.after(0.001, self._statuses[rank].set_result, status)

    def ranks_of(self, phase: Phase) -> Sequence[int]:
        if phase == "ranks":
            return self._tenant.own_ranks
        command, rank = (self._spec.before, -1) if phase == "before" else (self._spec.after, self._spec.ranks)
        return [rank] if command and self._context.node == 0 else []

    async def spawn(self, phase: Phase) -> None:
        self._world.kernel.watch(self._world.checker.started, self._tenant)
        await _while(self._tenant, 0.5)
        restarts = {rank: self._tenant.restarts.get(rank, (0, rank)) for rank in self.ranks_of(phase)}
        self._adopt({rank: Rank(value=value, steps=steps) for rank, (steps, value) in restarts.items()})
        self._tenant.wake()

    async def load(self, phase: Phase, saved: Sequence[Digest]) -> None:
        images = (await _load(self._context.reader, saved)).images
        await _while(self._tenant, 0.5)
        self._tenant.parked = self._unreleased = True
        self._adopt({rank: images[rank] for rank in self.ranks_of(phase)})

    def _adopt(self, ranks: dict[int, Rank]) -> None:
        self._tenant.ranks = ranks
        for number, rank in ranks.items():
            self._statuses[number] = asyncio.get_running_loop().create_future()
            if rank.status is not None:
                self._statuses[number].set_result(rank.status)

    async def park(self) -> None:
        await _while(self._tenant, 0.5)
        while not self._tenant.node.programs.awake:
            await asyncio.sleep(_SETTLE_POLL_S)
        if self._world.stormy and self._world.kernel.chance(0.03):
            raise CannotCut("a rank has a socket open")
        self._tenant.parked = True

    def release(self) -> None:
        if self._unreleased:
            self._unreleased = False
            self._world.kernel.watch(self._world.checker.started, self._tenant)
        self._tenant.parked = False
        self._tenant.wake()

    async def freeze(self, *, stay_parked: bool) -> Frozen:
        """Ranks that stay parked are not copied: their memory is read when it is stored."""

        live = [number for number, rank in self._tenant.ranks.items() if rank.status is None]

        def capture() -> Piece:
            images = {number: copy.copy(rank) for number, rank in self._tenant.ranks.items()}
            if any(rank.status and number in live for number, rank in images.items()):
                raise ProcessLookupError("a rank has died, and its memory with it")
            return _piece(self._tenant, images=images, nonce=self._world.kernel.now_s)

        return Frozen(capture) if stay_parked else _frozen(capture())

    async def ending(self, rank: int) -> Ending:
        return Ending(f"rank {rank}", rank, await asyncio.shield(self._statuses[rank]))

    async def any_ended_badly(self) -> bool:
        return any(rank.status for rank in self._tenant.ranks.values())

    async def outgrown_memory(self) -> None:
        await asyncio.Event().wait()

    def resident_bytes(self) -> int:
        return len(self._tenant.ranks) << 20

    def oom_killed(self) -> bool:
        return False

    async def prepare_buffers(self, within_s: float) -> None:
        pass

    def forget_stored(self) -> None:
        pass

    async def close(self) -> None:
        await _while(self._tenant, 1.0)
        self._tenant.kill()
