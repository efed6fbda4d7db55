"""From a cut to a checkpoint: asked -> stored (a candidate) -> durable at two sites -> counted.

Candidates belong to the job's newest epoch. One may count after its ranks are gone, but storing the next epoch drops
them all in the same commit, so none counts afterwards.

A cut may name chunks of earlier ones. So once one is stuck or lost, later cuts are asked to write everything again.
Only if such a cut meets the same fate is the job restarted.

A candidate whose copy is stuck or called off is kept, since it may be asked for again. It goes when a newer one is
stored.
"""

from dataclasses import dataclass
from math import inf

from towline.coordinator.state import roomless
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Candidate, Checkpoint, Job, Run
from towline.coordinator.state.replication import Copying, Replication
from towline.coordinator.state.runs import MAX_HISTORY, Runs
from towline.protocol.base import JobId
from towline.protocol.jobs import CheckpointStatus
from towline.protocol.orders import CutFailed, CutStored
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.instructions import CopyCut, CutJob

KEPT_CHECKPOINTS = 2
MAX_CANDIDATES = 4


@dataclass
class _Progress:
    """What only this leader knows of a candidate."""

    announced: bool = False  # this leader's scheduler knows of it
    overdue: bool = False  # stuck for so long that nobody waits for it any more
    asked_s: float = -inf  # when the scheduler last asked for its copy
    copying: Copying | None = None


@dataclass(frozen=True)
class _Request:
    """A cut that this leader's scheduler waits for."""

    epoch: int
    cut: int
    id: int


