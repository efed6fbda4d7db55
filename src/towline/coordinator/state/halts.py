"""Ending a job before its program has ended, as on a cancel, without losing its work.

- The decision is stored first. From then on the job is never placed again, and uses no retry.
- Its lead kills the ranks and stores the files and output as they stand. They count like any output, and the same
  commit ends the job. If the program has exited by itself meanwhile, that exit counts instead.
- With no ranks left to ask, a cut that is stored already is given time to count.
- When the time is up, the job ends with its newest checkpoint, and whatever comes later is ignored.
"""

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Halting, Job, Outcome
from towline.coordinator.state.runs import Runs
from towline.protocol.levels import FIRST_LEVEL
from towline.scheduler import events

MOST_PATIENCES = 10  # large files take long to store; with anything wrong, the limit is one `patience_s`


class Halts:
    def __init__(self, context: Context, runs: Runs, checkpoints: Checkpoints, outcomes: Outcomes) -> None:
        self._context, self._runs, self._checkpoints, self._outcomes = context, runs, checkpoints, outcomes

    def begin(self, job: Job, outcome: Outcome, reason: str) -> None:
        if job.outcome or job.halting:
            return
        if not self._has_unsaved_work(job):
            return self._outcomes.end(job, outcome, reason)
        context = self._context
        job.halting = Halting(outcome=outcome, reason=reason, asked_at=context.unix_s)
        context.promise(job.id)
        context.narrate(job, "ending", f"{reason}; its work is saved first")
        context.tell(events.JobEnded(job=job.id))
        if job.run and job.run.is_live and job.run.pilot_level == FIRST_LEVEL:  # such proxies know no Halt
            self._runs.stop(job, reason)
        elif job.holds_slots:
            self._runs.send_soon(job)

    def advance(self, job: Job) -> None:
        if job.outcome or (halting := job.halting) is None:
            return
        waited_s, patience_s = self._context.unix_s - halting.asked_at, self._context.timing.patience_s
        if not self._has_unsaved_work(job):
            self._outcomes.end(job, halting.outcome, halting.reason)
        elif waited_s > patience_s and ((trouble := self._trouble(job)) or waited_s > MOST_PATIENCES * patience_s):
            why = trouble or f"that took over {MOST_PATIENCES * patience_s:g} s"
            self._outcomes.end(job, halting.outcome, f"{halting.reason}; its newest work could not be saved: {why}")
        elif not (job.run and job.run.is_live):
            self._checkpoints.save_newest(job)

    def _has_unsaved_work(self, job: Job) -> bool:
        """An incarnation that is being stopped may yet report a cut or an exit."""
        has_run = job.run is not None and job.holds_slots and job.run.started_at is not None
        return bool(has_run or job.ending or job.candidates)

    def _trouble(self, job: Job) -> str | None:
        if self._outcomes.is_stuck(job):
            return self._outcomes.waits_for(job) or "its output is out of reach"
        return self._runs.hindrance(job) or self._checkpoints.trouble(job)
