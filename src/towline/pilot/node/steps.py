"""One node's share of each step: it starts the step's processes, tells the lead how they end, and clears them away."""

import asyncio
import dataclasses
import signal
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from towline.host.heap import collect_soon
from towline.host.tasks import Tasks, together
from towline.pilot.contracts import NodeContext, Part
from towline.pilot.fabric import addresses
from towline.pilot.fabric.part import Fabric, Traffic
from towline.pilot.files import Workspace
from towline.pilot.node.rank_processes import RankProcesses
from towline.pilot.node.scripts.step_pipes import StepPipes
from towline.pilot.node.scripts.step_places import StepPlaces
from towline.pilot.node.step_table import NodeStep, StepTable
from towline.pilot.node.verdict import Ending
from towline.pilot.node.watch.pace import Counts
from towline.protocol import gang
from towline.protocol.base import Digest, Refusal
from towline.protocol.gang import Failure, StepState
from towline.protocol.spawned import is_spawned
from towline.protocol.steps import BEFORE, Step, planned_steps


def fabric_part(step: Step) -> str:
    """The name under which a snapshot holds the step's messages."""
    return f"fabric of {step.number}" if step.request else "fabric"


@dataclass(frozen=True)
class Surroundings:
    """What the steps need of their incarnation."""

    make_fabric: Callable[[Step], Fabric]
    judge: Callable[[Ending], Coroutine[Any, Any, Failure | None]]  # None: it is no fault of the program
    is_sound: Callable[[], bool]  # whether an exit on this node may count
    fail: Callable[[Failure], None]
    publish: Callable[[dict[int, StepState]], None]
    crash: Callable[[BaseException], None]


@dataclass
class _Work:
    watchers: Tasks
    once: dict[object, asyncio.Task[Any]] = dataclasses.field(default_factory=dict)


