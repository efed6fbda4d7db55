"""Sums up the members of each array, and estimates when the last will end."""

import collections
import heapq
import itertools
import statistics
from collections.abc import Iterable, Sequence

from towline.protocol.base import JobId, Record
from towline.protocol.jobs import ENDED, JobState, JobStatus
from towline.protocol.lags import Lag, lags, mean_lost_s
from towline.protocol.legs import Legs
from towline.protocol.progress import LostTo

_MOVE_S = 60.0  # a member that has run, and has been queued for less than this, is taken to be moving


class Ensemble(Record):
    first: JobId
    last: JobId
    name: str
    user: str
    counts: dict[JobState, int]
    ends_in_s: float | None  # None once it has ended, and while there is nothing to estimate from
    behind: list[Lag] = []
    held: int = 0  # of the queued ones
    goes_on: bool = False  # a job of a member's chain has yet to end, even if that member counts as failed
    lost_s: dict[LostTo, float] = {}  # by a member, on average. Failed and cancelled ones are left out


def by_submission(jobs: Iterable[JobStatus]) -> list[list[JobStatus]]:
    """The jobs of one submission have consecutive ids."""
    return [list(group) for _, group in itertools.groupby(jobs, lambda job: (job.submission, job.submitted_at))]


def summarise(members: Sequence[JobStatus], now_at: float, legs: Legs | None = None) -> Ensemble:
    """Nothing shows how many legs are to come, so members that have submitted another get no estimate.

    Nor is there one while a member is stuck or silent.
    """
    legs, first = legs or Legs(), members[0]
    present = list(map(legs.present, members))
    counts = dict(collections.Counter(job.state for job in present))
    ensemble = Ensemble(first.id, members[-1].id, first.name, first.user, counts, None)
    ensemble.held = sum(job.held and job.state == "queued" for job in present)
    ensemble.goes_on = any(map(legs.goes_on, members))
    sound = [each for each, job in zip(members, present, strict=True) if job.state not in ("failed", "cancelled")]
    ensemble.lost_s = mean_lost_s(list(map(legs.reached, sound)))
    ensemble.behind = lags([legs.reached(each) for each in sound if not legs.is_at_side_job(each)])
    is_stuck = any(job.spent and job.spent.now == "stuck" for job in present)
    if not (is_stuck or any(lag.silent_s for lag in ensemble.behind) or any(map(legs.may_have_legs, members))):
        ensemble.ends_in_s = _ends_in_s(members, now_at)
    return ensemble


def _ran_s(job: JobStatus, now_at: float) -> float:
    if job.spent and not job.goes_on_from:  # whose account lacks the work that it has inherited
        return job.spent.work_s
    return job.saved_s + (max(0.0, (job.ended_at or now_at) - job.running_since_at) if job.running_since_at else 0.0)


def _ends_in_s(members: Sequence[JobStatus], now_at: float) -> float | None:
    """Takes it that as many members go on running at once as hold slots now, and that none loses time.

    A member needs as long as the median of those that have completed, or else its own `time`. There is no
    estimate while one is held, or once all that hold slots have taken longer.
    """
    completed_s = [_ran_s(job, now_at) for job in members if job.state == "completed"]
    usual_s = statistics.median(completed_s) if completed_s else None
    placed_s: list[float] = []
    waiting_s: list[float] = []
    for job in members:
        if job.state not in ENDED:
            if (needs_s := usual_s or job.time_s) is None or job.held:
                return None
            is_moving = job.incarnations and job.spent and job.spent.now_for_s < _MOVE_S
            (waiting_s if job.state == "queued" and not is_moving else placed_s).append(
                max(0.0, needs_s - _ran_s(job, now_at))
            )
    if not any(placed_s):
        return None
    heapq.heapify(placed_s)
    for left_s in waiting_s:
        heapq.heapreplace(placed_s, placed_s[0] + left_s)
    return max(placed_s)
