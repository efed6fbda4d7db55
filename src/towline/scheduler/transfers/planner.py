"""Runs the plans for links and stores in order of urgency, and keeps each job's books of cuts.

A cut is written to the storage of the job's own site, and counts once it has been copied to a second. Storage is many
times faster than links, so jobs are cut as often as risk warrants, and only some of the cuts are copied.

The planner orders transfers, and the stores serve them in that order. Estimates decide only how early a job begins.
"""

from towline.protocol.intervals import doubled
from towline.scheduler import events, legs
from towline.scheduler.estimates import blend
from towline.scheduler.instructions import UnparkJob
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State
from towline.scheduler.transfers import parked, rates
from towline.scheduler.transfers.boundaries import Boundaries
from towline.scheduler.transfers.copies import Copies
from towline.scheduler.transfers.departures import Departures
from towline.scheduler.transfers.writes import Writes

REPORTS_MISSED_S = 5.0  # a cut that an earlier leader ordered is taken to have failed if it is not heard of for so long


class Transfers:
    def __init__(self, state: State) -> None:
        self._state = state
        rates.believe_links(state)
        self.copies = Copies(state)
        self.writes = Writes(state, self.copies)
        self.departures = Departures(state, self.copies)
        self.boundaries = Boundaries(state, self.departures, self.writes)
        self._has_heard_progress = False

    @property
    def wake_at_s(self) -> float:
        return min(self.writes.wake_at_s, self.copies.wake_at_s)

    def review(self) -> None:
        rates.review(self._state)

    def plan(self, *, has_placed: bool) -> None:
        if self._has_heard_progress:
            self._has_heard_progress = False
            rates.follow_progress(self._state)
        for job in parked.release(self._state, is_kept=self.writes.can_cut):
            self.writes.schedule(job)
        self.copies.for_restarts(has_placed=has_placed)
        self.boundaries.answer(has_placed)
        self.departures.leave_while_links_are_free()
        self.writes.for_departures()
        self.writes.for_known_ends()
        self.writes.periodic()
        self.copies.periodic()

    def started(self, job: Job, age_s: float) -> None:
        job.cuts.last_cut_s = job.cuts.saved_cut_s = self._state.now_s - age_s
        job.cuts.inherited_s = 0.0
        legs.note_start(job)
        self._state.set_pace(job)
        self.departures.expect(job)
        self.writes.schedule(job)

    def inherit(self, job: Job) -> None:
        """An earlier leader has ordered a cut for the job's move, which keeps its place with the stores."""
        job.cuts.inherited_s = job.done_s(self._state.now_s)
        job.cuts.no_cut_before_s = self._state.now_s + min(REPORTS_MISSED_S, self._state.timing.lease_s / 4)

    def progressed(self, job: Job, event: events.TransferProgressed) -> None:
        state, cuts = self._state, job.cuts
        cut = cuts.writing if event.cut is None else next((c for c in cuts.copying if c.number == event.cut), None)
        source, target = state.sites.get(event.source or ""), state.sites.get(event.target)
        if cut is None or target is None:
            if event.cut is None and cuts.inherited_s and not cuts.stored:
                cuts.no_cut_before_s = state.now_s + REPORTS_MISSED_S
            return
        self._has_heard_progress = True
        if event.source is None and (write := target.storage.writes.get(cut)):
            write.note(state.now_s, event)
        elif source and target in source.links and cut is not cuts.writing:  # or else its write sets its pace
            self.copies.progressed(job, cut, source.links[target], event)

    def vacated(self, job: Job) -> None:
        if job.cuts.writing:
            self.copies.end(job.cuts.writing)
        self.writes.end(job)
        job.cuts.replaced = None

    def forget(self, job: Job) -> None:
        """Drops its cuts that do not count."""
        for cut in job.cuts.stored:
            self._drop(job, cut)

    def site_failed(self, site: Site) -> None:
        """The site is out of reach, or its storage takes no more cuts."""
        self.copies.avoid(site)
        if site.reachable and self._state.copies > 1:
            self.writes.cut_again(site)

    def stored(self, job: Job, event: events.CutStored) -> None:
        state, cuts = self._state, job.cuts
        if any(cut.number == event.cut for cut in cuts.stored):
            return
        sites = [state.sites[name] for name in event.sites if name in state.sites]
        if cuts.writing and event.request not in (None, cuts.writing.request):
            # A periodic cut was stored after all, just as a parked one replaced it.
            if (late := cuts.replaced) and late.request == event.request and sites:
                late.number, late.sites, cuts.held = event.cut, sites, late
            return
        # A cut that was not asked for comes from before a failover, at a moment that is not known.
        cut = cuts.writing or Cut(self._guessed_progress_s(job), [], state.now_s, is_guessed=True)
        cut.at_boundary = event.at_boundary and bool(job.legs.lengths_s)
        measured = job.measured.boundary if cut.at_boundary else job.measured.image
        cut.size_bytes = measured.size_bytes = event.size_bytes or measured.size_bytes
        cut.new_bytes = event.size_bytes if event.written_bytes is None else event.written_bytes
        measured.written_bytes = cut.new_bytes
        cut.written_bytes = cuts.written_bytes = cuts.written_bytes + cut.new_bytes
        rates.wrote(state, job, cut, measured, event)
        self.writes.end(job)
        cuts.failures, cuts.last_cut_s, cuts.replaced = 0, cut.asked_s, None
        cut.number, cut.sites, cuts.held = event.cut, sites or cut.sites, None
        was_parked = cut.parked
        if cut.is_first:  # its length may show that the job has to leave sooner
            job.stay.first_cut_took_s, state.next_departure_s = state.now_s - cut.asked_s, state.now_s
        if cut.parked and self.departures.take_back(job):
            cut.parked, cut.stops_once_counted, cut.is_first = False, False, True
        if cut.copy_to or state.copies < 2:
            cuts.copying.append(cut)
            self.copies.go_on(job, cut)
        elif cut.sites:
            cuts.held = cut
        if state.would_fit(job, cut.spare_bytes or state.spare_bytes()):
            cuts.tries_without_room = 0
        elif job.departure and job.departure.optional:
            cuts.tries_without_room += 1
            state.call_off_departure(job)
        cut.stops_once_counted = cut.stops_once_counted and cut in cuts.copying and parked.stays(state, job, cut)
        if job.phase != "running":
            job.progress.base_s = cuts.stored_s
        elif cut.stops_once_counted:
            state.parked[job] = cut
        elif cut.parked and job.departure:
            state.stop(job, job.departure.why)
        else:
            if was_parked:
                state.instructions.append(UnparkJob(job=job.id))
            else:
                measured.pause_s = blend(measured.pause_s, event.pause_s)
                job.progress.base_s -= event.pause_s
            state.set_pace(job)
            self.writes.schedule(job)
            self.copies.for_first_cut(job)
            self.copies.offer(job)

    def found(self, job: Job, event: events.CutFound) -> None:
        state = self._state
        if sites := [state.sites[name] for name in event.sites if name in state.sites]:
            progress_s = self._guessed_progress_s(job) if event.progress_s is None else event.progress_s
            asked_s = state.now_s - event.age_s
            job.cuts.held = Cut(progress_s, sites, asked_s, is_guessed=event.progress_s is None, number=event.cut)
            job.cuts.held.written_bytes = job.cuts.written_bytes = job.cuts.written_bytes + event.size_bytes
            job.cuts.held.was_interrupted = True  # the earlier leader may have begun to copy it
            job.cuts.held.size_bytes = event.size_bytes
            if not job.legs.lengths_s:  # else its kind is not known
                job.measured.image.size_bytes = event.size_bytes or job.measured.image.size_bytes
            if job.phase != "running":
                job.progress.base_s = job.cuts.stored_s
            else:
                self.copies.offer(job)

    def _guessed_progress_s(self, job: Job) -> float:
        return max((job.cuts.saved_s + job.done_s(self._state.now_s)) / 2, job.cuts.inherited_s)

    def committed(self, job: Job, event: events.CutCommitted) -> None:
        state, cuts = self._state, job.cuts
        holders = [state.sites[name] for name in event.sites if name in state.sites]
        last = None if cuts.writing else cuts.last
        is_partly_sent = any(cut.number < event.cut for cut in cuts.copying)  # with the cut that it has overtaken
        for cut in [cut for cut in cuts.stored if cut.number <= event.cut]:
            if cut.number == event.cut:
                cut.was_interrupted |= is_partly_sent
                rates.copied(state, job, cut, holders)
                cuts.is_saved_at_boundary = cut.at_boundary
            cuts.saved_s = max(cuts.saved_s, cut.progress_s)
            cuts.saved_bytes = max(cuts.saved_bytes, cut.written_bytes)
            cuts.saved_cut_s = max(cuts.saved_cut_s, cut.asked_s)
            self._drop(job, cut)
        if event.age_s is not None:
            cuts.saved_cut_s = max(cuts.saved_cut_s, state.now_s - event.age_s)
        if event.progress_s is not None and job.phase == "running":
            cuts.saved_s = max(cuts.saved_s, min(event.progress_s, job.done_s(state.now_s)))
        elif event.progress_s is not None:
            cuts.saved_s = max(cuts.saved_s, event.progress_s)
            job.progress.base_s = cuts.stored_s
        cuts.former_sites.update(cuts.checkpoint_sites)
        cuts.checkpoint_sites, job.wait.ready_s = holders, state.now_s
        if job.departure and last and last.number == event.cut:
            state.stop(job, job.departure.why)
        state.changed |= job.phase != "running" and not job.claim

    def copy_failed(self, job: Job, number: int) -> None:
        for cut in [cut for cut in job.cuts.copying if cut.number == number]:
            self.copies.cancel(job, cut)
            job.cuts.no_copy_before_s = self._state.now_s + self._state.timing.lease_s
            self._state.changed = True

    def failed(self, job: Job, event: events.CutFailed) -> None:
        state, cuts = self._state, job.cuts
        if event.cut is not None:
            for cut in [cut for cut in cuts.stored if cut.number == event.cut]:
                self._drop(job, cut)
            if job.phase != "running":
                job.progress.base_s = cuts.stored_s
                state.changed = True
            return
        cuts.are_possible &= not event.lasting
        if cuts.writing is None or event.request not in (None, cuts.writing.request):
            return
        self.copies.end(cuts.writing)
        self.writes.end(job)
        cuts.failures, cuts.failed_s = cuts.failures + 1, state.now_s
        wait_s = doubled(state.timing.cut_retry_s, cuts.failures, state.timing.longest_cut_retry_s)
        cuts.no_cut_before_s = state.now_s + wait_s
        if job.departure and (job.departure.optional or not cuts.are_possible):
            state.call_off_departure(job)
        state.set_pace(job)
        self.writes.schedule(job)

    def _drop(self, job: Job, cut: Cut) -> None:
        self.copies.end(cut)
        if cut is job.cuts.held:
            job.cuts.held = None
        else:
            job.cuts.copying.remove(cut)
