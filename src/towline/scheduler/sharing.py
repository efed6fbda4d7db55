"""Fair share and priority between users.

Each user with jobs is due a part of the running slots, by weight. Users who hold less than that, now and lately, go
first, and among them the higher priority. So a priority brings a job forward, but never wins its user more than is due.
"""

import math
from collections.abc import Iterator

from towline.scheduler import queue
from towline.scheduler.jobs import Job, User
from towline.scheduler.state import State

FORGOTTEN_SLOTS = 0.01


def note_use(state: State, elapsed_s: float) -> None:
    kept = 0.5 ** (elapsed_s / state.timing.share_half_life_s) if elapsed_s < math.inf else 1.0
    recent = {name: kept * slots for name, slots in state.recent_slots.items() if slots > FORGOTTEN_SLOTS}
    for name, user in state.users.items():
        recent[name] = kept * state.recent_slots.get(name, 0.0) + (1 - kept) * user.slots
    state.recent_slots = recent


def update_dues(state: State) -> None:
    slots = sum(site.running_slots for site in state.sites.values() if site.open)
    weight = sum(user.weight for user in state.users.values())
    for user in state.users.values():
        user.due_slots = max(slots, 1) * user.weight / weight


def is_within_share(state: State, user: User) -> bool:
    return max(user.slots, state.recent_slots.get(user.name, 0.0)) < user.due_slots


def share_rank(state: State, job: Job) -> tuple[bool, int, float]:
    """The key by which users' next jobs are ordered. The lowest goes first."""
    is_within = is_within_share(state, job.user)
    return (not is_within, -job.spec.priority * is_within, job.user.slots / job.user.weight)


def goes_before(state: State, job: Job, other: Job) -> bool:
    """Whether `job` goes first by share or priority, not merely by slots held now. An overdue job yields to none."""
    return state.now_s < other.wait.overdue_at_s and share_rank(state, job)[:2] < share_rank(state, other)[:2]


def outranked(state: State, job: Job) -> Iterator[Job]:
    """Running jobs of lower priority, the lowest first: the user's own, and those of users who can spare them."""
    now_s, is_within = state.now_s, is_within_share(state, job.user)
    lower = [other for other in state.placed if other.spec.priority < job.spec.priority]
    spare_slots = {user: user.slots - user.due_slots for user in state.users.values()} if lower else {}
    for other in sorted(lower, key=lambda other: (other.spec.priority, other.user is job.user, -other.stay.placed_s)):
        has_had_a_turn = min(2 * (now_s - other.stay.placed_s), other.left_s(now_s)) > queue.turn_s(other)
        if not (has_had_a_turn and queue.can_move(state, other)):
            continue
        if other.user is job.user:
            yield other
        elif is_within and spare_slots[other.user] >= other.slots:
            spare_slots[other.user] -= other.slots
            yield other


def over_their_share(state: State, job: Job) -> Iterator[Job]:
    """Jobs of users who, without them, would still hold twice as much for their weight as this job's user with it."""
    now_s = state.now_s
    level = 2 * (job.user.slots + job.slots) / job.user.weight
    for user in sorted(state.users.values(), key=lambda user: -user.slots / user.weight):
        spare_slots = user.slots - level * user.weight
        if spare_slots <= 0:
            return
        running = (each for each in user.jobs if each.progress.speed)
        for other in sorted(running, key=lambda each: (each.spec.priority, each.left_s(now_s))):
            if other.slots > min(spare_slots, 4 * job.slots) or not queue.can_move(state, other):
                continue
            if min(now_s - other.stay.placed_s, other.left_s(now_s)) > 4 * queue.turn_s(other):
                spare_slots -= other.slots
                yield other
