"""Reservations by time, and who may backfill around them.

A reserved job is given the time at which one of its sites will have room, by the running jobs' estimates and the
queues' typical waits. A job that ends by then may start, and is left alone until then. Estimates are optional and
often too long, so a job that does not may still borrow the slots: it is checkpointed and moved out as soon as the
reserved job fits without it.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from towline.scheduler import costs, queue
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.sites import Site
from towline.scheduler.spanning import limits, must_span
from towline.scheduler.state import State

MOVES_PER_LOAN = 4  # a borrower must expect to run for this many times the cost of moving it out


@dataclass(slots=True)
class Reservation:
    job: Job
    sites: list[Site]
    at_s: float  # infinite if it depends on jobs without an estimate
    spare_slots: float  # the slots that will be left over once the job has started


def reserve(state: State, job: Job) -> Reservation:
    most = limits(job)
    options = [list(most)] if must_span(job) else [[site] for site in most if most[site] >= job.spec.ranks]
    borrowed = set(borrowers(state, job))
    found = []
    for sites in options:
        needed = job.slots if len(sites) != 1 else job.footprint(sites[0], job.spec.ranks)
        coming = (each for site in sites for each in supply(state, site, borrowed))
        after_s, spare_slots = time_to_gather(needed, coming)
        found.append(Reservation(job, sites, state.now_s + after_s, spare_slots))
    return min(found, key=lambda each: each.at_s, default=Reservation(job, [], math.inf, 0.0))


def supply(state: State, site: Site, borrowed: set[Job]) -> list[tuple[float, int]]:
    """The slots that are expected to fall free at the site, as (seconds from now, slots)."""
    now_s, typical_s = state.now_s, site.waits.typical_s
    coming = [(0.0, site.free_slots)]
    nodes_left = max(site.node_limit - site.running_nodes, 0)
    for pilot in site.queued.values():
        if nodes := min(pilot.node_count, nodes_left):
            nodes_left -= nodes
            wait_s = max(pilot.requested_s + typical_s - now_s, 0.1 * typical_s)
            coming.append((wait_s, nodes * site.config.slots_per_node))
    for other in site.jobs:
        assert other.gang
        is_leaving = other in borrowed or not other.counted_slots
        coming.append((0.0 if is_leaving else other.left_s(now_s), other.gang.sites[site] * other.spec.cores_per_rank))
    return coming


def time_to_gather(slots: float, coming: Iterable[tuple[float, int]]) -> tuple[float, float]:
    """How long until `slots` have fallen free, and how many more are free by then."""
    gathered_s = math.inf
    for after_s, more in sorted(coming):
        if after_s > gathered_s or after_s == math.inf:
            break
        slots -= more
        if slots <= 0:
            gathered_s = after_s
    return gathered_s, max(-slots, 0.0)


def backfill(state: State, job: Job, gang: Gang, reservations: list[Reservation]) -> list[Site]:
    """Returns the sites that the job must keep off. If none, it may have the gang, and that is noted."""
    now_s = state.now_s
    ends_s = now_s + costs.usual_move_s(job) + job.left_s(now_s) * costs.slowdown(job, gang.sites)
    touched = [each for each in reservations if not gang.sites.keys().isdisjoint(each.sites)]
    overrun = [each for each in touched if ends_s >= each.at_s or each.at_s == math.inf]
    for each in overrun:
        is_worth_a_loan = job.cuts.are_possible and each.at_s - now_s > MOVES_PER_LOAN * costs.usual_move_s(job)
        # An overdue reservation is held up by something else, such as a short wall limit, so no slot need idle.
        is_stuck = job.cuts.are_possible and each.at_s <= now_s
        if job.slots > each.spare_slots and not (is_worth_a_loan or is_stuck):
            return each.sites
    job.wait.is_borrowing = bool(touched)
    for each in overrun:
        each.spare_slots -= job.slots
    job.wait.safe_until_s = ends_s if touched and not overrun else -math.inf
    return []


def borrowers(state: State, job: Job) -> list[Job]:
    """Smaller jobs that were started in slots which this job had reserved, and outstay its time. The newest first."""
    if job.wait.reserved_s is None:
        return []
    is_widest = must_span(job)
    # A job that must span sites needs much of each. So the longer it has held its reservation, the older the jobs that
    # it may displace.
    since_s = job.wait.reserved_s - (state.now_s - job.wait.reserved_s) * is_widest
    found = [
        other
        for other in state.placed
        if (other.stay.placed_s >= since_s or other.stay.lent_at_s >= job.wait.since_s)
        and job.holds_off(other, state.now_s)
        and (other.wait.backfilled or is_widest)
        and (other.wait.safe_until_s <= state.now_s or is_widest)
        and not (other.wait.reserved_s is not None and must_span(other))
        and _yields(other, job, state.now_s)
        and (other.phase == "starting" or (queue.can_move(state, other) and state.fits_or_measure(other)))
    ]
    return sorted(found, key=lambda other: -other.stay.placed_s)


def _yields(job: Job, reserved: Job, now_s: float) -> bool:
    if job.user is not reserved.user:
        outranks = job.spec.priority > reserved.spec.priority and job.user.slots <= job.user.due_slots
        return not outranks or now_s >= reserved.wait.overdue_at_s
    if job.spec.priority != reserved.spec.priority:
        return job.spec.priority < reserved.spec.priority
    is_wide = must_span(reserved) and reserved.likely_left_s(now_s) >= job.likely_left_s(now_s)
    return is_wide or not queue.is_last(job, now_s)
