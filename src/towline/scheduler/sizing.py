"""How large and how long a request should be, and how much a site should hold spare."""

import itertools
import math
from collections.abc import Iterator

from towline.scheduler.costs import fits_a_leg, is_dear, leg_life_s, outflow_bytes_s, pilots_per_gang
from towline.scheduler.demand import Need
from towline.scheduler.sites import DAY_S, Site
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

LOSSES_PER_SPARE = 0.5  # a spare pilot pays once a gang loses this many pilots within one queue wait
OFTEN_LOST = 0.2  # the chance that a pilot does not live to its wall limit
WAITS_AHEAD = 1.3  # a successor holds a place in the queue for so many typical waits
NOTICE_USE = 0.8
WALL_MARGIN = 2  # the wall time requested is this many times what the jobs' estimates add up to
SHORTEST_WALL_S = 3600
GOLDEN = (math.sqrt(5) - 1) / 2


def is_slow(state: State, site: Site) -> bool:
    return not site.on_demand and site.waits.typical_s > state.timing.idle_pilot_s


def spare_slots(site: Site, need: Need) -> float:
    """A pool keeps enough idle workers to stand in for those that it loses while their replacements start."""
    if not site.on_demand:
        return _spare_pilot_slots(site, need)
    lost_nodes = need.slots / site.config.slots_per_node * site.losses.per_s * site.waits.typical_s
    # Without a spare, the rest of the gang idles instead.
    worth_nodes = max(0.03 * need.slots / site.config.slots_per_node, lost_nodes * usual_gang_nodes(need))
    return int(min(lost_nodes + 2 * math.sqrt(lost_nodes), worth_nodes)) * site.config.slots_per_node


def _spare_pilot_slots(site: Site, need: Need) -> float:
    """A gang of several pilots stands still whenever one is lost. If that is often, one more is kept."""
    pilot_nodes = site.config.max_nodes_per_pilot
    pilots = usual_gang_nodes(need) / pilot_nodes
    ends_per_wait = pilots * site.losses.per_s * site.waits.typical_s
    is_worth_it = need.backlog and pilots > 1 and ends_per_wait > LOSSES_PER_SPARE
    return pilot_nodes * site.config.slots_per_node if is_worth_it else 0


def usual_size(state: State, site: Site, gang_nodes: int, wanted: int, ahead: int) -> int:
    """The size of the usual gang, or a multiple if the site takes too few requests for that."""
    generations = 1 if site.life_s == math.inf else min(3, 1 + WAITS_AHEAD * site.waits.typical_s / site.life_s)
    gangs = math.ceil(generations * wanted / site.config.max_pilots / gang_nodes)
    if is_slow(state, site) and site.config.max_queued_pilots:
        gangs = max(gangs, math.ceil(ahead / site.config.max_queued_pilots / gang_nodes))
    return max(1, min(gang_nodes * gangs, site.config.max_nodes_per_pilot, wanted))


def savable_nodes(state: State, site: Site, gang_nodes: int, wanted: int) -> int:
    """The largest pilot whose jobs the storage can take within one notice, if pilots are often preempted."""
    config = site.config
    job = next((job for job in itertools.islice(site.jobs or state.placed, 8) if job.state_bytes), None)
    if not (job and config.notice_s and site.losses.per_s * site.life_s > OFTEN_LOST):
        return config.max_nodes_per_pilot
    gang_bytes = job.state_bytes / job.slots * gang_nodes * config.slots_per_node
    gangs = max(int(NOTICE_USE * config.notice_s * site.storage.bytes_s / gang_bytes), 1)
    if config.max_queued_pilots:  # the few requests that may queue must still add up to the site
        gangs = max(gangs, math.ceil(wanted / config.max_queued_pilots / gang_nodes))
    return min(gangs * gang_nodes, config.max_nodes_per_pilot)


def held_and_asked_nodes(site: Site) -> int:
    return site.running_nodes + sum(pilot.node_count for pilot in site.queued.values())


