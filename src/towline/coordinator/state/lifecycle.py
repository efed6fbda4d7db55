"""Moves each job along: takes the reports about it and the scheduler's orders for it, and says when it may run."""

from towline.coordinator.state import roomless
from towline.coordinator.state.agents import Agents
from towline.coordinator.state.baselines import command_of
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.controls import Controls
from towline.coordinator.state.dependencies import Dependencies
from towline.coordinator.state.epochs import EpochBlocks
from towline.coordinator.state.halts import Halts
from towline.coordinator.state.missing_checkpoints import follow_verdicts
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Job
from towline.coordinator.state.replication import Replication
from towline.coordinator.state.retention import Retention
from towline.coordinator.state.runs import Runs
from towline.coordinator.state.saves import Saves
from towline.coordinator.state.store_maintenance import StoreMaintenance
from towline.coordinator.state.throttles import Throttles
from towline.coordinator.state.tied_events import due_events, lost_tie
from towline.coordinator.state.user_events import UserEvents
from towline.protocol import orders
from towline.protocol.base import Digest, JobId
from towline.protocol.jobs import JobSpec
from towline.scheduler import events
from towline.scheduler import instructions as plans

FREE_FALSE_STARTS = 2

JobPlan = (
    plans.PlaceJob
    | plans.PrepareJob
    | plans.CutJob
    | plans.CopyCut
    | plans.CancelCopy
    | plans.UnparkJob
    | plans.StopJob
    | plans.RefuseJob
)


def introduce(context: Context, replication: Replication, job: Job, age_s: float = 0.0) -> None:
    """Tells the scheduler of a job, with whatever it has done so far."""
    event = describe(job.id, job.user, context.tables.specs[job.id])
    event.age_s, event.priority = age_s, event.priority if job.priority is None else job.priority
    event.cpu_flags, event.progress_s, event.state_bytes = job.cpu_flags, job.progress_s, job.state_bytes
    event.checkpoint_sites = replication.holders(job.kept[-1].root) if job.kept else []
    event.command = command_of(context.tables, job)
    if earlier := context.tables.baselines.get(event.command):
        event.earlier_cpu_flags = earlier.cpu_flags
    spec = context.tables.specs[job.id]
    for node in job.run.nodes if job.run else ():
        memory_bytes = sum(spec.size_at(rank).memory_bytes or 0 for rank in node.ranks)
        event.ran_on[node.endpoint.site] = max(event.ran_on.get(node.endpoint.site, 0), memory_bytes)
    context.tell(event)


def describe(job: JobId, user: str, spec: JobSpec) -> events.JobSubmitted:
    sizes, first = spec.differing_sizes, spec.size_at(0)
    return events.JobSubmitted(
        job=job,
        user=user,
        ranks=sum(size.ranks * size.cores for size in sizes) if sizes else spec.ranks,
        cores_per_rank=1 if sizes else first.cores,
        memory_per_rank_bytes=None if sizes else first.memory_bytes,
        sizes=sizes,
        sites=spec.sites,
        compiled_for=spec.compiled_for,
        any_vendor=spec.any_vendor,
        max_slowdown=spec.max_slowdown,
        max_uncopied_s=spec.max_uncopied_s,
        time_s=spec.time_s,
        uncut_steps=spec.step_count if spec.checkpoint == "files" else 0,
        checkpoint_every_s=spec.checkpoint_every_s,
        priority=spec.priority,
    )


