"""How many slots each site should hold, given the jobs that run and wait."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass, field

from towline.scheduler import aiming, costs, queue, stuck_cuts, uncounted
from towline.scheduler.admission import with_room_to_pack
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Job
from towline.scheduler.moves import LEAST_GAIN, PAYBACK, is_stranded, likely_stay_s
from towline.scheduler.sites import Site
from towline.scheduler.spanning import is_acceptable, is_worth_spanning, limits, must_span, splits
from towline.scheduler.state import State

LIVES_FOR_A_BETTER_HOME = 4  # a job that outlasts so many pilots asks for a better site even before its first start
ASK_PAYBACK = 2 * PAYBACK  # stricter than for the move itself, since a pilot that no job moves to stands idle


@dataclass(slots=True)
class Need:
    slots: float = 0.0
    missing_slots: float = 0.0  # slots that a waiting job lacks, since some that are free are of no use to it
    lacking: list[Job] = field(default_factory=list)  # those jobs, one of each shape
    least_life_s: float = math.inf  # the least time that a pilot must have left for some waiting job to use it
    takes_fresh: bool = False  # some waiting job would use a fresh pilot that has less
    backlog: bool = False  # more jobs wait than there is room for
    gang_nodes: Counter[int] = field(default_factory=Counter)  # gang size in nodes -> slots in such gangs


def expected_wait_s(state: State, site: Site) -> float:
    if state.now_s < site.retry_at_s or site.problem or site.refusals > 1:
        return math.inf
    room = site.nodes_to_spare
    is_at_hand = state.has_blocked_request(site) and not 0 < room < site.due_nodes
    return 0.0 if is_at_hand else max(site.waits.typical_s, site.dry_s)


def _should_leave_site(job: Job) -> bool:
    return job.gang is not None and any(site.outages.flaps and not job.can_use(site) for site in job.gang.sites)


def _sick_slots(site: Site) -> int:
    """They count as needed, so that the site is asked for as many sound ones as its jobs need."""
    return sum(pilot.sick_slots for pilot in site.running.values() if not pilot.retiring) if site.sick_hosts else 0


class Demand:
    """Chooses the site at which each job's slots are requested, its home.

    A job that waits gets the quickest site, and then a safer or cheaper one as a second home.
    """

    def __init__(self, state: State) -> None:
        self._state = state
        self.needs = {site: Need(_sick_slots(site)) for site in state.sites.values()}
        self._waits_s = {site: expected_wait_s(state, site) for site in self.needs}
        self._storage_delays_s = {site: aiming.storage_delay_s(site) for site in self.needs}
        self._sites = sorted((site for site in self.needs if site.open), key=self._waits_s.__getitem__)
        self._homeless: set[tuple[object, ...]] = set()
        self._measured: set[tuple[object, ...]] = set()
        self._at_their_best: set[tuple[object, ...]] = set()
        self._second_homes: list[tuple[Job, Site]] = []
        # A request keeps its place when another site is asked too. These are the ranks that its home now leaves out.
        self._earlier_homes: list[tuple[Job, Site, int]] = []
        self._overheads: dict[tuple[object, ...], float] = {}
        self._any_silent = any(site.jobs and not site.reachable for site in self.needs)
        quickest_s = min((site.waits.long_s for site in self._sites), default=0.0)
        self._soon_s = state.now_s + quickest_s + state.tick_s

        leaving = [job for job in {**state.placed, **state.claiming} if self._count_placed(job)]
        users = [queue.queue_of(user, state.now_s) for user in state.users.values() if user.seekers]
        waiting = [job for turn in itertools.zip_longest(*users) for job in turn if job and not self._waits_long(job)]
        for job in sorted(waiting, key=lambda job: job.wait.reserved_s is None):
            self._find_home(job)
        for job in leaving:
            self._find_stopgap(job)
        for job, site, ranks in self._earlier_homes:
            if site.queued and self._room(job, site) >= ranks:
                self._add(job, {site: ranks})
        self._homeless.clear()
        for job, site in self._second_homes:
            self._find_second_home(job, site)

    def _waits_long(self, job: Job) -> bool:
        """Whether a pilot that was asked for now would stand idle until the job gives up a stuck copy."""
        return stuck_cuts.is_stuck(job) and stuck_cuts.waits_until_s(self._state, job) > self._soon_s

    def _count_placed(self, job: Job) -> bool:
        """Returns whether the job may soon need slots elsewhere."""
        gang = job.claim.gang if job.claim else job.gang
        if gang is None or not job.counted_slots:
            return False
        self._add(job, gang.sites)
        self._second_homes.append((job, gang.main_site))
        return not job.claim and (
            job.stay.leave_at_s < self._soon_s
            or _should_leave_site(job)
            or (self._any_silent and not job.blocked and is_stranded(self._state, job))
        )

    def _add(self, job: Job, sites: dict[Site, int]) -> None:
        for site, ranks in sites.items():
            need, slots = self.needs[site], job.footprint(site, ranks)
            need.slots += slots
            need.gang_nodes[math.ceil(slots / site.config.slots_per_node)] += round(slots)

    def _room(self, job: Job, site: Site) -> int:
        """How many more of the job's ranks the site could be asked for."""
        if not job.can_use(site):
            return 0
        state = self._state
        if state.uncounted_since_s < math.inf and site.on_demand and not uncounted.is_worth_asking(state, job, site):
            return 0
        return int((min(site.slot_limit, site.most_slots) - self.needs[site].slots) / job.footprint(site, 1) + 1e-6)

    def _find_home(self, job: Job) -> None:
        shape = job.shape
        if shape in self._homeless:
            job.wait.slots_due_s = math.inf
            return
        ranks = job.spec.ranks
        room = {site: self._room(job, site) for site in self._sites}
        fitting = [site for site in room if room[site] >= ranks]
        home = {min(fitting, key=lambda site: self._delay_s(job, site)): ranks} if fitting else self._split(job, room)
        job.wait.slots_due_s = max((self._waits_s[site] for site in home), default=math.inf) if fitting else math.inf
        job.wait.home = (
            next(iter(home)) if fitting and self._waits_s[next(iter(home))] < self._soon_s - self._state.now_s else None
        )
        if not home:
            self._homeless.add(shape)
            for site in job.per_node:
                self.needs[site].backlog = True
            return
        home = self._slowest_parts_first(job, home)
        for site, site_ranks in home.items():
            need = self.needs[site]
            if self._state.uncounted_since_s < math.inf and not job.gang and job.cuts.held:
                need.least_life_s = min(need.least_life_s, uncounted.least_life_s(job, site))
                need.takes_fresh = True
            if job.cuts.queued and need.least_life_s == math.inf and costs.is_dear(job, self._state.timing):
                need.least_life_s = costs.least_life_s(job, site, self._state.timing)
            if (shape, site) not in self._measured and not job.gang and not job.cuts.queued:
                self._measured.add((shape, site))
                need.least_life_s = min(need.least_life_s, costs.least_life_s(job, site, self._state.timing))
                missing = min(site_ranks, room[site]) - Room(self._state, job).ranks_at(site)
                need.missing_slots = max(need.missing_slots, job.footprint(site, missing))
                need.lacking += [job] * (missing > 0)
        self._add(job, home)
        asked = job.wait.asked_at
        earlier = [(job, site, more) for site in asked if (more := asked[site] - home.get(site, 0)) > 0]
        self._earlier_homes += earlier
        if fitting or must_span(job):
            asked.update({site: max(home[site], asked.get(site, 0)) for site in home if not site.on_demand})
        outlives_s = (job.spec.time_s or 0.0) / LIVES_FOR_A_BETTER_HOME
        if (
            fitting
            and not earlier
            and any(site.on_demand or (site.life_s < outlives_s and not job.stay.site) for site in home)
        ):
            self._second_homes.append((job, next(iter(home))))

    def _slowest_parts_first(self, job: Job, home: dict[Site, int]) -> dict[Site, int]:
        """Leaves paid sites out of a split until a slow queue has granted the rest, or their workers would idle."""
        waits_s = {
            site: self._gathering_s(site, self.needs[site].slots + job.footprint(site, ranks))
            for site, ranks in home.items()
        }
        soon_s = self._state.timing.idle_pilot_s
        slowest_s = max((wait_s for site, wait_s in waits_s.items() if not site.on_demand), default=0.0)
        return {
            site: ranks
            for site, ranks in home.items()
            if not (site.on_demand and slowest_s > 2 * site.waits.typical_s + soon_s)
        }

    def _delay_s(self, job: Job, site: Site) -> float:
        unspoken_slots = site.running_slots - self.needs[site].slots
        covered = unspoken_slots >= job.footprint(site, job.spec.ranks) and (
            job.gang or job.cuts.held or job.cuts.copying
        )
        run_s = min(job.left_s(self._state.now_s), 86400.0)
        holders, link_s = aiming.holders(job), 0.0
        if job.stay.site and site is not job.stay.site:  # it would tie its copy to one link, or need a second pass
            link_s = costs.copy_s(job, job.stay.site) * (2 if holders and site not in holders else 1)
        if job.stay.site and self._storage_delays_s[job.stay.site] and (second := aiming.second_sites(job)):
            link_s = self._storage_delays_s[site] + (0.0 if site in second else 2 * link_s)
        return (0.0 if covered else self._waits_s[site]) + link_s + 0.25 * run_s * self._overhead(job, site)

    def _overhead(self, job: Job, site: Site) -> float:
        key = (job.user, job.spec.ranks, site)
        if key not in self._overheads:
            self._overheads[key] = costs.site_overhead(job, site)
        return self._overheads[key]

    def _split(self, job: Job, room: dict[Site, int]) -> dict[Site, int]:
        ranks, forced = job.spec.ranks, must_span(job)
        options = [
            split
            for split in splits(ranks, room, job.measured.components)
            if is_worth_spanning(job, split, self._state.now_s)
        ]
        if not options and job.wait.reserved_s is not None:  # smaller jobs in its way will end or be moved out
            most = limits(job)
            yielding = [site for site in most if any(other.bulk < job.bulk for other in site.jobs)]
            options = (
                splits(ranks, most, job.measured.components)
                if forced
                else [{site: ranks} for site in yielding if most[site] >= ranks]
            )
            options = [split for split in options if is_acceptable(job, split)]
        run_s = min(job.left_s(self._state.now_s), *(site.life_s for site in job.per_node), 86400.0)

        impatience = 1 + (self._state.now_s - job.wait.since_s) / max(run_s, 1.0)

        def finish_s(split: dict[Site, int]) -> float:
            wait_s = max(self._gathering_s(site, job.footprint(site, ranks)) for site, ranks in split.items())
            return impatience * wait_s + run_s * costs.span_cost(job, split)

        best = min(options, key=finish_s, default={})
        return best and with_room_to_pack(job, best, limits(job))

    def _gathering_s(self, site: Site, slots: float) -> float:
        """The wait until a site has so many slots at once: longer if its first pilots expire before the last start."""
        missing_nodes = (slots - site.running_slots) / site.config.slots_per_node
        if missing_nodes <= 0:
            return 0.0
        pilots = math.ceil(slots / site.config.slots_per_node / site.config.max_nodes_per_pilot)
        return self._waits_s[site] * (1 + (pilots - 1) * site.waits.typical_s / site.life_s)

    def _find_stopgap(self, job: Job) -> None:
        """Asks a quick site for slots when the job's own site is silent, or its successor is late."""
        state = self._state
        assert job.gang
        if is_stranded(state, job) or _should_leave_site(job):
            self._find_home(job)
            return
        own = job.gang.main_site
        stays_s = job.stay.leave_at_s - state.now_s
        if state.has_blocked_request(own) or len(job.gang.sites) > 1:
            return
        for site in self._sites:
            is_due = stays_s < min(site.waits.long_s + state.tick_s, job.left_s(state.now_s))
            if is_due and 2 * self._waits_s[site] < self._waits_s[own] and self._room(job, site) >= job.spec.ranks:
                self._add(job, {site: job.spec.ranks})
                return

    def _find_second_home(self, job: Job, first: Site) -> None:
        """Asks for slots where the job would run faster, or for free, for long enough to repay the move."""
        now_s, ranks = self._state.now_s, job.spec.ranks
        here = job.gang.sites if job.gang and len(job.gang.sites) > 1 else {}
        kind = (job.shape, job.user, first)
        if not here and (job.shape in self._homeless or kind in self._at_their_best):
            return
        fitting = [site for site in self._sites if self._room(job, site) + here.get(site, 0) >= ranks]
        if not fitting and not here:
            self._homeless.add(job.shape)
        own = 0.0 if here else self._overhead(job, first)
        if not here and all(site.on_demand >= first.on_demand and self._overhead(job, site) >= own for site in fitting):
            self._at_their_best.add(kind)
            return
        slack_share, is_dear = costs.slack_share(job, now_s), costs.is_dear(job, self._state.timing)

        def loss(site: Site) -> float:
            return self._overhead(job, site) + site.on_demand * slack_share

        def gain_s(site: Site) -> float:
            left_then_s = job.left_s(now_s) - site.waits.typical_s
            if left_then_s < (1 if is_dear else 8) * queue.turn_s(job):
                return 0.0
            if here:
                return math.inf
            gain, stay_s = loss(first) - loss(site), min(likely_stay_s(job, now_s), left_then_s, site.life_s)
            return gain * stay_s if gain > 1.5 * min(slack_share / 2, LEAST_GAIN) else 0.0

        best = max((site for site in fitting if here or site is not first), key=gain_s, default=None)
        is_moving_anyway = best and first.life_s < best.life_s and first.life_s < job.left_s(now_s)
        if best and gain_s(best) > (1 if is_moving_anyway and is_dear else ASK_PAYBACK) * costs.usual_move_s(job):
            self._add(job, {best: ranks - here.get(best, 0)})
            if is_dear and (need := self.needs[best]).least_life_s == math.inf:
                need.least_life_s = costs.least_life_s(job, best, self._state.timing)
