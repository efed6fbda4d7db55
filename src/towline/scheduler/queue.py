"""The order of one user's jobs, and how long the work that is left will take.

They go by priority and then in order of submission, except that a job which would hold up the end of the user's work
goes ahead of those that would not, and one that is overdue goes ahead of both.
"""

import math

from towline.scheduler import costs
from towline.scheduler.jobs import Job, User
from towline.scheduler.state import State

# Members beyond this quantile of their ensemble count as behind, and may trade places. Trades take storage time, so the
# quantile rises with the share of its time that the busiest storage is in use.
BEHIND_QUANTILE = 0.6
BUSY_QUANTILE = 0.4
AHEAD_QUANTILE = 0.4
LATE_SHARE = 0.75  # of the time that all its user's work will take: a job that is likely to need as much goes first
LUCK_TO_COME = 0.03  # the share of its remaining run time that a member may still lose by bad luck
LEAST_MEMBERS = 4  # of an ensemble that is planned for as a whole
TURNS_PER_JOB = 300  # a turn lasts at least the job's run time over this
MOVES_PER_TURN = 15  # a job runs for this many times the cost of a move before it is moved for another's sake


def update_horizons(state: State) -> None:
    """Shares the slots max-min fairly, and notes how long each user's work would then take."""
    now_s = state.now_s
    all_work_slot_s = 0.0
    busy_share = max(site.storage.busy_share for site in state.sites.values())
    quantile = min(BEHIND_QUANTILE + BUSY_QUANTILE * busy_share, 0.9)
    all_slots = unshared = float(sum(site.slot_limit for site in state.sites.values() if site.open))
    backlog = state.backlog
    demands = {user: sum(job.slots for job in user.jobs) + backlog.slots[name] for name, user in state.users.items()}
    weight = sum(user.weight for user in demands)
    for user in sorted(demands, key=lambda user: demands[user] / user.weight):
        share = min(demands[user], unshared * user.weight / max(weight, user.weight))
        unshared, weight = unshared - share, weight - user.weight
        is_lone = len(user.jobs) == 1 < len(demands)
        user.is_ensemble = not is_lone and len({job.spec.time_s for job in user.jobs}) == 1
        user.run_s = _members_run_s(state, user)
        known = [(left_s, job.slots) for job in user.jobs if (left_s := job.likely_left_s(now_s)) < math.inf]
        lefts_s = sorted(left_s for left_s, _ in known) or [0.0]
        user.behind_s = lefts_s[int(quantile * len(lefts_s))]
        user.ahead_s = lefts_s[int(AHEAD_QUANTILE * len(lefts_s))]
        # One member that is far behind must not make the rest careless: their own bad luck is still to come.
        user.longest_s = max(user.behind_s, (1 - LUCK_TO_COME) * lefts_s[-1])
        work_slot_s = sum(left_s * slots for left_s, slots in known) + backlog.work_slot_s[user.name]
        all_work_slot_s += work_slot_s
        user.horizon_s = work_slot_s / max(share, 1.0)
    state.horizon_s = all_work_slot_s / max(all_slots, 1.0)
    for user in state.users.values():
        # Slots that others leave are anybody's, so nobody's work takes longer than everybody's.
        user.horizon_s, user.queue = min(user.horizon_s, state.horizon_s), None
        overdue_at_s = now_s + max(2 * user.horizon_s, 2 * user.longest_s, state.timing.overdue_s)
        for job in user.seekers:
            job.wait.overdue_at_s = min(job.wait.overdue_at_s, overdue_at_s)


def _members_run_s(state: State, user: User) -> float | None:
    """Members that outrun their estimate, and those that have ended, are expected to overrun by as much again."""
    user.most_jobs = max(user.most_jobs, len(user.jobs))
    if not user.is_ensemble or user.most_jobs < LEAST_MEMBERS or not (time_s := next(iter(user.jobs)).spec.time_s):
        return None
    time_s, most_s = max(time_s, user.ended_work_s), max(job.work_s(state.now_s) for job in user.jobs)
    return max(time_s, 2 * most_s - time_s + (state.tick_s if most_s > time_s else 0.0))


def queue_of(user: User, now_s: float) -> list[Job]:
    def precedence(job: Job) -> tuple[int, bool, float, float, bool, float, int]:
        left_s = job.likely_left_s(now_s)
        long_s = left_s if 0.3 * user.horizon_s <= left_s < math.inf else 0.0
        late_s = long_s if left_s >= (0.9 if user.is_ensemble else LATE_SHARE) * user.horizon_s else 0.0
        overdue_s = job.wait.since_s if now_s >= job.wait.overdue_at_s else math.inf
        is_narrow = job.slots <= widest_site
        # Members that have outrun their estimate still compare by how far they have come.
        is_overrun = user.is_ensemble and job.spec.time_s and left_s == math.inf
        long_s = -job.done_s(now_s) if is_overrun else long_s
        return (-job.spec.priority, is_narrow, overdue_s, -late_s, not job.progress.base_s, -long_s, job.order)

    if user.queue is None:
        widest_site = max((site.slot_limit for job in list(user.seekers)[:1] for site in job.per_node), default=0)
        user.queue = sorted(user.seekers, key=precedence)
    return user.queue


def turn_s(job: Job) -> float:
    return max(MOVES_PER_TURN * costs.usual_move_s(job), (job.spec.time_s or 0.0) / TURNS_PER_JOB)


def is_last(job: Job, now_s: float) -> bool:
    """Whether any wait of this job delays the end of its user's work."""
    left_s = job.likely_left_s(now_s)
    return max(job.user.horizon_s, job.user.longest_s - turn_s(job) / 2) <= left_s < math.inf


def can_move(state: State, job: Job) -> bool:
    """Whether the job may be moved by choice. A departure that is not optional also needs `fits_or_measure`."""
    if job.phase != "running" or job.departure or job.claim or job.progress.stalled or job.gang is None:
        return False
    is_in_reach = all(site.reachable for site in job.gang.sites)
    can_cut = job.cuts.are_possible and state.now_s >= job.cuts.no_cut_before_s
    return can_cut and is_in_reach and state.can_try_to_leave(job)
