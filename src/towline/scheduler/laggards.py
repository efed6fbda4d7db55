"""Takes an ensemble's last members off slow places: to faster slots that are free, or that a leading member has.

Where slow places have to be used, members thus take turns on them, and all end together. Each turn costs two moves.
"""

import math
from collections import Counter

from towline.scheduler import costs, legs, paces, queue
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Claim, Gang, Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State

PAYBACK = 1.5  # any gain of the last member is the ensemble's, but slowness may pass
MOVES_PER_LEAD = 3  # a member gives up its place only if it leads by so many times the cost of a move
MOST_TRIED = 8  # members in one pass, and places for each


def hasten(state: State) -> None:
    now_s = state.now_s
    slow = {
        job: speed
        for job in state.placed
        if job.pace.lost_here_s and job.user.run_s and job.likely_left_s(now_s) > job.user.behind_s
        if _can_move(state, job) and (speed := _low_speed(state, job))
    }
    busy = _busy_sites(state) if slow else set()
    waiting = (job for job in sorted(slow, key=lambda job: -job.likely_left_s(now_s) / slow[job]))
    for job in [job for job in waiting if job.stay.site not in busy][:MOST_TRIED]:
        if job.stay.site not in busy and _can_move(state, job) and _move(state, job, slow[job], busy):
            busy = _busy_sites(state)


def _low_speed(state: State, job: Job) -> float | None:
    cost_s = costs.usual_move_s(job)
    return paces.plain_speed(state, job, cost_s) or paces.proven_speed(state, job, cost_s)


def _can_move(state: State, job: Job) -> bool:
    is_cheap = not (costs.is_dear(job, state.timing) or legs.is_inside_leg(job))
    return is_cheap and job.stay.site is not None and queue.can_move(state, job)


def _busy_sites(state: State) -> set[Site]:
    """A wide site can take a few moves at once. A job under notice that runs on takes nothing yet."""
    cut = (job for job in state.departing if job.cuts.last or not job.is_warned)
    moving = Counter(job.stay.site for job in {*cut, *state.uncopied})
    return {site for site, count in moving.items() if site and count > math.sqrt(len(site.jobs)) / 2}


def _move(state: State, job: Job, speed: float, busy: set[Site]) -> bool:
    assert job.gang
    why, displaced = f"it ran {1 - speed:.0%} slower than the other members, and ", list[Job]()
    gang = Room(state, job, avoid=job.gang.pilots).best()
    if gang and _pays(state, job, speed, gang, job.pace.own_speed * paces.speed_on(job, gang)):
        why += "faster nodes were free"
    elif found := _place_of_a_leader(state, job, speed, busy):
        (gang, displaced), why = found, why + "one that was ahead gave it faster nodes"
    else:
        return False
    job.pace.left, job.pace.left_at_speed = job.gang, speed
    state.depart(job, why, optional=True)
    state.displace(job, Claim(gang, displaced, why), "it had time in hand, and gave its faster nodes to job", True)
    return True


def _pays(state: State, job: Job, speed: float, gang: Gang, new_speed: float) -> bool:
    assert job.gang
    now_s, cost_s = state.now_s, costs.usual_move_s(job)
    left_s, old_life_s, new_life_s = job.likely_left_s(now_s), job.gang.deadline_s - now_s, gang.deadline_s - now_s
    if old_life_s < left_s / speed and left_s / new_speed < new_life_s:
        cost_s /= 2  # it would have had to move anyway
    elif new_life_s < min(left_s / new_speed, old_life_s):
        cost_s *= 2  # it will have to move again
    gain = new_speed / speed - 1
    return gain > paces.SLOWER and gain * min(left_s / new_speed, old_life_s, new_life_s) > PAYBACK * cost_s


def _place_of_a_leader(state: State, job: Job, speed: float, busy: set[Site]) -> tuple[Gang, list[Job]] | None:
    """The longer the run, the greater the lead that is needed, and so the longer each turn."""
    if len(job.user.seekers) > math.sqrt(len(job.user.jobs)) / 2:
        return None  # it would queue for slots behind those
    now_s, cost_s, left_s = state.now_s, costs.usual_move_s(job), job.likely_left_s(state.now_s)
    lead_s = max(MOVES_PER_LEAD * cost_s, math.sqrt(cost_s * left_s * max(1 - speed, 0.0)))
    leaders = [
        other
        for other in job.user.jobs
        if other.pace.kin is job.pace.kin and paces.is_measured(state, other)
        if other.spec.priority <= job.spec.priority
        if other.gang and other.likely_left_s(now_s) < left_s - lead_s and other.stay.site not in busy
        if _pays(state, job, speed, other.gang, paces.speed_in_place_of(job, other))
        if _can_move(state, other) and not other.has_much_uncopied(now_s)
    ]
    for other in sorted(leaders, key=lambda other: other.likely_left_s(now_s))[:MOST_TRIED]:
        assert other.gang
        room = Room(state, job, avoid=set(state.pilots.values()).difference(other.gang.pilots))
        room.displace(other)
        if (gang := room.at_one_site()) and room.displaced_by(gang) == [other]:
            return gang, [other]
    return None
