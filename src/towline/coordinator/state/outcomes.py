"""How a job ends, and whose fault a bad end is.

- Success counts once the output is durable at two sites, and only until the next epoch is stored.
- A failure is judged only when the incarnation is gone. If a pilot or a site was lost before then, the ranks may have
  failed because of that, so the job runs again and uses no retry. That excuse wears out, or a program that takes its
  pilot down with it would never end.
- Every job ends in `end`, which says in the reason if work is left unsaved. Files that have only one copy by then are
  not shown, but they are kept, and become the job's output if they ever get their second. So do files whose report
  comes after the end, from a site that was out of reach: the run stays open for those, as for a job that goes on.
  So do files that no store could find, if their disk comes back.
"""

import re
import signal

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.long_steps import outlasts_its_pilots
from towline.coordinator.state.records import Ending, Job, Outcome, Run
from towline.coordinator.state.replication import Copying, Replication
from towline.coordinator.state.runs import Runs
from towline.coordinator.state.saves import holds_all_work
from towline.protocol.base import Digest, JobId
from towline.protocol.orders import CANNOT_STORE, Broken, CutStored, Exited, Halted, Stalled
from towline.scheduler import events

MAX_STRIKES = 3
MAX_EXCUSES = 3
ILLEGAL_INSTRUCTION = 128 + signal.SIGILL
MAX_REASON_CHARS = 8000
MAX_SETBACK_CHARS = 300
_NOT_SAVED = "its newest work could not be saved"
_KEPT = ". What was stored of it is kept, and `fetch` will give that once it has a second copy"
_LOSS = re.compile(rf"(.*)[;\n] ?(?:{_NOT_SAVED}|its work since (?:checkpoint \d+|the start) is not kept).*", re.DOTALL)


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
            remark=_shortened(report.remark),
            is_abort=report.is_abort,
            is_final=report.is_final,
            exited_at=self._context.unix_s,
        )
        if report.killed:
            self._context.narrate(job, "killed", f"{report.killed} still ran in the background, and was killed")
        stalled = self._runs.active[job.id].stalled if run.is_live else None
        run.disturbed |= stalled is not None and not stalled.startswith(CANNOT_STORE)
        self._checkpoints.drop_candidates(job)
        self._context.save(job)
        self._runs.stop(job, "the program ended" if report.failure is None else "the program failed")

    def stalled(self, job: Job, run: Run, report: Stalled) -> None:
        """A retry would discard the files of a failed attempt, so it does not wait until a store takes them."""
        has_retry = job.retries_used < self._context.tables.specs[job.id].retries
        if report.failure is not None and has_retry and job.halting is None:
            self.exited(job, run, Exited(incarnation=run.incarnation, root=None, sites=[], failure=report.failure))

    def halted(self, job: Job, run: Run, report: Halted) -> None:
        if run.closed or job.halting is None:
            return
        if report.root:
            run.closed = True
            job.ending = _files_as_they_stood(report.root, report.sites, self._context.unix_s)
            self._checkpoints.drop_candidates(job)
            self._context.save(job)
        self._runs.stop(job, job.halting.reason)

    def stored_late(self, job: Job, run: Run, report: CutStored | Exited | Halted) -> None:
        """The job has ended, and its outcome stands. These files are newer than any that it has."""
        if run.closed or report.root is None:
            return
        if not isinstance(report, CutStored):
            run.closed = True
        elif run.stored_cut < report.cut <= run.asked_cut:
            run.stored_cut, run.stored_root, run.stored_sites = report.cut, report.root, report.sites
        else:
            return
        self.drop_ending(job)
        job.ending = _files_as_they_stood(report.root, report.sites, self._context.unix_s)
        if job.reason and _LOSS.fullmatch(job.reason):
            job.reason = job.reason.removesuffix(_KEPT) + _KEPT
        has_exited = isinstance(report, Exited) and report.failure is None
        what = "its program had exited 0, and its output is" if has_exited else "newer files are"
        self._context.narrate(job, "found", f"{what} stored at {' and '.join(report.sites)}")

    def broken(self, job: Job, run: Run, report: Broken) -> None:
        if run.is_live:
            run.broken, run.strike = True, report.cause == "restore"
            run.lacking_site = report.lacking_site
            if report.lacking_site not in ("", *job.lacking_sites):  # the scheduler will now try the others
                job.lacking_sites, run.strike = [*job.lacking_sites, report.lacking_site], False
            self._runs.stop(job, _shortened(report.reason))

    def vacated(self, job: Job, run: Run) -> str | None:
        """The incarnation has just gone, so it is now known whether anything disturbed it.

        Returns the reason, if the job is to be given up.
        """
        job.setbacks, job.setback = job.setbacks + 1, run.end[:MAX_SETBACK_CHARS]
        if run.strike and not run.disturbed and job.halting is None:
            job.strikes += 1
            if job.strikes >= MAX_STRIKES:
                return f"it went wrong {job.strikes} times in a row on healthy pilots: {run.end}"
        if job.ending and job.ending.failure is not None:
            self._judge_failure(job, run, job.ending, job.ending.failure)
            return None
        return outlasts_its_pilots(self._context, job, run)

    def _judge_failure(self, job: Job, run: Run, ending: Ending, failure: str) -> None:
        retries = 0 if ending.is_final else self._context.tables.specs[job.id].retries
        is_excused = run.disturbed and job.excuses < MAX_EXCUSES
        may_be_sigill = ending.exit_status == ILLEGAL_INSTRUCTION and not ending.is_abort
        if job.halting:
            if is_excused or job.retries_used < retries:  # the job would have run again, so it has not failed for good
                ending.failure, ending.halted = None, True
        elif is_excused:
            job.excuses += 1
            self.drop_ending(job)
            self._context.narrate(job, "excused", f"a pilot was lost as it failed, so it runs again: {failure}")
        elif may_be_sigill and (site := self._context.scheduler.older_site(job.id)):
            run.lacking_site = site  # the job keeps off it from now on, so this ends when no older site is left
            self.drop_ending(job)
            self._context.narrate(job, "excused", f"{site} may lack an instruction, so it runs elsewhere: {failure}")
        elif job.retries_used < retries:
            job.retries_used += 1
            self.drop_ending(job)
            self._context.narrate(job, "retried", f"retry {job.retries_used} of {retries}, after: {failure}")

    def advance(self, job: Job) -> None:
        context, ending = self._context, job.ending
        if ending is None or (ending.failure is not None and job.holds_slots and job.outcome is None):
            return
        if ending.root is None:
            self._conclude(job, ending, unsaved="its files could not be stored")
            return
        if job.id not in self._copying:
            self._copying[job.id] = self._replication.begin(
                ending.root, ending.sources, (), lambda: context.touch(job.id), afresh=True
            )
        copying = self._copying[job.id]
        if copying.durable:
            if self._runs.unheard_site(job):
                return  # this is a cut, and the output is committed once: the site may have something newer
            self._replication.record(copying)
            job.output = ending.root
            self._conclude(job, ending)
        elif copying.lost:
            if not self.has_lost_output(job):
                self._note_loss(job, ending, copying)
        elif job.outcome is None and ending.failure is not None and (unsaved := self.overdue(job)):
            self._conclude(job, ending, unsaved=unsaved)

    def has_lost_output(self, job: Job) -> bool:
        """Whether its program has succeeded in vain. The output stays listed until `give_up_output`."""
        copying = self._copying.get(job.id)
        is_success = job.ending is not None and job.ending.failure is None and not (job.outcome or job.halting)
        return is_success and copying is not None and copying.lost is not None

    def give_up_output(self, job: Job, cannot_rerun: str | None) -> None:
        """The job runs again, or fails with the reason why it cannot."""
        assert job.ending
        self._note_loss(job, job.ending, self._copying[job.id], cannot_rerun)

    def _note_loss(self, job: Job, ending: Ending, copying: Copying, cannot_rerun: str | None = None) -> None:
        """A job that will not run again goes on looking for its files, since a disk may only be unmounted."""
        copying.may_return = True
        if ending.is_missing:
            return
        ending.is_missing = True
        self._context.garbage_marks += 1  # so that `sites` says what is kept for them
        self._context.narrate(job, "lost", why := f"its output was destroyed before it could count: {copying.lost}")
        if ending.failure is not None and job.outcome is None:
            self._conclude(job, ending, unsaved=why)
        elif job.halting:
            self.end(job, job.halting.outcome, job.halting.reason, unsaved=why)
        elif cannot_rerun:
            self.end(job, "failed", cannot_rerun, unsaved=why)
        if job.outcome:
            job.reason = (job.reason or "").removesuffix(_KEPT)
        else:
            self.drop_ending(job)

    def overdue(self, job: Job) -> str | None:
        """Why the job's end should wait no longer for its files. An exit waits for as long as they are in reach."""
        copying = self._copying.get(job.id)
        if job.ending is None or copying is None or copying.stuck_for_s() <= self._context.timing.patience_s:
            return None
        is_out_of_reach = not self._is_within_reach(copying) and self._replication.is_steady()
        return copying.trouble if job.ending.halted or is_out_of_reach else None

    def waits_for(self, job: Job) -> str | None:
        """Why an exit keeps the job from running again. Output that stays out of reach is made afresh."""
        if job.ending is None:
            return None
        if self.has_lost_output(job):
            return "its output is lost; looking for a whole copy of what it would run again from"
        copying = self._copying.get(job.id)
        if copying is None or copying.trouble is None:
            return "committing its output"
        if job.ending.failure is None and self.overdue(job) and not self._runs.has_just_returned(copying.sources):
            return None
        failed = "" if job.ending.failure is None else f". It has failed: {job.ending.failure}"
        return f"its output is not yet durable: {copying.trouble}{failed}"

    def trouble(self, job: Job) -> str | None:
        return self._copying[job.id].trouble if job.id in self._copying else None

    def stuck_for_s(self, job: Job) -> float:
        return self._copying[job.id].stuck_for_s() if job.id in self._copying else 0.0

    def forget(self, name: JobId) -> None:
        if copying := self._copying.pop(name, None):
            self._replication.end(copying)

    def drop_ending(self, job: Job) -> None:
        self.forget(job.id)
        job.ending = None
        self._context.garbage_marks += 1

    def end(self, job: Job, outcome: Outcome, reason: str | None, *, unsaved: str | None = None) -> None:
        """The first outcome stands. `unsaved`: why the wait for its work has been given up.

        Unless it completed, the job keeps its newest checkpoint: the files as they stood may be half written.
        """
        if job.outcome is not None:
            return
        context = self._context
        self._runs.stop(job, reason or outcome)
        if job.output:
            self.drop_ending(job)
        elif job.run and (unsaved or not holds_all_work(context, job, job.run.counted_cut)):
            reason = self._with_loss(job, job.run, reason or outcome, unsaved)
        self._checkpoints.drop_candidates(job)
        job.outcome, job.reason, job.ended_at = outcome, reason and _shortened(reason), context.unix_s
        job.kept = [] if outcome == "completed" else job.kept[-1:]
        where = f"its output is durable at {' and '.join(self._replication.holders(job.output))}" if job.output else ""
        context.promise(job.id)
        context.narrate(job, outcome, reason or where)
        context.tell(events.JobEnded(job=job.id))

    def _with_loss(self, job: Job, run: Run, reason: str, unsaved: str | None) -> str:
        """Books the loss of the job's newest work, keeps what is stored of it, and returns the reason that says so."""
        job.work_lost = bool(unsaved or job.halting or job.candidates)
        job.failed_saves += job.work_lost or job.wanted_cut > 0
        if job.ending is None and job.candidates:
            cut = job.candidates[-1]
            job.ending = _files_as_they_stood(cut.root, cut.sources, cut.taken_at)
        elif job.ending and job.ending.root is None:
            self.drop_ending(job)
        why = unsaved or run.end
        if job.work_lost:
            loss = _NOT_SAVED + ("" if why in reason else f": {why[:MAX_SETBACK_CHARS]}")
        else:
            loss = f"its work since {f'checkpoint {job.kept[-1].number}' if job.kept else 'the start'} is not kept"
        return (
            reason
            + ("\n" if "\n" in reason else "; ")
            + loss
            + _KEPT * (job.ending is not None and not job.ending.is_missing)
        )

    def _conclude(self, job: Job, ending: Ending, unsaved: str | None = None) -> None:
        if job.outcome:
            return self._show_late_files(job)
        if ending.failure is None and job.output:
            self._runs.credit(job, ending.exited_at)
        if ending.halted and job.halting:
            return self.end(job, job.halting.outcome, job.halting.reason, unsaved=unsaved)
        job.exit_status = ending.exit_status
        reason = "\n".join(filter(None, (ending.failure, ending.remark))) or None
        self.end(job, "completed" if ending.failure is None else "failed", reason, unsaved=unsaved)

    def _show_late_files(self, job: Job) -> None:
        self.drop_ending(job)
        if job.run:
            job.run.closed = True
        if loss := _LOSS.fullmatch(job.reason or ""):
            job.reason = loss[1]
        job.work_lost = False
        self._context.promise(job.id)
        where = " and ".join(self._replication.holders(job.output or ""))
        self._context.narrate(job, "saved", f"its last files have become durable at {where}")

    def _is_within_reach(self, copying: Copying) -> bool:
        replication = self._replication
        if replication.is_whole_in_reach(copying):
            return True
        return all(replication.storage[site].reachable for site in copying.sources) and not replication.is_stranded(
            copying
        )


def _files_as_they_stood(root: Digest, sources: list[str], at: float) -> Ending:
    return Ending(root=root, sources=sources, failure=None, exit_status=0, exited_at=at, halted=True)


def _shortened(text: str) -> str:
    """The start names the rank, and the end has the last of its stderr."""
    half = MAX_REASON_CHARS // 2
    return text if len(text) <= MAX_REASON_CHARS else f"{text[:half]}\n[...]\n{text[-half:]}"
