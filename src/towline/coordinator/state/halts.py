"""Ending a job before its program has ended, as on a cancel, without losing its work.

- The decision is stored first. From then on the job is never placed again, and uses no retry.
- Its lead kills the ranks and stores the files and output as they stand. They count like any output, and the same
  commit ends the job. If the program has exited by itself meanwhile, that exit counts instead.
- With no ranks left to ask, a cut that is stored already is given time to count.
- The wait ends after `patience_s` of trouble in which no data has moved. It never ends for an exit whose output is in
  reach, unless its user removes it. `Outcomes.end` then says what is not saved, and keeps whatever has been stored.
"""

from dataclasses import dataclass

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Halting, Job, Outcome
from towline.coordinator.state.runs import Runs
from towline.protocol.base import JobId
from towline.scheduler import events

MOST_PATIENCES = 10  # for a lead that stores nothing, although nothing is known to be wrong


@dataclass
class _Wait:
    """For the lead. Both times start again whenever the job's nodes store something."""

    idle: Stopwatch
    troubled: Stopwatch


class Halts:
    def __init__(self, context: Context, runs: Runs, checkpoints: Checkpoints, outcomes: Outcomes) -> None:
        self._context, self._runs, self._checkpoints = context, runs, checkpoints
        self._outcomes = outcomes
        self._waits: dict[JobId, _Wait] = {}

    def begin(self, job: Job, outcome: Outcome, reason: str) -> None:
        if job.outcome or job.halting:
            return
        if not self._may_yet_be_saved(job):
            return self._outcomes.end(job, outcome, reason)
        context = self._context
        job.halting = Halting(outcome=outcome, reason=reason, asked_at=context.unix_s)
        context.promise(job.id)
        context.narrate(job, "ending", f"{reason}; its work is saved first")
        context.tell(events.JobEnded(job=job.id))
        if job.holds_slots:
            self._runs.send_soon(job)

    def awaits_only_a_copy(self, job: Job) -> bool:
        """Whether its files are stored, and their second copy is held up. For an exit, that wait has no limit."""
        return job.outcome is None and bool(job.halting and job.ending and self._outcomes.trouble(job))

    def give_up(self, job: Job) -> None:
        """For a job that its user removes."""
        if job.outcome is None and job.halting:
            self._outcomes.end(job, job.halting.outcome, job.halting.reason, unsaved="it is being removed")

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        for name in ages_s.keys() & self._waits.keys():
            self._waits[name].idle.progressed(ages_s[name])
            self._waits[name].troubled.progressed(ages_s[name])

    def advance(self, job: Job) -> None:
        if job.outcome is None and (halting := job.halting):
            if not (job.run and job.run.is_live):
                self._checkpoints.save_newest(job)
            if not self._may_yet_be_saved(job):
                self._outcomes.end(job, halting.outcome, halting.reason)
            elif why := self._why_to_give_up(job):
                self._outcomes.end(job, halting.outcome, halting.reason, unsaved=why)
        if job.outcome:
            self._waits.pop(job.id, None)

    def _may_yet_be_saved(self, job: Job) -> bool:
        """Ranks may run before the report of their start has come. Stopped ones may yet report a cut or an exit."""
        run = job.run
        may_report = run is not None and (run.is_live or (job.holds_slots and run.started_at is not None))
        return bool(may_report or job.ending or job.candidates)

    def _why_to_give_up(self, job: Job) -> str | None:
        context, patience_s = self._context, self._context.timing.patience_s
        if job.ending:
            return self._outcomes.overdue(job)
        if not (job.run and job.run.is_live):
            self._waits.pop(job.id, None)
            return self._checkpoints.stuck_for_long(job)
        wait = self._waits.setdefault(job.id, _Wait(Stopwatch(context), Stopwatch(context)))
        trouble = self._runs.hindrance(job)
        if wait.troubled.unbroken(holds=trouble is not None) > patience_s:
            return trouble
        if wait.idle.look(holds=True) > MOST_PATIENCES * patience_s:
            return f"its nodes stored nothing for {MOST_PATIENCES * patience_s:g} s"
        return None
