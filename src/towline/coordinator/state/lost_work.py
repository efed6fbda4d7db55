"""Follows a job as it repeats lost work, since an event must not come at an earlier point than its user has seen.

A stop file would come before the `rm -f` that begins a script, and the settings for the next step would reach this one.
No checkpoint holds the point that was lost, so the job counts as behind until both of these are true:

- It has begun as many steps, printed as many lines as were shown, and made its files as `ls` and `cat` showed them.
  That does not depend on the restart's speed.
- The last of those steps has run for as long as it had. That is for users who go by the clock.

A job need not print the same again. So the wait for its position has a limit, past which events are refused.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import IncarnationRecord, Job, LostWork
from towline.coordinator.state.tied_events import stands_at_checkpoint
from towline.protocol.base import JobId
from towline.protocol.orders import Reached
from towline.protocol.stops import ProgramEnded
from towline.protocol.user_events import Position

_MOST_SLOWDOWN = 10  # of a restart that is waited for
_SLACK_S = 2.0  # a step's first moments are slower on new nodes


@dataclass
class _Run:
    """What only this leader knows of a job's newest incarnation. A new leader counts from zero, and so waits longer."""

    ran: Stopwatch
    ran_in_step: Stopwatch  # since it began the last step of its lost work
    reached: Reached | None = None  # it changes too often to be stored while the ranks run
    step_began_s: float = 0.0  # after the ranks' start


class CatchingUp:
    def __init__(self, context: Context, incarnations: Incarnations) -> None:
        self._context, self._incarnations = context, incarnations
        self._runs: dict[JobId, _Run] = {}

    def note(self, job: Job, report: Reached) -> None:
        if job.outcome or job.incarnation is None:
            return
        run, started_at = self._run_of(job), job.incarnation.started_at
        if (
            job.is_live
            and started_at is not None
            and run.reached
            and run.reached.position.steps < report.position.steps
        ):
            run.step_began_s = self._context.unix_s - started_at
        run.reached = report
        self._context.due[job.id] = None

    def advance(self, job: Job) -> None:
        if job.outcome:
            self._runs.pop(job.id, None)
        if job.outcome or (incarnation := job.incarnation) is None or not (job.lost_work or job.id in self._runs):
            return
        run, lost = self._run_of(job), job.lost_work
        if run.reached and not (job.is_live or job.exit):
            self._context.apply(
                job, events.PositionReached(run.reached.position, run.reached.is_idle, run.step_began_s)
            )
        if lost is None:
            return
        is_running = job.ranks == "running" and not (incarnation.stay_parked or self._incarnations.hindrance(job))
        steps = run.reached.position.steps if run.reached else 0
        run.ran.look(holds=is_running)
        ran_s = run.ran_in_step.look(holds=is_running and steps >= lost.position.steps)
        has_caught_up = is_running and run.reached and run.reached.has_caught_up and ran_s >= lost.in_step_s
        if has_caught_up and self._context.apply(job, events.CaughtUp()):
            self._incarnations.send_soon(job)

    def is_overdue(self, job: Job) -> bool:
        """Whether it has run for so long that its position is unlikely to come again."""
        if job.lost_work is None or job.ranks != "running":
            return False
        return self._run_of(job).ran.elapsed_s > _MOST_SLOWDOWN * job.lost_work.run_s + self._context.timing.patience_s

    def before_placement(self, job: Job) -> None:
        if job.incarnation:
            self.advance(job)
            self._context.apply(job, events.WentBack(self.lost_work(job), not stands_at_checkpoint(job)))
        meta = self._context.tables.meta
        if int(job.id) < meta.first_job_after_loss and job.epoch <= meta.skipped_epochs:
            self._context.apply(job, events.WentBack(job.lost_work, had_run_on=True))
        self._runs.pop(job.id, None)

    def lost_work(self, job: Job) -> LostWork | None:
        """What the job has to repeat. With no ranks, that is from its newest checkpoint on."""
        incarnation, earlier = job.incarnation, job.lost_work
        if job.holds_slots or incarnation is None or incarnation.started_at is None:
            return earlier
        started_at = incarnation.started_at
        was_parked = incarnation.counted_cut and incarnation.counted_cut == incarnation.event_cut
        saved_at = incarnation.counted_at[-1] if was_parked else incarnation.useful_until_at
        is_all_saved = stands_at_checkpoint(job)
        lost_s = 0.0 if is_all_saved else max(0.0, self._ended_at(job) - saved_at)
        if earlier:
            saved_s = max(0.0, self._run_of(job).ran_in_step.elapsed_s - lost_s)
            earlier = replace(earlier, in_step_s=max(0.0, earlier.in_step_s - saved_s))
        if is_all_saved or incarnation.is_loss_waived:
            return earlier
        in_step_s = max(0.0, min(lost_s, self._ended_at(job) - started_at - incarnation.step_began_s)) + _SLACK_S
        lost = LostWork(lost_s + _SLACK_S, in_step_s * self._is_timed(job, incarnation), _position_of(incarnation))
        return _both(earlier, lost) if earlier else lost

    def _ended_at(self, job: Job) -> float:
        span = self._context.tables.spans.get(f"{job.id}/{job.epoch}")
        return span.end_s if span and span.end_s else self._context.unix_s

    def _is_timed(self, job: Job, incarnation: IncarnationRecord) -> bool:
        """With `--checkpoint files`, files come at the end of the lost step. A clock could only make them miss it."""
        is_imaged = self._context.tables.specs[job.id].checkpoint == "process"
        return is_imaged or incarnation.position is None or incarnation.was_idle

    def _run_of(self, job: Job) -> _Run:
        if job.id not in self._runs:
            self._runs[job.id] = _Run(Stopwatch(self._context), Stopwatch(self._context))
        return self._runs[job.id]


def _position_of(incarnation: IncarnationRecord) -> Position:
    """A retry need not print the errors of the try that failed."""
    position = incarnation.position or Position()
    return Position(steps=position.steps) if isinstance(incarnation.stop_cause, ProgramEnded) else position


def _both(one: LostWork, other: LostWork) -> LostWork:
    further = max(one, other, key=lambda each: (each.position.steps, each.in_step_s))
    return LostWork(max(one.run_s, other.run_s), further.in_step_s, one.position.or_further(other.position))
