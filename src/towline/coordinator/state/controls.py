"""What users ask of a job that has not ended: a checkpoint now, a hold, a priority, and a limit on its run time.

A request for a checkpoint is noted as the number of a cut. That cut or any later one will do, whoever orders it.

A hold is a checkpoint with the ranks left parked. They are stopped once it counts, unless the scheduler needs their
slots sooner.

The scheduler cannot cut a job with `--checkpoint files`. So such a job leaves a closed site, or a pilot under notice,
in the same way: its next checkpoint leaves it parked. If that cannot count, the job goes on where it is.
"""

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.delivery_pace import DeliveryPace
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.protocol.stops import Displaced, StoppedForHold, TimeUp
from towline.protocol.transfers import Urgency
from towline.scheduler.events import PriorityChanged

_RUN_TIME_SAVED_EVERY_S = 60.0  # a failover forgets what is not saved, which errs in the job's favour


class Controls:
    def __init__(
        self, context: Context, incarnations: Incarnations, checkpoints: Checkpoints, pace: DeliveryPace
    ) -> None:
        self._pace = pace
        self._context, self._incarnations, self._checkpoints = context, incarnations, checkpoints

    def checkpoint(self, job: Job) -> None:
        self._context.apply(job, events.SaveWanted())

    def hold(self, job: Job, user: str) -> None:
        if self._context.apply(job, events.Held(user)):
            self._context.promise(job.id)

    def release(self, job: Job, user: str) -> None:
        was_held = job.held_by is not None
        if self._context.apply(job, events.Released(user)) and was_held:
            self._context.promise(job.id)
            self._incarnations.unpark(job)

    def set_priority(self, job: Job, priority: int, user: str) -> None:
        if self._context.apply(job, events.PrioritySet(priority, user)):
            self._context.tell(PriorityChanged(job=job.id, priority=priority))

    def serve_user(self, job: Job) -> None:
        if job.wanted_cut:
            self._pursue_save(job)
        elif job.held_by:
            self._context.apply(job, events.StopWanted(StoppedForHold(job.held_by)))
        self._leave_once_saved(job)

    def _why_to_leave(self, job: Job) -> str | None:
        context = self._context
        return context.scheduler.why_to_leave(job.id) if context.tables.specs[job.id].checkpoint == "files" else None

    def _leave_once_saved(self, job: Job) -> None:
        if job.ranks != "running" or job.held_by or (incarnation := job.incarnation) is None:
            return
        spec = self._context.tables.specs[job.id]
        if spec.checkpoint != "files" or not job.is_parked(spec) or incarnation.event_cut == incarnation.asked_cut:
            return
        if (why := self._why_to_leave(job)) and incarnation.counted_cut == incarnation.asked_cut:
            self._context.apply(job, events.StopWanted(Displaced(why)))
        elif not why or not job.candidates or self._checkpoints.trouble(job):
            self._incarnations.unpark(job)

    def _pursue_save(self, job: Job) -> None:
        context, active = self._context, self._incarnations.active.get(job.id)
        if fitting := [candidate for candidate in job.candidates if job.wanted_cut <= candidate.cut]:
            if not any(candidate.copy_to and candidate.urgency <= Urgency.MOVE for candidate in fitting):
                self._checkpoints.save_newest(job, Urgency.MOVE)
        elif job.exit:
            return  # no such cut will come: the output has the work, and the job ends when that counts
        elif active is None:
            if not self._incarnations.unheard_site(job):
                context.apply(job, events.SaveMissed())
        elif job.ranks == "running" and not active.incarnation.is_being_cut and context.now_s >= active.ask_again_s:
            active.ask_again_s = context.now_s + context.timing.user_cut_repeat_s
            self._checkpoints.ask_for_user(job, to_leave=self._why_to_leave(job) is not None)

    def count_run_time(self, job: Job) -> None:
        """Time in which the ranks are known to stand still, or to have exited, is left out."""
        context, spec = self._context, self._context.tables.specs[job.id]
        if (limit_s := spec.max_time_s) is None:
            return
        active, is_running = self._incarnations.active[job.id], job.ranks == "running"
        is_still = self._incarnations.hindrance(job) or (job.is_parked(spec) and not active.cut_problem)
        is_still = is_still or self._pace.holds_ranks(job)
        unsaved_s = active.running.look(holds=is_running and not (is_still or active.lingering))
        is_up = job.run_s + unsaved_s >= limit_s
        if unsaved_s > (0.0 if is_up or not is_running else min(_RUN_TIME_SAVED_EVERY_S, limit_s / 10)):
            active.running.elapsed_s = 0.0
            context.apply(job, events.RanFor(unsaved_s))
        if is_up and is_running:
            context.apply(job, events.TerminationWanted("failed", TimeUp(limit_s)))
