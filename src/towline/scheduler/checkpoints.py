"""When each job is cut, and when and where its cuts are copied.

A site's storage is many times faster than its links. So jobs are cut as often as risk warrants, and a cut is copied
when the links have time to spare, or when the job has to restart from it. Cuts and copies are started only as fast
as they can finish: under a notice, ten cuts that share the storage can all miss a kill that five would have beaten.
"""

import heapq
import math

from towline.scheduler import costs, events
from towline.scheduler.estimates import blend
from towline.scheduler.instructions import CopyCut, CutJob, UnparkJob
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import Link, Site
from towline.scheduler.state import State

STORAGE_SHARE = 0.6  # of a site's storage bandwidth, for periodic cuts
LINK_SHARE = 0.35  # of its links, for periodic copies
DELAY_WEIGHT = 10  # a second by which a whole ensemble ends later, against one that a member loses
SHORT_S = 1.0  # a backlog this short holds nothing up
SMALL_CUTS_AT_ONCE = 16


class Checkpoints:
    def __init__(self, state: State) -> None:
        self._state = state
        self._due: list[tuple[float, int, Job]] = []
        self._overdue: dict[Job, None] = {}
        self._written_at_s = dict.fromkeys(state.sites.values(), -math.inf)  # when the cuts under way should be
        self._stretch: dict[Site, float] = {}
        self._outflows_bytes_s: dict[Site, float] = {}
        self._least_copy_interval_s: dict[Site, float] = {}

    @property
    def wake_at_s(self) -> float:
        retries_s = [job.no_cut_before_s for job in self._state.departing if job.no_cut_before_s > self._state.now_s]
        retries_s += [
            at_s for at_s in self._written_at_s.values() if at_s > self._state.now_s and self._state.departing
        ]
        return min([self._due[0][0] if self._due else math.inf, *retries_s])

    def measure_load(self) -> None:
        """Works out how often each site can afford to store, and to copy, all of its jobs."""
        for site in self._state.sites.values():
            size_bytes = sum(job.state_bytes * job.gang.sites[site] / job.spec.ranks for job in site.jobs if job.gang)
            wanted_bytes_s = sum(
                job.state_bytes * job.gang.sites[site] / job.spec.ranks / job.wanted_interval_s
                for job in site.jobs
                if job.gang
            )
            self._stretch[site] = max(wanted_bytes_s / (STORAGE_SHARE * site.storage_bytes_s), 1.0)
            self._outflows_bytes_s[site] = outflow_bytes_s(site)
            self._least_copy_interval_s[site] = size_bytes / (LINK_SHARE * outflow_bytes_s(site))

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
            self._copy_for_restarts()
        if not (state.departing or self._overdue):
            return
        writing = dict.fromkeys(state.sites.values(), 0.0)
        for job in state.cutting:
            _add_writer(writing, job)
        if state.departing:
            self._cut_departing(writing)
        for job in list(self._overdue):
            if job.phase != "running" or job.cutting or job.cut_due_s > state.now_s:
                del self._overdue[job]
            elif not job.departure and _has_room(writing, job) and self._can_cut(job):
                targets = self._periodic_targets(job)
                if targets or self._can_store_here(job):
                    del self._overdue[job]
                    self._cut(job, targets, "periodic")
                    _add_writer(writing, job)

    def _can_store_here(self, job: Job) -> bool:
        return job.gang is not None and all(site.can_store(job.state_bytes) for site in job.gang.sites)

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

    def _cut_departing(self, writing: dict[Site, float]) -> None:
        state = self._state
        for job in self._in_rescue_order([job for job in state.departing if self._can_cut(job)]):
            assert job.gang and job.departure
            # The next job is parked and frozen while the last one's bytes are still on their way.
            is_next = all(writing[site] < 1.999 and state.now_s >= self._written_at_s[site] for site in job.gang.sites)
            if not (is_next or _has_room(writing, job)):
                continue
            targets = self._targets(job, list(job.gang.sites))
            link_is_free = self._is_free(job, list(job.gang.sites), targets)
            if job.departure.optional and not link_is_free:
                continue
            self._cut(job, [] if self._can_store_here(job) and not link_is_free else targets, job.departure.why)
            _add_writer(writing, job)

    def _in_rescue_order(self, jobs: list[Job]) -> list[Job]:
        """Earliest deadline first. Where the storage cannot serve all in time, those with least to lose go last."""
        now_s = self._state.now_s
        busy_s: dict[Site, float] = {}
        saved: dict[Site, list[tuple[float, int, float, Job]]] = {}
        given_up = []
        for job in self._state.cutting:
            if job.gang and job.gang.sites:
                site = job.gang.main_site
                busy_s[site] = busy_s.get(site, 0.0) + job.state_bytes / site.storage_bytes_s / 2
        by_deadline = sorted(jobs, key=lambda job: (job.gang.deadline_s if job.gang else 0, job.order))
        for job in by_deadline:
            assert job.gang
            site = job.gang.main_site
            takes_s = job.state_bytes * job.gang.sites[site] / job.spec.ranks / site.storage_bytes_s
            unsaved_s = job.done_s(now_s) - job.stored_s
            delay_s = max(unsaved_s - job.slack_s(now_s), 0.0)
            at_stake = (unsaved_s + DELAY_WEIGHT * delay_s) * job.slots / (takes_s + costs.LATENCY_S)
            if now_s + costs.ideal_store_s(job, job.gang.sites) > job.gang.deadline_s:
                given_up.append(job)
                continue
            heapq.heappush(saved.setdefault(site, []), (at_stake, job.order, takes_s, job))
            busy_s[site] = busy_s.get(site, 0.0) + takes_s
            while saved[site] and now_s + busy_s[site] > job.gang.deadline_s:
                _, _, freed_s, dropped = heapq.heappop(saved[site])
                busy_s[site] -= freed_s
                given_up.append(dropped)
        return sorted(by_deadline, key=set(given_up).__contains__)

    def _periodic_targets(self, job: Job) -> list[Site]:
        assert job.gang
        sources = list(job.gang.sites)
        if not self._can_store_here(job):
            targets = self._targets(job, sources)
            return targets if self._is_free(job, sources, targets[:1], copies=1) else []
        if job.spec.checkpoint_every_s is None:
            least_s = max(self._least_copy_interval_s.get(site, 0.0) for site in sources)
            age_s = self._state.now_s - job.last_copy_s
            if age_s < least_s or job.copying:
                return []
            if any(other.held and other.held.sites[0] in sources for other in self._state.uncopied):
                return []  # restarts go first
            if age_s < 2 * least_s and not self._is_free(job, sources, self._targets(job, sources)):
                return []
        return self._targets(job, sources)

    def _cut(self, job: Job, copy_to: list[Site], why: str) -> None:
        state = self._state
        assert job.gang
        job.cutting = Cut(job.done_s(state.now_s), list(job.gang.sites), state.now_s, job.departure is not None)
        job.cut_due_s = math.inf
        for site, ranks in job.gang.sites.items():
            takes_s = job.state_bytes * ranks / job.spec.ranks / site.storage_bytes_s
            self._written_at_s[site] = max(self._written_at_s[site], state.now_s) + takes_s
        self._begin_copy(job, job.cutting, copy_to)
        self.set_pace(job)
        state.refile(job)
        names = [site.name for site in copy_to]
        state.instructions.append(CutJob(job=job.id, copy_to=names, stay_parked=job.cutting.parked, why=why))

    def _copy_for_restarts(self) -> None:
        """The job with most left to run goes first. One that would wait longer than its cut is worth does without."""
        state = self._state
        queued_s: dict[Site, float] = {}
        for job in sorted(state.uncopied, key=lambda job: (-job.left_s(state.now_s), job.order)):
            cut = job.held
            assert cut
            if not all(site.reachable for site in cut.sites):
                continue
            source = cut.sites[0]
            is_jammed = source in queued_s and not job.claim
            targets = [] if is_jammed else self._targets(job, cut.sites)
            if len(targets) < state.copies and not is_jammed:
                continue
            if self._is_free(job, cut.sites, targets):
                job.held = None
                self._begin_copy(job, cut, targets)
                job.copying.append(cut)
                state.instructions.append(CopyCut(job=job.id, cut=cut.number, copy_to=[s.name for s in targets]))
                state.changed = True
            else:
                wait_s = queued_s.get(source, 0.0) + job.state_bytes / self._outflows_bytes_s.get(source, math.inf)
                if job.checkpoint_sites and not cut.inherited and cut.progress_s - job.saved_s < wait_s:
                    self.abandon_held(job)
                else:
                    queued_s[source] = wait_s
            state.refile(job)

    def abandon_held(self, job: Job) -> None:
        job.held = None
        job.progress_s = job.stored_s
        self._state.changed = True
        self._state.refile(job)

    def _targets(self, job: Job, sources: list[Site]) -> list[Site]:
        """Where a cut should be held: where it is and where the job runs next, then by how soon a copy would arrive."""
        next_sites = job.claim.gang.sites if job.claim else {}
        here = job.gang.sites if job.gang else {}

        def preference(site: Site) -> tuple[bool, bool, float, float]:
            links = [source.links[site] for source in sources if source is not site]
            arrives_s = max((link.copy_s(link.copying_bytes + job.state_bytes) for link in links), default=0.0)
            return (site not in sources, site not in next_sites, -here.get(site, 0), arrives_s)

        usable = [site for site in self._state.sites.values() if site.can_store(job.state_bytes)]
        return sorted(usable, key=preference)

    def _is_free(self, job: Job, sources: list[Site], targets: list[Site], copies: int = 0) -> bool:
        if len(targets) < (copies or self._state.copies):
            return False
        return all(link.copy_s(link.copying_bytes) < SHORT_S for link in _link_bytes(job, sources, targets))

    def _begin_copy(self, job: Job, cut: Cut, targets: list[Site]) -> None:
        cut.copy_to, cut.since_s = targets, self._state.now_s
        cut.link_bytes = _link_bytes(job, cut.sites, targets)
        for link, size_bytes in cut.link_bytes.items():
            link.copying_bytes += size_bytes
            cut.expected_copy_s = max(cut.expected_copy_s, link.copy_s(link.copying_bytes))
        if targets:
            job.last_copy_s = self._state.now_s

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
        else:  # it was written over a link, which is free again
            state.end_copy(cut)
            self._begin_copy(job, cut, cut.copy_to)
        job.held = None
        if cut.copy_to or state.copies < 2:
            job.copying.append(cut)
        elif cut.sites:
            job.held = cut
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

    def committed(self, job: Job, event: events.CutCommitted) -> None:
        state = self._state
        job.checkpoint_sites = [state.sites[name] for name in event.sites if name in state.sites]
        for cut in self._settle(job, event.cut):
            job.saved_s = max(job.saved_s, cut.progress_s)
            if cut.number == event.cut and cut.expected_copy_s > SHORT_S:
                for link in _link_bytes(job, cut.sites, cut.copy_to):
                    slowness = link.slowness * (state.now_s - cut.since_s) / cut.expected_copy_s
                    link.slowness = min(max(0.8 * link.slowness + 0.2 * slowness, 1.0), 10.0)

    def _settle(self, job: Job, number: int, older_too: bool = True) -> list[Cut]:
        """Takes a cut off the job's books, and by default those before it."""
        cuts = [*job.copying, job.held] if job.held else job.copying
        settled = [cut for cut in cuts if cut.number == number or (older_too and cut.number < number)]
        for cut in settled:
            self._state.end_copy(cut)
        job.copying = [cut for cut in job.copying if cut not in settled]
        if job.held in settled:
            job.held = None
        return settled

    def failed(self, job: Job, event: events.CutFailed) -> None:
        state = self._state
        if event.cut is not None:
            self._settle(job, event.cut, older_too=False)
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


