"""Whether a job should run across sites, and across which."""

import math

from towline.scheduler import costs
from towline.scheduler.components import Components
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site

WORST_CHOSEN_SLOWDOWN = 1.6  # a job that one site could hold does not span at a higher cost than this
WORST_FORCED_SLOWDOWN = 1.6  # a job that has to span accepts this many times the cost of the best sites
LINK_BUDGET = 0.6  # the share of a link that jobs which need not span may fill with messages
REGRET = 1.25  # a job that is this much slower than it would have agreed to be gives its slots up


def must_span(job: Job) -> bool:
    return not any(site.node_limit * ranks >= job.spec.ranks for site, ranks in job.per_node.items() if site.open)


def limits(job: Job) -> dict[Site, int]:
    """The most ranks that each site could hold."""
    return {site: site.node_limit * ranks for site, ranks in job.per_node.items() if job.can_use(site)}


def holders(job: Job) -> frozenset[Site]:
    """The sites that it could run at once they had room: each by itself, or else together. Empty: none will do."""
    most = limits(job)
    if alone := frozenset(site for site in most if most[site] >= job.spec.ranks):
        return alone
    if sum(most.values()) < job.spec.ranks:
        return frozenset()
    is_barred = job.spec.max_slowdown and not any(
        is_acceptable(job, each) for each in splits(job.spec.ranks, most, job.measured.components)
    )
    return frozenset(() if is_barred else most)


def worst_slowdown(job: Job, waited_s: float, now_s: float) -> float:
    """The highest cost of spanning that the job accepts. For a job that has to span, it grows as the job waits."""
    if not must_span(job):
        return WORST_CHOSEN_SLOWDOWN
    best = min(
        (costs.span_cost(job, split) for split in splits(job.spec.ranks, limits(job), job.measured.components)),
        default=math.inf,
    )
    run_s = min(job.left_s(now_s), max(job.done_s(now_s), 20 * costs.usual_move_s(job), (job.spec.time_s or 0.0)))
    return WORST_FORCED_SLOWDOWN * best + waited_s / max(run_s, 1.0)


def _cost(job: Job, sites: dict[Site, int]) -> float:
    return costs.span_cost(job, sites) if must_span(job) else costs.slowdown(job, sites)


def is_acceptable(job: Job, sites: dict[Site, int]) -> bool:
    """Whether the slowdown on these sites is within the job's `max_slowdown`.

    A job with no profile of its own is tried: a guess from another job would never be corrected.
    """
    most, profile = job.spec.max_slowdown, job.measured.profile
    return most is None or len(sites) < 2 or (most > 1 and (not profile or costs.slowdown(job, sites) <= most))


def least_slowdown(job: Job) -> float:
    return min(
        (costs.slowdown(job, split) for split in splits(job.spec.ranks, limits(job), job.measured.components)),
        default=math.inf,
    )


def is_worth_spanning(job: Job, sites: dict[Site, int], now_s: float) -> bool:
    slowdown = costs.slowdown(job, sites)
    if not is_acceptable(job, sites):
        return False
    if _cost(job, sites) > worst_slowdown(job, now_s - job.wait.since_s, now_s):
        return False
    return must_span(job) or all(
        link.messages_bytes_s + load / slowdown <= LINK_BUDGET * link.bytes_s
        for link, load in costs.link_loads(job, sites).items()
    )


def is_regretted(job: Job, sites: dict[Site, int], now_s: float) -> bool:
    """Whether the job's own profile has shown that it should not have been started across these sites."""
    if not is_acceptable(job, sites):
        return True
    waited_s = max(job.stay.placed_s - job.wait.since_s, 0.0)
    return _cost(job, sites) > REGRET * worst_slowdown(job, waited_s, now_s) and not _fits_only_short_sites(job)


def _fits_only_short_sites(job: Job) -> bool:
    """Whether each site that could hold the job granted too little for it last time, and is being tried again."""
    large = [site for site, ranks in job.per_node.items() if site.open and site.node_limit * ranks >= job.spec.ranks]
    return bool(large) and all(site.grants.last_full_nodes * job.per_node[site] < job.spec.ranks for site in large)


def splits(ranks: int, room: dict[Site, int], components: Components | None = None) -> list[dict[Site, int]]:
    """Ways to share ranks among sites: from each site outwards, by round trip, by room and by bandwidth."""
    room = {site: free for site, free in room.items() if free > 0}
    if sum(room.values()) < ranks:
        return []
    found: dict[frozenset[tuple[Site, int]], dict[Site, int]] = {}
    for first in room:
        for by_room, by_bandwidth in ((False, False), (True, False), (False, True)):
            split = {first: min(room[first], ranks)}
            while missing := ranks - sum(split.values()):
                nearness = {
                    site: (
                        -min(free, missing) if by_room else 0,
                        -min(each.links[site].bytes_s for each in split) if by_bandwidth else 0.0,
                        max(site.links[each].rtt_s for each in split),
                    )
                    for site, free in room.items()
                    if site not in split
                }
                site = min(nearness, key=nearness.__getitem__)
                split[site] = min(room[site], missing)
            found[frozenset(split.items())] = split
    for split in list(found.values()) if components else ():
        if components and len(split) > 1 and (whole := components.share_out({site: room[site] for site in split})):
            shares = {site: len(each) for site, each in whole.items()}
            found[frozenset(shares.items())] = shares
    return list(found.values())
