"""How many jobs a site should run. Beyond some number, one more only takes storage and link time from the rest."""

import math

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State

LEAST_GAIN = 0.35  # one more job at a site must add this fraction of a job's progress
OVERLOAD = 1.25  # a site is overloaded at this many times its estimated bandwidth, to allow for error
PASSES_PER_STAY = 4  # over storage: the write, both ends of the copy, and the restore
FULLEST = 0.95  # the largest share of the time that storage or a link can be kept busy
CROWDED = 0.75  # a site that can keep less than this share of its slots saved is left to members that are ahead
LAGGARDS = 0.7  # the members furthest behind wait for the other sites, until they would fill this share of them


def set_limits(state: State) -> None:
    """Sets each site's `most_slots`. Only a measured bandwidth, which more load has failed to raise, can limit it."""
    for site in state.sites.values():
        site.most_slots = math.inf
        job = next((job for job in site.jobs or state.placed if job.state_bytes and site in job.per_node), None)
        is_known = site.storage.bandwidth.is_confirmed
        if job is None or not site.storage.writable or not is_known or not job.user.is_ensemble:
            continue
        most = site.slot_limit // job.slots
        if most > 1 and _is_overloaded(job, site, most):
            best = max(range(1, most + 1), key=lambda count: _progress(job, site, count) - LEAST_GAIN * count)
            if best < most:
                site.most_slots = best * job.slots


def _is_overloaded(job: Job, site: Site, count: int) -> bool:
    """Whether the restarts of `count` jobs overload the site's storage or uplink, even at a low estimate of losses."""
    losses_per_s = max(site.losses.least_per_s, (site.config.preemptions_per_pilot_hour or 0.0) / 3600)
    bytes_s = count * job.state_bytes * (costs.pilots_per_gang(job, site) * losses_per_s + 1 / site.life_s)
    storage_bytes_s = max(site.storage.bytes_s, site.storage.bandwidth.least_bytes_s)
    outflow_bytes_s = max(costs.outflow_bytes_s(site), site.outflow.bytes_s or math.inf)
    return bytes_s > OVERLOAD * min(storage_bytes_s / PASSES_PER_STAY, outflow_bytes_s)


def _progress(job: Job, site: Site, count: int) -> float:
    """Run time saved per second by so many jobs like this one."""
    pilots = costs.pilots_per_gang(job, site)
    pass_s, copy_s = job.state_bytes / site.storage.bytes_s, job.state_bytes / costs.outflow_bytes_s(site)
    losses_per_s = pilots * site.losses.per_s
    unsaved_per_s = losses_per_s if pass_s > site.config.notice_s else min(pilots * site.surprises.per_s, losses_per_s)
    stops_per_s = losses_per_s / -math.expm1(-losses_per_s * site.life_s)
    passes_per_s = 3 * stops_per_s + (stops_per_s - unsaved_per_s)  # restores, copies out and in, and last writes
    overload = count * max(passes_per_s * pass_s, stops_per_s * copy_s) / FULLEST
    interval_s = count * pass_s / max(1 - count * passes_per_s * pass_s, 0.01)
    exposed = unsaved_per_s * min(interval_s + pass_s, site.life_s)
    kept_share = exposed / math.expm1(min(exposed, 50.0))
    return count * kept_share / max(1 + stops_per_s * (copy_s + pass_s), overload)


def too_slow_for(job: Job, now_s: float) -> list[Site]:
    """The sites with overloaded storage, if the job is far behind its ensemble.

    They are left to members that are ahead.
    """
    crowded = [site for site in job.per_node if site.most_slots < CROWDED * site.slot_limit]
    if not crowded or not job.user.is_ensemble:
        return []
    better = [site for site in job.per_node if site not in crowded and job.can_use(site)]
    better_slots = sum(min(site.running_slots, site.most_slots) for site in better)
    left_s = job.left_s(now_s) + costs.usual_move_s(job)
    behind_slots = sum(other.slots for other in job.user.jobs if other.left_s(now_s) > left_s)
    return crowded if behind_slots < LAGGARDS * better_slots else []
