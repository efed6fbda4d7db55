"""What an incarnation's first node does for all: it runs the planned steps in turn, and stores the output."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Sequence

import msgspec

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.contracts import CannotCut
from towline.pilot.lead.checkpoints import Checkpoints
from towline.pilot.lead.cutter import Cutter
from towline.pilot.lead.deliveries import Deliveries
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.last_resort import LastResort
from towline.pilot.lead.last_words import LastLine, with_other_errors
from towline.pilot.lead.linger import awaited_names, limit_wait, listed
from towline.pilot.lead.live_output import LiveOutput
from towline.pilot.lead.networks import carried_by, has_provider
from towline.pilot.lead.output_tries import OutputTries
from towline.pilot.lead.position import PositionReporter
from towline.pilot.lead.profile import profile_of, report_paces
from towline.pilot.lead.scripts.launched_steps import LaunchedSteps, Surroundings
from towline.pilot.lead.scripts.script_signals import keep_script_time
from towline.pilot.lead.stuck import stacks_of, watch_progress
from towline.pilot.lead.success.check import check_success
from towline.pilot.lead.unread import check_files_were_read
from towline.pilot.lead.user_events import UserEvents
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol import gang
from towline.protocol.base import Refusal
from towline.protocol.causes import CutProblem, Failure, NodeSilent, NoLease, PeerUnreachable, Stall
from towline.protocol.gang import NodeState, StepState
from towline.protocol.jobs import Stored
from towline.protocol.looks import Looks
from towline.protocol.orders import (
    AwaitHandlers,
    BetweenSteps,
    CutStored,
    Exited,
    Launch,
    LeadOrder,
    Report,
    Stalled,
    Started,
    StoreOutput,
    Terminate,
    Terminated,
)
from towline.protocol.snapshot import Follow, Printed
from towline.protocol.stacks import Stack
from towline.protocol.steps import MAIN, Step, planned_steps
from towline.protocol.user_events import Position
from towline.store.client import StoreClient

log = logging.getLogger(__name__)

FIRST_PROFILE_S, LAST_PROFILE_S = 2.0, 300.0
_CONNECTING_S, _CONNECTING_BEATS = 15.0, 4  # in the first 15 s, a stall counts only after this many heartbeats


class Lead:
    def __init__(
        self, own: NodeIncarnation, store: StoreClient, report: Callable[[Report], None], ends_in_s: Callable[[], float]
    ) -> None:
        last_resort = LastResort(store, report, ends_in_s)
        report = self._with_events(last_resort.report)
        self._launch, self._report = own.context.launch, report
        self._incarnation, self._spec = self._launch.incarnation, self._launch.spec
        self._timing = own.context.home.deployment.timing
        self._beat_s = self._timing.heartbeat_s
        self._gang = Gang(own)
        self._changes = Wakeup()
        self._tasks = Tasks(own.crash)
        self._live_output = LiveOutput(self._gang, self._tasks)
        self._last_line = LastLine(self._gang, report)
        self._deliveries = Deliveries(self._gang, store, self._tasks, self._changes)
        self._cutter = Cutter(self._gang, store, self._deliveries, lambda: self._launched.freeze())
        self._output_tries = OutputTries(own.context.home.deployment.storage_sites)
        self._events = UserEvents(self._gang, self._tasks, report)
        self.position = PositionReporter(self._gang, report, self._is_idle)
        self._lost_position: Position | None = None
        self._checkpoints = Checkpoints(
            self._incarnation,
            self._cutter,
            self._events,
            self._timing.lease_s,
            self._changes,
            report,
            only_between_steps=self._spec.checkpoint == "files",
            is_idle=self._is_idle,
        )
        self._states = [NodeState(version=-1) for _ in self._gang.nodes]
        self._failure: Failure | None = None
        self._failed_step = -1, 0  # the newest launched step that has failed, and the node on which it first did
        self._launched_s, self._stalled_s = now_s(), 0.0
        self._must_terminate = self._has_begun = False
        self._connected_by_s = 0.0
        self._while_running = Tasks(own.crash)
        self._planned, self._is_in_script = planned_steps(self._spec), False
        around = Surroundings(
            self._states,
            self._cutter.between_cuts,
            self._hold_start,
            self.position.count_step,
            self._note_start,
            self._note_end,
        )
        self._launched: LaunchedSteps = LaunchedSteps(self._gang, around, self._while_running)
        self._tasks.start(self._watch())
        self._tasks.start(self._report_each_beat())
        self._tasks.start(last_resort.watch(self._gang, self._states, self._checkpoints))
        self._tasks.start(self._run())

    def note_launch(self, launch: Launch) -> None:
        """An early launch makes its Lead well before the launch itself."""
        self._events.note(launch.events)
        self._deliveries.terms = self._deliveries.terms or launch.delivery
        self._launched_s, self._lost_position = now_s(), launch.lost_position

    def _is_idle(self) -> bool:
        return self._is_in_script and self._launched.is_idle

    def _with_events(self, send: Callable[[Report], None]) -> Callable[[Report], None]:
        def report(news: Report) -> None:
            if isinstance(news, CutStored | Exited | Terminated):
                news.events = self._events.problems
            if isinstance(news, CutStored) and news.unasked:
                news.ran_s = now_s() - self._launched_s - self._stalled_s
            send(news)

        return report

    def order(self, order: LeadOrder) -> None:
        match order:
            case Terminate():
                self._must_terminate = True
                if not self._has_begun:
                    self._report(Terminated(incarnation=self._incarnation, root=None, sites=[]))
            case StoreOutput():
                self._output_tries.order(order)
            case AwaitHandlers():
                self._events.await_handlers(order.number)
            case _:
                self._checkpoints.order(order)
        self._changes.notify()

    def _fail(self, failure: Failure | None) -> None:
        self._failure = self._failure or failure
        self._changes.notify()

    async def _watch(self) -> None:
        since = 0
        while True:
            news = await self._gang.own.branch.news(since, None)
            since = news.version
            for node, state in news.states.items():
                self._states[node] = state
                self._fail(self._with_origin(node, state))
            self._launched.note_states()

    def _with_origin(self, node: int, state: NodeState) -> Failure | None:
        """A script fails on the lead's node, wherever its step did. That failure is charged to the step's node."""
        if (number := max((n for n, step in state.steps.items() if step.failure), default=-1)) > self._failed_step[0]:
            self._failed_step = number, node
        if state.failure and node == 0:
            return msgspec.structs.replace(state.failure, node=self._gang.name(self._failed_step[1]))
        return state.failure

    async def _run(self) -> None:
        terminated = False
        try:
            terminated = not await self._run_steps()
        except Refusal as refusal:
            if refusal.code != gang.PASSING:
                raise
            # The node is about to name the job's fault, or has told its agent why it is broken. A report from here
            # could overtake that one, and would blame a restore for what may be an outage.
            await self._changes.until(lambda: self._failure)
        await self._while_running.close()
        await self._events.finish()
        ended_s, stored = now_s(), await self._store_output()
        if stored and self._failure and not terminated:
            with contextlib.suppress(TimeoutError, Refusal):
                explaining = with_other_errors(self._gang, self._failure, ended_s)
                self._failure = await asyncio.wait_for(explaining, self._timing.silence_s)
        if stored and has_provider(self._gang.launch):  # a node that has just been lost must not hold up the report
            with contextlib.suppress(TimeoutError, Refusal):
                self._report_network(await asyncio.wait_for(self._gang.ask_all(gang.Measure(), gang.Usage), 0.5))
        root, sites = (stored.root, stored.sites) if stored else (None, [])
        calls = self._gang.own.desk.state.calls
        if terminated:  # a failure since the order may have been caused by the kill
            return self._report(Terminated(incarnation=self._incarnation, root=root, sites=sites, calls=calls))
        self._report(
            Exited(
                incarnation=self._incarnation,
                root=root,
                sites=sites,
                cause=self._failure,
                killed="" if self._failure else listed(self._gang.own.killed),
                calls=calls,
            )
        )

    async def _run_steps(self) -> bool:
        """Returns whether the program came to its own end, good or bad, rather than being terminated."""
        own = self._gang.own
        await self._gang.ask_all(gang.Prepare())
        await self._changes.until(lambda: not self._must_terminate)  # if so, it has been told that nothing ran
        self._has_begun = True
        self._deliveries.note_start()
        self.position.watch_looks()
        await self._events.deliver(self._launch.resume.root if self._launch.resume else None)
        if self._spec.input_from and not self._launch.resume and (problem := self._events.first_problem()):
            # `put` has answered before those files were known, so nothing else would tell its user.
            text = f"files that were put do not fit among those of --input-from: {problem}. Submit it again"
            self._fail(Failure(text=text, is_final=True))
            return True
        if self._events.branch_problem:
            self._fail(
                Failure(text=f"its changed files cannot be placed: {self._events.branch_problem}", is_final=True)
            )
            return True
        first, *later = (step for step in self._planned if step.number >= own.first_step)
        has_saved_end = own.is_restored and not own.runs_script  # as far as `--checkpoint files` goes
        await self._begin_first(first)
        for step in (first, *later):
            if step is not first and not await self._begin_next(step, was_saved=has_saved_end and step is later[0]):
                return bool(self._failure)
            self._is_in_script = step.number == MAIN and step.is_serial
            self._events.began(step.number)
            self.position.tell()
            if step.number == MAIN:
                self._while_running.start(self._report_profiles())
                self._while_running.start(report_paces(self._gang, self._report))
            if not await self._await_end(step):
                return False
            self._is_in_script = False
            if step.background == "killed" and not self._failure and not await self._clear_away(step):
                return bool(self._failure)
            if step.number == MAIN and self._spec.success and not self._failure:
                self._fail(await check_success(self._spec.success, self._gang, self._launched.last))
            if step.number >= MAIN and not self._failure:
                self._fail(await check_files_were_read(self._gang))
            if self._failure:
                break
        return True

    async def _clear_away(self, step: Step) -> bool:
        """Kills what a serial step has left running, and waits for the steps that this had launched to end too.

        Returns False if a failure or a Terminate comes first.
        """
        own = self._gang.own

        async def clear() -> None:
            async with self._cutter.between_cuts():
                own.killed.update(await own.steps.kill_leftovers(step))
            await self._changes.until(lambda: not self._launched.has_steps_of(step))

        clearing = self._while_running.start(clear())
        clearing.add_done_callback(lambda _: self._changes.notify())
        await self._changes.until(lambda: clearing.done() or self._failure or self._must_terminate)
        return clearing.done()

    async def _begin_first(self, step: Step) -> None:
        own, self._connected_by_s = self._gang.own, math.inf
        own.steps.table.launchers = self._launched
        async with self._cutter.between_cuts():  # so that no launched step starts or ends before all nodes run
            self._launched.resume(own.launched)
            await self._gang.ask_all(gang.Resume())
        if not own.is_restored:
            await self._cutter.begin(step, self.position.count_step)
        self._connected_by_s = now_s() + _CONNECTING_S
        self._report(Started(incarnation=self._incarnation, launch_s=now_s() - self._launched_s))
        self._while_running.start(self._serve_cuts())
        self._while_running.start(self._deliveries.watch_output(self._report))
        self._while_running.start(self._watch_progress())
        self._while_running.start(self._events.watch_handlers())
        if self._spec.batch:
            self._while_running.start(keep_script_time(self._gang, self._cutter, self._launched))
        if self._lost_position:
            self._while_running.start(self.position.await_position(self._lost_position))
        if not self._launch.resume:
            self._checkpoints.plan_trials()

    async def _begin_next(self, step: Step, *, was_saved: bool) -> bool:
        """Returns False if a failure or a Terminate comes first."""
        holding = self._while_running.start(self._hold_start(was_saved))
        holding.add_done_callback(lambda _: self._changes.notify())
        await self._changes.until(
            lambda: (holding.done() and not self._checkpoints.keeps_parked) or self._failure or self._must_terminate
        )
        if self._failure or self._must_terminate:
            return False
        self._connected_by_s, self._gang.own.lingered_s = math.inf, 0.0
        await self._cutter.begin(step, self.position.count_step)
        self._note_start()
        return True

    async def _hold_start(self, was_saved: bool) -> None:
        boundary = BetweenSteps(incarnation=self._incarnation, memory_bytes=self._gang.own.resident_bytes())
        boundary.changed_bytes = self._gang.own.files.changed_bytes
        await self._checkpoints.hold_start(None if was_saved else boundary)

    def _note_start(self) -> None:
        self._connected_by_s = now_s() + _CONNECTING_S
        self._checkpoints.plan_trials()

    def _note_end(self, killed: Sequence[str]) -> None:
        """Of a launched step."""
        self._gang.own.killed.update(killed)
        self._gang.own.lingered_s = 0.0
        self.position.tell()
        self._changes.notify()

    async def _await_end(self, step: Step) -> bool:
        """Returns False if a Terminate comes first."""

        def states() -> list[StepState]:
            return [state.steps.get(step.number, StepState()) for state in self._states]

        def has_ended() -> bool:
            return bool(self._failure) or all(state.has_finished for state in states())

        def awaited() -> str:
            return "" if has_ended() or self._must_terminate else awaited_names(states()) or self._launched.awaited()

        while not (has_ended() or self._must_terminate):
            if awaited():
                self._fail(await limit_wait(self._gang, awaited, self._report))
            await self._changes.until(lambda: has_ended() or self._must_terminate or awaited())
        return has_ended()

    async def _watch_progress(self) -> None:
        def is_stalled() -> object:
            return self._stall() or self._deliveries.must_wait

        self._fail(await watch_progress(self._gang, is_stalled, self._launched.has_time_limit, self._report))

    async def _serve_cuts(self) -> None:
        self._fail(Failure(text=await self._checkpoints.serve_orders(), is_refusal=True))

    async def _store_output(self) -> Stored | None:
        """Waits for as long as every store is away or full. The nodes have the only copy, even if the job failed."""
        tries = self._output_tries
        while True:
            try:
                capture = await self._cutter.capture(final=True)
                stored = (await self._cutter.store(capture, tries.cut, tries.copy_to)).stored
            except CannotCut as error:
                log.warning("the output is not stored yet: %s", error, extra=self._gang.own.facts)
                if error.lasting:
                    self._fail(Failure(text=str(error), is_refusal=True))
                    return None
                await self._await_next_try(self._cutter.problem(error))
            else:
                # A part may have found fault with the job only now, and the watchers may not have heard yet.
                for state in (states := await self._gang.ask_all(gang.Watch(since=-1, wait_s=0), NodeState)):
                    self._fail(state.failure)
                self._gang.own.killed.update(name for state in states for name in state.killed)
                self._last_line.tell(states, at_once=True)
                return stored

    async def _await_next_try(self, problem: CutProblem) -> None:
        def report(is_ready: bool = True) -> None:
            stall = tries.stall(problem, self._failure, is_ready=is_ready)
            self._report(Stalled(incarnation=self._incarnation, cause=stall))

        (tries := self._output_tries).failed(problem)
        if problem.no_room and not tries.size_bytes and not self._must_save():
            report(is_ready=False)  # so that the room is freed meanwhile
            with contextlib.suppress(CannotCut):  # the next try meets the same trouble, and reports it
                tries.size_bytes = await self._cutter.weigh_output()
        await tries.await_next(report, self._must_save)

    def _must_save(self) -> bool:
        return any(state.must_save for state in self._states)

    def _stall(self) -> Stall | None:
        if silent := self._gang.own.branch.silence.node:
            return NodeSilent(self._gang.name(silent))
        for node, state in enumerate(self._states):
            if not state.leased:
                return NoLease(self._gang.name(node))
            if state.unreachable:
                return PeerUnreachable(self._gang.name(node), self._gang.name(state.unreachable[0]))
        return None

    async def _report_each_beat(self) -> None:
        reported, beats = None, 0
        while True:
            looked_s = now_s()
            await asyncio.sleep(self._beat_s)
            self._stalled_s += now_s() - looked_s if reported else 0.0
            self._last_line.tell(self._states)
            beats = beats + 1 if (stall := self._stall()) else 0
            leased = all(state.leased for state in self._states)
            connecting = leased and now_s() < self._connected_by_s and 0 < beats < _CONNECTING_BEATS
            if stall != reported and not connecting:
                reported = stall
                self._report(Stalled(incarnation=self._incarnation, cause=stall, total_s=self._stalled_s))

    async def _report_profiles(self) -> None:
        started_s, gap_s = now_s(), FIRST_PROFILE_S
        while True:
            await asyncio.sleep(gap_s)
            usages = await self._gang.ask_all(gang.Measure(), gang.Usage)
            self._report(profile_of(self._incarnation, self._spec.ranks, usages, now_s() - started_s))
            self._report_network(usages)
            gap_s = min(2 * gap_s, LAST_PROFILE_S)

    def _report_network(self, usages: Sequence[gang.Usage]) -> None:
        if has_provider(self._gang.launch) and any(usage.cross_node_bytes for usage in usages):
            self._report(carried_by(self._gang.launch, usages))

    async def stacks(self) -> list[Stack]:
        return await stacks_of(self._gang)

    async def looks(self) -> Looks | None:
        return await self._cutter.looks.gather() if self._has_begun else Looks(looks=[])

    async def follow(self, request: Follow) -> list[Printed]:
        pieces = await self._live_output.follow(request)
        await self.position.before_showing(pieces)
        return pieces

    async def stop(self) -> None:
        await self._tasks.close()
        await self._while_running.close()