class Checkpoints:
    def __init__(self, context: Context, replication: Replication, runs: Runs) -> None:
        self._context = context
        self._replication = replication
        self._runs = runs
        self._asked: dict[JobId, _Request] = {}
        self._progress: dict[tuple[JobId, int], _Progress] = {}

    def ask(self, job: Job, order: CutJob) -> None:
        if (run := job.run) and run.is_live:
            self._order_cut(job, run, order.copy_to, order.urgency, stay_parked=order.stay_parked)
            run.head_start_s = order.head_start_s
            self._asked[job.id] = _Request(job.epoch, run.asked_cut, order.request)

    def ask_for_user(self, job: Job, *, stay_parked: bool = False) -> None:
        """Orders a cut that a user has asked for. The scheduler hears of it only once it is stored."""
        if (run := job.run) and run.is_live:
            if (overtaken := self._asked.pop(job.id, None)) and overtaken.epoch == job.epoch:
                self._context.tell(events.CutFailed(job=job.id, request=overtaken.id))
            self._order_cut(job, run, [], Urgency.MOVE, stay_parked=stay_parked)

    def _order_cut(self, job: Job, run: Run, copy_to: list[str], urgency: Urgency, *, stay_parked: bool) -> None:
        run.asked_cut += 1
        run.copy_to, run.urgency, run.whole = copy_to, urgency, run.troubled_cut > 0
        run.head_start_s = 0.0
        run.stay_parked = stay_parked or job.held_by is not None or job.halting is not None
        self._context.save(job)
        self._runs.send_soon(job)

    def copy(self, job: Job, order: CopyCut) -> None:
        for candidate in job.candidates:
            if candidate.cut == order.cut:
                progress = self._progress_of(job, candidate)
                progress.announced, progress.overdue, progress.asked_s = True, False, self._context.now_s
                return self._aim(job, candidate, order.copy_to or candidate.sources, order.urgency)
        self._context.tell(events.CutFailed(job=job.id, cut=order.cut))

    def cancel_copy(self, job: Job, cut: int) -> None:
        for candidate in job.candidates:
            progress = self._progress_of(job, candidate)
            if candidate.cut == cut and not (progress.copying and progress.copying.durable):
                if progress.copying:
                    self._replication.end(progress.copying)
                candidate.copy_to, progress.copying = [], None
                self._context.save(job)

    def announce_found(self, job: Job, candidate: Candidate) -> None:
        """Tells the scheduler of a cut that it did not ask for. A copy that is under way goes on without it."""
        if not candidate.copy_to:
            self._progress_of(job, candidate).announced = True
            found = events.CutFound(job=job.id, cut=candidate.cut, sites=candidate.sources)
            found.size_bytes, found.progress_s = candidate.size_bytes, candidate.progress_s
            self._context.tell(found)

    def _aim(self, job: Job, candidate: Candidate, copy_to: list[str], urgency: Urgency) -> None:
        candidate.copy_to, candidate.urgency = copy_to, urgency
        if copying := self._progress_of(job, candidate).copying:
            self._replication.redirect(copying, copy_to, urgency)
        self._context.save(job)

    def stored(self, job: Job, run: Run, report: CutStored) -> None:
        if run.closed or not run.stored_cut < report.cut <= run.asked_cut:
            return
        context = self._context
        request = self._answered(job, run, report.cut)
        if active := self._runs.active.get(job.id):
            active.cut_problem = None
        if report.left_behind and not job.has_left_files:
            job.has_left_files = True
            files = ", ".join(report.left_behind)
            context.narrate(
                job, "large file", f"its checkpoints leave out {files}, so it can resume only where that is"
            )
        run.stored_cut, run.stored_root, run.stored_sites = report.cut, report.root, report.sites
        for candidate in list(job.candidates):
            if not candidate.copy_to or self._progress_of(job, candidate).overdue:
                self._drop(job, candidate, superseded=True)
        if len(job.candidates) >= MAX_CANDIDATES:  # the oldest is nearest to counting
            self._drop(job, job.candidates[-1])
        copy_to = run.copy_to if report.cut == run.asked_cut else []  # else a newer one is being taken
        candidate = Candidate(
            cut=report.cut,
            root=report.root,
            sources=report.sites,
            copy_to=copy_to or (report.sites if context.deployment.copies == 1 else []),
            size_bytes=report.size_bytes,
            taken_at=context.unix_s - report.store_s,
            whole=run.whole and report.cut == run.asked_cut,
            urgency=run.urgency,
            written_bytes=report.written_bytes,
            pause_s=report.pause_s,
        )
        job.candidates.append(candidate)
        context.save(job)
        if request is None:
            self.announce_found(job, candidate)
        else:
            self._progress_of(job, candidate).announced = True
            context.tell(
                events.CutStored(
                    job=job.id,
                    cut=report.cut,
                    sites=report.sites,
                    pause_s=report.pause_s,
                    store_s=report.store_s,
                    size_bytes=report.size_bytes,
                    written_bytes=report.written_bytes,
                    request=request.id,
                )
            )
            candidate.progress_s = context.scheduler.cut_progress_s(job.id, candidate.cut)

    def failed(self, job: Job, run: Run, report: CutFailed) -> None:
        if run.is_live and run.answered_cut < report.cut <= run.asked_cut:
            if request := self._answered(job, run, report.cut):
                event = events.CutFailed(job=job.id, lasting=report.lasting, no_room=report.no_room, request=request.id)
                self._context.tell(event)
            self._context.garbage_marks += 1
            run.stay_parked &= report.cut < run.asked_cut
            active = self._runs.active[job.id]
            if active.cut_problem != report.reason:
                self._context.narrate(job, "cut failed", report.reason)
            active.cut_problem = report.reason
            if report.no_room:
                guessed_bytes = active.profile.state_bytes if active.profile else job.state_bytes
                run.lacked_bytes = max(guessed_bytes, report.tried_bytes, run.lacked_bytes or 0)
            self._context.save(job)

    def save_newest(self, job: Job, urgency: Urgency = Urgency.RESTART) -> None:
        """Has the newest cut copied at once, even if it was meant to stay at its site."""
        for newest in job.candidates[-1:]:
            if not newest.copy_to or newest.urgency > urgency:
                self._aim(job, newest, newest.copy_to or newest.sources, urgency)

    def give_up(self, job: Job, candidate: Candidate) -> None:
        self._drop(job, candidate)

    def drop_candidates(self, job: Job) -> None:
        self._asked.pop(job.id, None)
        for candidate in list(job.candidates):
            self._drop(job, candidate)

    def is_awaited(self, job: Job) -> bool:
        """Whether a cut that the scheduler knows nothing of is about to count, so that a restart should wait."""
        progresses = (self._progress_of(job, candidate) for candidate in job.candidates)
        return any(
            not progress.overdue or self._runs.has_just_returned(progress.copying.sources)
            for progress in progresses
            if progress.copying and not progress.announced
        )

    def trouble(self, job: Job) -> str | None:
        copyings = (self._progress_of(job, candidate).copying for candidate in job.candidates)
        return next((copying.trouble for copying in copyings if copying and copying.trouble), None)

    def stuck_for_long(self, job: Job) -> str | None:
        """The trouble, if every copy that is under way has been stuck for `patience_s`."""
        copyings = list(filter(None, (self._progress_of(job, candidate).copying for candidate in job.candidates)))
        is_stuck = all(copying.stuck_for_s() > self._context.timing.patience_s for copying in copyings)
        return self.trouble(job) if is_stuck else None

    def advance(self, job: Job) -> None:
        context = self._context
        for candidate in list(job.candidates):
            progress = self._progress_of(job, candidate)
            if not (progress.announced or job.holds_slots or progress.overdue) and candidate.urgency > Urgency.RESTART:
                self._aim(job, candidate, candidate.copy_to or candidate.sources, Urgency.RESTART)  # a restart waits
            if progress.copying is None and candidate.copy_to:
                progress.copying = self._replication.begin(
                    candidate.root,
                    candidate.sources,
                    candidate.copy_to,
                    lambda: context.touch(job.id),
                    urgency=candidate.urgency,
                    is_cut=True,
                )
            if (copying := progress.copying) is None:
                continue
            if (copying.lost or copying.trouble) and job.run and job.run.troubled_cut < candidate.cut:
                job.run.troubled_cut = candidate.cut
                context.save(job)
            if copying.durable:
                self._count(job, candidate, copying)
            elif copying.lost:
                self._drop(job, candidate)
                context.narrate(job, "lost", f"a cut was destroyed before it could count: {copying.lost}")
                self._judge_loss(job, candidate)
            elif not job.holds_slots and self._runs.has_just_returned(candidate.sources):
                progress.overdue = False
            elif not progress.overdue and self._is_overdue(job, candidate, copying):
                progress.overdue = True
                if progress.announced and job.run and job.run.is_live:
                    context.tell(events.CopyFailed(job=job.id, cut=candidate.cut))
                elif progress.announced:  # the job restarts from the checkpoint before
                    progress.announced = False
                    context.tell(events.CutFailed(job=job.id, cut=candidate.cut))
                context.narrate(job, "not counted", f"a cut cannot be made durable: {copying.trouble}")
            if candidate.whole and candidate in job.candidates and self._replication.is_stranded(copying):
                self._give_up_on_later(job, candidate)
                return

    def _is_overdue(self, job: Job, candidate: Candidate, copying: Copying) -> bool:
        """Whether the copy has been stuck for too long. While the job runs, each new request restarts that time."""
        now_s = self._context.now_s
        stuck_s = copying.stuck_for_s()
        if job.run and job.run.is_live:
            stuck_s = min(stuck_s, now_s - self._progress_of(job, candidate).asked_s)
            if (
                candidate.whole
                and copying.inexplicable_since_s is not None
                and not self._replication.is_stranded(copying)
            ):
                stuck_s /= 2  # wait twice as long: calling the copy off would hide whether it is stranded
        return stuck_s > self._context.timing.patience_s

    def _judge_loss(self, job: Job, lost: Candidate) -> None:
        """One wiped disk may destroy several cuts.

        Only the loss of a cut that began later shows that writing again is no help.
        """
        if (run := job.run) and not run.first_cut_after_loss:
            run.first_cut_after_loss = run.asked_cut + 1
        elif run and lost.whole and lost.cut >= run.first_cut_after_loss:
            self._runs.stop(job, "even a cut that wrote everything again was destroyed")

    def _give_up_on_later(self, job: Job, stranded: Candidate) -> None:
        """Stops the job and drops the cuts after the stranded one, since they may name its chunks.

        The stranded cut stays, in case its server comes back in time.
        """
        self._runs.stop(job, "later cuts would build on data that is out of reach")
        if job.run and not job.run.closed:
            job.run.closed = True
            self._context.save(job)
        for later in [later for later in job.candidates if later.cut > stranded.cut]:
            self._drop(job, later)

    def _count(self, job: Job, candidate: Candidate, copying: Copying) -> None:
        context, run = self._context, job.run
        assert run is not None
        number = job.checkpoints[-1].number + 1 if job.checkpoints else 1
        sites = sorted(copying.done)
        self._replication.record(copying)
        job.kept = [*job.kept, Checkpoint(number=number, root=candidate.root)][-KEPT_CHECKPOINTS:]
        job.missing = []
        status = CheckpointStatus(number=number, epoch=job.epoch, sites=sites)
        job.checkpoints = [*job.checkpoints[1 - MAX_HISTORY :], status]
        context.promise(job.id)
        job.strikes = job.excuses = job.setbacks = 0
        roomless.note_checkpoint(job, run, candidate.cut)
        run.counted_cut = candidate.cut
        if job.wanted_cut <= candidate.cut:
            job.wanted_cut = 0
        run.counted_at = [*run.counted_at[1 - MAX_HISTORY :], context.unix_s]
        if candidate.cut >= run.troubled_cut:
            run.troubled_cut = run.first_cut_after_loss = 0
        if run.phase != "starting":
            run.resume = None  # a cut shows that the restore is over
        self._runs.credit(job, candidate.taken_at)
        context.tell(events.CutCommitted(job=job.id, cut=candidate.cut, sites=sites))
        # The scheduler forgets a job that is ending.
        job.progress_s = context.scheduler.progress_s(job.id) or job.progress_s
        job.state_bytes = candidate.size_bytes
        for older in [older for older in job.candidates if older.cut <= candidate.cut]:
            self._drop(job, older, superseded=True)
        alone = " (this deployment has one site, and keeps one copy)" if context.deployment.copies == 1 else ""
        figures = {
            "size_bytes": candidate.size_bytes,
            "written_bytes": candidate.size_bytes if candidate.written_bytes is None else candidate.written_bytes,
            "pause_s": round(candidate.pause_s, 4),
            "count_s": round(context.unix_s - candidate.taken_at, 4),
        }
        text = f"checkpoint {number} is durable at {' and '.join(sites)}{alone}"
        context.narrate(job, "checkpointed", text, figures)

    def _answered(self, job: Job, run: Run, cut: int) -> _Request | None:
        """Returns the scheduler's request, if it was waiting for this answer."""
        run.answered_cut = max(run.answered_cut, cut)
        if cut > run.unpark_cut:
            run.unpark_cut = 0
        elif cut == run.unpark_cut and run.is_live:  # an Unpark that came during the cut may have done nothing
            self._runs.send_soon(job)
        request = self._asked.get(job.id)
        return self._asked.pop(job.id) if request and (request.epoch, request.cut) == (job.epoch, cut) else None

    def _drop(self, job: Job, candidate: Candidate, *, superseded: bool = False) -> None:
        """The scheduler needs no word on a cut that a newer one has `superseded`."""
        progress = self._progress.pop((job.id, candidate.cut), _Progress())
        if progress.copying:
            self._replication.end(progress.copying)
        if not superseded and progress.announced:
            self._context.tell(events.CutFailed(job=job.id, cut=candidate.cut))
        job.candidates.remove(candidate)
        self._context.garbage_marks += 1
        self._context.save(job)

    def _progress_of(self, job: Job, candidate: Candidate) -> _Progress:
        return self._progress.setdefault((job.id, candidate.cut), _Progress())
