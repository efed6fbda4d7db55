"""What users ask of a job that has not ended: a checkpoint now, a hold, a priority, and a limit on its run time.

A hold is a checkpoint with the ranks left parked. They are stopped once it counts, unless the scheduler needs their
slots sooner.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.halts import Halts
from towline.coordinator.state.records import Job
from towline.coordinator.state.runs import Active, Runs
from towline.coordinator.state.saves import Saves, is_parked
from towline.scheduler import events

_RUN_TIME_SAVED_EVERY_S = 60.0  # a failover forgets what is not saved, which errs in the job's favour


class Controls:
    def __init__(self, context: Context, runs: Runs, saves: Saves, halts: Halts) -> None:
        self._context, self._runs, self._saves, self._halts = context, runs, saves, halts

    def checkpoint(self, job: Job) -> None:
        if not (job.outcome or job.halting):
            self._saves.want(job)

    def hold(self, job: Job, user: str) -> None:
        if not (job.outcome or job.halting or job.held_by):
            job.held_by = user
            self._context.promise(job.id)
            self._context.narrate(job, "held", f"held by {user}")
            is_starting = job.run is not None and job.run.phase == "starting"
            if not (is_starting and self._context.tables.specs[job.id].checkpoint == "files"):  # no work is lost yet
                self._saves.want(job)

    def release(self, job: Job, user: str) -> None:
        if job.awaited_bytes:
            job.awaited_bytes = 0
            self._context.save(job)
        if job.held_by and not job.outcome:
            job.held_by = None
            self._context.promise(job.id)
            self._context.narrate(job, "released", f"released by {user}")
            self._runs.unpark(job)

    def set_priority(self, job: Job, priority: int, user: str) -> None:
        if job.outcome is None and job.priority != priority:
            job.priority = priority
            self._context.narrate(job, "priority", f"{user} set its priority to {priority}")
            self._context.tell(events.PriorityChanged(job=job.id, priority=priority))

    def advance(self, job: Job) -> None:
        if job.outcome or job.halting:
            return
        if job.wanted_cut:
            self._saves.pursue(job)
        elif job.held_by:
            self._runs.stop(job, f"it is held by {job.held_by}")
        if active := self._runs.active.get(job.id):
            self._count_run_time(job, active)

    def _count_run_time(self, job: Job, active: Active) -> None:
        """Time in which the ranks are known to stand still, or to have exited, is left out."""
        if (limit_s := self._context.tables.specs[job.id].max_time_s) is None:
            return
        is_running = active.run.phase == "running"
        is_still = self._runs.hindrance(job) or (is_parked(self._context, job) and not active.cut_problem)
        unsaved_s = active.running.look(holds=is_running and not (is_still or active.lingering))
        is_up = job.run_s + unsaved_s >= limit_s
        if unsaved_s > (0.0 if is_up or not is_running else min(_RUN_TIME_SAVED_EVERY_S, limit_s / 10)):
            job.run_s, active.running.elapsed_s = job.run_s + unsaved_s, 0.0
            self._context.save(job)
        if is_up and is_running:
            self._halts.begin(job, "failed", f"it has run for its --max-time of {limit_s:g} s")
