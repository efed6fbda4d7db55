"""Requests, cancels and releases pilots, so that each site holds what its jobs need.

Queue waits are long and uncertain, and cancelling a request is free. So a slow site is asked for more than is
missing, the first pilots to start are kept, and the rest are cancelled. Successors are requested one long wait ahead
of each deadline. Where a site is at its node limit they cannot start early, and take over the moment there is room.
A queue that proves not to enforce that limit is asked for no more than fits under it.
"""

import itertools
import math

from towline.scheduler import costs, lost_nodes, sizing, uncounted
from towline.scheduler.demand import Demand, Need
from towline.scheduler.fit import ranks_on_empty
from towline.scheduler.instructions import RequestPilot
from towline.scheduler.jobs import Job
from towline.scheduler.sites import DAY_S, Pilot, Site
from towline.scheduler.spanning import holders
from towline.scheduler.state import State

REQUESTS_PER_GANG = 4  # at a slow site, for each gang that is missing
CROWDED_SPARES = 1.25  # a site that is limited by its storage holds this many times the slots that it can keep saved
WIDE_NODES = 64  # a wider pilot waits longer, and its crash or wall limit stops many ranks at once
SUCCESSORS_FOR_LEGS = 1.6  # requests for each one that is needed
STANDING_QUEUE = 0.25  # the share of the node limit that is kept queued at a slow site in full use


def _may_request(site: Site) -> bool:
    has_place = len(site.queued) < (site.config.max_queued_pilots or math.inf)
    return has_place and len(site.queued) + len(site.running) < site.config.max_pilots


def _is_too_small(pilot: Pilot, need: Need) -> bool:
    """Whether another pilot, with nodes like the site's largest, must come in its place for a waiting job to start.

    A pilot that could hold some of the job's ranks is kept while the site has room for more.
    """
    site = pilot.site

    def is_of_use(job: Job) -> bool:
        ranks = [ranks_on_empty(job, node) for node in pilot.nodes]
        has_room = site.running_nodes < site.node_limit and len(site.running) < site.config.max_pilots
        return any(ranks) if has_room else min(ranks) >= job.per_node[site]

    return bool(need.lacking) and not any(map(is_of_use, need.lacking))


