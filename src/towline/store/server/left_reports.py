"""Reports that leads have left here for the coordinator. See `pilot/lead/last_resort.py`.

They are kept only in memory. Losing one costs the work since the job's newest checkpoint, and nothing else.
"""

import math
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.protocol.base import JobId
from towline.protocol.orders import CutStored, Exited

MOST_REPORTS = 2048
_KEPT_S = 86400.0


@dataclass
class _Left:
    site: str
    report: CutStored | Exited
    left_at_s: float
    told_term: int = -1
    told_at_s: float = math.inf


class LeftReports:
    def __init__(self, repeated_s: float) -> None:
        self._repeated_s = repeated_s
        self._left: dict[JobId, _Left] = {}  # oldest first

    def keep(self, site: str, report: CutStored | Exited) -> None:
        job = report.incarnation.job
        if job not in self._left or self._left[job].report.incarnation <= report.incarnation:
            self._left.pop(job, None)
            self._left[job] = _Left(site, report, now_s())
        if len(self._left) > MOST_REPORTS:
            del self._left[next(iter(self._left))]

    def for_leader(self, term: int) -> list[tuple[str, CutStored | Exited]]:
        """Each leader is told of each for a while, since an answer may be lost."""
        self._left = {job: left for job, left in self._left.items() if now_s() < left.left_at_s + _KEPT_S}
        for left in self._left.values():
            if left.told_term < term:
                left.told_term, left.told_at_s = term, now_s()
        return [(left.site, left.report) for left in self._left.values() if now_s() < left.told_at_s + self._repeated_s]