def affordable_nodes(state: State, site: Site, need: Need) -> float:
    """How many more may be requested. Half of the budget is kept for work, unless one job needs more nodes."""
    if (most := state.most_paid_nodes(site)) == math.inf:
        return most
    nodes = max(most // 2, min(most, 1), *(nodes for nodes in need.gang_nodes if nodes <= most))
    return nodes - held_and_asked_nodes(site)


def tiles(state: State, site: Site, size: int, counts_at_most: int, missing: int, wanted: int) -> Iterator[int]:
    """The sizes of the requests to make. At a slow site any of them may start first, so they are parts of `wanted`."""
    sizes = [size] * (wanted // size) + [wanted % size] * bool(wanted % size) or [size]
    while missing > 0:
        nodes = sizes[site.requests_made % len(sizes)] if is_slow(state, site) else min(size, missing)
        missing -= min(nodes, counts_at_most)
        yield nodes


def wall_time_s(state: State, site: Site) -> float | None:
    """A queue starts a short request sooner, so no more is asked for than all the work could want."""
    limit_s = site.config.wall_limit_s
    if limit_s is None or state.now_s - site.wasted_at_s < DAY_S:
        return limit_s
    if state.uncounted_since_s < math.inf and any(job.cuts.held or job.departure for job in state.jobs.values()):
        return limit_s  # only a longer run is of use: see `uncounted.py`
    limit_s = _whole_legs_s(state, site, limit_s)
    if state.backlog.entries:
        return limit_s
    longest_s = work_slot_s = gathering_s = 0.0
    for job in state.jobs.values():
        if job.spec.time_s is None or job.left_s(state.now_s) == math.inf:
            return limit_s
        longest_s, work_slot_s = max(longest_s, job.spec.time_s), work_slot_s + job.spec.time_s * job.slots
        if WALL_MARGIN * longest_s >= limit_s:
            return limit_s
        if site in job.per_node and (pilots := max(pilots_per_gang(job, site), 2 * must_span(job))) > 1:
            # The first pilot of a gang must last until the others have come, perhaps one after another.
            waits_s = [each.waits.long_s for each in (job.per_node if must_span(job) else [site])]
            gathering_s = max(gathering_s, (pilots - 1) * max(waits_s))
    needed_s = WALL_MARGIN * (gathering_s + longest_s + work_slot_s / max(site.slot_limit, site.config.slots_per_node))
    return min(limit_s, max(math.ceil(needed_s), SHORTEST_WALL_S))


def _whole_legs_s(state: State, site: Site, limit_s: float) -> float:
    """Leaves out the end of the wall limit that no job could begin another leg in."""
    needed_s = 0.0
    for job in state.jobs.values():
        if site in job.per_node:
            if not (job.legs.lengths_s and fits_a_leg(job, site, state.timing)) or pilots_per_gang(job, site) > 1:
                return limit_s
            legs_s = limit_s // min(job.legs.lengths_s) * job.legs.longest_s
            if (needed_s := max(needed_s, leg_life_s(job, site, state.timing, legs_s))) >= limit_s:
                return limit_s
    return min(math.ceil(needed_s + state.timing.idle_pilot_s), limit_s) if needed_s else limit_s


def staggered(state: State, site: Site, wall_s: float | None) -> float | None:
    """Shortens the wall time by a varying amount, so that pilots that start together do not all need a link at once."""
    if wall_s is None or any(is_dear(job, state.timing) for job in itertools.islice(site.jobs, 1)):
        return wall_s  # dear jobs need all the time, and spread their deadlines by leaving as links fall free
    copy_all_s = sum(job.state_bytes for job in itertools.islice(site.jobs, 1)) * len(site.jobs)
    spread_s = min(copy_all_s / outflow_bytes_s(site), 0.05 * wall_s)
    return wall_s - math.floor(spread_s * (site.requests_made * GOLDEN % 1))


def usual_gang_nodes(need: Need) -> int:
    """The median gang size in nodes, weighted by slots."""
    half = need.gang_nodes.total() / 2
    for nodes, slots in sorted(need.gang_nodes.items()):
        half -= slots
        if half < 0:
            return max(nodes, 1)
    return 1
