"""From a cut to a checkpoint: asked -> stored (a candidate) -> durable at two sites -> counted.

Candidates belong to the job's newest epoch. One may count after its ranks are gone, but storing the next epoch drops
them all in the same commit, so none counts afterwards.

A cut may name chunks of earlier ones. So once one is stuck or lost, later cuts are asked to write everything again.
Only if such a cut meets the same fate is the job restarted.

A job that still runs does not wait for a cut that is partly on an absent server: it is cut again. One that has stopped
waits for a cut that is out of reach for as long as the work in it took, and at least a lease. A cut that a user waits
for gets at least `patience_s`.

A candidate whose copy is stuck or called off is kept, since it may be asked for again. It goes when a newer one is
stored.
"""

from dataclasses import dataclass, field
from math import inf

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.bookkeeping import can_adopt
from towline.coordinator.state.records import Candidate, Job
from towline.coordinator.state.storage.places import Place, new_place
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.protocol.base import JobId
from towline.protocol.orders import CutFailed, CutStored
from towline.protocol.stops import Displaced, StorageTrouble
from towline.protocol.store import Hold
from towline.protocol.transfers import Priority, Urgency
from towline.scheduler import events as news
from towline.scheduler.instructions import CopyCut, CutJob, Reorder


@dataclass
class _Progress:
    """What only this leader knows of a candidate."""

    announced: bool = False  # this leader's scheduler knows of it
    overdue: bool = False  # stuck for so long that nobody waits for it any more
    asked_s: float = -inf  # when the scheduler last asked for its copy
    place: Place | None = None  # of its copy, if the scheduler has given it one
    copying: Copying | None = None
    is_told_stuck: bool = False
    holders: list[tuple[str, int]] = field(default_factory=list)  # this and the next are as in `CutStored`
    troubled_holder: str = ""


@dataclass(frozen=True)
class _Request:
    """A cut that this leader's scheduler waits for."""

    epoch: int
    cut: int
    id: int


def _work_s(job: Job, candidate: Candidate) -> float:
    """The run time that the cut holds, and the newest checkpoint does not."""
    if (incarnation := job.incarnation) is None or incarnation.started_at is None:
        return 0.0
    return max(0.0, candidate.taken_at - max(incarnation.started_at, incarnation.useful_until_at))


