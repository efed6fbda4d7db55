"""When each job is cut.

A site's storage is many times faster than its links. So jobs are cut as often as risk warrants, and a cut is copied
when the links have time to spare, or when the job has to restart from it.
"""

import heapq
import math

from towline.scheduler import costs, events
from towline.scheduler.copies import Copies
from towline.scheduler.estimates import blend
from towline.scheduler.instructions import CutJob, UnparkJob
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.rescue import Writers, in_rescue_order, is_storage_tight, would_spoil_a_rescue
from towline.scheduler.sites import Site
from towline.scheduler.state import State

STORAGE_SHARE = 0.55  # of a site's storage bandwidth, for periodic cuts on average
PEAK_STORAGE_SHARE = 0.7  # and at any moment: the rest is for jobs that stand still in a move
TELLING_BYTES = 64 << 20  # a smaller part that took long was held up by something other than bandwidth


class Checkpoints:
    def __init__(self, state: State) -> None:
        self._state = state
        self._due: list[tuple[float, int, Job]] = []
        self._overdue: dict[Job, None] = {}
        self._written_at_s = dict.fromkeys(state.sites.values(), -math.inf)  # when their storage should be free
        self._stretch: dict[Site, float] = {}
        self.copies = Copies(state)

    @property
    def wake_at_s(self) -> float:
        retries_s = [job.no_cut_before_s for job in self._state.departing if job.no_cut_before_s > self._state.now_s]
        retries_s += [
            at_s for at_s in self._written_at_s.values() if at_s > self._state.now_s and self._state.departing
        ]
        return min([self._due[0][0] if self._due else math.inf, *retries_s])

    def measure_load(self) -> None:
        """Works out by how much each site must stretch the intervals that its jobs would like."""
        self.copies.measure_load()
        for site in self._state.sites.values():
            wanted_bytes_s = sum(job.bytes_at(site) / job.wanted_interval_s for job in site.jobs)
            self._stretch[site] = max(wanted_bytes_s / (STORAGE_SHARE * site.storage_bytes_s), 1.0)

    def set_pace(self, job: Job) -> None:
        """Notes how fast the job's run time now passes."""
        speed = 0.0
        if job.phase == "running" and job.gang and not job.stalled and not (job.cutting and job.cutting.parked):
            speed = all(site.reachable for site in job.gang.sites) / costs.slowdown(job, job.gang.sites)
        job.set_speed(self._state.now_s, speed)

    def interval_s(self, job: Job) -> float:
        assert job.gang
        if job.spec.checkpoint_every_s is not None:
            return job.spec.checkpoint_every_s
        job.wanted_interval_s = costs.careful_interval_s(job, job.gang, self._state.now_s)
        return job.wanted_interval_s * max(self._stretch.get(site, 1.0) for site in job.gang.sites)

    def schedule(self, job: Job) -> None:
        if job.phase == "running" and job.cuttable:
            due_s = job.no_cut_before_s if job.failed_cuts else job.last_cut_s + self.interval_s(job)
            job.cut_due_s = max(due_s, job.no_cut_before_s)
            heapq.heappush(self._due, (job.cut_due_s, job.order, job))

    def plan(self) -> None:
        state = self._state
        while self._due and self._due[0][0] <= state.now_s:
            due_s, _, job = heapq.heappop(self._due)
            if due_s == job.cut_due_s:
                self._overdue[job] = None
        if state.uncopied:
            self.copies.copy_for_restarts()
        self.copies.copy_in_turn()
        if not (state.departing or self._overdue):
            return
        writers = Writers(state)
        if state.departing:
            self._cut_departing(writers)
        for job in list(self._overdue):
            if job.phase != "running" or job.cutting or job.cut_due_s > state.now_s:
                del self._overdue[job]
            elif not job.departure and writers.are_below(PEAK_STORAGE_SHARE, job) and self._can_cut(job):
                targets = self.copies.periodic_targets(job)
                if targets or job.can_store_here:
                    del self._overdue[job]
                    self._cut(job, targets, "periodic")
                    writers.add(job)

    def storage_failed(self, site: Site) -> None:
        """Cuts that are only there may be gone, so its jobs are cut again to other sites, the most exposed first."""
        now_s = self._state.now_s
        for job in sorted(site.jobs, key=lambda job: job.slack_s(now_s) - job.done_s(now_s) + job.saved_s):
            if job.phase == "running" and job.cuttable and not job.cutting:
                job.cut_due_s = now_s
                self._overdue[job] = None

    def _can_cut(self, job: Job) -> bool:
        assert job.gang
        if job.cutting or job.stalled or self._state.now_s < job.no_cut_before_s:
            return False
        return all(site.reachable for site in job.gang.sites)

    def _cut_departing(self, writers: Writers) -> None:
        state = self._state
        for job in in_rescue_order(state, [job for job in state.departing if self._can_cut(job)]):
            assert job.gang and job.departure
            # The next job is parked and frozen while the last one's bytes are still on their way.
            is_next = writers.are_below(2, job) and all(
                state.now_s >= self._written_at_s[site] for site in job.gang.sites
            )
            if not (is_next or writers.are_below(1, job)) or would_spoil_a_rescue(state, job):
                continue
            targets = self.copies.targets(job, list(job.gang.sites))
            link_is_free = self.copies.is_free(job, list(job.gang.sites), targets)
            if job.departure.optional and not link_is_free and job.gang.main_site in self.copies.jammed_sites():
                continue
            # A copy that runs beside the write takes as much of the storage again.
            copies_later = job.can_store_here and (not link_is_free or is_storage_tight(state, job))
            self._cut(job, [] if copies_later else targets, job.departure.why)
            writers.add(job)

    def _cut(self, job: Job, copy_to: list[Site], why: str) -> None:
        state = self._state
        assert job.gang
        job.cutting = Cut(job.done_s(state.now_s), list(job.gang.sites), state.now_s, job.departure is not None)
        job.cut_due_s = math.inf
        for site in job.gang.sites:
            takes_s = job.bytes_at(site) / site.storage_bytes_s
            self._written_at_s[site] = max(self._written_at_s[site], state.now_s) + takes_s
        self.copies.begin(job, job.cutting, copy_to)
        self.set_pace(job)
        state.refile(job)
        names = [site.name for site in copy_to]
        state.instructions.append(CutJob(job=job.id, copy_to=names, stay_parked=job.cutting.parked, why=why))

    def stored(self, job: Job, event: events.CutStored) -> None:
        state = self._state
        if any(cut.number == event.cut for cut in [*job.copying, *filter(None, [job.held])]):
            return
        # One that was not asked for comes from before a failover, at a moment that is not known.
        cut = job.cutting or Cut((job.saved_s + job.done_s(state.now_s)) / 2, [], state.now_s, inherited=True)
        job.cutting, job.failed_cuts, job.last_cut_s = None, 0, cut.since_s
        cut.number, cut.since_s = event.cut, state.now_s
        cut.sites = [state.sites[name] for name in event.sites if name in state.sites] or cut.sites
        job.size_bytes = event.size_bytes or job.size_bytes
        if job.gang and job.gang.sites.keys() >= set(cut.sites):
            job.store_s = blend(job.store_s, event.store_s)
            node_bytes = event.size_bytes * max(ranks for _, ranks in job.gang.parts) / job.spec.ranks
            if event.store_s > 8 * costs.LATENCY_S and node_bytes >= TELLING_BYTES and len(job.gang.sites) == 1:
                job.gang.main_site.note_node_rate(node_bytes / (event.store_s - costs.LATENCY_S), cut.parked)
        else:  # it was written over a link, which is free again
            state.end_copy(cut)
            self.copies.begin(job, cut, cut.copy_to)
        job.held = None
        if cut.copy_to or state.copies < 2:
            job.copying.append(cut)
        elif cut.sites:
            job.held = cut
        if job.departure and job.departure.optional and not state.can_count(job):
            state.call_off_departure(job)
        if job.phase != "running":
            job.progress_s = job.stored_s
        elif cut.parked and job.departure:
            state.stop(job, job.departure.why)
        else:
            if cut.parked:
                state.instructions.append(UnparkJob(job=job.id))
            else:
                job.pause_s = blend(job.pause_s, event.pause_s)
                job.progress_s -= event.pause_s
            self.set_pace(job)
            self.schedule(job)

    def found(self, job: Job, event: events.CutFound) -> None:
        state = self._state
        if sites := [state.sites[name] for name in event.sites if name in state.sites]:
            guess_s = (job.saved_s + job.done_s(state.now_s)) / 2
            progress_s = guess_s if event.progress_s is None else event.progress_s
            job.held = Cut(progress_s, sites, state.now_s, inherited=event.progress_s is None, number=event.cut)
            job.size_bytes = event.size_bytes or job.size_bytes
            if job.phase != "running":
                job.progress_s = job.stored_s

    def copy_failed(self, job: Job, number: int) -> None:
        for cut in self.copies.settle(job, number, older_too=False):
            if job.held is None:
                job.held, cut.copy_to = cut, []

    def failed(self, job: Job, event: events.CutFailed) -> None:
        state = self._state
        if event.cut is not None:
            self.copies.settle(job, event.cut, older_too=False)
            if job.phase != "running":
                job.progress_s = job.stored_s
            return
        job.cuttable = job.cuttable and not event.lasting
        if job.cutting is None:
            return
        state.end_copy(job.cutting)
        job.cutting = None
        job.failed_cuts += 1
        job.no_cut_before_s = state.now_s + state.timing.lease_s * min(2.0 ** min(job.failed_cuts, 20) / 32, 8)
        if job.departure and (job.departure.optional or not job.cuttable):
            state.call_off_departure(job)
        self.set_pace(job)
        self.schedule(job)
