"""Reports that leads have left here for the coordinator. See `pilot/lead/last_resort.py`.

Nothing else may name the cut or the output, so each is kept in the index until well after a leader has been told of it.
"""

import contextlib
import math
from dataclasses import dataclass

import msgspec

from towline.host.clock import now_s
from towline.protocol.base import JobId
from towline.protocol.orders import CutStored, Exited
from towline.store.api import StoreError
from towline.store.server.index import Index

MOST_REPORTS = 2048
_KEPT_S = 86400.0
_KEY = "left_report/"


@dataclass
class _Left:
    site: str
    report: CutStored | Exited
    told_term: int = -1
    told_at_s: float = math.inf
    first_told_at_s: float = math.inf


class LeftReports:
    def __init__(self, index: Index, repeated_s: float) -> None:
        self._index, self._repeated_s = index, repeated_s
        self._left: dict[JobId, _Left] = {  # oldest first
            key.removeprefix(_KEY): _Left(*msgspec.msgpack.decode(value, type=tuple[str, CutStored | Exited]))
            for key, value in index.facts.items()
            if key.startswith(_KEY)
        }

    async def keep(self, site: str, report: CutStored | Exited) -> None:
        job = report.incarnation.job
        if job not in self._left or self._left[job].report.incarnation <= report.incarnation:
            self._left.pop(job, None)
            self._left[job] = _Left(site, report)
            # Even a disk that the cut has just filled is to take it.
            await self._index.put_fact(_KEY + job, msgspec.msgpack.encode((site, report)), frees_room=True)
        await self._forget(list(self._left)[:-MOST_REPORTS])

    async def for_leader(self, term: int) -> list[tuple[str, CutStored | Exited]]:
        """Each leader is told of each for a while, since an answer may be lost."""
        await self._forget([job for job, left in self._left.items() if now_s() > left.first_told_at_s + _KEPT_S])
        for left in self._left.values():
            if left.told_term < term:
                left.told_term, left.told_at_s = term, now_s()
                left.first_told_at_s = min(left.first_told_at_s, left.told_at_s)
        return [(left.site, left.report) for left in self._left.values() if now_s() < left.told_at_s + self._repeated_s]

    async def _forget(self, jobs: list[JobId]) -> None:
        for job in jobs:
            del self._left[job]
        if jobs:
            with contextlib.suppress(StoreError):  # a leader ignores a report that comes back after a restart
                await self._index.forget([_KEY + job for job in jobs])