class Checkpoints:
    def __init__(self, context: Context, replication: Replication, incarnations: Incarnations) -> None:
        self._context = context
        self._replication = replication
        self._incarnations = incarnations
        self._asked: dict[JobId, _Request] = {}
        self._progress: dict[tuple[JobId, int], _Progress] = {}
        context.observers.append(self._follow)

    def ask(self, job: Job, order: CutJob) -> None:
        if cut := self._order_cut(
            job, events.CutAsked(order.copy_to, order.urgency, order.stay_parked, order.head_start_s)
        ):
            self._asked[job.id] = _Request(job.epoch, cut, order.request)
            self._incarnations.active[job.id].placed_cut = cut, new_place(self._context, order.urgency, order.priority)

    def reorder(self, job: Job, order: Reorder) -> None:
        place, active = new_place(self._context, order.urgency, order.priority), self._incarnations.active.get(job.id)
        if order.cut is None and active and active.incarnation.is_being_cut:
            active.placed_cut = active.incarnation.asked_cut, place
        for candidate in [each for each in job.candidates if each.cut == order.cut and each.copy_to]:
            self._progress_of(job, candidate).place = place
            if not (job.is_terminating or job.wanted_cut) or order.urgency <= candidate.urgency:  # else a user waits
                self._aim(job, candidate, candidate.copy_to, order.urgency)

    def ask_for_user(self, job: Job, *, for_event: bool = False, to_leave: bool = False) -> None:
        """Orders a cut of running ranks that a user waits for. The scheduler hears of it only once it is stored."""
        if (overtaken := self._asked.pop(job.id, None)) and overtaken.epoch == job.epoch:
            self._context.tell(news.CutFailed(job=job.id, request=overtaken.id))
        self._order_cut(job, events.CutAsked([], Urgency.MOVE, stay_parked=for_event or to_leave, for_event=for_event))

    def _order_cut(self, job: Job, event: events.CutAsked) -> int | None:
        if not self._context.apply(job, event):
            return None
        self._incarnations.send_soon(job)
        return self._incarnations.active[job.id].incarnation.asked_cut

    def copy(self, job: Job, order: CopyCut) -> None:
        for candidate in job.candidates:
            if candidate.cut == order.cut:
                progress = self._progress_of(job, candidate)
                progress.announced, progress.overdue, progress.asked_s = True, False, self._context.now_s
                progress.place, progress.is_told_stuck = new_place(self._context, order.urgency, order.priority), False
                return self._aim(job, candidate, order.copy_to or candidate.sources, order.urgency)
        self._context.tell(news.CutFailed(job=job.id, cut=order.cut))

    def cancel_copy(self, job: Job, cut: int) -> None:
        for candidate in job.candidates:
            progress = self._progress_of(job, candidate)
            if candidate.cut == cut and not (progress.copying and progress.copying.durable):
                if progress.copying:
                    self._replication.end(progress.copying)
                progress.copying, progress.is_told_stuck = None, False
                if candidate.stuck_since_at:
                    self._context.apply(job, events.CopyStuck(cut, None))
                self._aim(job, candidate, [], candidate.urgency)

    def announce_found(self, job: Job, candidate: Candidate) -> None:
        """Tells the scheduler of a cut that it did not ask for. A copy that is under way goes on without it."""
        if not candidate.copy_to:
            self._progress_of(job, candidate).announced = True
            found = news.CutFound(job=job.id, cut=candidate.cut, sites=candidate.sources)
            found.size_bytes, found.progress_s = candidate.size_bytes, candidate.progress_s
            found.age_s = max(0.0, self._context.unix_s - candidate.taken_at)
            self._context.tell(found)

    def _aim(self, job: Job, candidate: Candidate, copy_to: list[str], urgency: Urgency) -> None:
        if (copy_to, urgency) != (candidate.copy_to, candidate.urgency):
            self._context.apply(job, events.CopyAimed(candidate.cut, copy_to, urgency))
        self._context.touch(job.id)
        if copying := self._progress_of(job, candidate).copying:
            self._replication.redirect(copying, copy_to, self._place_of(job, candidate))

    def _place_of(self, job: Job, candidate: Candidate) -> Place:
        """A copy that this leader's scheduler has not ordered has been due since its cut was taken."""
        context, place = self._context, self._progress_of(job, candidate).place
        if place and place.urgency == candidate.urgency:
            return place
        due_in_s = candidate.taken_at - context.unix_s if candidate.urgency <= Urgency.MOVE else None
        worth_s = context.tables.specs[job.id].ranks * _work_s(job, candidate)
        return new_place(context, candidate.urgency, Priority(due_in_s, worth_s, candidate.size_bytes))

    def stored(self, job: Job, report: CutStored) -> None:
        context = self._context
        if report.unasked:
            self._stop_if_pilot_ends(job, report)
            self._adopt(job, report.cut, report.sites)
        unawaited = [each.cut for each in job.candidates if not each.copy_to or self._progress_of(job, each).overdue]
        is_news = context.apply(job, events.CutStored(report, unawaited, context.deployment.copies == 1))
        for candidate in [each for each in job.candidates if each.cut == report.cut and report.troubled_holder]:
            self._progress_of(job, candidate).troubled_holder = report.troubled_holder
            context.touch(job.id)
        if not is_news:
            return
        if active := self._incarnations.active.get(job.id):
            active.cut_problem = None
        candidate = job.candidates[-1]
        if (request := self._answered(job, report.cut)) is None:
            self.announce_found(job, candidate)
            return self._finish_inherited_rescue(job, report)
        progress = self._progress_of(job, candidate)
        progress.announced, progress.holders = True, report.holders
        if active and active.placed_cut and active.placed_cut[0] == report.cut:
            progress.place = active.placed_cut[1]
        context.tell(
            news.CutStored(
                job=job.id,
                cut=report.cut,
                sites=report.sites,
                pause_s=report.pause_s,
                store_s=report.store_s,
                size_bytes=report.size_bytes,
                written_bytes=report.written_bytes,
                request=request.id,
                at_boundary=report.at_boundary,
            )
        )
        context.apply(job, events.CutEstimated(report.cut, context.scheduler.cut_progress_s(job.id, report.cut)))

    def failed(self, job: Job, report: CutFailed) -> None:
        context, problem = self._context, report.cause
        if (active := self._incarnations.active.get(job.id)) is None:
            return
        if report.unasked:
            self._adopt(job, report.cut, [])
        size_bytes = max(active.profile.state_bytes if active.profile else job.state_bytes, problem.tried_bytes)
        if not context.apply(job, events.CutRefused(report.cut, size_bytes if problem.no_room else None)):
            return
        if request := self._answered(job, report.cut):
            context.tell(
                news.CutFailed(job=job.id, lasting=problem.lasting, no_room=problem.no_room, request=request.id)
            )
        context.garbage_marks += 1
        if str(active.cut_problem) != str(problem):  # the story does not repeat itself
            context.narrate(job, "cut failed", str(problem))
        active.cut_problem = problem

    def _stop_if_pilot_ends(self, job: Job, report: CutStored) -> None:
        """Ranks that have saved themselves are then not told to go on, so their cut is known to hold all their work."""
        context, incarnation = self._context, job.incarnation
        if not (incarnation and job.is_live and can_adopt(incarnation, report.cut)) or job.is_terminating:
            return
        pilots = filter(None, (context.tables.pilots.get(node.pilot) for node in incarnation.nodes))
        if report.is_under_notice or any((pilot.deadline_at or inf) <= context.unix_s for pilot in pilots):
            context.apply(job, events.StopWanted(Displaced("its pilot was about to end")))

    def _finish_inherited_rescue(self, job: Job, report: CutStored) -> None:
        active = self._incarnations.active.get(job.id)
        if active and job.is_live and active.inherited_rescue == report.cut == active.incarnation.asked_cut:
            self._incarnations.stop_if_end_is_near(job, within_s=2 * report.store_s)

    def _adopt(self, job: Job, cut: int, stored_at: list[str]) -> None:
        """It answers the scheduler's request only if that was for this very cut, with the ranks left parked."""
        if self._context.apply(job, events.CutTakenUnasked(cut, stored_at)) and (request := self._asked.get(job.id)):
            assert job.incarnation
            if request.epoch == job.epoch and (request.cut < cut or not job.incarnation.stay_parked):
                del self._asked[job.id]
                self._context.tell(news.CutFailed(job=job.id, request=request.id))

    def save_newest(self, job: Job, urgency: Urgency = Urgency.RESTART) -> None:
        """Has the newest cut copied at once, even if it was meant to stay at its site."""
        for newest in job.candidates[-1:]:
            if not newest.copy_to or newest.urgency > urgency:
                self._aim(job, newest, newest.copy_to or newest.sources, urgency)

    def is_awaited(self, job: Job) -> bool:
        """Whether a cut that the scheduler knows nothing of is about to count, so that a restart should wait."""
        progresses = (self._progress_of(job, candidate) for candidate in job.candidates)
        return any(
            not progress.overdue or self._incarnations.has_just_returned(progress.copying.sources)
            for progress in progresses
            if progress.copying and not progress.announced
        )

    def trouble(self, job: Job) -> StorageTrouble | None:
        copyings = (self._progress_of(job, candidate).copying for candidate in job.candidates)
        return next((copying.trouble for copying in copyings if copying and copying.trouble), None)

    def awaited_trouble(self, job: Job) -> StorageTrouble | None:
        """That of the newest cut, for as long as a restart waits for it."""
        newest = self._progress_of(job, job.candidates[-1]) if job.candidates else None
        return newest.copying.trouble if newest and newest.copying and not newest.overdue else None

    def stuck_for_long(self, job: Job) -> StorageTrouble | None:
        """The trouble, if every copy that is under way has been stuck for `patience_s`. One not yet begun is not."""
        progresses = [self._progress_of(job, candidate) for candidate in job.candidates if candidate.copy_to]
        patience_s = self._context.timing.patience_s
        is_stuck = all(each.copying and each.copying.stuck_for_s() > patience_s for each in progresses)
        return self.trouble(job) if is_stuck else None

    def copy_cuts(self, job: Job) -> None:
        context = self._context
        for candidate in job.candidates:
            progress = self._progress_of(job, candidate)
            restart_waits = not (progress.announced or job.holds_slots or progress.overdue)
            if restart_waits and candidate.urgency > Urgency.RESTART and self._is_best_hope(job, candidate):
                self._aim(job, candidate, candidate.copy_to or candidate.sources, Urgency.RESTART)
            if progress.copying is None and candidate.copy_to:
                hold, place = Hold(job.id, job.epoch, candidate.cut), self._place_of(job, candidate)
                progress.copying = self._replication.begin_cut(candidate, hold, place, lambda: context.touch(job.id))
            if (copying := progress.copying) is None:
                continue
            if copying.lost or copying.trouble:
                context.apply(job, events.CutTroubled(candidate.cut))
            if not (copying.durable or copying.lost):
                self._follow_standstill(job, candidate, copying)
            if copying.durable:
                self._count(job, candidate, copying)
            elif copying.lost:
                context.apply(job, events.CutDestroyed(candidate.cut, copying.lost))
            elif progress.announced and job.is_live and (why := self._why_to_cut_again(job, candidate, copying)):
                progress.announced = False  # its copy goes on, in case the ranks are lost and the server comes back
                context.apply(job, events.CutTroubled(candidate.cut))
                context.tell(news.CutFailed(job=job.id, cut=candidate.cut))
                context.narrate(job, "not counted", f"a cut is to be taken again: {why}")
            elif not job.holds_slots and self._incarnations.has_just_returned(candidate.sources):
                progress.overdue = False
            elif not progress.overdue and self._is_overdue(job, candidate, copying):
                progress.overdue = True
                if progress.announced and job.is_live:
                    context.tell(news.CopyFailed(job=job.id, cut=candidate.cut))
                elif progress.announced:  # the job restarts from the checkpoint before
                    progress.announced = False
                    context.tell(news.CutFailed(job=job.id, cut=candidate.cut))
                context.narrate(job, "not counted", f"a cut cannot be made durable: {copying.trouble}")
            if candidate.whole and candidate in job.candidates and self._replication.is_stranded(copying):
                context.apply(job, events.CutStranded(candidate.cut))
                return

    def _follow_standstill(self, job: Job, candidate: Candidate, copying: Copying) -> None:
        """Stores since when the copy is stuck, and tells the scheduler. A long retry changes neither."""
        context, progress = self._context, self._progress_of(job, candidate)
        stuck_s = max(copying.stuck.elapsed_s, context.now_s - copying.stuck_since_s)
        is_stuck = stuck_s > context.timing.stuck_copy_s
        since_at = context.unix_s - stuck_s if is_stuck else None
        if abs((since_at or 0.0) - (candidate.stuck_since_at or 0.0)) > context.timing.lease_s:
            context.apply(job, events.CopyStuck(candidate.cut, since_at))
        if progress.announced and is_stuck != progress.is_told_stuck:
            progress.is_told_stuck = is_stuck
            waits_s = max(self._longest_wait_s(job, candidate) - stuck_s, 0.0) if is_stuck else None
            context.tell(news.CopyStuck(job=job.id, cut=candidate.cut, waits_s=waits_s))

    def _longest_wait_s(self, job: Job, candidate: Candidate) -> float:
        """Of a restart for a stuck cut."""
        timing, incarnation = self._context.timing, job.incarnation
        is_for_user = job.wanted_cut or (incarnation and candidate.cut == incarnation.event_cut)
        return max(timing.stuck_cut_wait_s(_work_s(job, candidate)), timing.patience_s if is_for_user else 0.0)

    def _is_best_hope(self, job: Job, candidate: Candidate) -> bool:
        """An older cut is hurried only if the newer ones are in trouble."""
        newer = (self._progress_of(job, each).copying for each in job.candidates if each.cut > candidate.cut)
        return all(copying and copying.trouble for copying in newer)

    def _why_to_cut_again(self, job: Job, candidate: Candidate, copying: Copying) -> str | None:
        """A holder that was absent before the cut was taken may only be out of this leader's reach."""
        replication, progress = self._replication, self._progress_of(job, candidate)
        taken_s, missed = self._context.now_s - (self._context.unix_s - candidate.taken_at), progress.troubled_holder
        for site, index in progress.holders:
            if storage := replication.storage.get(site):
                has_left = storage.server_left_s > taken_s and index not in storage.usage.disks
                has_hung = storage.hung_since_s.get(index, -inf) > taken_s and candidate.urgency <= Urgency.MOVE
                missed = f"store {index} at {site}" if has_left or has_hung else missed
        if missed and set(copying.done) <= set(candidate.sources):
            return f"{missed} has a part of it, and is hung or does not answer"
        return str(copying.trouble) if not candidate.whole and self._lacks_a_server(copying) else None

    def _lacks_a_server(self, copying: Copying) -> bool:
        """Whether the cut is stuck since a part of it is on an absent server, at a site whose others answer."""
        storages = (self._replication.storage[site] for site in copying.sources)
        is_one_away = any(each.reachable and each.usage.servers_down for each in storages)
        has_failed = any(error.code == "unreachable" for _, error in copying.failures.values())
        return bool(copying.trouble) and has_failed and is_one_away and not self._replication.is_whole_in_reach(copying)

    def _is_overdue(self, job: Job, candidate: Candidate, copying: Copying) -> bool:
        """Whether the copy has been stuck for too long. While the job runs, each new request restarts that time."""
        now_s = self._context.now_s
        stuck_s = copying.stuck_for_s()
        if job.is_live:
            stuck_s = min(stuck_s, now_s - self._progress_of(job, candidate).asked_s)
            if (
                candidate.whole
                and copying.inexplicable_since_s is not None
                and not self._replication.is_stranded(copying)
            ):
                stuck_s /= 2  # wait twice as long: calling the copy off would hide whether it is stranded
        elif not job.is_terminating:  # a new leader gives the stores a lease, since they may be starting along with it
            has_tried = stuck_s > self._context.timing.lease_s
            return has_tried and max(stuck_s, now_s - copying.stuck_since_s) > self._longest_wait_s(job, candidate)
        return stuck_s > self._context.timing.patience_s

    def _count(self, job: Job, candidate: Candidate, copying: Copying) -> None:
        context, sites = self._context, sorted(copying.done)
        self._replication.record(copying)
        committed = news.CutCommitted(job=job.id, cut=candidate.cut, sites=sites)
        if job.incarnation and not self._progress_of(job, candidate).announced:
            guess_s = job.progress_s + _work_s(job, candidate) / job.incarnation.slowdown
            committed.progress_s = candidate.progress_s or guess_s
            committed.age_s = max(0.0, context.unix_s - candidate.taken_at)
        context.tell(committed)
        progress_s = context.scheduler.progress_s(job.id)  # 0 for a job that is ending, which the scheduler forgets
        context.apply(job, events.CutCounted(candidate.cut, sites, progress_s, context.deployment.copies == 1))
        context.promise(job.id)
        self._incarnations.credit(job, candidate.taken_at)

    def _answered(self, job: Job, cut: int) -> _Request | None:
        """Returns the scheduler's request, if it was waiting for this answer."""
        if job.is_live and job.incarnation and cut == job.incarnation.unpark_cut:
            self._incarnations.send_soon(job)  # an Unpark that came during the cut may have done nothing
        request = self._asked.get(job.id)
        return self._asked.pop(job.id) if request and (request.epoch, request.cut) == (job.epoch, cut) else None

    def _follow(self, job: Job, transition: Transition) -> None:
        """Ends the copies of the cuts that have gone. The scheduler needs no word on one that is superseded."""
        event = transition.event
        if job.outcome:
            self._asked.pop(job.id, None)
        for gone in [each for each in transition.candidates if each not in job.candidates]:
            progress = self._progress.pop((job.id, gone.cut), _Progress())
            if progress.copying:
                self._replication.end(progress.copying)
            is_superseded = isinstance(event, events.CutStored) and gone.cut in event.superseded
            if progress.announced and not (is_superseded or isinstance(event, events.CutCounted)):
                self._context.tell(news.CutFailed(job=job.id, cut=gone.cut))
            self._context.garbage_marks += 1

    def _progress_of(self, job: Job, candidate: Candidate) -> _Progress:
        return self._progress.setdefault((job.id, candidate.cut), _Progress())
