"""What users ask of a job that has not ended: a checkpoint now, a hold, a priority, and a limit on its run time.

A checkpoint is asked for by noting the number of the next cut. Any cut from that one on will do, whoever orders it.
A hold is such a checkpoint with the ranks left parked. They are stopped once it counts, unless the scheduler needs
their slots sooner.
"""

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.halts import Halts
from towline.coordinator.state.records import Job
from towline.coordinator.state.runs import Active, Runs
from towline.protocol.transfers import Urgency
from towline.scheduler import events

_RUN_TIME_SAVED_EVERY_S = 60.0  # a failover forgets what is not saved, which errs in the job's favour


class Controls:
    def __init__(self, context: Context, runs: Runs, checkpoints: Checkpoints, halts: Halts) -> None:
        self._context, self._runs, self._checkpoints, self._halts = context, runs, checkpoints, halts

    def checkpoint(self, job: Job) -> None:
        if job.outcome or job.halting or job.run is None:
            return
        if job.run.phase == "running" or job.ending:
            job.wanted_cut = job.run.asked_cut + 1
        elif job.holds_slots or job.candidates:  # the cut that it is stopped with has all its work
            job.wanted_cut = job.run.asked_cut
        self._context.save(job)

    def hold(self, job: Job, user: str) -> None:
        if not (job.outcome or job.halting or job.held_by):
            job.held_by = user
            self._context.promise(job.id)
            self._context.narrate(job, "held", f"held by {user}")
            self.checkpoint(job)

    def release(self, job: Job, user: str) -> None:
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
            self._pursue_checkpoint(job)
        elif job.held_by:
            self._runs.stop(job, f"it is held by {job.held_by}")
        if active := self._runs.active.get(job.id):
            self._count_run_time(job, active)

    def _pursue_checkpoint(self, job: Job) -> None:
        context, active = self._context, self._runs.active.get(job.id)
        if fitting := [candidate for candidate in job.candidates if candidate.cut >= job.wanted_cut]:
            if not any(candidate.copy_to and candidate.urgency <= Urgency.MOVE for candidate in fitting):
                self._checkpoints.save_newest(job, Urgency.MOVE)
        elif job.ending:
            return  # no such cut will come: the output has the work, and the job ends when that counts
        elif active is None:
            job.settle_for_newest_cut()
            context.save(job)
        elif active.run.asked_cut == active.run.answered_cut and context.now_s >= active.ask_again_s:
            active.ask_again_s = context.now_s + context.repeat_s / 4
            self._checkpoints.ask_for_user(job)

    def _count_run_time(self, job: Job, active: Active) -> None:
        """Time in which the ranks are known to stand still is left out."""
        if (limit_s := self._context.tables.specs[job.id].max_time_s) is None:
            return
        now_s, is_running = self._context.now_s, active.run.phase == "running"
        if active.running_since_s is not None:
            active.unsaved_run_s += now_s - active.running_since_s
        active.running_since_s = now_s if is_running and not self._runs.hindrance(job) else None
        is_up = job.run_s + active.unsaved_run_s >= limit_s
        if active.unsaved_run_s > (0.0 if is_up or not is_running else min(_RUN_TIME_SAVED_EVERY_S, limit_s / 10)):
            job.run_s, active.unsaved_run_s = job.run_s + active.unsaved_run_s, 0.0
            self._context.save(job)
        if is_up and is_running:
            self._halts.begin(job, "failed", f"it has run for its --max-time of {limit_s:g} s")
