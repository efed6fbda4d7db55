"""What a node can tell of a job that hangs or crashes: whether its processes get on, and where they are."""

import contextlib
from collections.abc import AsyncIterator

import msgspec

from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext, Ranks
from towline.pilot.fabric.router.node_file import Mailbox
from towline.pilot.node.step_table import StepTable
from towline.pilot.node.verdict import Ending
from towline.pilot.node.watch.progress import ProgressWatch
from towline.pilot.stacks.crashes import Crash, Crashes
from towline.pilot.stacks.reader import StackReader
from towline.protocol.gang import Progress
from towline.protocol.spawned import is_spawned
from towline.protocol.stacks import Stack, merged


class Diagnosis:
    def __init__(self, context: NodeContext, processes: Ranks, steps: StepTable, tasks: Tasks) -> None:
        self._context, self._steps = context, steps
        self._reader, self._watch = StackReader(context, processes), ProgressWatch(processes, self._mailboxes)
        self._crashes, self._has_noted_crash = Crashes(context, self._note), False
        tasks.start(self._crashes.serve())

    def _mailboxes(self) -> dict[int, Mailbox]:
        return {rank: box for each in self._steps if each.fabric for rank, box in each.fabric.mailboxes().items()}

    async def progress(self, asks_for_timers: bool) -> Progress | None:
        progress = await self._watch.look()
        if asks_for_timers and progress and "works" not in progress.ranks:
            with self._watch.suspended():
                alarms = await self._reader.alarms()
            if alarms is None:
                return None
            self._watch.allow_for(alarms, progress)
        return progress

    async def stacks(self) -> list[Stack]:
        with self._watch.suspended():
            found = await self._reader.read()
        return merged(self._named(owner, stack) for owner, stacks in found.items() for stack in stacks)

    def _named(self, owner: int, stack: Stack) -> Stack:
        step = self._steps.step_of(owner)
        if not step or step.is_serial or is_spawned(owner):
            return msgspec.structs.replace(stack, of=step.name_of(owner) if step else "a step that has ended")
        return msgspec.structs.replace(stack, ranks=[step.rank_of(owner)], of=step.name if step.request else "")

    @contextlib.asynccontextmanager
    async def parking(self) -> AsyncIterator[None]:
        """For while a cut parks the processes."""
        async with self._reader.kept_away():
            with self._watch.suspended():
                yield

    def _note(self, crash: Crash) -> None:
        """A batch script gets only a status, and may go on. So the node's first crash goes into the job's history."""
        if self._context.launch.spec.batch and not self._has_noted_crash and (step := self._steps.step_of(crash.owner)):
            self._has_noted_crash = True
            self._context.note(f"{step.name_of(crash.owner)}: {crash.text}")

    async def crash_of(self, ending: Ending) -> str:
        return await self._crashes.explain(ending.rank, ending.shell_status - 128)

    async def close(self) -> None:
        self._crashes.close()
        await self._reader.stop()
