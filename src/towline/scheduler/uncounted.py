"""What to run while too few sites can store, so that no cut can count.

Every restart then begins at the same checkpoint, and gives up the cut that the job holds. So a job can gain no more
than its longest single run, and should spend slots only on a longer one. The outage is expected to double.
"""

import math

from towline.scheduler import costs
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.state import State

LONGER = 1.15  # a new run must promise this many times the work that it gives up
FRESH = 0.9  # a pilot is fresh while it has this share of its life left


def is_worth_rerunning(state: State, job: Job, gang: Gang | None) -> bool:
    """Whether a new run is worth the job's held cut: on this gang, or with None on the best gang that could come."""
    if gang is None:
        return any(is_worth_asking(state, job, site) for site in job.per_node)
    is_short = gang.deadline_s - state.now_s < least_life_s(job, gang.main_site)
    if is_short and not all(is_fresh(state, pilot) for pilot in gang.pilots):
        return False
    losses_per_s = sum(pilot.site.losses.per_s for pilot in gang.pilots)
    return _pays(state, job, _run_s(losses_per_s, gang.deadline_s - state.now_s), gang.main_site)


def is_fresh(state: State, pilot: Pilot) -> bool:
    """By its own life, since a queue may grant less than the site's wall limit, however often it is asked."""
    return pilot.deadline_s - state.now_s >= FRESH * (pilot.deadline_s - pilot.started_s)


def least_life_s(job: Job, site: Site) -> float:
    """The least time that a pilot, unless fresh, must have left for the job to give up its held cut and run there.

    On an aged pilot the new run would soon end, and its cut would have to be given up too.
    """
    return FRESH * site.life_s if job.cuts.held and site.life_s < math.inf else 0.0


def is_worth_asking(state: State, job: Job, site: Site) -> bool:
    return _pays(state, job, _usual_run_s(job, site), site)


def _pays(state: State, job: Job, run_s: float, site: Site) -> bool:
    lasted_s, held_s = max(state.now_s - state.uncounted_since_s, 0.0), job.cuts.stored_s - job.cuts.saved_s
    best_s = max((_usual_run_s(job, each) for each in job.per_node if each.open or each is site), default=0.0)
    if site.on_demand and LONGER * run_s < min(best_s, lasted_s):
        return False  # a longer run elsewhere will replace this one, so it is not paid for
    return not held_s or (LONGER * held_s < run_s and held_s < lasted_s)


def _usual_run_s(job: Job, site: Site) -> float:
    return _run_s(costs.pilots_per_gang(job, site) * site.losses.per_s, site.life_s)


def _run_s(losses_per_s: float, life_s: float) -> float:
    """The mean time until a loss or the wall limit."""
    return -math.expm1(-losses_per_s * life_s) / losses_per_s
