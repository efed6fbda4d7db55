"""Moves each job along: turns reports and the scheduler's plans into events, and takes the actions that follow."""

import itertools
from collections.abc import Callable

from msgspec.structs import replace

from towline.coordinator.state.baselines import command_of
from towline.coordinator.state.cells import make_cells_whole, shape_of
from towline.coordinator.state.chains.dependencies import Dependencies
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.controls import Controls
from towline.coordinator.state.delivery.deliveries import Deliveries
from towline.coordinator.state.delivery.delivery_pace import DeliveryPace
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.job_states import Ended, Terminating
from towline.coordinator.state.launch_data import LaunchData
from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.actions import Duty, actions
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.obstacles import Obstacles
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Job, ProviderFailure
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.standstills import Standstills
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.storage.store_maintenance import StoreMaintenance
from towline.coordinator.state.story import MAX_LINE_CHARS, read_story
from towline.coordinator.state.terminations import Terminations
from towline.coordinator.state.turns import take_first
from towline.coordinator.state.user_events import UserEvents
from towline.protocol import orders, stops
from towline.protocol.base import JobId
from towline.protocol.causes import DataUnreadable, NeedsWholeCells, NetworkFault, PrefersWholeCells
from towline.protocol.jobs import JobSpec
from towline.scheduler import events as news
from towline.scheduler import instructions as plans

JobPlan = (
    plans.PlaceJob
    | plans.PrepareJob
    | plans.CutJob
    | plans.PassBoundary
    | plans.CopyCut
    | plans.Reorder
    | plans.CancelCopy
    | plans.UnparkJob
    | plans.StopJob
    | plans.RefuseJob
)


def introduce(context: Context, replication: Replication, job: Job, age_s: float = 0.0) -> None:
    """Tells the scheduler of a job, with whatever it has done so far. It does not overtake those of an earlier term."""
    if context.unintroduced:
        context.unintroduced[job.id] = None
    else:
        _tell_scheduler(context, replication, job, age_s)


def _tell_scheduler(context: Context, replication: Replication, job: Job, age_s: float) -> None:
    event = describe(job.id, job.user, context.tables.specs[job.id])
    event.age_s, event.priority = age_s, event.priority if job.priority is None else job.priority
    event.cpu_flags, event.progress_s, event.state_bytes = job.cpu_flags, job.progress_s, job.state_bytes
    event.checkpoint_sites = replication.holders(job.kept[-1].root) if job.kept else []
    event.command = command_of(context.tables, job)
    if earlier := context.tables.baselines.get(event.command):
        event.earlier_cpu_flags = earlier.cpu_flags
    spec = context.tables.specs[job.id]
    for node in job.incarnation.nodes if job.incarnation else ():
        memory_bytes = _memory_bytes(spec, node.ranks)
        event.ran_on[node.endpoint.site] = max(event.ran_on.get(node.endpoint.site, 0), memory_bytes)
    context.tell(event)


def _memory_bytes(spec: JobSpec, ranks: list[int]) -> int:
    if len(spec.programs) == 1:
        return len(ranks) * (spec.size_at(0).memory_bytes or 0)
    return sum(spec.size_at(rank).memory_bytes or 0 for rank in ranks)


def describe(job: JobId, user: str, spec: JobSpec) -> news.JobSubmitted:
    return replace(
        shape_of(spec),
        job=job,
        user=user,
        compiled_for=spec.compiled_for,
        any_vendor=spec.any_vendor,
        max_uncopied_s=spec.max_uncopied_s,
        time_s=spec.time_s,
        uncut_s=spec.longest_step_s if spec.checkpoint == "files" else None,
        checkpoint_every_s=spec.checkpoint_every_s,
        priority=spec.priority,
    )


