"""What users are told of a job in each state: one of the states that they know, and its cause."""

import os
from collections.abc import Callable
from typing import Any

from towline.batch.variables import file_name, known_id
from towline.coordinator.state import job_states as states
from towline.coordinator.state.chains.places import place_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.machine import timesheets
from towline.coordinator.state.records import Job
from towline.coordinator.state.removals import first_submitted_with
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import waits
from towline.protocol.call_status import CallStatus
from towline.protocol.jobs import JobCause, JobSpec, JobState, JobStatus
from towline.protocol.stops import StorageTrouble

RESTARTS_WORTH_TELLING = 3

Shown = tuple[JobState, JobCause | None]


class JobStatuses:
    def __init__(self, context: Context, replication: Replication, lifecycle: Lifecycle) -> None:
        self._context, self._replication, self._lifecycle = context, replication, lifecycle
        self._incarnations, self._checkpoints = lifecycle.incarnations, lifecycle.checkpoints
        self._by_state: dict[type[states.State], Callable[[Job, Any], Shown]] = {
            states.Queued: self._queued,
            states.Starting: self._starting,
            states.Running: self._running,
            states.Stopping: self._stopping,
            states.Committing: self._committing,
            states.Terminating: self._terminating,
            states.Ended: self._ended,
        }

    def shown(self, job: Job) -> Shown:
        return self._by_state[type(job.state)](job, job.state)

    def _call_of(self, job: Job, spec: JobSpec) -> CallStatus | None:
        if not ((queue := spec.queue) and (place := place_of(self._context, job.id))):
            return None

        def path(pattern: str) -> str:
            if "%u" in pattern:
                return ""
            name = file_name(pattern, spec, queue, known_id(spec, job.id, job.level), "")
            return os.path.join(spec.input_path, queue.directory, name or os.devnull)

        before = getattr(self._context.tables.specs.get(str(int(job.id) - 1)), "queue", None)
        is_same = before and before.alias == queue.alias and before.follows == queue.follows
        follows = None if is_same else queue.follows
        output, error = path(queue.output), path(queue.error)
        return CallStatus(
            follows=follows, command=queue.command, output=output, error=error, place=place, submitter=queue.submitter
        )

    def status(self, job: Job) -> JobStatus:
        spec, stored = self._context.tables.specs[job.id], self._replication.stored
        state, cause = self.shown(job)
        status = JobStatus(
            id=job.id,
            state=state,
            reason=None,
            cause=cause,
            ranks=spec.ranks,
            sizes=spec.differing_sizes,
            cells=spec.cells,
            incarnations=job.incarnations,
            checkpoints=job.checkpoints,
            user=job.user,
            name=spec.name,
            member=spec.member,
            submitted_at=job.submitted_at,
            inputs=stored(spec.inputs),
            bundle=stored(spec.bundle) if spec.bundle and spec.content_id else None,
            failed_saves=job.failed_saves,
            slowdown=self._context.scheduler.slowdown(job.id),
            time_s=spec.time_s,
            saved_s=job.progress_s,
            goes_on_from=job.goes_on_from,
            rerun_of=job.rerun_of,
            inputs_at=job.inputs_at,
            tries_submitted_at=job.tries_submitted_at,
            branched_from=spec.branchings[-1].parent if spec.branchings else "",
            array_id=spec.queue.array_id if spec.queue else "",
            alias=spec.queue.alias if spec.queue else "",
            call=self._call_of(job, spec),
            input_path=spec.input_path,
            made=spec.made,
            deliveries=spec.deliveries,
            datasets=spec.datasets,
            events=job.events,
            moves=timesheets.moves(job),
            has_submitted=job.calls_taken > 0,
            calls=job.calls_taken,
            submission=first_submitted_with(self._context.tables, job),
        )
        if job.kept:
            status.snapshot = status.checkpoint = stored(job.kept[-1].root)
        if isinstance(ended := job.state, states.Ended):
            status.reason, status.ended_at, status.exit_status = str(ended) or None, ended.at, ended.exit_status
            status.work_lost = job.work_lost
            if job.awaits_delivery(spec) or job.counted_calls:
                status.reason, status.ended_at, status.exit_status, status.saving = str(cause), None, None, True
            elif problem := job.delivery.problem:
                words = f"not all of its files have been delivered, and `fetch` gives the rest: {problem}"
                status.reason = f"{status.reason}\n({words})" if status.reason else words
            if ended.output:
                status.snapshot, status.partial = stored(ended.output), ended.outcome != "completed"
        else:
            status.reason = str(cause) if cause else None
            status.saving, status.held = job.wanted_cut > 0 or job.is_terminating, job.held_by is not None
        if incarnation := job.incarnation:
            ranks, lead = job.ranks, incarnation.nodes[0].endpoint
            status.lead = lead if ranks == "running" else None
            status.starting_lead = lead if ranks == "starting" else None
            if ranks == "running" or state == "completed" or (job.exit and not job.outcome):
                status.running_since_at = incarnation.unsaved_since_at
        until_at = self._context.unix_s if status.ended_at is None else status.ended_at
        status.spent = timesheets.spent(job, spec, until_at, has_ended=status.ended_at is not None)
        status.last_output = self._lifecycle.standstills.last_output(job, until_at, status.spent)
        return status

    def _queued(self, job: Job, _: states.Queued) -> Shown:
        if job.wanted_cut and job.held_by and (site := self._incarnations.unheard_site(job)):
            return "queued", waits.SiteMayHaveWork(job.id, site)
        if job.wanted_cut and job.candidates:
            trouble = self._checkpoints.trouble(job)
            return "queued", waits.NothingCanCount(trouble) if trouble else waits.SavingLastCut()
        obstacle = self._lifecycle.obstacles.announced.get(job.id)
        if isinstance(obstacle, waits.AwaitsJobs):
            obstacle = self._lifecycle.dependencies.narrowed(job, obstacle)
        if obstacle is None and job.id in self._context.unintroduced:
            return "queued", waits.AwaitsPlacement("the coordinator has just taken over, and is reading the queue")
        if isinstance(obstacle, waits.AwaitsCopy | None) and (trouble := self._checkpoints.awaited_trouble(job)):
            return "queued", waits.CutOutOfReach(trouble)
        return "queued", obstacle or waits.AwaitsPlacement(self._context.scheduler.reason(job.id) or "to be placed")

    def _starting(self, job: Job, _: states.Starting) -> Shown:
        hindrance = self._incarnations.hindrance(job)
        return ("paused", hindrance) if hindrance else ("starting", self._restarts(job))

    def _running(self, job: Job, _: states.Running) -> Shown:
        if hindrance := self._incarnations.hindrance(job):
            return "paused", hindrance
        active = self._incarnations.active[job.id]
        if self._lifecycle.pace.holds_ranks(job):
            return "paused", waits.AwaitsDelivery(job.delivery.problem)
        trouble = self._storage_trouble(job)
        if job.delivery.problem and not job.held_by and (trouble is None or trouble.lacks_room):
            return "running", waits.NotDelivered(job.delivery.problem)
        if trouble:
            return "running", waits.NothingCanCount(trouble)
        if job.held_by and not active.cut_problem:
            return "paused", waits.SavingForHold(job.held_by)
        if active.is_stuck and not active.lingering:
            return "running", waits.Stuck()
        if active.lingering:
            return "running", waits.Lingering(active.lingering)
        if active.cut_problem:
            return "running", waits.LastCutFailed(active.cut_problem)
        return "running", self._lifecycle.user_events.wait(job) or self._restarts(job)

    def _stopping(self, job: Job, _: states.Stopping) -> Shown:
        return "paused", waits.StoppingRanks(job.incarnation.stop_cause if job.incarnation else None)

    def _committing(self, job: Job, state: states.Committing) -> Shown:
        if obstacle := self._lifecycle.outcomes.obstacle(job):
            return "paused" if self._lifecycle.outcomes.trouble(job) else "running", obstacle
        # Its output has been out of reach for so long that it is to run again.
        return self._queued(job, states.Queued()) if state.ranks == "gone" else self._stopping(job, states.Stopping())

    def _terminating(self, job: Job, state: states.Terminating) -> Shown:
        if trouble := self._lifecycle.outcomes.trouble(job):
            return "paused", waits.SavingToEnd(state.cause, trouble, removable=job.id)
        return "paused", waits.SavingToEnd(
            state.cause, self._incarnations.hindrance(job) or self._checkpoints.trouble(job)
        )

    def _ended(self, job: Job, state: states.Ended) -> Shown:
        if job.awaits_delivery(self._context.tables.specs[job.id]):
            problem = job.delivery.problem if job.delivery.root == state.output else None
            return ("paused", waits.NotDelivered(problem, job.id)) if problem else ("running", waits.Delivering())
        return ("running", waits.Submitting()) if job.counted_calls else (state.outcome, state.cause)

    def _storage_trouble(self, job: Job) -> StorageTrouble | None:
        if shortage := self._replication.short_of_room.get(job.id):
            return StorageTrouble(shortage, lacks_room=True)
        if trouble := self._checkpoints.trouble(job):
            return trouble
        return self._replication.hindrance([])  # if only its own site takes no writes, it writes to another

    def _restarts(self, job: Job) -> waits.Restarting | None:
        if job.restarts < RESTARTS_WORTH_TELLING:
            return None
        return waits.Restarting(job.restarts, job.last_stop, self._context.tables.specs[job.id].checkpoint == "process")
