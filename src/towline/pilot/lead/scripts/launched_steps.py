"""The steps that a job's scripts launch: each waits for slots, runs, and gives its launcher its status.

A step starts on all of its nodes or on none between two cuts, and ends likewise. All else that a restore needs is in
its `Launched` record, which each cut saves.
"""

import asyncio
import math
import os
import shlex
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from signal import SIGKILL, SIGTERM
from typing import Any

import msgspec

from towline.batch.launchers import slots
from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup, cancel_all, together
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.linger import awaited_names
from towline.pilot.lead.scripts.launcher_calls import PendingCall
from towline.pilot.lead.scripts.step_queue import StepQueue
from towline.pilot.lead.scripts.step_streams import Outlets, StepInput, StepOutput
from towline.pilot.lead.success.last_steps import LastSteps, StepWords
from towline.pilot.lead.success.script_logs import sizes_of_logs
from towline.pilot.node.scripts.saved_steps import FrozenSteps
from towline.pilot.node.scripts.stand_ins import Action, Call, CannotLaunch, Instruction, Launcher
from towline.pilot.node.scripts.step_places import StepPlaces
from towline.protocol import gang
from towline.protocol.base import Record, Refusal
from towline.protocol.gang import Failure, NodeState, StepState
from towline.protocol.queue_job import OPEN_SIZE_REMEDY
from towline.protocol.queue_nodes import count_list, nodes_of
from towline.protocol.steps import FIRST_LAUNCHED, MAIN, Inherited, Step, StepRequest, planned_steps

_LONG_POLL_S = 30.0
_LAUNCHER_CHECK_S = _LIMIT_CHECK_S = 0.25
_WAITING_PER_CHECK = 16  # with more launchers in the queue, each is looked for less often
_LONGEST_CHECK_S = 2.0  # after a longer time between two checks, the whole node has stood still
_FEED_BYTES = 1 << 20
_KILLED_STATUS = 137  # as from srun, whose ranks get SIGKILL
_CANCELLED = Failure(text="it was cancelled before its start", exit_status=_KILLED_STATUS)


class Launched(Record):
    number: int
    launcher: Launcher
    request: StepRequest
    inherited: Inherited
    step_id: int | None = None  # as Slurm counts, if it would
    output: StepOutput = msgspec.field(default_factory=StepOutput)
    input: StepInput = msgspec.field(default_factory=StepInput)
    words: StepWords | None = None  # if the success check looks at it
    signals: list[int] = []  # that the launcher has had, and the ranks have not
    cancel_signals: list[int] = []  # the same for `scancel JOB.STEP`, of which only SIGKILL ends the step
    step: Step | None = None  # while it is on its nodes
    ran_s: float = 0.0  # over all incarnations
    first_end_s: float | None = None  # its `ran_s` when a rank first ended, if it has a `wait_s`
    warned_s: float | None = None  # its `ran_s` when its time limit brought SIGTERM
    status: int | None = None  # once it has ended

    @property
    def name(self) -> str:
        return f"`{self.request.launcher} {shlex.quote(os.fsdecode(self.request.programs[0].argv[0]))}`"

    @property
    def wants_input(self) -> bool:
        return self.step is not None and self.input.wants_more


class _Saved(Record):
    launched: list[Launched] = []
    pending: dict[int, PendingCall] = {}
    sruns: int = 0
    last: LastSteps = msgspec.field(default_factory=LastSteps)


@dataclass
class _Live:
    saved: Launched
    changes: Wakeup = field(default_factory=Wakeup)
    is_abandoned: bool = False  # its launcher has gone
    is_launcher_idle: bool = False  # it has followed every instruction that it was given
    signals_sent: int = 0
    counted_s: float = 0.0  # when its `ran_s` was last brought up to date
    outlets: Outlets | None = None  # once it has its slots
    processes: dict[int, list[int]] = field(default_factory=dict)  # by node
    collected: dict[int, int] = field(default_factory=dict)  # by node: how many pieces of output it has given

    @property
    def is_cancelled(self) -> bool:
        saved = self.saved
        if self.is_abandoned or SIGKILL in saved.cancel_signals:
            return True
        return any(each in saved.request.killed_by or not saved.step for each in saved.signals)


