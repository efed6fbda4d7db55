"""Who goes first, and who must make way.

Between users, the one that holds fewest slots goes first. A user's own jobs go by priority and then in order of
submission, except that a job which would hold up the end of the user's work goes ahead of those that would not.
"""

import math
from collections.abc import Iterator

from towline.scheduler import costs
from towline.scheduler.jobs import Job, User
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

BEHIND_QUANTILE = 0.6
LUCK_TO_COME = 0.03  # of the run time that is left
TURNS_PER_JOB = 300  # at most
MOVES_PER_TURN = 15  # a job runs for this many times the cost of a move before it is moved for another's sake


def update_horizons(state: State) -> None:
    """Shares the slots max-min fairly, and notes how long each user's work would then take."""
    now_s = state.now_s
    all_work_slot_s = 0.0
    all_slots = unshared = float(sum(site.slot_limit for site in state.sites.values() if site.open))
    demands = {user: sum(job.slots for job in user.jobs) for user in state.users.values()}
    for index, user in enumerate(sorted(demands, key=demands.__getitem__)):
        share = min(demands[user], unshared / (len(demands) - index))
        unshared -= share
        known = [(left_s, job.slots) for job in user.jobs if (left_s := job.left_s(now_s)) < math.inf]
        # One member that is far behind must not make the rest careless: their own bad luck is still to come.
        lefts_s = sorted(left_s for left_s, _ in known) or [0.0]
        user.longest_s = max(lefts_s[int(BEHIND_QUANTILE * len(lefts_s))], (1 - LUCK_TO_COME) * lefts_s[-1])
        work_slot_s = sum(left_s * slots for left_s, slots in known)
        all_work_slot_s += work_slot_s
        user.horizon_s = work_slot_s / max(share, 1.0)
        user.queue = None
    # Slots that others leave are anybody's, so nobody's work takes longer than everybody's.
    for user in state.users.values():
        user.horizon_s = min(user.horizon_s, all_work_slot_s / max(all_slots, 1.0))


def queue_of(user: User, now_s: float) -> list[Job]:
    def precedence(job: Job) -> tuple[int, bool, float, bool, float, int]:
        left_s = job.left_s(now_s)
        long_s = left_s if 0.3 * user.horizon_s <= left_s < math.inf else 0.0
        late_s = long_s if left_s >= 0.9 * user.horizon_s else 0.0
        return (-job.spec.priority, job.slots <= widest_site, -late_s, not job.progress_s, -long_s, job.order)

    if user.queue is None:
        widest_site = max((site.slot_limit for job in list(user.seekers)[:1] for site in job.per_node), default=0)
        user.queue = sorted(user.seekers, key=precedence)
    return user.queue


def turn_s(job: Job) -> float:
    return max(MOVES_PER_TURN * costs.usual_move_s(job), (job.spec.time_s or 0.0) / TURNS_PER_JOB)


def is_last(job: Job, now_s: float) -> bool:
    """Whether any wait of this job delays the end of its user's work."""
    left_s = job.left_s(now_s)
    return max(job.user.horizon_s, job.user.longest_s - turn_s(job) / 2) <= left_s < math.inf


def can_move(job: Job, now_s: float) -> bool:
    """Whether the job may be moved by choice."""
    if job.phase != "running" or job.departure or job.claim or job.stalled or job.gang is None:
        return False
    return job.cuttable and now_s >= job.no_cut_before_s and all(site.reachable for site in job.gang.sites)


def borrowers(state: State, job: Job) -> list[Job]:
    """Smaller jobs that were started in slots which this job had reserved, the newest first."""
    if job.reserved_s is None:
        return []
    is_widest = must_span(job)
    # A job that spans sites needs so much of each that it reaches further back the longer it has held on.
    since_s = job.reserved_s - (state.now_s - job.reserved_s) * is_widest
    found = [
        other
        for other in state.placed
        if other.placed_s >= since_s
        and other.slots < job.slots
        and (other.backfilled or is_widest)
        and not (other.reserved_s is not None and must_span(other))
        and (other.user is not job.user or _yields_to_sibling(other, job, state.now_s))
        and (other.phase == "starting" or can_move(other, state.now_s))
    ]
    return sorted(found, key=lambda other: -other.placed_s)


def _yields_to_sibling(job: Job, sibling: Job, now_s: float) -> bool:
    if job.spec.priority != sibling.spec.priority:
        return job.spec.priority < sibling.spec.priority
    return must_span(sibling) or not is_last(job, now_s)


def siblings_ahead(state: State, job: Job) -> Iterator[Job]:
    """The user's running jobs that can wait without delaying its last one, those with most time in hand first."""
    now_s = state.now_s
    if not is_last(job, now_s):
        return
    least_lead_s = job.left_s(now_s) - turn_s(job)
    ahead = [
        (left_s, other.order, other)
        for other in job.user.jobs
        if other.speed and (left_s := other.left_s(now_s)) < least_lead_s and other.spec.priority <= job.spec.priority
    ]
    for left_s, _, other in sorted(ahead):
        is_fair_swap = other.slots <= 2 * job.slots and other.reserved_s is None
        if is_fair_swap and can_move(other, now_s) and min(left_s, 2 * (now_s - other.placed_s)) > turn_s(other):
            yield other


def over_their_share(state: State, job: Job) -> Iterator[Job]:
    """Jobs of users who, without them, would still hold more slots than this job's user would with it."""
    now_s = state.now_s
    least_slots = job.user.slots + job.slots
    for user in sorted(state.users.values(), key=lambda user: -user.slots):
        slots = user.slots
        if slots <= 2 * least_slots:
            return
        for other in sorted((each for each in user.jobs if each.speed), key=lambda each: each.left_s(now_s)):
            if slots - other.slots < 2 * least_slots or other.slots > 4 * job.slots or not can_move(other, now_s):
                continue
            if min(now_s - other.placed_s, other.left_s(now_s)) > 4 * turn_s(other):
                slots -= other.slots
                yield other
