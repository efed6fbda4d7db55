"""Which cuts are copied to a second site, where to, and in what order.

Each link carries one large copy at a time, so that the first job to wait for it restarts as soon as it can.
"""

import math

from towline.scheduler import events
from towline.scheduler.instructions import CopyCut
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import WORST_SLOWNESS, Link, Site
from towline.scheduler.state import State

LINK_SHARE = 0.35  # of a site's links, for periodic copies
RELAYS_QUEUED = 2
SHORT_S = 1.0  # a backlog this short holds nothing up


class Copies:
    def __init__(self, state: State) -> None:
        self._state = state
        self._lines: dict[Site, dict[Job, None]] = {site: {} for site in state.sites.values()}
        self._outflows_bytes_s: dict[Site, float] = {}
        self._least_copy_interval_s: dict[Site, float] = {}

    def measure_load(self) -> None:
        """Works out how often each site can afford to copy all of its jobs."""
        for site in self._state.sites.values():
            self._outflows_bytes_s[site] = outflow_bytes_s(site)
            size_bytes = sum(job.bytes_at(site) for job in site.jobs)
            self._least_copy_interval_s[site] = size_bytes / (LINK_SHARE * self._outflows_bytes_s[site])

    def periodic_targets(self, job: Job) -> list[Site]:
        assert job.gang
        sources = list(job.gang.sites)
        if not job.can_store_here:
            targets = self.targets(job, sources)
            return (
                targets if self.is_free(job, sources, targets[:1], copies=1) and self._can_relay(job, targets) else []
            )
        if job.spec.checkpoint_every_s is not None:
            return self.targets(job, sources)
        least_s = max(self._least_copy_interval_s.get(site, 0.0) for site in sources)
        if self._state.now_s - job.last_copy_s < least_s or job.copying:
            return []
        line = self._lines[job.gang.main_site]
        # A large cut would keep its link idle while it is being stored.
        is_small = job.state_bytes < SHORT_S * self._outflows_bytes_s.get(job.gang.main_site, math.inf)
        if is_small and not line and (targets := self._free_targets(job, sources)):
            return targets
        line[job] = None
        return []

    def _can_relay(self, job: Job, targets: list[Site]) -> bool:
        """The second copy goes on from the first target. Restarts go first there too, and no long queue may form."""
        if len(targets) < 2:
            return True
        queued_bytes = targets[0].links[targets[1]].copying_bytes
        return targets[0] not in self.jammed_sites() and queued_bytes <= RELAYS_QUEUED * job.state_bytes

    def jammed_sites(self) -> set[Site]:
        """Where stopped jobs queue for a link."""
        return {job.held.sites[0] for job in self._state.uncopied if job.held}

    def _free_targets(self, job: Job, sources: list[Site]) -> list[Site]:
        if not self.jammed_sites().isdisjoint(sources):
            return []  # restarts go first
        if any(other in sources[0].jobs and not other.cutting for other in self._state.departing):
            return []
        targets = self.targets(job, sources)
        return targets if self.is_free(job, sources, targets) else []

    def copy_in_turn(self) -> None:
        """Periodic copies that found their link busy wait in line, and take the job's newest cut when it is free."""
        for site, line in self._lines.items():
            for job in list(line):
                if job.phase != "running" or job.departure or job not in site.jobs or not (job.held or job.cutting):
                    del line[job]
                elif job.held and not job.cutting and all(each.reachable for each in job.held.sites):
                    if not (targets := self._free_targets(job, job.held.sites)):
                        break
                    del line[job]
                    self._copy_held(job, job.held, targets)

    def _copy_held(self, job: Job, cut: Cut, targets: list[Site]) -> None:
        job.held = None
        self.begin(job, cut, targets)
        job.copying.append(cut)
        self._state.instructions.append(CopyCut(job=job.id, cut=cut.number, copy_to=[site.name for site in targets]))

    def copy_for_restarts(self) -> None:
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
            targets = [] if is_jammed else self.targets(job, cut.sites)
            if len(targets) < state.copies and not is_jammed:
                continue
            if self.is_free(job, cut.sites, targets):
                self._copy_held(job, cut, targets)
                state.changed = True
            else:
                wait_s = queued_s.get(source, 0.0) + job.state_bytes / self._outflows_bytes_s.get(source, math.inf)
                if job.checkpoint_sites and not cut.inherited and cut.progress_s - job.saved_s < wait_s:
                    self._abandon_held(job)
                else:
                    queued_s[source] = wait_s
            state.refile(job)

    def _abandon_held(self, job: Job) -> None:
        job.held = None
        job.progress_s = job.stored_s
        self._state.changed = True
        self._state.refile(job)

    def targets(self, job: Job, sources: list[Site]) -> list[Site]:
        """Where a cut should be held: where it is and where the job runs next, then by how soon a copy would arrive."""
        next_sites = job.claim.gang.sites if job.claim else {}
        here = job.gang.sites if job.gang else {}

        def preference(site: Site) -> tuple[bool, bool, float, float]:
            links = [source.links[site] for source in sources if source is not site]
            arrives_s = max((link.copy_s(link.copying_bytes + job.state_bytes) for link in links), default=0.0)
            return (site not in sources, site not in next_sites, -here.get(site, 0), arrives_s)

        usable = [site for site in self._state.sites.values() if site.can_store(job.state_bytes)]
        if len(usable) < self._state.copies:  # the coordinator makes room, or says why it cannot
            usable = [site for site in self._state.sites.values() if site.can_store(-math.inf)]
        return sorted(usable, key=preference)

    def is_free(self, job: Job, sources: list[Site], targets: list[Site], copies: int = 0) -> bool:
        if len(targets) < (copies or self._state.copies):
            return False
        return all(link.copy_s(link.copying_bytes) < SHORT_S for link in _link_bytes(job, sources, targets))

    def begin(self, job: Job, cut: Cut, targets: list[Site]) -> None:
        cut.copy_to, cut.since_s = targets, self._state.now_s
        cut.link_bytes = _link_bytes(job, cut.sites, targets)
        for link, size_bytes in cut.link_bytes.items():
            link.copying_bytes += size_bytes
            cut.expected_copy_s = max(cut.expected_copy_s, link.copy_s(link.copying_bytes))
        if targets:
            job.last_copy_s = self._state.now_s

    def committed(self, job: Job, event: events.CutCommitted) -> None:
        state = self._state
        job.checkpoint_sites = [state.sites[name] for name in event.sites if name in state.sites]
        for cut in self.settle(job, event.cut):
            job.saved_s = max(job.saved_s, cut.progress_s)
            if cut.number == event.cut and cut.expected_copy_s > SHORT_S:
                for link in _link_bytes(job, cut.sites, cut.copy_to):
                    slowness = link.slowness * (state.now_s - cut.since_s) / cut.expected_copy_s
                    link.slowness = min(max(0.8 * link.slowness + 0.2 * slowness, 1.0), WORST_SLOWNESS)

    def settle(self, job: Job, number: int, older_too: bool = True) -> list[Cut]:
        """Takes a cut off the job's books, and by default those before it."""
        cuts = [*job.copying, job.held] if job.held else job.copying
        settled = [cut for cut in cuts if cut.number == number or (older_too and cut.number < number)]
        for cut in settled:
            self._state.end_copy(cut)
        job.copying = [cut for cut in job.copying if cut not in settled]
        if job.held in settled:
            job.held = None
        return settled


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
