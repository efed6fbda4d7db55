"""Finds the members of an array that have fallen behind the others, or have fallen silent while the others print."""

import collections
import statistics
from collections.abc import Sequence

from towline.protocol.base import JobId, Record
from towline.protocol.jobs import JobStatus
from towline.protocol.progress import LostTo, TimeSpent

_LEAST_BEHIND_S, _LEAST_BEHIND_SHARE = 5.0, 0.05
_LEAST_SILENT_S, _TIMES_AS_SILENT = 30.0, 3  # a line may take 20 s to be reported
_LEAST_OVERDUE_SHARE = 0.25


class Lag(Record):
    job: JobId
    behind_s: float  # the work that it lacks to be in the leading quarter. 0 if it is listed only for standing still
    cause: LostTo | None  # what it has lost the most time to, beyond the members' mean
    silent_s: float = 0.0  # for how long it has run without printing, if that is much longer than is usual
    overdue_s: float = 0.0  # how much longer it has worked than any member that has completed, if that is much


def _compared(members: Sequence[JobStatus]) -> list[tuple[JobStatus, TimeSpent]]:
    return [(job, job.spent) for job in members if job.spent and job.state not in ("failed", "cancelled")]


def mean_lost_s(members: Sequence[JobStatus]) -> dict[LostTo, float]:
    totals_s = collections.defaultdict[LostTo, float](float)
    for _, spent in (compared := _compared(members)):
        for cause, lost_s in spent.lost_s.items():
            totals_s[cause] += lost_s
    return {cause: total_s / len(compared) for cause, total_s in totals_s.items()}


def lags(members: Sequence[JobStatus]) -> list[Lag]:
    """Those that stand still come first, and then the furthest behind. It leaves out failed and unstarted members."""
    compared = _compared(members)
    going = [
        (job, spent)
        for job, spent in compared
        if spent.now and (spent.work_s or job.incarnations or spent.now not in ("queued", "needs"))
    ]
    if len(compared) < 2 or not going:
        return []
    silences_s = {job.id: _silent_s(job, spent) for job, spent in going}
    at_work_s = [silences_s[job.id] for job, spent in going if spent.now == "work"]
    long_silence_s = _LEAST_SILENT_S + _TIMES_AS_SILENT * statistics.median_low(at_work_s or silences_s.values())
    if not any(job.last_output and spent.work_s - silences_s[job.id] > _LEAST_SILENT_S for job, spent in going):
        silences_s.clear()  # the model prints nothing as it runs
    longest_s = max((spent.work_s for job, spent in compared if job.state == "completed"), default=None)
    if longest_s and all(spent.work_s > longest_s for _, spent in going):  # no sound member may be left to compare with
        long_silence_s = _LEAST_SILENT_S
    silences_s = {id: silent_s for id, silent_s in silences_s.items() if silent_s > long_silence_s}
    works_s = sorted(spent.work_s - silences_s.get(job.id, 0.0) for job, spent in compared)  # a silent one leads nobody
    usual_work_s = works_s[len(compared) * 3 // 4]  # one outage may hit most
    least_s = max(_LEAST_BEHIND_S, _LEAST_BEHIND_SHARE * usual_work_s)
    usual_lost_s = mean_lost_s(members)
    standing, behind = list[Lag](), list[Lag]()
    for job, spent in going:
        lag = Lag(job.id, 0.0, None, silences_s.get(job.id, 0.0))
        if usual_work_s - spent.work_s > least_s:
            lag.behind_s = usual_work_s - spent.work_s
            excess_s = {cause: lost_s - usual_lost_s[cause] for cause, lost_s in spent.lost_s.items()}
            lag.cause = max(excess_s, key=excess_s.__getitem__, default=None)
        if longest_s and spent.work_s - longest_s > max(_LEAST_BEHIND_S, _LEAST_OVERDUE_SHARE * longest_s):
            lag.overdue_s = spent.work_s - longest_s
        if lag.silent_s or spent.now in ("outage", "stuck"):
            standing.append(lag)
        elif lag.behind_s or lag.overdue_s:
            behind.append(lag)
    return [
        lag
        for some in (standing, behind)
        for lag in sorted(some, key=lambda lag: -lag.behind_s - lag.silent_s - lag.overdue_s)
    ]


def _silent_s(job: JobStatus, spent: TimeSpent) -> float:
    return job.last_output.silent_s if job.last_output else spent.work_s
