"""Reads the stacks or timers of a node's processes. They stand still only meanwhile, and a cut always comes first."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence

from towline.host.clock import now_s
from towline.host.tasks import cancel_all
from towline.pilot.contracts import NodeContext, Ranks
from towline.pilot.image.parking import park_those_that_can
from towline.pilot.process import layout, procfs
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.stacks.alarms import Alarm, alarms_of
from towline.pilot.stacks.unwinding import unwind
from towline.pilot.stacks.work import Unwound
from towline.protocol.base import Refusal
from towline.protocol.levels import Since
from towline.protocol.stacks import NO_STACKS, Stack

_CUT_WAIT_S, _POLL_S, _PARK_S = 8.0, 0.05, 2.0
_STATES = {
    b"T": "it is suspended by a signal",
    b"t": "it is held by a debugger",
    b"D": "it waits in the kernel, most likely for a file system",
}


class StackReader:
    def __init__(self, context: NodeContext, processes: Ranks) -> None:
        self._context, self._processes = context, processes
        self._reading: asyncio.Task[dict[int, list[Stack]]] | None = None
        self._asking: asyncio.Task[dict[int, set[Alarm]]] | None = None
        self._cuts = 0  # that are parking the processes

    async def read(self) -> dict[int, list[Stack]]:
        """By the id of the rank or script. Their `ranks` and `of` are left for the caller to fill in."""
        if self._context.launch.level < Since.STACKS:
            raise Refusal("its processes were started by an earlier release, and cannot show their stacks", NO_STACKS)
        give_up_s = now_s() + _CUT_WAIT_S
        while now_s() < give_up_s:
            if self._is_taken():
                await asyncio.sleep(_POLL_S)
                continue
            if not self._reading or self._reading.done():
                self._reading = asyncio.create_task(self._read())
            await asyncio.wait([reading := self._reading])
            if not reading.cancelled():
                return reading.result()
        raise Refusal("its ranks stand still for a checkpoint, a move or a lease. Try again soon", NO_STACKS)

    async def alarms(self) -> dict[int, set[Alarm]] | None:
        """By the id of the rank or script. None if something else needs the processes parked."""
        if self._is_taken() or (self._reading and not self._reading.done()):
            return None
        asking = self._asking = asyncio.create_task(self._ask())
        await asyncio.wait([asking])
        return None if asking.cancelled() else asking.result()

    def _is_taken(self) -> bool:
        return bool(self._cuts or not self._processes.can_run or (self._asking and not self._asking.done()))

    @contextlib.asynccontextmanager
    async def kept_away(self) -> AsyncIterator[None]:
        self._cuts += 1
        try:
            await self.stop()
            yield
        finally:
            self._cuts -= 1

    async def stop(self) -> None:
        await cancel_all([task for task in (self._reading, self._asking) if task])

    async def _ask(self) -> dict[int, set[Alarm]]:
        families = self._processes.families()
        members = {pid for pids in families.values() for pid in pids}
        can_answer = self._context.launch.level >= Since.STACKS
        parked = await park_those_that_can(self._context.run_dir, members if can_answer else (), _PARK_S)
        try:
            found = await asyncio.to_thread(lambda: {pid: alarms_of(pid, parked.remotes.get(pid)) for pid in members})
        finally:
            parked.release()
        return {owner: {kind for pid in pids for kind in found[pid]} for owner, pids in families.items()}

    async def _read(self) -> dict[int, list[Stack]]:
        families = self._processes.families()
        members = {pid for pids in families.values() for pid in pids}
        parked = await park_those_that_can(self._context.run_dir, members, _PARK_S)
        try:
            unwound = await unwind(await asyncio.to_thread(_first_threads, parked.remotes), self._context.fence)
        finally:
            parked.release()
        return {owner: list(_stacks_of(pids, unwound)) for owner, pids in families.items()}


def _first_threads(remotes: Mapping[int, RemoteProcess]) -> dict[RemoteProcess, int]:
    found = {}
    for remote in remotes.values():
        with contextlib.suppress(OSError), remote.session():
            report = remote.result()
            (found[remote],) = layout.FIRST_THREAD.unpack(remote.read(report, layout.FIRST_THREAD.size))
    return found


def _stacks_of(pids: Sequence[int], unwound: Mapping[int, list[Unwound]]) -> Iterator[Stack]:
    for pid in pids:
        with contextlib.suppress(OSError):  # it has ended
            program, status = procfs.name(pid), procfs.stat(pid)
            for thread in unwound.get(pid, ()):
                yield Stack(ranks=[], of="", program=program, is_main_thread=thread.is_main, frames=thread.frames)
            if not unwound.get(pid) and not status.ended:
                problem = _STATES.get(
                    status.state, "it did not answer: it may be linked statically, or wait for a file"
                )
                yield Stack(ranks=[], of="", program=program, problem=problem)
