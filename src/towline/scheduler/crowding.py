"""How many jobs a site should run. Beyond some number, one more only takes storage and link time from the rest."""

import itertools
import math

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.processors import may_suit
from towline.scheduler.sites import Site
from towline.scheduler.state import State

LEAST_GAIN = 0.35  # one more job at a site must add this fraction of a job's progress
OVERLOAD = 1.25  # a site is overloaded at this many times its estimated bandwidth, to allow for error
PASSES_PER_STAY = 4  # over storage: the write, both ends of the copy, and the restore
FULLEST = 0.95  # the largest share of the time that storage or a link can be kept busy
CROWDED = 0.75  # a site that can keep less than this share of its slots saved is left to members that are ahead
FUTILE = 0.5  # a site is futile for a job that would stand still for this long, for each second that it runs there
SAMPLED_JOBS = 8
LAGGARDS = 0.7  # the members furthest behind wait for the other sites, until they would fill this share of them


def set_limits(state: State) -> None:
    """Sets each site's `most_slots`. Only a measured bandwidth, which more load has failed to raise, can limit it."""
    for site in state.sites.values():
        site.most_slots = math.inf
        # The lightest stands for them all, since a cut's size includes output that no move writes or reads again.
        sized = (job for job in site.jobs or state.placed if job.state_bytes and site in job.per_node)
        job = min(itertools.islice(sized, SAMPLED_JOBS), key=lambda job: job.state_bytes, default=None)
        is_known = site.storage.bandwidth.is_confirmed
        if job is None or not site.storage.writable or not is_known or not job.user.is_ensemble:
            continue
        most = site.slot_limit // job.slots
        if most > 1 and _is_overloaded(job, site, most):
            best = max(range(1, most + 1), key=lambda count: _progress(job, site, count) - LEAST_GAIN * count)
            if best < most:
                site.most_slots = best * job.slots


def bar_futile_sites(state: State) -> None:
    """Keeps each job off the sites where its gang would hardly outlive its own move, if a far safer one can hold it."""
    found: dict[tuple[object, ...], tuple[Site, ...]] = {}
    for job in state.jobs.values():
        if job.image_bytes:
            if (kind := (job.user, job.shape)) not in found:
                found[kind] = _futile_sites(job)
            job.futile_sites = found[kind]


def _least_move_s(job: Job, site: Site) -> float:
    """A stated bandwidth may be wrong, and nothing would show that at a site which is never used."""
    config, storage = site.config, site.storage
    storage_bytes_s = storage.bandwidth.bytes_s or math.inf if config.storage_bytes_s else storage.bytes_s
    is_stated = config.storage_bytes_s or any(link.stated_bytes_s for link in site.links.values())
    outflow_bytes_s = site.outflow.bytes_s or math.inf if is_stated else costs.outflow_bytes_s(site)
    return job.image_bytes * (2 / storage_bytes_s + 1 / outflow_bytes_s)


def _futile_sites(job: Job) -> tuple[Site, ...]:
    shares = {
        site: costs.pilots_per_gang(job, site) * site.losses.per_s * _least_move_s(job, site)
        for site, ranks in job.per_node.items()
        if site.open and site.node_limit * ranks >= job.spec.ranks and may_suit(job.cpu_flags, site.processors)
    }
    has_better = any(share < FUTILE / 2 and not site.problem and site.refusals < 2 for site, share in shares.items())
    return tuple(site for site, share in shares.items() if has_better and share > FUTILE)


def _is_overloaded(job: Job, site: Site, count: int) -> bool:
    """Whether the restarts of `count` jobs overload the site's storage or uplink, even at a low estimate of losses."""
    losses_per_s = max(site.losses.least_per_s, (site.config.preemptions_per_pilot_hour or 0.0) / 3600)
    bytes_s = count * job.state_bytes * (costs.pilots_per_gang(job, site) * losses_per_s + 1 / site.life_s)
    storage_bytes_s = max(site.storage.bytes_s, site.storage.bandwidth.least_bytes_s)
    outflow_bytes_s = max(costs.outflow_bytes_s(site), site.outflow.least_bytes_s or math.inf)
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