def outflow_bytes_s(site: Site) -> float:
    links_bytes_s = sum(1 / link.copy_s(1.0) for target, link in site.links.items() if target.writable)
    return min(site.uplink_bytes_s, links_bytes_s or math.inf, site.storage_bytes_s)


def _link_bytes(job: Job, sources: list[Site], targets: list[Site]) -> dict[Link, float]:
    link_bytes: dict[Link, float] = {}
    for source in sources if targets else ():
        holder = source if source in targets else targets[0]
        for one, other in [(source, holder), *((holder, target) for target in targets[:2])]:
            if one is not other:
                link = one.links[other]
                link_bytes[link] = link_bytes.get(link, 0.0) + job.state_bytes / len(sources)
    return link_bytes


def _add_writer(writing: dict[Site, float], job: Job) -> None:
    """Counts the share of each site's storage bandwidth that the job's cut takes."""
    assert job.gang
    for site, ranks in job.gang.sites.items():
        is_small = job.state_bytes < SHORT_S * site.storage_bytes_s / SMALL_CUTS_AT_ONCE
        writing[site] += (
            1 / SMALL_CUTS_AT_ONCE if is_small else costs.write_bytes_s(job, site, ranks) / site.storage_bytes_s
        )


def _has_room(writing: dict[Site, float], job: Job) -> bool:
    return job.gang is not None and all(writing[site] < 0.999 for site in job.gang.sites)