class Provisioning:
    def __init__(self, state: State, pilot_prefix: str) -> None:
        self._state = state
        self._names = (f"{pilot_prefix}{number}" for number in itertools.count(1))
        self._waits_updated_s = -math.inf

    def provision(self) -> None:
        state = self._state
        refresh = state.now_s - self._waits_updated_s >= state.tick_s
        if refresh:
            self._waits_updated_s = state.now_s
        for site in state.sites.values():
            self._watch_queue(site, refresh)
        for site, need in Demand(state).needs.items():
            if not site.reachable:
                continue
            site.wanted_slots = min(need.slots + self.spare_slots(site, need), site.slot_limit) if site.open else 0
            if not site.on_demand and site.wanted_slots >= site.most_slots:  # no standing queue replaces its losses
                site.wanted_slots = min(CROWDED_SPARES * site.wanted_slots, site.slot_limit)
            self._cancel_unaffordable(site)
            idle = self._idle_to_release(site, need)
            self._adjust_queue(site, need, [pilot for pilot, _ in idle])
            self._watch_grants(site, need)
            # After the cancellations, or a request that is no longer wanted would start in the room this makes.
            for pilot, why in idle:
                state.release(pilot, why)

    def spare_slots(self, site: Site, need: Need) -> float:
        return sizing.spare_slots(site, need)

    def _watch_grants(self, site: Site, need: Need) -> None:
        state = self._state
        wanted_nodes = math.ceil(site.wanted_slots / site.config.slots_per_node - 1e-6)
        # An agent reports each refusal as a problem. If the site runs other pilots, it is only short of nodes.
        is_short = site.refusals and site.running_nodes
        is_asking = is_short or (not site.problem and (site.refusals or site.dry_s or site.queued))
        is_limited = site.node_limit < site.stated_node_limit
        starves = is_limited and any(
            site in job.per_node and not holders(job) for user in state.users.values() for job in user.seekers
        )
        site.grants.review(state.now_s, site.running_nodes, wanted_nodes if is_asking else 0, starves)
        site.heed_grants()
        state.changed |= is_limited != (site.node_limit < site.stated_node_limit)
        probes = [pilot for pilot in site.queued.values() if pilot.is_probe]
        if not (is_limited and site.open and site.running_nodes >= site.node_limit and state.jobs):
            for probe in probes:
                state.release(probe, "it is no longer needed")
                site.probe_at_s = state.now_s + state.timing.lease_s
        elif not probes and state.now_s >= site.probe_at_s and _may_request(site):
            self.request(site, 1, sizing.wall_time_s(state, site)).is_probe = True

    def release_retired(self, site: Site) -> None:
        for pilot in [p for p in site.with_room.values() if p.retiring and not p.gangs]:
            has_notice = pilot.warned and self._state.now_s < pilot.deadline_s  # the wall limit brings a signal too
            why = "it was given notice" if has_notice else "it is near its wall limit"
            why = "it fell silent" if pilot in self._state.silent else why
            why = pilot.cannot_fence if self._state.needs_fences and pilot.cannot_fence else why
            why = f"it would exceed the site's {pilot.exceeds}" if pilot.exceeds else why
            self._state.release(pilot, lost_nodes.REPLACED if pilot.exceeds and pilot.lost_nodes else why)

    def _watch_queue(self, site: Site, refresh: bool) -> None:
        now_s = self._state.now_s
        room = site.node_limit - site.running_nodes
        site.dry_s, due_sizes = 0.0, []
        # A young request proves nothing where it may yet be refused.
        least_ripe_s = 0.0 if site.grants_requests else self._state.timing.lease_s
        for pilot in site.queued.values():
            if pilot.is_probe:
                continue
            if pilot.node_count > room:
                pilot.fits_since_s = None
                if pilot.blocked_s is None:
                    pilot.blocked_s = now_s
                if now_s - pilot.requested_s > max(site.waits.ripe_s, least_ripe_s):
                    due_sizes.append(pilot.node_count)
                continue
            if pilot.fits_since_s is None:
                pilot.fits_since_s = now_s
            if now_s - pilot.fits_since_s > self._state.timing.lease_s:
                pilot.blocked_s = None  # it has not started, so it was the site's queue that held it after all
            site.dry_s = max(site.dry_s, now_s - max(pilot.fits_since_s, site.last_start_s))
        site.ripe_nodes = sum(due_sizes)
        if due_sizes:
            site.blocked_at_s, site.due_nodes = now_s, min(due_sizes)
        if refresh:
            site.waits.update(wait_s for p in site.queued.values() if (wait_s := p.known_wait_s(now_s)) > 0)

    def _idle_to_release(self, site: Site, need: Need) -> list[tuple[Pilot, str]]:
        state = self._state
        idle = sorted((p for p in site.with_room.values() if not p.gangs), key=lambda p: (p.deadline_s, -p.slots))
        surplus = sum(p.slots for p in site.running.values() if not p.retiring) - site.wanted_slots
        if idle and not site.on_demand:  # a job that is costly to move does not take its successor early
            dear = [job for job in site.jobs if costs.usual_move_s(job) > state.timing.idle_pilot_s]
            for job in dear:
                if job.stay.leave_at_s - state.now_s < min(site.waits.long_s, job.most_left_s(state.now_s)):
                    surplus -= job.slots
        out_of_requests = len(site.running) >= site.config.max_pilots and need.missing_slots > 0
        in_the_way = self._in_the_way(site, need, idle)
        chosen, is_slow = [], sizing.is_slow(state, site)
        for pilot in idle:
            idle_s = state.now_s - pilot.idle_since_s
            is_fresh_enough = need.takes_fresh and uncounted.is_fresh(state, pilot)
            if not site.open:
                why = "its site takes no more jobs"
            elif pilot.deadline_s - state.now_s < need.least_life_s < math.inf and not is_fresh_enough:
                why = "it has too little time left for any waiting job"
            elif pilot in in_the_way or (out_of_requests and pilot.node_count < site.config.max_nodes_per_pilot):
                why = "a larger pilot is needed in its place"
            elif pilot.lost_nodes and lost_nodes.leaves_site_short(site, need.slots):
                why = lost_nodes.REPLACED
            elif idle_s >= state.timing.idle_pilot_s and _is_too_small(pilot, need):
                why = "its nodes are too small for the jobs that wait"
            elif idle_s >= state.timing.idle_pilot_s and surplus >= pilot.slots:
                why = "no job needs it"
            elif is_slow and not pilot.was_used and pilot is not idle[-1] and surplus >= 2 * pilot.slots:
                why = "a fresher spare has started"
            else:
                continue
            surplus -= 0 if pilot.retiring else pilot.slots
            chosen.append((pilot, why))
        return chosen

    def _in_the_way(self, site: Site, need: Need, idle: list[Pilot]) -> list[Pilot]:
        """Idle pilots, too few for a waiting job, that keep out a larger request which has waited its turn.

        Topping them up would take a whole queue wait, and again at each of their deadlines.
        """
        room = site.node_limit - site.running_nodes
        missing = math.ceil(need.missing_slots / site.config.slots_per_node)
        if not 0 < missing <= room:
            return []
        due_by_s = self._state.now_s - site.waits.typical_s
        sizes = {request.node_count for request in site.queued.values() if request.requested_s < due_by_s}
        for count, freed in enumerate(itertools.accumulate(pilot.node_count for pilot in idle), start=1):
            if any(max(room + 1, freed + missing) <= size <= room + freed for size in sizes):
                return idle[:count]
        return []

    def _adjust_queue(self, site: Site, need: Need, leaving: list[Pilot]) -> None:
        config = site.config
        staying = [p for p in site.running.values() if not p.retiring and p not in leaving]
        held = sum(pilot.node_count for pilot in staying)
        room = max(site.nodes_to_spare + sum(pilot.node_count for pilot in leaving if not pilot.retiring), 0)
        wanted = math.ceil(site.wanted_slots / config.slots_per_node - 1e-6)
        short = max(wanted - held, math.ceil(need.missing_slots / config.slots_per_node), 0)
        if len(need.gang_nodes) == 1 and (sizing.is_slow(self._state, site) or not site.network_spans_pilots):
            whole = min(sizing.usual_gang_nodes(need), config.max_nodes_per_pilot)
            wanted, short = min(math.ceil(wanted / whole) * whole, site.node_limit), math.ceil(short / whole) * whole
        short = min(short, room) if room >= site.least_pilot_nodes else 0
        ahead = self._nodes_ahead(site, need, staying, wanted) if site.open else 0
        hedge = REQUESTS_PER_GANG if sizing.is_slow(self._state, site) else 1
        unasked = math.inf
        # It expires, since late news of a pilot's end looks like an overshoot too.
        has_overshot = self._state.now_s - site.overshot_at_s < DAY_S
        if has_overshot or config.overlap_nodes == 0:
            hedge, ahead, unasked = 1, min(ahead, room - short), self._cancel_beyond(site, room)
        unasked = min(unasked, sizing.affordable_nodes(self._state, site, need))
        gang_nodes = min(sizing.usual_gang_nodes(need), config.max_nodes_per_pilot)
        size = sizing.usual_size(self._state, site, gang_nodes, max(wanted, short), ahead)
        savable = sizing.savable_nodes(self._state, site, gang_nodes, wanted)
        if savable < config.max_nodes_per_pilot:
            size = min(size, max(savable, math.ceil(1.5 * wanted / config.max_pilots / gang_nodes) * gang_nodes))
            self._cancel_unsavable(site, max(savable, size, site.least_pilot_nodes))
        size = max(size, site.least_pilot_nodes)
        queued = [pilot for pilot in site.queued.values() if not pilot.is_probe]
        queued.sort(key=lambda pilot: (pilot.requested_s, pilot.node_count))

        # What is left under the node limit may be too small for the usual size, and is asked for separately.
        fillers: list[int] = []
        if 0 < short <= room < size:
            fitting = [pilot for pilot in queued if pilot.node_count <= room][: hedge * short]
            queued = [pilot for pilot in queued if pilot not in fitting]
            fillers = [short] * math.ceil(hedge - sum(pilot.node_count for pilot in fitting) / short)
            short = 0

        queue_nodes = max(short + ahead, hedge * short)
        largest = max([size, room, *(pilot.node_count for pilot in staying)])
        # While pilots are missing, the requests that have waited longest are the best hope of them.
        tolerated = (math.inf if short or fillers else queue_nodes / 2) if sizing.is_slow(self._state, site) else 0
        if (
            sizing.is_slow(self._state, site) and not short
        ):  # large requests cannot fill the room that a small pilot leaves
            large_ones = [pilot for pilot in queued if pilot.node_count > size]
            due_s = self._state.now_s - site.waits.typical_s / 2
            due_nodes = sum(p.node_count for p in queued if p.node_count <= size and p.requested_s < due_s)
            if due_nodes >= STANDING_QUEUE * site.node_limit / 2:  # a crash of a large one would hit many jobs
                self._cancel_surplus(large_ones, 0, 0, size, largest)
            else:
                self._cancel_surplus(large_ones, queue_nodes, tolerated, size, largest)
            queue_nodes -= min(size * sum(pilot.id in site.queued for pilot in large_ones), queue_nodes // 2)
            queued = [pilot for pilot in queued if pilot.node_count <= size]
        missing = self._cancel_surplus(queued, queue_nodes, tolerated, size, largest)
        if self._state.now_s < site.retry_at_s:
            return
        allowed = config.max_pilots - len(site.queued) - len(site.running) + len(leaving)
        if config.max_queued_pilots is not None:
            allowed = min(allowed, config.max_queued_pilots - len(site.queued))
        cannot_start = [pilot for pilot in queued if pilot.id in site.queued and pilot.node_count > room]
        if (fillers or short) and len(cannot_start) == len(site.queued):
            missing = max(missing, short)
            if allowed < 1 and cannot_start:
                self._state.release(cannot_start[-1], "it is too large to start")
                allowed += 1
            fillers = fillers or [min(size, short)]
            missing -= min(size, short)
        if site.problem or site.refusals > 1:  # one at a time, until the queue works again
            allowed = min(allowed, 1 - len(site.queued))
        # A long way short, large pilots fill the site sooner: fewer of the requests have to come up.
        large = max(size, min(savable, short // hedge, WIDE_NODES) // gang_nodes * gang_nodes)
        if hedge > 1 and config.max_queued_pilots and short and not site.running:
            # Requests that are made together may share one wait, and then are no hedge. So the spares come later.
            first_s = min((pilot.requested_s for pilot in site.queued.values()), default=self._state.now_s)
            if self._state.now_s - first_s < site.waits.typical_s / 5:
                allowed = min(allowed, math.ceil((short - sum(p.node_count for p in site.queued.values())) / large))
        sizes = sizing.tiles(self._state, site, large if hedge > 1 else size, size, missing, max(wanted, short))
        wall_s = sizing.wall_time_s(self._state, site) if allowed > 0 and (fillers or missing > 0) else None
        for nodes in itertools.islice(itertools.chain(fillers, sizes), max(allowed, 0)):
            if unasked > site.least_pilot_nodes - 1:
                unasked -= self.request(
                    site, int(min(nodes, unasked)), sizing.staggered(self._state, site, wall_s)
                ).node_count

    def _cancel_unaffordable(self, site: Site) -> None:
        """A request may start while no agent is there to end it, so the budget must have room for each that waits."""
        if sizing.held_and_asked_nodes(site) > (most := self._state.most_paid_nodes(site)):
            for pilot in sorted(site.queued.values(), key=lambda pilot: -pilot.requested_s):
                if not pilot.is_probe and sizing.held_and_asked_nodes(site) > most:
                    self._state.release(pilot, "too little is left of the site's budget")

    def _cancel_unsavable(self, site: Site, most_nodes: int) -> None:
        """Cancels young requests for pilots whose jobs could not all be saved within one notice."""
        young_s = self._state.now_s - site.waits.typical_s / 10
        for pilot in [each for each in site.queued.values() if each.node_count > most_nodes]:
            if pilot.requested_s > young_s:
                self._state.release(pilot, "a notice could not save all its jobs")

    def _cancel_beyond(self, site: Site, room: int) -> int:
        """Keeps the oldest requests that fit in `room` together. Returns how much of it they leave.

        A probe is meant to go beyond what the site is believed to grant, and is within its stated limit.
        """
        for pilot in sorted(
            (each for each in site.queued.values() if not each.is_probe), key=lambda pilot: pilot.requested_s
        ):
            if pilot.node_count > room:
                self._state.release(pilot, "it would exceed the site's node_limit")
            else:
                room -= pilot.node_count
        return room

    def _cancel_surplus(self, queued: list[Pilot], queue_nodes: int, tolerated: float, size: int, largest: int) -> int:
        """Cancels the youngest first. Returns how many nodes the queue is still short of."""
        excess = sum(min(pilot.node_count, size) for pilot in queued) - queue_nodes
        for pilot in reversed(queued):
            counts = min(pilot.node_count, size)
            if excess - counts >= tolerated or pilot.node_count > largest:
                excess -= counts
                self._state.release(pilot, "it is no longer needed")
        return -excess

    def _nodes_ahead(self, site: Site, need: Need, staying: list[Pilot], wanted: int) -> int:
        """The nodes to have queued for the deadlines and losses that will come within one long wait."""
        state, lead_s = self._state, site.waits.long_s
        is_full = wanted >= site.node_limit
        expiring_slots = 0.0
        for pilot in staying:
            if not pilot.gangs or pilot.deadline_s - state.now_s > lead_s + 0.5 * site.life_s:
                continue
            for gang, job in pilot.gangs.items():
                if gang is not job.gang or not job.counted_slots:
                    continue
                ends_in_s = pilot.deadline_s - costs.usual_margin_s(job, gang, state.timing) - state.now_s
                if job.legs.will_cut_at_boundary:
                    ends_in_s = job.stay.leave_at_s - state.now_s
                early_s = lead_s - costs.usual_move_s(job)  # a successor that starts before the copy ends only ages
                is_due = ends_in_s <= early_s + min(state.tick_s, early_s)
                if is_due and (need.backlog or job.most_left_s(state.now_s) > ends_in_s):
                    expiring_slots += pilot.slots - (0 if need.backlog else pilot.free_slots)
                    break
        nodes: float = math.ceil(expiring_slots / site.config.slots_per_node)
        if lead_s > site.life_s:  # pilots end faster than they come, so several generations must queue at once
            nodes = wanted * max(1.0, (site.waits.typical_s + lead_s) / 2 / site.life_s)
        if sizing.is_slow(self._state, site):
            nodes += wanted * site.losses.per_s * lead_s
            if is_full:
                nodes = max(2 * nodes, STANDING_QUEUE * site.node_limit)
            elif any(job.legs.will_cut_at_boundary for job in site.jobs):  # they take a successor only at a boundary
                nodes *= SUCCESSORS_FOR_LEGS
        return round(nodes)

    def request(self, site: Site, nodes: int, wall_s: float | None) -> Pilot:
        state, nodes = self._state, max(nodes, site.least_pilot_nodes)
        pilot = Pilot(next(name for name in self._names if name not in state.pilots), site, nodes, state.now_s)
        state.pilots[pilot.id] = site.queued[pilot.id] = pilot
        pilot.was_requested = True
        site.requests_made += 1
        state.instructions.append(RequestPilot(site=site.name, pilot=pilot.id, nodes=nodes, wall_s=wall_s))
        return pilot