class NodeSteps:
    """The lead may repeat any call. `processes` is set before any process is loaded or started."""

    processes: RankProcesses

    def __init__(self, context: NodeContext, files: Workspace, around: Surroundings) -> None:
        self._context, self._files, self._around = context, files, around
        self.table = StepTable()
        self.current = -1  # the number of the planned step that has begun last
        self._states: dict[int, StepState] = {}
        self._work: dict[int, _Work] = {}
        self._tasks, self._closing = Tasks(around.crash), Tasks(around.crash)
        self._watchers = Tasks(around.crash)
        self._ended_traffic = Traffic()
        self._is_ending = False
        addresses.write(context)
        for step in planned_steps(context.launch.spec):
            self._add(step, {})

    def _add(self, step: Step, read_to: Mapping[int, int]) -> NodeStep:
        context = self._context
        ranks = step.ranks_by_node(node.ranks for node in context.launch.nodes)[context.node]
        each = NodeStep(step, list(map(step.id_of, ranks)))
        if ranks and not step.is_serial:
            each.fabric = self._around.make_fabric(step)
        if ranks and step.inherited:
            readers = {process: read_to[process] for process in each.processes if process in read_to}
            each.pipes = StepPipes(readers, joins_outputs=step.inherited.joins_outputs)
            each.places = StepPlaces(step, context.launch)
        if ranks or not step.request:
            self.table.by_number[step.number], self._work[step.number] = each, _Work(Tasks(self._around.crash))
        return each

    def _fabrics(self) -> list[tuple[Step, Fabric]]:
        return [(each.step, each.fabric) for each in self.table if each.fabric]

    def open_fabrics(self) -> None:
        for _, fabric in self._fabrics():
            fabric.open()

    async def start(self, running: Sequence[gang.Begin], saved: Mapping[str, Sequence[Digest]]) -> None:
        """Takes up the launched steps of a checkpoint, and puts each step's messages in place."""
        for begin in running:
            self._add(begin.step, begin.read_to)
        await together(fabric.start(saved.get(fabric_part(step))) for step, fabric in self._fabrics())

    def running(self) -> list[NodeStep]:
        return [each for each in self.table if each.step.request or each.step.number == self.current]

    def parts(self) -> dict[str, Part]:
        return {fabric_part(each.step): each.fabric for each in self.running() if each.fabric}

    def resume(self) -> None:
        """Lets the restored processes go on."""
        self.processes.release()
        for each in self.running():
            self._watch(each)
        self._watchers.start(self._watch_memory())

    async def handle(self, request: gang.AboutStep) -> Any:
        if isinstance(request, gang.Begin):
            if request.step.number not in self._work:
                self._add(request.step, request.read_to)
            return await self._once(request.step.number, "begin", self._begin)
        each = self.table.by_number.get(request.step)
        if not (each and each.pipes):
            if isinstance(request, gang.Forget):
                return None
            raise Refusal("the step has ended", gang.PASSING)
        match request:
            case gang.Collect():
                collected = await each.pipes.collect(request)
                collected.stamp = self._files.stamp() if collected.pieces else None
                return collected
            case gang.Feed():
                await self._files.await_stamp(request.stamp)
                return await each.pipes.feed(request)
            case gang.SignalStep(index=index, number=number):
                await self._files.await_stamp(request.stamp)
                return await self._once(request.step, index, lambda each: self._signal(each, number))
            case gang.Kill():
                return await self._once(request.step, "kill", self._kill)
            case gang.Forget():
                return self._forget(each)

    async def _once(self, number: int, key: object, work: Callable[[NodeStep], Coroutine[Any, Any, Any]]) -> Any:
        once = self._work[number].once
        if key not in once and not self._is_ending:
            once[key] = self._tasks.start(work(self.table.by_number[number]))
        if task := once.get(key):
            await asyncio.wait([task])
        if not task or task.cancelled() or task.exception():
            raise Refusal("the node could not do its part of the step", gang.PASSING)
        return task.result()

    async def _begin(self, each: NodeStep) -> None:
        if not each.step.request:
            self.current = each.step.number
        elif each.fabric:
            await each.fabric.start(None)
        await self.processes.spawn(each)
        self._watch(each)

    async def _signal(self, each: NodeStep, number: int) -> None:
        self.processes.signal(each.processes, number)

    async def _kill(self, each: NodeStep) -> list[str]:
        await self._work[each.step.number].watchers.close()
        killed = await self.processes.kill(each)
        await self._files.flush()
        return killed

    async def kill_leftovers(self, step: Step) -> list[str]:
        """Of a planned step that has ended. Returns their names."""
        return await self.processes.processes.kill(self.table.by_number[step.number].processes)

    def _forget(self, each: NodeStep) -> None:
        assert each.fabric and each.pipes
        self.processes.forget(each)
        self._ended_traffic = _sum_of([msgspec.structs.replace(self._ended_traffic, pairs=[]), each.fabric.profile()])
        each.pipes.close()
        self._closing.start(self._close_and_free(each.fabric))
        del self.table.by_number[each.step.number], self._work[each.step.number]
        self._states = {number: state for number, state in self._states.items() if number != each.step.number}
        self._around.publish(self._states)

    async def _close_and_free(self, fabric: Fabric) -> None:
        """Cycles of references keep an ended step's shared memory mapped, and a proxy seldom collects those unasked."""
        await fabric.close()
        collect_soon()

    def _update(self, each: NodeStep, **changed: Any) -> None:
        state = msgspec.structs.replace(self._states.get(each.step.number, StepState()), **changed)
        self._states = self._states | {each.step.number: state}
        self._around.publish(self._states)

    def _watch(self, each: NodeStep) -> None:
        watchers = self._work[each.step.number].watchers
        watchers.start(self._watch_ranks(each, watchers))
        if each.fabric:
            watchers.start(self._watch_abort(each, each.fabric))

    async def _watch_ranks(self, each: NodeStep, watchers: Tasks) -> None:
        async def is_judged(process: int) -> bool:
            ending = await self.processes.ending(process)
            if each.pipes:
                each.pipes.end_input(process)
            counts = ending.clean or await self._judge(each, ending)
            if counts and each.step.request and each.step.request.wait_s:
                self._update(each, has_ended_rank=True)
            return counts

        background = watchers.start(
            self.processes.watch_background(each.processes, lambda names: self._update(each, awaited=names))
        )
        if all(await together(map(is_judged, each.processes))):
            background.cancel()
            await self.processes.let_catch_up(each)
            check = self._context.launch.spec.success
            ends_before = each.step.number == BEFORE and each.processes
            if ends_before and check and check.file and not self._files.counted.period:  # a restore ends it again
                await self._files.count_anew()
            await self._files.flush()
            if self._around.is_sound():
                self._update(each, has_finished=True, awaited=[])

    async def _watch_abort(self, each: NodeStep, fabric: Fabric) -> None:
        await asyncio.shield(fabric.aborted)
        await self._judge(each, self.processes.abort(each))

    async def _watch_memory(self) -> None:
        while True:
            process, failure = await self.processes.outgrown_memory()
            if each := self.table.find(process):
                self._fail(each, failure, is_fatal=True)

    async def _judge(self, each: NodeStep, ending: Ending) -> bool:
        """Returns whether the step's other ranks may go on without that one."""
        if not (failure := await self._around.judge(ending)):
            return False
        request = each.step.request
        is_fatal = not request or request.ends_at_failure or _breaks_the_world(ending)
        self._fail(each, failure, is_fatal=is_fatal)
        if not is_fatal and each.fabric:
            self.processes.excuse(ending.rank)
            if not each.fabric.has_begun_mpi(ending.rank):
                self._update(each, failed_before_mpi=True)
        return not is_fatal

    def _fail(self, each: NodeStep, failure: Failure, *, is_fatal: bool) -> None:
        """A planned step's failure is the job's. A launched step keeps its first fatal one, or else the worst."""
        state = self._states.get(each.step.number, StepState())
        if not each.step.request:
            self._around.fail(failure)
        elif not state.is_fatal and (is_fatal or not state.failure or gang.is_worse(failure, state.failure)):
            self._update(each, failure=failure, is_fatal=is_fatal)

    def look(self) -> list[int]:
        """For each heartbeat. Returns the nodes that messages do not reach."""
        for each in self.running():
            if each.pipes and each.fabric and self.processes.has_started(each):
                self._update(each, uses_mpi=any(map(each.fabric.has_begun_mpi, each.processes)))
        return sorted({node for _, fabric in self._fabrics() for node in fabric.unreachable()})

    def counts(self) -> Counts:
        return {(step.number, rank): each for step, fabric in self._fabrics() for rank, each in fabric.counts().items()}

    def traffic(self) -> Traffic:
        return _sum_of([self._ended_traffic, *(fabric.profile() for _, fabric in self._fabrics())])

    async def stop_watching(self) -> None:
        """Lets what the lead has asked for finish first."""
        self._is_ending = True
        if tasks := [task for work in self._work.values() for task in work.once.values()]:
            await asyncio.wait(tasks)
        await self.stop()

    async def stop(self) -> None:
        await self._tasks.close()
        await self._watchers.close()
        for work in list(self._work.values()):
            await work.watchers.close()

    async def close(self) -> None:
        """The processes must be dead."""
        await self._closing.close()
        for each in self.table:
            if each.pipes:
                each.pipes.close()
        await together(fabric.close() for _, fabric in self._fabrics())


def _breaks_the_world(ending: Ending) -> bool:
    is_out_of_memory = ending.shell_status == 128 + signal.SIGKILL and not ending.is_own_kill
    return ending.abort_code is not None or ending.unfinished is not None or is_spawned(ending.rank) or is_out_of_memory


def _sum_of(traffics: Sequence[Traffic]) -> Traffic:
    return Traffic(
        sent_bytes=sum(each.sent_bytes for each in traffics),
        cross_site_bytes=sum(each.cross_site_bytes for each in traffics),
        cross_node_bytes=sum(each.cross_node_bytes for each in traffics),
        provider_bytes=sum(each.provider_bytes for each in traffics),
        exchanges=sum(each.exchanges for each in traffics),
        waited_s=sum(each.waited_s for each in traffics),
        pairs=[pair for each in traffics for pair in each.pairs],
    )
