"""Getting a checkpoint that holds all of a job's work up to a request.

The request is noted as the number of a cut. Any cut that was captured after that one was ordered will do, whoever
orders it. A held job's ranks are left parked by it.
"""

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Candidate, Job
from towline.coordinator.state.runs import Runs
from towline.protocol.transfers import Urgency


def is_parked(context: Context, job: Job) -> bool:
    """Whether the ranks stay still from the newest cut on. With `--checkpoint files` they first finish their step."""
    run = job.run
    if run is None or (context.tables.specs[job.id].checkpoint == "files" and run.answered_cut < run.asked_cut):
        return False
    return run.stay_parked and run.unpark_cut < run.asked_cut


def holds_all_work(context: Context, job: Job, cut: int) -> bool:
    """Whether the ranks of the newest incarnation have done nothing that this cut of it lacks."""
    run = job.run
    return run is None or run.started_at is None or (is_parked(context, job) and cut == run.asked_cut)


class Saves:
    def __init__(self, context: Context, runs: Runs, checkpoints: Checkpoints) -> None:
        self._context, self._runs, self._checkpoints = context, runs, checkpoints

    def want(self, job: Job) -> None:
        """Ranks may run before the report of their start has come, so a starting incarnation is cut too."""
        if (run := job.run) is None:
            return
        if job.ending or (job.holds_slots and not is_parked(self._context, job)):
            job.wanted_cut = run.asked_cut + 1
        elif (job.holds_slots or job.candidates) and run.counted_cut < run.asked_cut:
            job.wanted_cut = run.asked_cut  # the cut that it is parked or stopped with
        self._context.save(job)

    def _fitting(self, job: Job) -> list[Candidate]:
        return [candidate for candidate in job.candidates if job.wanted_cut <= candidate.cut]

    def pursue(self, job: Job) -> None:
        context, active = self._context, self._runs.active.get(job.id)
        if fitting := self._fitting(job):
            if not any(candidate.copy_to and candidate.urgency <= Urgency.MOVE for candidate in fitting):
                self._checkpoints.save_newest(job, Urgency.MOVE)
        elif job.ending:
            return  # no such cut will come: the output has the work, and the job ends when that counts
        elif active is None:
            if not self._runs.unheard_site(job):
                self.settle(job)
        elif (
            active.run.phase == "running"
            and active.run.asked_cut == active.run.answered_cut
            and context.now_s >= active.ask_again_s
        ):
            active.ask_again_s = context.now_s + context.repeat_s / 4
            self._checkpoints.ask_for_user(job)

    def settle(self, job: Job) -> None:
        """The wanted cut will never come, since the ranks are gone. The newest one left may hold all their work."""
        if job.run and job.wanted_cut:
            newest = job.candidates[-1] if job.candidates else None
            job.wanted_cut = newest.cut if newest else 0
            job.failed_saves += not holds_all_work(self._context, job, job.wanted_cut or job.run.counted_cut)
            self._context.save(job)
