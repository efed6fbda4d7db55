"""What users do without Towline, as policies to compare with.

Both are given every advantage: the members are split well over the sites, successors are queued ahead, and a checkpoint
is as cheap as Towline's and planned as well. It counts at one site, or in the durable kinds at two as Towline promises.
Neither can run a member that no single site holds.
"""

import math
from collections import Counter

from msgspec.structs import replace

from towline.protocol.deployment import LinkConfig, SiteConfig, Timing
from towline.scheduler import Scheduler, costs, events
from towline.scheduler.demand import Need
from towline.scheduler.instructions import Instruction, RefuseJob
from towline.scheduler.jobs import Claim, Gang, Job
from towline.scheduler.placement import Placement
from towline.scheduler.provisioning import Provisioning
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.state import State

FILLS = 0.8  # an ensemble fills a site, or all sites, once it needs this share of the slots
WAITS_AHEAD = 1.5  # a chain queues its successor so many typical waits before a deadline; 1 and 2 are slower
FREE_BYTES_S = 1e15  # a link that takes no time


class _OneSite(Scheduler):
    """A job stays at one site, and is never moved by choice.

    An ensemble is split over the sites by their room. Any other job stays where it first runs.
    """

    most_copies = 1
    fills_quick_sites_first = False  # each kind has the split that serves it best

    def __init__(
        self, sites: dict[str, SiteConfig], links: list[LinkConfig], timing: Timing, pilot_prefix: str
    ) -> None:
        if self.most_copies == 1:  # it never copies, so it must plan no time for that
            links = [replace(link, bytes_s=FREE_BYTES_S) for link in links]
            sites = {name: replace(config, uplink_bytes_s=None) for name, config in sites.items()}
        super().__init__(sites, links, timing, pilot_prefix)

    def tell(self, now_s: float, event: events.Event) -> None:
        super().tell(now_s, event)
        if isinstance(event, events.JobSubmitted) and (job := self.state.jobs.get(event.job)):
            job.per_node = {site: n for site, n in job.per_node.items() if site.node_limit * n >= event.ranks}
            if not job.per_node:
                self.state.instructions.append(RefuseJob(job=job.id, reason="no site can hold it"))
                super().tell(now_s, events.JobEnded(job=job.id))
            elif job.cuts.checkpoint_sites and job.cuts.checkpoint_sites[0] in job.per_node:
                _pin(job, job.cuts.checkpoint_sites[0])
        elif isinstance(event, events.JobFound) and (job := self.state.jobs.get(event.job)) and job.gang:
            for site in job.gang.sites:
                _pin(job, site)

    def decide(self, now_s: float) -> list[Instruction]:
        if self.state.changed:
            self._split_ensembles()
        instructions = super().decide(now_s)
        if instructions:
            for job in self.state.placed:
                if job.gang and job.gang.sites and not job.spec.sites:
                    _pin(job, job.gang.main_site)
        return instructions

    def _split_ensembles(self) -> None:
        """Splits each ensemble that fills the sites. A smaller ensemble does better in the first slots that come."""
        for user in self.state.users.values():
            free = [job for job in user.seekers if not job.spec.sites]
            if not free or len({(job.slots, job.spec.time_s) for job in user.jobs}) > 1:
                continue
            gangs = {site: site.node_limit // _nodes(free[0], site) for site in free[0].per_node}
            if not FILLS * sum(gangs.values()) <= len(user.jobs) <= sum(gangs.values()):
                continue
            taken = Counter(next(iter(job.per_node)) for job in user.jobs if job.spec.sites)
            for job in free:
                if self.fills_quick_sites_first:
                    site = min(gangs, key=lambda site: (taken[site] >= gangs[site], site.config.queue_wait_s or 0.0))
                else:
                    site = min(gangs, key=lambda site: (taken[site] + 0.5) / gangs[site])
                taken[site] += 1
                _pin(job, site)

    def improve(self) -> None:
        pass

    def hasten_laggards(self) -> None:
        pass


def _pin(job: Job, site: Site) -> None:
    job.per_node, job.spec.sites = {site: site.config.slots_per_node}, [site.name]


class _StayingPlacement(Placement):
    def make_room(self, job: Job) -> bool:
        return False

    def trade_places(self, job: Job) -> bool:
        return False

    def span_leftovers(self, jobs: list[Job]) -> None:
        pass


class _Hoarding(Provisioning):
    def spare_slots(self, site: Site, need: Need) -> float:
        """A site that its members nearly fill is held whole. Successors then wait in its queue, and start on time."""
        is_filled = need.slots >= FILLS * site.slot_limit
        return site.slot_limit if is_filled else super().spare_slots(site, need)


class NoMigration(_OneSite):
    """Towline's own pool of pilots, requested ahead. A job that loses a pilot waits for another at the same site."""

    placement_type = _StayingPlacement
    provisioning_type = _Hoarding
    fills_quick_sites_first = True


class DurableNoMigration(NoMigration):
    """The same, but a checkpoint counts only at two sites. It separates the cost of that from the scheduler's."""

    most_copies = 2
    fills_quick_sites_first = False  # they lose pilots often, and their links would not keep up


class _OwnPilots(Placement):
    """Each job has batch jobs of its own."""

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.owned: dict[Job, list[Pilot]] = {}

    def place(self) -> bool:
        state = self._state
        for job, pilots in self.owned.items():
            ready = [pilot for pilot in pilots if pilot.nodes and not pilot.retiring and not pilot.gangs]
            if job in job.user.seekers and not job.gang and (ready := [p for p in ready if p.id in p.site.running]):
                nodes = [node for pilot in ready for node in pilot.nodes][: _nodes(job, ready[0].site)]
                per_node = job.per_node[pilots[0].site]
                if len(nodes) * per_node >= job.spec.ranks:
                    parts = [(node, min(per_node, job.spec.ranks - i * per_node)) for i, node in enumerate(nodes)]
                    state.claim(job, Claim(Gang(parts), [], "its batch job started"))
        return True


class _Resubmitting(Provisioning):
    owned: dict[Job, list[Pilot]]

    def provision(self) -> None:
        state = self._state
        for job in state.placed:
            if job.gang and job not in self.owned:
                self.owned[job] = list(job.gang.pilots)
        for job in list(self.owned):
            self.owned[job] = [pilot for pilot in self.owned[job] if self._is_of_use(job, pilot)]
            if job.ended and not job.gang:
                del self.owned[job]
        kept = {pilot for pilots in self.owned.values() for pilot in pilots}
        for pilot in [pilot for pilot in state.pilots.values() if pilot not in kept and not pilot.gangs]:
            state.release(pilot, "its job is done with it")
        booked = dict.fromkeys(state.sites.values(), 0.0)
        for job in state.jobs.values():
            if job.spec.sites:
                site = next(iter(job.per_node))
                booked[site] += _nodes(job, site) * _stay_s(job, site, state.now_s)
        partial = dict.fromkeys(state.sites.values(), 0)
        for job, pilots in self.owned.items():
            if pilots and _nodes(job, pilots[0].site) > pilots[0].site.config.max_nodes_per_pilot:
                partial[pilots[0].site] += _nodes(job, pilots[0].site)
        for job in state.jobs.values():
            if not job.spec.sites:
                _pin(job, self._soonest_site(job, booked))
            if not job.gang and not job.ended:
                self._resubmit(job, next(iter(job.per_node)), partial)
        for job in state.placed:
            if job.gang and job.gang.sites and not job.ended:
                self._queue_successor(job, job.gang)

    def _queue_successor(self, job: Job, gang: Gang) -> None:
        """Not sooner, since a successor that starts early ages unused, and keeps others out."""
        state, site, owned = self._state, gang.main_site, self.owned[job]
        stays_s = gang.deadline_s - state.now_s
        is_due = stays_s < min(WAITS_AHEAD * (site.config.queue_wait_s or 0.0), job.left_s(state.now_s))
        has_one = any(pilot not in gang.pilots for pilot in owned)
        if is_due and not has_one and _nodes(job, site) <= site.config.max_nodes_per_pilot and _may_ask(state, site, 1):
            owned.append(self.request(site, _nodes(job, site), site.config.wall_limit_s))

    def _is_of_use(self, job: Job, pilot: Pilot) -> bool:
        state = self._state
        too_short = pilot.deadline_s - state.now_s < costs.least_life_s(job, pilot.site, state.timing)
        return pilot.id in state.pilots and not job.ended and not (pilot.retiring or too_short)

    def _soonest_site(self, job: Job, booked: dict[Site, float]) -> Site:
        now_s = self._state.now_s

        def ends_s(site: Site) -> float:
            stay_s = _stay_s(job, site, now_s)
            rounds = (booked[site] + _nodes(job, site) * stay_s) / site.node_limit / stay_s
            return stay_s + job.left_s(now_s) * (math.ceil(rounds - 1e-9) - 1)

        site = min(job.per_node, key=ends_s)
        booked[site] += _nodes(job, site) * _stay_s(job, site, now_s)
        return site

    def _resubmit(self, job: Job, site: Site, partial: dict[Site, int]) -> None:
        state, config = self._state, site.config
        pilots = self.owned.setdefault(job, [])
        missing = _nodes(job, site) - sum(pilot.node_count for pilot in pilots)
        requests = math.ceil(missing / config.max_nodes_per_pilot)
        if missing <= 0 or not _may_ask(state, site, requests):
            return
        if not pilots and requests > 1:  # gangs of several pilots must not hold parts that add up to a deadlock
            if partial[site] + missing > site.node_limit:
                return
            partial[site] += missing
        while missing:
            nodes = min(missing, config.max_nodes_per_pilot)
            pilots.append(self.request(site, nodes, config.wall_limit_s))
            missing -= nodes


def _may_ask(state: State, site: Site, requests: int) -> bool:
    config, queued = site.config, len(site.queued) + requests
    has_places = queued + len(site.running) <= config.max_pilots and queued <= (config.max_queued_pilots or math.inf)
    return has_places and site.open and state.now_s >= site.retry_at_s


def _nodes(job: Job, site: Site) -> int:
    return math.ceil(job.spec.ranks / job.per_node[site])


def _stay_s(job: Job, site: Site, now_s: float) -> float:
    """Run time and queue waits together."""
    left_s = min(max(job.left_s(now_s), 1.0), job.spec.time_s or 1.0)
    waits = 1 + left_s * site.losses.per_s
    return left_s + waits * (site.config.queue_wait_s or 0.0)


class Chained(_OneSite):
    """Chains of ordinary batch jobs, with the members split among the sites beforehand."""

    placement_type = _OwnPilots
    provisioning_type = _Resubmitting

    def tell(self, now_s: float, event: events.Event) -> None:
        assert isinstance(self.placement, _OwnPilots) and isinstance(self.provisioning, _Resubmitting)
        self.provisioning.owned = self.placement.owned
        super().tell(now_s, event)


class DurableChained(Chained):
    most_copies = 2
