"""Finds slots for one job: which pilots at a site, and which sites if it must span."""

import itertools
import math
from collections.abc import Callable, Iterable

from towline.scheduler import costs, paces, packing
from towline.scheduler.admission import ranks_in
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.processors import suits
from towline.scheduler.sick import is_avoided
from towline.scheduler.sites import Node, Pilot, Site
from towline.scheduler.spanning import is_worth_spanning, must_span, splits
from towline.scheduler.state import State

Parts = list[tuple[Node, int]]
Offer = tuple[Pilot, int, Parts]  # with the ranks of all its parts


class Room:
    """The slots that a job could have: those that are free, its own, and those of the jobs that it would displace."""

    def __init__(self, state: State, job: Job, avoid: Iterable[Pilot] = (), wants_fresh: bool = True) -> None:
        self._state = state
        self._job = job
        self._avoid = set(avoid)
        self._wants_fresh = wants_fresh
        self._tenants: dict[Node, list[tuple[Job, int]]] = {}
        self._pilots: dict[Site, dict[str, Pilot]] = {}
        self._displaced: set[Job] = set()
        self._extra_slots: dict[Site, int] = {}
        self._offers: dict[Site, list[Offer]] = {}
        if job.gang:
            self.displace(job)

    def displace(self, job: Job) -> None:
        assert job.gang
        self._displaced.add(job)
        for node, ranks in job.gang.parts:
            site = node.pilot.site
            if node.pilot.id in site.running:
                self._tenants.setdefault(node, []).append((job, ranks))
                self._pilots.setdefault(site, {})[node.pilot.id] = node.pilot
                self._extra_slots[site] = self._extra_slots.get(site, 0) + ranks * job.spec.cores_per_rank
                self._offers.pop(site, None)

    def keep_off(self, sites: list[Site]) -> None:
        for site in sites:
            self._offers[site] = []

    def displaced_by(self, gang: Gang) -> list[Job]:
        """The jobs that have to leave for this gang, the job itself aside."""
        leaving = {self._job: None}
        for node, ranks in gang.parts:
            tenants = self._tenants.get(node, [])
            for tenant, _ in tenants:
                slots, memory_bytes = _space_on(node, [each for each in tenants if each[0] in leaving])
                needed_bytes = gang.memory_bytes(self._job, node, ranks)
                if slots >= ranks * self._job.spec.cores_per_rank and (
                    not needed_bytes or memory_bytes >= needed_bytes
                ):
                    break
                leaving[tenant] = None
        return list(leaving)[1:]

    def might_hold(self, site: Site) -> bool:
        job = self._job
        if site.free_slots + self._extra_slots.get(site, 0) < job.slots or not job.can_use(site):
            return False
        if site.most_slots == math.inf:
            return True
        staying = [each for each in site.jobs if each.counted_slots and not each.claim and each not in self._displaced]
        coming = [each for each in self._state.claiming if each.claim and site in each.claim.gang.sites]
        return sum(each.slots for each in (job, *staying, *coming)) <= max(site.most_slots, job.slots)

    def ranks_at(self, site: Site) -> int:
        if self._job.spec.sizes:
            return packing.slots_of(self._pack(self._nodes_at([site])))
        return self._offered_at(site)

    def at_one_site(self) -> Gang | None:
        job, now_s = self._job, self._state.now_s
        fitting = [site for site in job.per_node if self.might_hold(site) and self.ranks_at(site) >= job.spec.ranks]
        gangs = [gang for site in fitting if (gang := self._gang({site: job.spec.ranks}, [site]))]
        if any(site.slow_hosts for site in fitting):
            gangs += self._without_slow_nodes(fitting)
        if len(gangs) < 2:
            return gangs[0] if gangs else None
        untried = [gang for gang in gangs if job.wait.refused_by.isdisjoint(node for node, _ in gang.parts)]
        return max(untried or gangs, key=lambda gang: costs.worth(job, gang, now_s) * paces.speed_on(job, gang))

    def _without_slow_nodes(self, sites: list[Site]) -> list[Gang]:
        """At each site that has slow nodes, a gang of the fastest that are enough."""
        gangs, ranks = list[Gang](), self._job.spec.ranks
        for site in (site for site in sites if site.slow_hosts):
            offers = self._offers[site]
            parts = sorted(
                (part for _, _, each in offers for part in each), key=lambda part: -paces.node_speed(part[0])
            )
            totals = itertools.accumulate(count for _, count in parts)
            least = next(
                paces.node_speed(node) for (node, _), total in zip(parts, totals, strict=True) if total >= ranks
            )
            if least > paces.node_speed(parts[-1][0]):
                self._offers[site] = _only(offers, lambda node: paces.node_speed(node) >= least)  # noqa: B023
                gangs += filter(None, [self._gang({site: ranks}, [site])])
                self._offers[site] = offers
        return gangs

    def across_sites(self) -> Gang | None:
        job = self._job
        sites = [site for site in job.per_node if job.can_use(site) and (site.most_slots == math.inf or must_span(job))]
        if sum(site.free_slots + self._extra_slots.get(site, 0) for site in sites) < job.slots:
            return None
        room = {site: self._offered_at(site) for site in sites}
        gangs = [
            gang
            for split in splits(job.spec.ranks, room, job.measured.components)
            if (gang := self._gang(split, sites))
        ]
        now_s = self._state.now_s
        gangs.sort(key=lambda gang: -costs.worth(job, gang, now_s))
        return next((gang for gang in gangs if is_worth_spanning(job, gang.sites, now_s)), None)

    def best(self) -> Gang | None:
        """The best gang. It spans sites only if no one site could ever hold the job."""
        return self.across_sites() if must_span(self._job) else self.at_one_site()

    def _gang(self, split: dict[Site, int], sites: list[Site]) -> Gang | None:
        """Ranks that differ in size may not fit into exactly those slots. They then take more of `sites`."""
        parts = [part for site, ranks in split.items() for part in self._parts_at(site, ranks)]
        if not self._job.spec.sizes:
            return Gang(parts)
        offered = self._nodes_at(dict.fromkeys([*split, *sites]))
        preferred = list(dict.fromkeys([*(node for node, _ in parts), *offered]))
        for nodes in (preferred, offered, sorted(offered, key=self._space, reverse=True)):
            if packing.slots_of(packed := self._pack(nodes)) == self._job.slots:
                return Gang.of_packed(zip(nodes, packed, strict=False))
        return None

    def _offered_at(self, site: Site) -> int:
        return sum(ranks for _, ranks, _ in self._offers_at(site))

    def _nodes_at(self, sites: Iterable[Site]) -> list[Node]:
        return [node for site in sites for _, _, parts in self._offers_at(site) for node, _ in parts]

    def _pack(self, nodes: list[Node]) -> list[packing.Packed]:
        return packing.pack(self._job.spec.sizes, list(map(self._space, nodes)))

    def _space(self, node: Node) -> packing.Space:
        return packing.Space(*_space_on(node, self._tenants.get(node, ())))

    def _ranks_on(self, node: Node, tenants: Iterable[tuple[Job, int]]) -> int:
        spec = self._job.spec
        slots, memory_bytes = _space_on(node, tenants)
        ranks = slots // spec.cores_per_rank
        if spec.memory_per_rank_bytes and memory_bytes < math.inf:
            ranks = min(ranks, int(memory_bytes // spec.memory_per_rank_bytes))
        return ranks

    def _offers_at(self, site: Site) -> list[Offer]:
        if site in self._offers:
            return self._offers[site]
        offers = self._offers[site] = []
        pilots = site.with_room | self._pilots.get(site, {})
        if not pilots:
            return offers
        job = self._job
        least_deadline_s = self._state.now_s + costs.least_life_s(job, site, self._state.timing, self._wants_fresh)
        if job.gang and job.departure and job.departure.is_for_pilots_end and not job.is_warned:
            least_deadline_s = max(least_deadline_s, job.gang.deadline_s)  # or it had better stay
        for pilot in pilots.values():
            if (
                pilot.retiring
                or pilot in self._avoid
                or pilot.deadline_s < least_deadline_s
                or pilot in self._state.silent
            ):
                continue
            parts = [
                (node, ranks)
                for node in pilot.nodes
                if (node.free_slots > 0 or node in self._tenants)
                and (ranks := self._ranks_on(node, self._tenants.get(node, ()))) > 0
                and (not job.cpu_flags or suits(job.cpu_flags, node.cpu_flags))
                and not (job.wait.avoided and is_avoided(job, node))
            ]
            if parts:
                offers.append((pilot, sum(ranks for _, ranks in parts), parts))
        return offers

    def _best_offers_at(self, site: Site, wanted: int) -> list[Offer]:
        """Leaves out the nodes on which the job's start has just broken off, if the others will do."""
        offers, refused_by = self._offers_at(site), self._job.wait.refused_by
        untried = _only(offers, lambda node: node not in refused_by) if refused_by else []
        return untried if untried and sum(ranks for _, ranks, _ in untried) >= wanted else offers

    def _parts_at(self, site: Site, wanted: int) -> Parts:
        """A gang lives as long as its shortest pilot, so it takes few pilots, with deadlines close together."""
        now_s = self._state.now_s
        offers = sorted(self._best_offers_at(site, wanted), key=lambda offer: (-offer[0].deadline_s, -offer[1]))
        if not site.network_spans_pilots:
            offers = [offer for offer in offers if offer[1] >= wanted] or offers
        covered = 0
        for pilot, ranks, _ in offers:
            covered += ranks
            if covered >= wanted:
                best_life_s = pilot.deadline_s - now_s
                break
        # A pilot need not outlive the job. Pilots with somewhat less time than the best are accepted too, so that the
        # gang can use fewer of them.
        share = 0.7 if self._state.uncounted_since_s == math.inf else 0.99
        enough_s = min(share * best_life_s, 1.1 * self._job.left_s(now_s) + self._state.timing.patience_s)
        offers = [offer for offer in offers if offer[0].deadline_s - now_s >= enough_s]
        parts: Parts = []
        while wanted:
            whole = [offer for offer in offers if offer[1] >= wanted]
            if whole:  # the tightest fit, so that other pilots can fall idle and be released
                offer = min(whole, key=lambda offer: offer[1])
                return parts + _take(offer[2], wanted)
            offer = max(offers, key=lambda offer: offer[1])
            offers.remove(offer)
            parts += offer[2]
            wanted -= offer[1]
        return parts


def _only(offers: list[Offer], is_kept: Callable[[Node], bool]) -> list[Offer]:
    kept = ((pilot, [part for part in parts if is_kept(part[0])]) for pilot, _, parts in offers)
    return [(pilot, sum(ranks for _, ranks in parts), parts) for pilot, parts in kept if parts]


def ranks_on_empty(job: Job, node: Node) -> int:
    """What `Job.per_node` would be for a node that runs nothing."""
    if job.cpu_flags and not suits(job.cpu_flags, node.cpu_flags):
        return 0
    return ranks_in(job.spec, packing.Space(node.free_slots, node.free_bytes))


def _space_on(node: Node, tenants: Iterable[tuple[Job, int]]) -> tuple[int, float]:
    """Its free slots and memory, once these tenants have left."""
    slots, memory_bytes = node.free_slots, node.free_bytes
    for tenant, ranks in tenants:
        assert tenant.gang
        slots += ranks * tenant.spec.cores_per_rank
        memory_bytes += tenant.gang.memory_bytes(tenant, node, ranks)
    return slots, memory_bytes


def _take(offered: Parts, wanted: int) -> Parts:
    """The fewest nodes, ending with the fullest one that has room for the rest."""
    offered = sorted(offered, key=lambda part: -part[1])
    parts: Parts = []
    for index, (node, ranks) in enumerate(offered):
        if ranks >= wanted:
            last, _ = min((part for part in offered[index:] if part[1] >= wanted), key=lambda part: part[1])
            return [*parts, (last, wanted)]
        parts.append((node, ranks))
        wanted -= ranks
    return parts
