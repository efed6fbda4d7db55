"""The parts of an incarnation that `pilot/contracts.py` describes, around simulated ranks.

Each keeps to its own contract and no more, so a cut is consistent only if the real lead and members drive them rightly.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import msgspec

from tests.simulation.disks import Disk
from tests.simulation.events import Puts
from tests.simulation.links import Place, pause
from tests.simulation.program import EMPTY_LOG, Piece, decode_piece, joined
from tests.simulation.ranks import HostedLaunch
from towline.host.tasks import together
from towline.pilot.contracts import NodeContext
from towline.pilot.fabric.part import Traffic
from towline.protocol.base import Digest
from towline.protocol.steps import Step
from towline.store.api import Reader, Writer

STEPS_PER_BLOCK = 10
_RANKS_PER_BLOCK = 4
POLL_S = 0.1


def tenant_of(context: NodeContext) -> HostedLaunch:
    return cast(Place, context.home).world.tenant_of(context)


def a_while(hosted: HostedLaunch, most_s: float) -> Awaitable[None]:
    host = hosted.node.host
    hosted.world.faults.tempt(host)
    return pause(host, most_s * host.kernel.random.random() ** 3)


def piece_of(hosted: HostedLaunch, **state: Any) -> Piece:
    incarnation = hosted.launch.incarnation
    return Piece(incarnation.job, [(incarnation.epoch, hosted.gang.acts)], **state)


async def load_pieces(reader: Reader, saved: Sequence[Digest]) -> Piece:
    return joined([decode_piece(payload) for payload in await together(map(reader.get_manifest, saved))])


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    whole = await load_pieces(reader, parts)
    return await writer.put_manifest(msgspec.msgpack.encode(whole), whole.blocks.values())


class Frozen:
    def __init__(self, piece: Callable[[], Piece]) -> None:
        self._piece = piece

    async def store(self, writer: Writer) -> Digest:
        return await writer.put_manifest(msgspec.msgpack.encode(self._piece()))

    def discard(self) -> None:
        pass


def frozen(piece: Piece) -> Frozen:
    return Frozen(lambda: piece)


class _Part:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._hosted = context, tenant_of(context)

    def cut_status(self) -> str:
        return ""

    def may_cut(self, statuses: Sequence[str]) -> bool:
        return True

    async def settle(self) -> None:
        pass

    def thaw(self) -> None:
        pass

    async def close(self) -> None:
        pass


class Fabric(_Part):
    def __init__(self, context: NodeContext, step: Step) -> None:
        super().__init__(context)
        self.aborted = asyncio.get_running_loop().create_future()

    def open(self) -> None:
        pass

    async def start(self, saved: Sequence[Digest] | None) -> None:
        if saved:
            inboxes = (await load_pieces(self._context.reader, saved)).inboxes
            self._hosted.inboxes = {rank: inboxes[rank] for rank in self._hosted.own_ranks}

    def cut_status(self) -> str:
        return " ".join("runs" if rank.status is None else "ended" for rank in self._hosted.ranks.values())

    def may_cut(self, statuses: Sequence[str]) -> bool:
        return len(set(" ".join(statuses).split())) == 1

    async def settle(self) -> None:
        while self._hosted.arriving:
            await asyncio.sleep(POLL_S)

    async def freeze(self) -> Frozen:
        return frozen(piece_of(self._hosted, inboxes={rank: list(box) for rank, box in self._hosted.inboxes.items()}))

    def unreachable(self) -> list[int]:
        host, hosted_launches = self._hosted.node.host, self._hosted.gang.hosted_launches
        return [
            index
            for index, other in hosted_launches.items()
            if other is not self._hosted and not host.reaches(other.node.host)
        ]

    def counts(self) -> dict[int, tuple[int, float]]:
        hosted, now_s = self._hosted, self._hosted.world.kernel.now_s
        return {number: (rank.steps, now_s - hosted.computed_s[number]) for number, rank in hosted.ranks.items()}

    def profile(self) -> Traffic:
        return Traffic(exchanges=self._hosted.gang.steps)


class _FrozenFiles(Frozen):
    def __init__(self, piece: Piece, stored: dict[bytes, Digest], has_constant_file: bool) -> None:
        self._files, self._stored, self._has_constant_file = piece, stored, has_constant_file

    async def store(self, writer: Writer) -> Digest:
        """Puts a block only if the last cut did not, as `store/api.py` allows."""
        piece, named = self._files, {}
        versions = {rank: lines // STEPS_PER_BLOCK for rank, (lines, _) in piece.files.items()}
        versions = {rank: version for rank, version in versions.items() if not rank % _RANKS_PER_BLOCK}
        if 0 in versions and self._has_constant_file:
            versions[-1] = 0  # a file that never changes, which every cut reuses
        for rank, version in versions.items():
            block = f"{piece.job} {rank} {version}".encode().ljust(Disk.inline_below_bytes)
            piece.blocks[rank] = named[block] = self._stored.get(block) or await writer.put(block)
        manifest = await writer.put_manifest(msgspec.msgpack.encode(piece), piece.blocks.values())
        await writer.sync()
        self._stored.clear()
        self._stored.update(named)
        return manifest


class Workspace(_Part):
    changed_bytes = 0

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._stored: dict[bytes, Digest] = {}
        self.puts = Puts(self._hosted, context.reader)
        self.unread = SimpleNamespace(paths={})
        self.looking = SimpleNamespace(note_step=lambda: None)  # no simulated user looks at files

    async def start(self, saved: Sequence[Digest] | None) -> None:
        reader, hosted = self._context.reader, self._hosted
        if not saved:
            await reader.get_manifest(hosted.launch.spec.inputs)
            return
        whole = await load_pieces(reader, saved[1:])
        hosted.files, hosted.events = (
            {rank: each for rank, each in by_rank.items() if hosted.gang.node_of.get(rank, 0) == hosted.index}
            for by_rank in (whole.files, whole.events)
        )
        for rank, digest in whole.blocks.items():
            if rank in hosted.files:
                self._stored[bytes(await reader.get(digest))] = digest

    def all_readable(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    def may_have_been_signalled(self, since_s: float) -> bool:
        return False

    async def find_purged(self) -> str | None:
        return None

    def prepare_output(self) -> None:
        pass

    def cut_status(self) -> str:
        return ""

    def may_cut(self, statuses: Sequence[str]) -> bool:
        return True

    async def settle(self) -> None:
        pass

    async def flush(self) -> None:
        await a_while(self._hosted, 0.1)

    async def freeze(self) -> Frozen:
        await a_while(self._hosted, 0.3)
        piece = piece_of(self._hosted, files=dict(self._hosted.files), events=dict(self._hosted.events))
        return _FrozenFiles(piece, self._stored, self._hosted.world.has_constant_files)

    def forget_stored(self) -> None:
        self._stored.clear()


class Output:
    hosted: HostedLaunch  # from the simulated ranks

    def __init__(self, path: Path, reader: Reader, break_off: object) -> None:
        self._reader = reader

    async def start(self, ranks: Sequence[int], saved: Sequence[Digest]) -> None:
        stdout = (await load_pieces(self._reader, saved)).stdout if saved else {}
        self.hosted.stdout = {rank: stdout.get(rank, EMPTY_LOG) for rank in ranks}
        self.hosted.ready = not saved  # or else its processes are still to be loaded

    def freeze(self) -> Frozen:
        return frozen(piece_of(self.hosted, stdout=dict(self.hosted.stdout)))

    def last_line(self) -> None:
        return None

    def other_errors(self, ranks: range, known: str, within_s: float) -> None:
        return None

    def stderr_tail(self, rank: int) -> str:
        return ""

    def forget_stored(self) -> None:
        pass

    def close(self) -> None:
        pass