class Lifecycle:
    def __init__(
        self,
        context: Context,
        agents: Agents,
        replication: Replication,
        retention: Retention,
        maintenance: StoreMaintenance,
    ) -> None:
        self._context = context
        self._replication = replication
        self._data = data = LaunchData(context, replication, maintenance)
        self.incarnations = incarnations = Incarnations(context, agents, replication)
        self.checkpoints = checkpoints = Checkpoints(context, replication, incarnations)
        self.outcomes = outcomes = Outcomes(context, replication, data, incarnations)
        self.dependencies = Dependencies(context, replication, retention)
        self.deliveries = Deliveries(context, replication, retention, self.dependencies)
        self.pace = DeliveryPace(context, replication, incarnations, checkpoints, self.dependencies, self.deliveries)
        self.terminations = Terminations(context, incarnations, checkpoints, outcomes)
        self.controls = Controls(context, incarnations, checkpoints, self.pace)
        self.user_events = UserEvents(context, replication, retention, incarnations, checkpoints)
        self.obstacles = Obstacles(
            context, replication, data, incarnations, checkpoints, outcomes, self.dependencies, self.pace
        )
        self.standstills = Standstills(context, agents, incarnations, self.pace)
        self._busy: dict[JobId, None] = {}  # jobs for which the passing of time matters
        self._blocked: dict[JobId, None] = {}  # likewise, but these only wait for an obstacle to go
        self._duties: dict[Duty, Callable[[Job], object]] = {
            Duty.SERVE_USER: self.controls.serve_user,
            Duty.COUNT_RUN_TIME: self.controls.count_run_time,
            Duty.NOTE_ROOM: incarnations.note_room,
            Duty.WATCH_RANKS: incarnations.watch,
            Duty.AWAIT_FENCES: lambda job: incarnations.await_fences(job, data.cannot_rerun),
            Duty.FOLLOW_AUDITS: data.follow_audits,
            Duty.COPY_CUTS: checkpoints.copy_cuts,
            Duty.COMMIT_EXIT: outcomes.commit,
            Duty.AWAIT_LAST_WORK: self.terminations.await_last_work,
            Duty.CHECK_LAUNCH_DATA: data.check,
            Duty.TIE_USER_EVENTS: self.user_events.advance,
            Duty.DELIVER_FILES: self.deliveries.advance,
            Duty.PACE_OUTPUT: self.pace.advance,
            Duty.FOLLOW_DEPENDENCIES: self.dependencies.advance,
        }
        context.observers.append(self._announce_end)

    def inherit(self) -> None:
        """Leaves most of a long queue to `take_turn`, so that the running jobs' leases are renewed first."""
        context, tables = self._context, self._context.tables
        fresh = filter(tables.index.fresh.__contains__, tables.jobs)
        first = [tables.jobs[name] for name in itertools.islice(fresh, SIZES.jobs_per_turn)]
        jobs = sorted([*tables.index.not_fresh(), *first], key=lambda job: int(job.id))
        for job in jobs:
            if job.outcome is None:
                introduce(context, self._replication, job, context.inherited_age_s(job.submitted_at))
            if job.outcome is None or job.exit or self.deliveries.is_due(job):
                context.due[job.id] = None
        for job in jobs:
            if job.incarnation and job.holds_slots:
                self.incarnations.inherit(job, job.incarnation)
            if job.is_terminating:
                context.tell(news.JobEnded(job=job.id))
            elif job.candidates:
                self.checkpoints.announce_found(job, job.candidates[-1])
        context.unintroduced = dict.fromkeys(fresh)

    def take_turn(self) -> bool:
        """Makes a few more jobs due. Returns whether others still wait for that."""
        context = self._context
        for name in take_first(context.unintroduced, SIZES.jobs_per_turn):
            if (job := context.tables.jobs.at_hand(name)) and not job.outcome and not job.is_terminating:
                _tell_scheduler(context, self._replication, job, context.inherited_age_s(job.submitted_at))
                if obstacle := self.obstacles.announced.get(name):
                    context.tell(news.JobBlocked(job=name, reason=str(obstacle)))
                context.due[name] = None
        names = take_first(context.due_soon, SIZES.jobs_per_turn)
        names += take_first(context.due_later, max(1, SIZES.jobs_per_turn // 4, SIZES.jobs_per_turn - len(names)))
        context.due.update(dict.fromkeys(names))
        return bool(context.unintroduced or context.due_soon or context.due_later)

    def has_work_for(self, job: Job) -> bool:
        return job.id in self._context.due or job.id in self._busy or self.deliveries.is_due(job)

    def report(self, site: str, agent: str, report: orders.Report) -> None:
        """Only a site that the job's newest incarnation was placed at can speak for it."""
        context, job = self._context, self._context.tables.jobs.get(report.incarnation.job)
        if job is None or (incarnation := job.incarnation) is None or incarnation.id != report.incarnation:
            return
        if not any(node.endpoint.site == site for node in incarnation.nodes):
            return
        if isinstance(report, orders.CutStored | orders.Exited | orders.Terminated):
            self.user_events.settle(job, report.events)
        match report:
            case orders.Accepted():
                self.incarnations.accepted(job, site)
            case orders.Started():
                self.incarnations.started(job, report.launch_s)
            case orders.Stalled():
                if report.total_s and report.cause is None:
                    context.apply(job, events.StallsMeasured(report.total_s))
                self.incarnations.stalled(job, report.cause)
                self.outcomes.stalled(job, report.cause)
            case orders.Stuck() if active := self.incarnations.active.get(job.id):
                active.is_stuck, active.stuck_for_s = report.is_stuck, report.for_s
            case orders.LastPrinted():
                self.standstills.printed(job, report.line)
            case orders.Lingering() if active := self.incarnations.active.get(job.id):
                active.lingering = report.names
                context.touch(job.id)
            case orders.Noted():
                told = {line.text for line in read_story(context.tables, job)}
                for text in report.texts:
                    if text[:MAX_LINE_CHARS] not in told:
                        context.narrate(job, "warning", text)
            case orders.Paced():
                self.incarnations.paced(job, report)
            case orders.Profile():
                self.incarnations.profiled(job, report)
            case orders.CutStored() | orders.Exited() | orders.Terminated() if job.outcome:
                self.outcomes.stored_late(job, report)
            case orders.BetweenSteps() if report.waits_for_cut and job.is_live and not incarnation.is_being_cut:
                self.controls.checkpoint(job)
            case orders.BetweenSteps() if report.ran_s and job.is_live:
                boundary = news.JobAtBoundary(job=job.id, ran_s=report.ran_s, is_waiting=report.asks)
                boundary.unwritten_bytes = report.memory_bytes + report.changed_bytes
                context.tell(boundary)
            case orders.OutputPiledUp():
                self.pace.note(job, report)
            case orders.CutStored():
                self.checkpoints.stored(job, report)
            case orders.CutFailed() if report.lasting and job.is_live and not job.is_terminating:
                context.apply(job, events.TerminationWanted("failed", stops.CannotCheckpoint(report.cause)))
            case orders.CutFailed():
                self.checkpoints.failed(job, report)
            case orders.Exited():
                self.outcomes.exited(job, report)
            case orders.Terminated():
                context.apply(job, events.Terminated(report.root, report.sites, report.calls))
            case orders.Reached():
                self.user_events.catching_up.note(job, report)
            case orders.EventsTaken():
                self.user_events.taken(job, report)
            case orders.Carried():
                context.apply(job, events.NetworkMeasured(report.network))
            case orders.Broken(cause=NeedsWholeCells() | PrefersWholeCells() as cause) if job.is_live:
                if remedy := make_cells_whole(context, job, may_stay_split=isinstance(cause, PrefersWholeCells)):
                    context.apply(job, events.StopWanted(misfit := stops.NeverFits(f"{cause.text}, {remedy}")))
                    context.apply(job, events.TerminationWanted("failed", misfit))
                else:
                    context.apply(job, events.Broke(cause))
            case orders.Broken():
                if isinstance(report.cause, NetworkFault) and report.cause.provider:
                    failure = ProviderFailure(failed_at=context.unix_s, text=report.cause.text[:MAX_LINE_CHARS])
                    context.edit_site(site).failed_providers[report.cause.provider] = failure
                if context.apply(job, events.Broke(report.cause)) and isinstance(report.cause, DataUnreadable):
                    self._data.recheck(job, set())
            case orders.Gone():
                self.incarnations.gone(job, site, agent)

    def follow(self, plan: JobPlan) -> None:
        context, job = self._context, self._context.tables.jobs[plan.job]
        match plan:
            case plans.PlaceJob():
                self._place(job, plan)
            case plans.PrepareJob():
                self.incarnations.early.prepare(job, plan)
            case plans.CutJob() if not plan.stay_parked and (
                self.user_events.holds_ranks(job)
                or self.pace.holds_ranks(job)
                or (job.held_by and job.wanted_cut and job.is_parked(context.tables.specs[job.id]))
            ):
                context.tell(news.CutFailed(job=job.id, request=plan.request))
            case plans.CutJob():
                self.checkpoints.ask(job, plan)
            case plans.PassBoundary() if job.incarnation and job.is_live:
                context.order(job.incarnation.nodes[0].endpoint.site, orders.StartStep(incarnation=job.incarnation.id))
            case plans.CopyCut():
                self.checkpoints.copy(job, plan)
            case plans.Reorder():
                self.checkpoints.reorder(job, plan)
            case plans.CancelCopy() if not (job.is_terminating or job.wanted_cut):
                self.checkpoints.cancel_copy(job, plan.cut)
            case plans.UnparkJob() if job.held_by is None:
                self.incarnations.unpark(job)
            case plans.StopJob() if not job.is_terminating:
                context.apply(job, events.StopWanted(stops.Displaced(plan.why)))
            case plans.RefuseJob():
                context.apply(job, events.TerminationWanted("failed", stops.NeverFits(plan.reason)))

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        self.incarnations.note_arrivals(ages_s)
        self.terminations.note_arrivals(ages_s)

    def tick(self) -> None:
        self.incarnations.tick()
        self.obstacles.epochs.tick()
        self.user_events.copies.tick()
        self.dependencies.tick()
        self._context.due_soon.update(self._busy)
        self._context.due_later.update(self._blocked)

    def settle(self) -> None:
        """Takes the actions of every job that is due, until none is."""
        context = self._context
        while context.due:
            due, context.due = context.due, {}
            for name in due:
                context.due.pop(name, None)
                if job := context.tables.jobs.get(name):
                    self._act(job)
                else:
                    self._busy.pop(name, None)
                    self._blocked.pop(name, None)
                    self.outcomes.forget(name)
                    self.deliveries.forget(name)
                    self.obstacles.throttles.forget(name)

    def _act(self, job: Job) -> None:
        """A duty that changes the job makes it due again. Orders and the scheduler wait until it is at rest."""
        duties, due_orders = actions(job)
        for duty in duties:
            self._duties[duty](job)
            if job.id in self._context.due:
                return
        if job.holds_slots:
            self.incarnations.send(job, due_orders)
        self.incarnations.early.advance(job)
        self.obstacles.announce(job)
        self.standstills.review(job, self.obstacles.announced.get(job.id))
        awaits_time = job.holds_slots or job.candidates or job.exit or (job.wanted_cut and job.outcome is None)
        awaits_time = awaits_time or self.deliveries.awaits_time(job)
        is_busy = awaits_time or job.id in self.incarnations.early
        for jobs, is_among in ((self._busy, is_busy), (self._blocked, not is_busy and self.obstacles.may_clear(job))):
            if is_among:
                jobs[job.id] = None
            else:
                jobs.pop(job.id, None)

    def _place(self, job: Job, plan: plans.PlaceJob) -> None:
        if job.holds_slots:
            raise AssertionError(f"job {job.id} was placed while epoch {job.epoch} may still have ranks")
        if job.outcome or job.is_terminating or self.obstacles.find(job):
            return self._refuse_placement(job)
        if not self.incarnations.has_nodes_for(plan):
            self._context.apply(job, events.PlacementRefused())
            self.obstacles.back_off(job)
            return self._refuse_placement(job)
        if trouble := self.outcomes.trouble(job):
            self._context.narrate(job, "not counted", f"its output is out of reach, so it runs again: {trouble}")
        self.user_events.before_placement(job)
        self.incarnations.place(job, plan)

    def _refuse_placement(self, job: Job) -> None:
        self.incarnations.early.call_off(job)
        self.obstacles.announce(job)
        self._context.tell(news.JobVacated(job=job.id))

    def _announce_end(self, job: Job, transition: Transition) -> None:
        if type(job.state) is not type(transition.before) and isinstance(job.state, Terminating | Ended):
            self._context.promise(job.id)
            self._context.tell(news.JobEnded(job=job.id))