def _failures_in_a_row(job: Job) -> int:
    """Of launches that never ran, or that broke off by themselves with no checkpoint between."""
    broke_off = job.run is not None and job.run.broken and not job.run.disturbed
    return max(job.false_starts, job.setbacks if broke_off else 0)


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
        self._maintenance = maintenance
        self._epochs = EpochBlocks(context)
        self._throttles = Throttles(context, lambda job: bool(roomless.obstacle(context, replication, job)))
        self.runs = Runs(context, agents, replication)
        self.checkpoints = Checkpoints(context, replication, self.runs)
        self.outcomes = Outcomes(context, replication, self.runs, self.checkpoints)
        self.dependencies = Dependencies(context, replication, retention, self.outcomes)
        self._saves = Saves(context, self.runs, self.checkpoints)
        self.halts = Halts(context, self.runs, self.checkpoints, self.outcomes)
        self.controls = Controls(context, self.runs, self._saves, self.halts)
        self.user_events = UserEvents(context, replication, retention, self.runs, self.checkpoints)
        self.blocked: dict[JobId, str] = {}  # as the scheduler has been told
        self._busy: dict[JobId, None] = {}  # jobs for which the passing of time matters
        self._rest_until_s: dict[JobId, float] = {}
        self._rechecked: dict[JobId, list[Digest]] = {}  # what has been looked for since the job's output was lost

    def inherit(self) -> None:
        context = self._context
        jobs = context.tables.jobs.values()
        for job in jobs:
            if job.outcome is None:
                introduce(context, self._replication, job, context.inherited_age_s(job.submitted_at))
            if job.outcome is None or job.ending:
                context.due[job.id] = None
        for job in jobs:
            if job.run and job.holds_slots:
                self.runs.inherit(job, job.run)
            if job.halting and job.outcome is None:
                context.tell(events.JobEnded(job=job.id))
            elif job.candidates:
                self.checkpoints.announce_found(job, job.candidates[-1])

    def report(self, site: str, agent: str, report: orders.Report) -> None:
        """Only a site that the job's newest incarnation was placed at can speak for it."""
        job = self._context.tables.jobs.get(report.incarnation.job)
        if job is None or (run := job.run) is None or run.incarnation != report.incarnation:
            return
        if not any(node.endpoint.site == site for node in run.nodes):
            return
        match report:
            case orders.Accepted():
                self.runs.accepted(job, site)
            case orders.Started():
                self.runs.started(job, report.launch_s)
            case orders.Stalled():
                self.runs.stalled(job, report)
                self.outcomes.stalled(job, run, report)
            case orders.Lingering() if active := self.runs.active.get(job.id):
                active.lingering = report.names
                self._context.touch(job.id)
            case orders.Profile():
                self.runs.profiled(job, report)
            case orders.CutStored() | orders.Exited() | orders.Halted() if job.outcome:
                self.outcomes.stored_late(job, run, report)
            case orders.BetweenSteps() if run.is_live and run.asked_cut == run.answered_cut and not job.halting:
                self._saves.want(job)
            case orders.CutStored():
                self.checkpoints.stored(job, run, report)
            case orders.CutFailed() if report.lasting and run.is_live and job.halting is None:
                self.halts.begin(job, "failed", f"it cannot be checkpointed: {report.reason}")
            case orders.CutFailed():
                self.checkpoints.failed(job, run, report)
            case orders.Exited():
                self.outcomes.exited(job, run, report)
            case orders.Halted():
                self.outcomes.halted(job, run, report)
            case orders.EventsTaken():
                self.user_events.taken(job, run, report)
            case orders.Broken():
                if report.cause == "data" and run.is_live:
                    for _, root in self._needs(job):
                        self._maintenance.recheck(root)
                self.outcomes.broken(job, run, report)
            case orders.Gone():
                self.runs.gone(job, site, agent)

    def follow(self, plan: JobPlan) -> None:
        job = self._context.tables.jobs[plan.job]
        match plan:
            case plans.PlaceJob():
                self._place(job, plan)
            case plans.PrepareJob():
                self.runs.early.prepare(job, plan)
            case plans.CutJob() if self.user_events.holds_ranks(job) and not plan.stay_parked:
                self._context.tell(events.CutFailed(job=job.id, request=plan.request))
            case plans.CutJob():
                self.checkpoints.ask(job, plan)
            case plans.CopyCut():
                self.checkpoints.copy(job, plan)
            case plans.CancelCopy() if job.halting is None and not job.wanted_cut:
                self.checkpoints.cancel_copy(job, plan.cut)
            case plans.UnparkJob() if job.held_by is None:
                self.runs.unpark(job)
            case plans.StopJob() if job.halting is None:
                self.runs.stop(job, plan.why)
            case plans.RefuseJob():
                self.halts.begin(job, "failed", plan.reason)

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        self.runs.note_arrivals(ages_s)
        self.halts.note_arrivals(ages_s)

    def tick(self) -> None:
        self._epochs.tick()
        self.user_events.copies.tick()
        self._context.due.update(self._busy)

    def settle(self) -> None:
        """Advances every job that is due, until none is."""
        context = self._context
        while context.due:
            due, context.due = context.due, {}
            for name in due:
                if job := context.tables.jobs.get(name):
                    self._advance(job)
                else:
                    self.outcomes.forget(name)
                    self._throttles.forget(name)

    def _advance(self, job: Job) -> None:
        context = self._context
        self.controls.advance(job)
        if job.run and job.holds_slots:
            roomless.note_room(context, self._replication, job.run)
        vacated = self.runs.advance(job)
        if vacated and job.run and job.outcome is None:
            roomless.note_run(context, job, job.run)
            if reason := self.outcomes.vacated(job, job.run):
                self.halts.begin(job, "failed", reason)
            if (failures := _failures_in_a_row(job)) > FREE_FALSE_STARTS:
                rest_s = context.timing.lease_s / 40 * 2 ** min(20, failures - FREE_FALSE_STARTS)
                self._rest_until_s[job.id] = context.now_s + min(rest_s, context.timing.patience_s)
        follow_verdicts(context, self._replication, job)
        if job.outcome is None:
            self.checkpoints.advance(job)
        self.outcomes.advance(job)
        self._judge_lost_output(job)
        self.halts.advance(job)
        if job.outcome is None and not job.holds_slots and job.ending is None and (reason := self._destroyed(job)):
            self.outcomes.end(job, "failed", reason)
        self.user_events.advance(job)
        self.runs.early.advance(job)
        self.dependencies.advance(job)
        self._throttles.advance(job)
        self._announce_obstacle(job)
        if vacated:
            context.tell(events.JobVacated(job=job.id, lacking_site=job.run.lacking_site if job.run else ""))
        may_clear = job.id in self.blocked and not (job.held_by or self._throttles.obstacle(job))
        may_clear |= bool(job.wanted_cut) and job.outcome is None
        if job.holds_slots or job.candidates or job.ending or may_clear or job.id in self.runs.early:
            self._busy[job.id] = None
        else:
            self._busy.pop(job.id, None)
            self._rest_until_s.pop(job.id, None)

    def _judge_lost_output(self, job: Job) -> None:
        """It is dropped only once the job is known to be able to run again: the same disks may hold its inputs."""
        rechecked = self._rechecked.pop(job.id, [])
        if not self.outcomes.has_lost_output(job):
            return
        roots = [root for _, root in self._needs(job)]
        for root in [root for root in roots if root not in rechecked]:
            self._maintenance.recheck(root)
        if any(map(self._maintenance.is_in_doubt, roots)):
            self._rechecked[job.id] = roots
        else:
            self.outcomes.give_up_output(job, self._destroyed(job))

    def _destroyed(self, job: Job) -> str | None:
        """Why the job can never be launched again."""
        for what, root in self._needs(job):
            if self._replication.is_lost(root):
                return f"every copy of {what} has been destroyed; submit it again"
        return lost_tie(job)

    def _place(self, job: Job, plan: plans.PlaceJob) -> None:
        if job.holds_slots:
            raise AssertionError(f"job {job.id} was placed while epoch {job.epoch} may still have ranks")
        if (
            job.outcome is None
            and job.halting is None
            and self._obstacle(job) is None
            and self.runs.has_nodes_for(plan)
        ):
            self.checkpoints.drop_candidates(job)
            if trouble := self.outcomes.trouble(job):
                self._context.narrate(job, "not counted", f"its output is out of reach, so it runs again: {trouble}")
            self.outcomes.drop_ending(job)
            self._saves.settle(job)
            self._context.save(job)
            self.user_events.before_placement(job)
            return self.runs.place(job, plan)
        self.runs.early.call_off(job)
        self._announce_obstacle(job)
        self._context.tell(events.JobVacated(job=job.id))

    def _announce_obstacle(self, job: Job) -> None:
        if job.outcome:
            obstacle = None
        elif job.run and job.run.is_live:  # a job at a silent site is not stopped for a restart that cannot begin
            obstacle = self._unreadable(job) if self.runs.active[job.id].silent_site else None
        else:
            obstacle = self._obstacle(job)
        if obstacle == self.blocked.get(job.id):
            return
        if obstacle is None:
            del self.blocked[job.id]
        else:
            self.blocked[job.id] = obstacle
        if job.outcome is None:
            self._context.tell(events.JobBlocked(job=job.id, reason=obstacle))
            self._context.touch(job.id)

    def _obstacle(self, job: Job) -> str | None:
        """Why the job must not be placed now."""
        held = job.held_by and f"held by {job.held_by}; `towline release {job.id}` lets it go on"
        if (
            reason := self.outcomes.waits_for(job)
            or held
            or self.dependencies.obstacle(job)
            or self._throttles.obstacle(job)
            or self._epochs.obstacle(job)
            or roomless.obstacle(self._context, self._replication, job)
        ):
            return reason
        if self.checkpoints.is_awaited(job):
            return "its newest cut is being copied to a second site"
        if reason := self._unreadable(job):
            return reason
        if self._context.now_s < self._rest_until_s.get(job.id, 0.0) and job.run:
            return f"resting after {_failures_in_a_row(job)} launches that failed: {job.run.end}"
        return None

    def _unreadable(self, job: Job) -> str | None:
        for what, root in self._needs(job):
            holders = self._replication.holders(root)
            if holders and not self._replication.any_reachable(holders):
                return f"every copy of {what} is out of reach (at {' and '.join(holders)})"
            if not holders or self._maintenance.is_in_doubt(root):
                return f"looking for a whole copy of {what}"
        return None

    def _needs(self, job: Job) -> list[tuple[str, Digest]]:
        """What the next launch reads."""
        spec = self._context.tables.specs[job.id]
        needs = [(f"checkpoint {job.kept[-1].number}", job.kept[-1].root) if job.kept else ("its inputs", spec.inputs)]
        needs += [(event.what, event.files) for event in due_events(job) if event.files]
        return [*needs, ("its program", spec.bundle)] if spec.bundle else needs
