"""How long a job that is to end before its program has, as on a cancel, waits for its work to be saved.

- Its lead kills the ranks and stores the files and output as they stand. They count like any output, and the same
  commit ends the job.
- With no ranks left to ask, a cut that is stored already is given time to count.
- The wait ends after `patience_s` of trouble in which no data has moved. It never ends for an exit whose output is in
  reach, unless its user removes it.
"""

from dataclasses import dataclass

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Stopwatch, Transition
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId
from towline.protocol.stops import NothingStored, Unsaved


@dataclass
class _Wait:
    """For the lead. Both times start again whenever the job's nodes store something."""

    idle: Stopwatch
    troubled: Stopwatch


class Terminations:
    def __init__(
        self, context: Context, incarnations: Incarnations, checkpoints: Checkpoints, outcomes: Outcomes
    ) -> None:
        self._context, self._incarnations = context, incarnations
        self._checkpoints, self._outcomes = checkpoints, outcomes
        self._waits: dict[JobId, _Wait] = {}
        context.observers.append(self._follow)

    def awaits_only_a_copy(self, job: Job) -> bool:
        """Whether its files are stored, and their second copy is held up. For an exit, that wait has no limit."""
        return job.is_terminating and self._outcomes.trouble(job) is not None

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        for name in ages_s.keys() & self._waits.keys():
            self._waits[name].idle.progressed(ages_s[name])
            self._waits[name].troubled.progressed(ages_s[name])

    def await_last_work(self, job: Job) -> None:
        if not job.is_live:
            self._checkpoints.save_newest(job)
        if not job.may_yet_be_saved:
            self._context.apply(job, events.TerminationOver())
        elif why := self._why_to_give_up(job):
            self._context.apply(job, events.TerminationOver(why))

    def _why_to_give_up(self, job: Job) -> Unsaved | None:
        context, patience_s = self._context, self._context.timing.patience_s
        if job.exit:
            return self._outcomes.overdue(job)
        if not job.is_live:
            return self._checkpoints.stuck_for_long(job)
        wait = self._waits.setdefault(job.id, _Wait(Stopwatch(context), Stopwatch(context)))
        trouble = self._incarnations.hindrance(job)
        if wait.troubled.unbroken(holds=trouble is not None) > patience_s:
            return trouble
        if wait.idle.look(holds=True) > context.timing.idle_termination_s:
            return NothingStored(context.timing.idle_termination_s)
        return None

    def _follow(self, job: Job, transition: Transition) -> None:
        if not job.is_live:
            self._waits.pop(job.id, None)
        if isinstance(transition.event, events.TerminationWanted) and job.is_terminating and job.holds_slots:
            self._incarnations.send_soon(job)