@dataclass(frozen=True)
class Surroundings:
    """What the steps need of the rest of the lead."""

    states: Sequence[NodeState]
    between_cuts: Callable[[], AbstractAsyncContextManager[None]]
    # Before a step starts while no slot is in use. It is told whether a checkpoint holds that moment already.
    hold_start: Callable[[bool], Awaitable[None]]
    before_start: Callable[[], None]  # while no cut is under way
    on_start: Callable[[], None]
    on_end: Callable[[Sequence[str]], None]  # with the names of the background processes that were killed


class LaunchedSteps:
    """Implements `Launchers`. Its work goes on in `tasks`."""

    def __init__(self, nodes: Gang, around: Surroundings, tasks: Tasks) -> None:
        self._gang, self._around, self._tasks, self._spec = nodes, around, tasks, nodes.launch.spec
        self._live: dict[int, _Live] = {}
        self._pending: dict[int, PendingCall] = {}  # by number: their launchers are still reading files
        self._nodes, self._sruns = nodes_of(self._spec), 0
        self._placed: dict[int, Step] = {}  # by number: all that hold slots
        self._queue, self._may_fit = StepQueue(), asyncio.Event()
        self._giving: asyncio.Task[None] | None = None
        self._restored: set[int] = set()  # the steps of the checkpoint, until the first start after it
        self._next_number, self._next_id = FIRST_LAUNCHED, 1
        self.last = LastSteps()

    @property
    def is_idle(self) -> bool:
        return not self._placed

    def has_time_limit(self) -> bool:
        """Whether any step that holds slots has one of its own."""
        return any(self._live[number].saved.request.limit_s for number in self._placed)

    def has_steps_of(self, script: Step) -> bool:
        """Whether any that holds slots was launched by that serial step, and not by a helper of an earlier one."""
        owners = (self._live[number].saved.launcher.owner for number in self._placed)
        return any(self._gang.own.steps.table.of(owner).step.number == script.number for owner in owners)

    @property
    def waiting(self) -> int:
        return len(self._queue)

    def resume(self, saved: bytes) -> None:
        steps = msgspec.msgpack.decode(saved, type=_Saved) if saved else _Saved()
        self._pending, self._sruns, self.last = steps.pending, steps.sruns, steps.last
        self._next_number = max([self._next_number, *(number + 1 for number in self._pending)])
        for each in steps.launched:
            self._add(_Live(each))
        self._restored = set(self._live)

    def _add(self, live: _Live) -> None:
        saved = live.saved
        self._live[saved.number] = live
        self._next_number = max(self._next_number, saved.number + 1)
        if saved.step:
            self._place(live, saved.step)
        self._tasks.start(self._drive(live))

    def note_states(self) -> None:
        for number in self._placed:
            self._live[number].changes.notify()

    def signal_step(self, step_id: int, number: int) -> None:
        """For `scancel`. As under Slurm, only a step that has its slots can be named."""
        for live in map(self._live.__getitem__, self._placed):
            if live.saved.step_id == step_id:
                live.saved.cancel_signals.append(number)
                live.changes.notify()

    def awaited(self) -> str:
        """The background processes that alone keep some step from ending."""
        return next(filter(None, (awaited_names(self._states_of(self._live[number])) for number in self._placed)), "")

    # What the stand-ins ask. It never waits, since a cut may be waiting for them.

    def launch(self, call: Call) -> int:
        self._pending[number := self._next_number] = PendingCall(call=call, step_id=self._sruns)
        self._next_number += 1
        self._sruns += self._is_slurms_step(call)
        return number

    def _is_slurms_step(self, call: Call) -> bool:
        """Under Slurm an `mpiexec` starts its daemons with `srun`. Open MPI's needs none on the script's own node."""
        has_daemons = len(self._nodes) > 1 or not self._spec.mpi.startswith("openmpi")
        return call.argv[0] == b"srun" or bool(self._spec.queue and has_daemons)

    def _accept(self, number: int, pending: PendingCall, request: StepRequest) -> None:
        call, inherited = pending.call, pending.call.inherited
        streams = {(program.output, program.error) for program in request.programs}
        lead_to_one = all(output == error and (output or inherited.joins_outputs) for output, error in streams)
        inherited.joins_outputs = request.merges_errors or (lead_to_one and b"%(stream)" not in request.label)
        saved = Launched(number=number, launcher=call.launcher, request=request, inherited=inherited)
        if self._spec.success and self._gang.own.steps.table.of(call.launcher.owner).step.number == MAIN:
            saved.words = self.last.note_launch(self._spec.success, request, saved.name)
        if self._is_slurms_step(call):
            saved.step_id, name = pending.step_id, request.name or os.path.basename(request.programs[0].argv[0])
            self._gang.own.desk.state.note_step(saved.step_id, name, request.ranks)
        if not slots.choose_slots(request, self._nodes, []):
            cores = count_list(node.cores for node in self._nodes)
            text = f"its {request.ranks} ranks do not fit, as asked, on nodes with {cores} cores"
            if self._spec.queue and self._spec.queue.leaves_size_to_centre:
                raise CannotLaunch(f"a script ran {saved.name}, but {text}. {OPEN_SIZE_REMEDY}")
            self._conclude(saved, Failure(text=text))
        self._add(_Live(saved))

    def exchange(self, step: int, signals: list[int], data: bytes | None) -> tuple[Instruction, bool]:
        if pending := self._pending.get(step):
            if signals:
                del self._pending[step]
                return Instruction(Action.EXIT, _KILLED_STATUS), False
            if isinstance(request := pending.go_on(self._spec, data), Instruction):
                return request, False
            self._accept(step, self._pending.pop(step), request)
            data = None
        live = self._live[step]
        saved = live.saved
        saved.signals += [number for number in signals if number not in saved.signals]
        if data is not None:
            saved.input.add(data)
        live.changes.notify()
        live.is_launcher_idle = not saved.output.waiting
        if saved.output.waiting:
            return saved.output.take(), saved.wants_input
        if saved.status is None:
            return Instruction(Action.WAIT), saved.wants_input
        self._drop(live)
        return Instruction(Action.EXIT, saved.status), False

    async def await_news(self, step: int, wants_input: bool) -> None:
        saved = (live := self._live[step]).saved
        await live.changes.until(
            lambda: saved.output.waiting or saved.status is not None or saved.wants_input != wants_input
        )

    def _drop(self, live: _Live) -> None:
        self._live.pop(live.saved.number, None)
        live.is_abandoned = True
        live.changes.notify()

    # A step's life.

    async def _drive(self, live: _Live) -> None:
        watching = self._tasks.start(self._watch_launcher(live))
        try:
            if live.saved.status is None and not live.saved.step:
                await self._start(live)
            if step := live.saved.step:
                await self._run(live, step)
        except Refusal as refusal:
            if refusal.code != gang.PASSING:  # or else the node has said why the incarnation cannot go on
                raise
            await asyncio.Future()
        await watching
        self._drop(live)

    async def _watch_launcher(self, live: _Live) -> None:
        number = live.saved.number
        while self._look_for_launcher(live):
            if number in self._queue:
                wait_s = _LAUNCHER_CHECK_S * max(1, len(self._queue) / _WAITING_PER_CHECK)
                await live.changes.until(lambda: number not in self._queue, wait_s)
            else:
                await live.changes.until(lambda: live.is_abandoned, _LAUNCHER_CHECK_S)

    def _look_for_launcher(self, live: _Live) -> bool:
        """Returns whether it is still there."""
        if not (live.is_abandoned or self._gang.own.is_running(live.saved.launcher)):
            live.is_abandoned = True
            live.changes.notify()
        return not live.is_abandoned

    async def _give_out_slots(self) -> None:
        """Nothing else takes slots, so a place that it has found stays free."""
        while await self._may_fit.wait():
            self._may_fit.clear()
            for number in self._queue.firsts():
                if await self._offer_slots(self._live[number]):
                    self._may_fit.set()
                    break

    async def _offer_slots(self, live: _Live) -> bool:
        """Returns False, without having waited, if the step does not fit."""
        if not (step := self._find_place(live.saved)):
            return False
        if self.is_idle and self._look_for_launcher(live) and not live.is_cancelled:
            await self._around.hold_start(live.saved.number in self._restored)
        if self._look_for_launcher(live) and not live.is_cancelled:
            self._place(live, step)
            self._restored.clear()  # the next boundary is not the one that was saved
        self._queue.discard(live.saved.number)
        live.changes.notify()
        return True

    def _find_place(self, saved: Launched) -> Step | None:
        placed, request = self._placed.values(), saved.request
        if not (chosen := slots.choose_slots(request, self._nodes, placed)):
            return None
        if not (first_id := slots.choose_ids(request.ranks, [*planned_steps(self._spec), *placed], self._next_id)):
            return None
        step = Step(number=saved.number, name=saved.name, first_id=first_id, request=request, inherited=saved.inherited)
        step.slots, step.cores, step.has_own_cores = chosen
        step.background = "awaited" if request.waits_for_background else "killed"
        return step

    def _place(self, live: _Live, step: Step) -> None:
        self._placed[step.number], self._next_id = step, step.first_id + step.ranks
        by_node = enumerate(step.ranks_by_node(node.ranks for node in self._gang.launch.nodes))
        live.processes = {node: list(map(step.id_of, ranks)) for node, ranks in by_node if ranks}
        live.collected = dict.fromkeys(live.processes, 0)
        live.outlets, live.counted_s = Outlets(step, StepPlaces(step, self._gang.launch)), now_s()

    async def _ask_nodes(self, live: _Live, request: gang.Request, reply: Any = None) -> list[Any]:
        return await self._gang.ask_some(live.processes, request, reply)

    async def _start(self, live: _Live) -> None:
        saved = live.saved
        self._giving = self._giving or self._tasks.start(self._give_out_slots())
        self._queue.add(saved.number, saved.request)
        self._may_fit.set()
        await live.changes.until(lambda: live.is_cancelled or saved.number in self._placed)
        self._queue.discard(saved.number)
        if live.is_cancelled or not await self._create_files(live):
            return self._release(live, _CANCELLED)
        step = self._placed[saved.number]
        await self._gang.own.files.flush()  # so that its ranks see what the script has written
        if saved.words and saved.words.place == 1:
            self.last.programs_before = max(await self._gang.ask_all(gang.CountPrograms(), int))
        if self._spec.queue and saved.words and saved.words.place == 1 and self.last.log_sizes is None:
            self.last.log_sizes = await sizes_of_logs(self._gang)
        async with self._around.between_cuts():
            saved.input = StepInput.of(step)
            self._around.before_start()
            if saved.words and (marks := self._gang.own.steps.processes.model_marks):
                await marks.note_start(saved.words.place)
            await self._ask_nodes(live, gang.Begin(step=step, read_to=dict(saved.input.read_to)))
            saved.step, live.counted_s = step, now_s()
        live.changes.notify()
        self._around.on_start()

    async def _create_files(self, live: _Live) -> bool:
        """No rank starts unless its output can be written. Returns False if the launcher has given up."""
        assert live.outlets
        output = live.saved.output
        output.create_files(live.outlets, appends=live.saved.request.appends)
        if output.waiting:
            live.changes.notify()
            await live.changes.until(lambda: live.is_cancelled or (live.is_launcher_idle and not output.waiting))
        return not live.is_cancelled

    def _release(self, live: _Live, failure: Failure | None, killed: Sequence[str] = ()) -> None:
        self._conclude(live.saved, failure)
        live.changes.notify()
        if self._placed.pop(live.saved.number, None):
            self._may_fit.set()
            self._around.on_end(killed)

    def _run_time(self, live: _Live) -> float:
        """Only time in which the job can run counts. It is true only of a step with a limit, which is checked often."""
        before_s, live.counted_s = live.counted_s, now_s()
        live.saved.ran_s += min(live.counted_s - before_s, _LONGEST_CHECK_S) * self._gang.own.can_run
        return live.saved.ran_s

    def _time_left(self, live: _Live) -> tuple[float, Failure]:
        """Until its launcher's flags end it, and the failure that it then gets."""
        saved, request, ran_s = live.saved, live.saved.request, self._run_time(live)
        if saved.first_end_s is None and any(state.has_ended_rank for state in self._states_of(live)):
            saved.first_end_s = ran_s
        limit_s = request.limit_s or math.inf
        if request.grace_s:
            limit_s = (saved.warned_s or math.inf) + request.grace_s
        if saved.first_end_s is not None and saved.first_end_s + request.wait_s < limit_s:
            text = f"it was killed {request.wait_s:g} s after its first rank had ended"
            return saved.first_end_s + request.wait_s - ran_s, Failure(text=text, exit_status=_KILLED_STATUS)
        text = f"it was killed at its time limit of {request.limit_s:g} s"
        return limit_s - ran_s, Failure(text=text, exit_status=request.limit_status)

    async def _signal_ranks(self, live: _Live, number: int) -> None:
        step, stamp = live.saved.number, self._gang.own.files.stamp()
        await self._ask_nodes(live, gang.SignalStep(step=step, number=number, index=live.signals_sent, stamp=stamp))
        live.signals_sent += 1

    async def _run(self, live: _Live, step: Step) -> None:
        saved = live.saved
        relays = [self._tasks.start(self._relay(live, step, node)) for node in live.processes]
        while not (live.is_cancelled or self._has_ended(live) or self._time_left(live)[0] <= 0):
            if due := saved.signals or saved.cancel_signals:
                async with self._around.between_cuts():
                    await self._signal_ranks(live, due[0])
                    del due[0]
            if saved.request.grace_s and not saved.warned_s and 0 < saved.request.limit_s <= self._run_time(live):
                async with self._around.between_cuts():
                    await self._signal_ranks(live, SIGTERM)
                    saved.warned_s = self._run_time(live)
            await live.changes.until(
                lambda: live.is_cancelled or saved.signals or saved.cancel_signals or self._has_ended(live),
                _LIMIT_CHECK_S if saved.request.limit_s or saved.request.wait_s else None,
            )
        why = (
            Failure(text="it was killed", exit_status=_KILLED_STATUS) if live.is_cancelled else self._time_left(live)[1]
        )
        failure = self._failure_of(live) if self._has_ended(live) else why
        async with self._around.between_cuts():
            await cancel_all(relays)
            # No node may close its connections while another's ranks live, or these would take that for a fault.
            killed: list[list[str]] = await self._ask_nodes(live, gang.Kill(step=step.number), list[str])
            await together(self._drain(live, step, node) for node in live.processes)
            await self._ask_nodes(live, gang.Forget(step=step.number))
            saved.step, saved.input = None, StepInput()
            if saved.words:
                self._gang.own.files.counted.running.discard(saved.words.place)
            assert live.outlets
            saved.output.finish(live.outlets)
            self._release(live, failure, [] if failure else sorted({name for names in killed for name in names}))

    def _conclude(self, saved: Launched, failure: Failure | None) -> None:
        if saved.words:
            self.last.note_end(saved.words)
        if failure:
            saved.output.write(2, os.fsencode(f"{saved.request.launcher}: error: {failure.text}\n"))
        saved.status = failure.exit_status if failure else 0
        if saved.step_id is not None:
            self._gang.own.desk.state.note_steps_end(saved.step_id, saved.status)

    def _states_of(self, live: _Live) -> list[StepState]:
        return [self._around.states[node].steps.get(live.saved.number, StepState()) for node in live.processes]

    def _has_ended(self, live: _Live) -> bool:
        """A failure leaves the other ranks running, as under srun, unless they may be waiting for the failed one."""
        states = self._states_of(live)
        is_awaited = any(each.failed_before_mpi for each in states) and any(each.uses_mpi for each in states)
        return all(each.has_finished for each in states) or any(each.is_fatal for each in states) or is_awaited

    def _failure_of(self, live: _Live) -> Failure | None:
        """That which ended the step, or else the worst."""
        states, worst = self._states_of(live), None
        for failure in filter(None, (each.failure for each in [each for each in states if each.is_fatal] or states)):
            worst = failure if not worst or gang.is_worse(failure, worst) else worst
        return worst

    # Its input and output.

    async def _collect(self, live: _Live, step: Step, node: int, *, drains: bool) -> gang.Collected:
        """A cut drains a node while the relay is asking too, so both may be given the same pieces."""
        request = gang.Collect(step=step.number, since=live.collected[node], wait_s=_LONG_POLL_S, drains=drains)
        answer: gang.Collected = await self._gang.ask(node, request, gang.Collected)
        await self._gang.own.files.await_stamp(answer.stamp)
        fresh = answer.pieces[live.collected[node] - answer.first :]
        live.collected[node] += len(fresh)
        assert live.outlets
        live.saved.output.add(live.outlets, fresh)
        if live.saved.words:
            live.saved.words.add(fresh)
        live.saved.input.note_progress(live.processes[node], answer.read_to)
        live.changes.notify()
        return answer

    async def _drain(self, live: _Live, step: Step, node: int) -> None:
        while (await self._collect(live, step, node, drains=True)).has_more:
            pass

    async def _relay(self, live: _Live, step: Step, node: int) -> None:
        await together([self._relay_output(live, step, node), self._relay_input(live, step, node)])

    async def _relay_output(self, live: _Live, step: Step, node: int) -> None:
        while True:
            await live.changes.until(lambda: not live.saved.output.is_full)
            await self._collect(live, step, node, drains=False)

    async def _relay_input(self, live: _Live, step: Step, node: int) -> None:
        stdin = live.saved.input

        def read_to() -> int | None:
            return min((stdin.read_to[each] for each in live.processes[node] if each in stdin.read_to), default=None)

        def holds_it_back() -> bool:
            return stdin.is_full and read_to() == stdin.offset

        sent_to, is_last = read_to() or 0, False
        while not is_last and read_to() is not None:
            await live.changes.until(lambda: sent_to < stdin.end or stdin.has_ended or holds_it_back())  # noqa: B023
            if read_to() is None:
                break
            data = stdin.data[sent_to - stdin.offset :][:_FEED_BYTES]
            is_last = stdin.has_ended and sent_to + len(data) == stdin.end
            request = gang.Feed(step=step.number, offset=sent_to, data=data, is_last=is_last, since=stdin.offset)
            request.stamp = self._gang.own.files.stamp()
            request.wait_s = 0.0 if data or is_last else _LONG_POLL_S
            stdin.note_progress(live.processes[node], await self._gang.ask(node, request, dict[int, int]))
            sent_to += len(data)
            live.changes.notify()

    async def freeze(self) -> FrozenSteps | None:
        """All processes must be parked."""
        running = [(live, step) for live in self._live.values() if (step := live.saved.step)]
        await together(self._drain(live, step, node) for live, step in running for node in live.processes)
        begun = [gang.Begin(step=step, read_to=dict(live.saved.input.read_to)) for live, step in running]
        for live, _ in running:
            self._run_time(live)
        is_running = self._gang.own.is_running
        self._pending = {number: each for number, each in self._pending.items() if is_running(each.call.launcher)}
        launched = [live.saved for live in self._live.values()]
        saved = _Saved(launched=launched, pending=self._pending, sruns=self._sruns, last=self.last)
        return FrozenSteps(begun, msgspec.msgpack.encode(saved)) if saved != _Saved() else None
