"""How a job ends, and whose fault a bad end is.

- Success counts once the output is durable at two sites, and only until the next epoch is stored.
- A failure is judged only when the incarnation is gone. If a pilot or a site was lost before then, the ranks may have
  failed because of that, so the job runs again and uses no retry. That excuse wears out, or a program that takes its
  pilot down with it would never end.
"""

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.markers import missing_marker
from towline.coordinator.state.records import Ending, Job, Outcome, Run
from towline.coordinator.state.replication import Copying, Replication
from towline.coordinator.state.runs import Runs
from towline.protocol.base import JobId
from towline.protocol.orders import Broken, Exited, Halted
from towline.scheduler import events

MAX_STRIKES = 3
MAX_EXCUSES = 3
MAX_REASON_CHARS = 8000
MAX_SETBACK_CHARS = 300


class Outcomes:
    def __init__(self, context: Context, replication: Replication, runs: Runs, checkpoints: Checkpoints) -> None:
        self._context = context
        self._replication = replication
        self._runs = runs
        self._checkpoints = checkpoints
        self._copying: dict[JobId, Copying] = {}

    def exited(self, job: Job, run: Run, report: Exited) -> None:
        if run.closed or (report.failure is not None and not run.is_live):
            return  # ranks that fail while they are being stopped have not failed
        run.closed = True
        if report.failure is None and report.root is None:
            run.strike = True
            self._runs.stop(job, "the program ended, but its output was not stored")
            return
        job.ending = Ending(
            root=report.root,
            sources=report.sites,
            failure=None if report.failure is None else _shortened(report.failure),
            exit_status=report.exit_status,
            exited_at=self._context.unix_s,
        )
        run.disturbed |= run.is_live and self._runs.active[job.id].stalled is not None
        self._checkpoints.drop_candidates(job)
        self._context.save(job)
        self._runs.stop(job, "the program ended" if report.failure is None else "the program failed")

    def halted(self, job: Job, run: Run, report: Halted) -> None:
        if run.closed or job.halting is None:
            return
        if report.root:
            run.closed = True
            job.ending = Ending(
                root=report.root,
                sources=report.sites,
                failure=None,
                exit_status=0,
                exited_at=self._context.unix_s,
                halted=True,
            )
            self._checkpoints.drop_candidates(job)
            self._context.save(job)
        self._runs.stop(job, job.halting.reason)

    def broken(self, job: Job, run: Run, report: Broken) -> None:
        if run.is_live:
            run.broken, run.strike = True, report.cause == "restore"
            self._runs.stop(job, _shortened(report.reason))

    def vacated(self, job: Job, run: Run) -> None:
        """The incarnation has just gone, so it is now known whether anything disturbed it."""
        job.setbacks, job.setback = job.setbacks + 1, run.end[:MAX_SETBACK_CHARS]
        if run.strike and not run.disturbed and job.halting is None:
            job.strikes += 1
            if job.strikes >= MAX_STRIKES:
                self.end(job, "failed", f"it went wrong {job.strikes} times in a row on healthy pilots: {run.end}")
        if job.outcome is None and (reason := missing_marker(self._context, job, run)):
            self.end(job, "failed", reason)
        if job.ending is None or job.ending.failure is None:
            return
        failure, retries = job.ending.failure, self._context.tables.specs[job.id].retries
        is_excused = run.disturbed and job.excuses < MAX_EXCUSES
        if job.halting:
            if is_excused or job.retries_used < retries:  # the job would have run again, so it has not failed for good
                job.ending.failure, job.ending.halted = None, True
        elif is_excused:
            job.excuses += 1
            self.drop_ending(job)
            self._context.narrate(job, "excused", f"a pilot was lost as it failed, so it runs again: {failure}")
        elif job.retries_used < retries:
            job.retries_used += 1
            self.drop_ending(job)
            self._context.narrate(job, "retried", f"retry {job.retries_used} of {retries}, after: {failure}")

    def advance(self, job: Job) -> None:
        context, ending = self._context, job.ending
        if ending is None or (ending.failure is not None and job.holds_slots):
            return
        if ending.root is None:
            self._conclude(job, ending)
            return
        if job.id not in self._copying:
            self._copying[job.id] = self._replication.begin(
                ending.root, ending.sources, (), lambda: context.touch(job.id)
            )
        copying = self._copying[job.id]
        if copying.durable:
            self._replication.record(copying)
            job.output = ending.root
            self._conclude(job, ending)
        elif ending.failure is not None and (copying.lost or self._is_overdue(copying)):
            context.narrate(job, "not counted", f"its last output was not kept: {copying.lost or copying.trouble}")
            self._conclude(job, ending)
        elif copying.lost:
            self.drop_ending(job)
            context.narrate(job, "lost", f"its output was destroyed before it could count: {copying.lost}")

    def waits_for(self, job: Job) -> str | None:
        """Why an exit keeps the job from running again. Output that stays out of reach is made afresh."""
        if job.ending is None:
            return None
        copying = self._copying.get(job.id)
        if copying is None or copying.trouble is None:
            return "committing its output"
        if self._is_overdue(copying) and not self._is_within_reach(copying) and self._replication.is_steady():
            return None
        return f"its output is not yet durable: {copying.trouble}"

    def is_stuck(self, job: Job) -> bool:
        return job.id in self._copying and self._copying[job.id].trouble is not None

    def drop_ending(self, job: Job) -> None:
        if copying := self._copying.pop(job.id, None):
            self._replication.end(copying)
        job.ending = None
        self._context.garbage_marks += 1

    def end(self, job: Job, outcome: Outcome, reason: str | None) -> None:
        """The first outcome stands.

        Unless it completed, the job keeps its newest checkpoint: the files as they stood may hold half a restart set.
        """
        if job.outcome is not None:
            return
        context = self._context
        self._runs.stop(job, reason or outcome)
        self._checkpoints.drop_candidates(job)
        self.drop_ending(job)
        job.outcome, job.reason, job.ended_at = outcome, reason and _shortened(reason), context.unix_s
        job.kept = [] if outcome == "completed" else job.kept[-1:]
        if job.run:
            job.run.closed = True
        where = f"its output is durable at {' and '.join(self._replication.holders(job.output))}" if job.output else ""
        context.promise(job.id)
        context.narrate(job, outcome, reason or where)
        context.tell(events.JobEnded(job=job.id))

    def _conclude(self, job: Job, ending: Ending) -> None:
        if ending.failure is None:
            self._runs.credit(job, ending.exited_at)
        if ending.halted and job.halting:
            return self.end(job, job.halting.outcome, job.halting.reason)
        job.exit_status = ending.exit_status
        self.end(job, "completed" if ending.failure is None else "failed", ending.failure)

    def _is_overdue(self, copying: Copying) -> bool:
        return copying.stuck_for_s() > self._context.timing.patience_s

    def _is_within_reach(self, copying: Copying) -> bool:
        replication = self._replication
        if replication.is_whole_in_reach(copying):
            return True
        return all(replication.storage[site].reachable for site in copying.sources) and not replication.is_stranded(
            copying
        )


def _shortened(text: str) -> str:
    """The start names the rank, and the end has the last of its stderr."""
    half = MAX_REASON_CHARS // 2
    return text if len(text) <= MAX_REASON_CHARS else f"{text[:half]}\n[...]\n{text[-half:]}"
