"""Lays each site's writes out backwards from its pilots' ends: the last cuts, and the first cuts that precede them."""

import heapq
import math

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site
from towline.scheduler.transfers import first_cuts

SLACK = 1.25  # so that a cut which begins a little late still has time


class WriteOrder:
    """Jobs are entered by their deadlines, the latest first."""

    def __init__(self) -> None:
        self._free_until_s: dict[Site, float] = {}
        self._wanted: dict[Site, list[tuple[float, int, float, Job]]] = {}  # the first cuts to book, latest first
        self._places_s: dict[Job, float] = {}

    def book_last(self, site: Site, write_s: float, latest_s: float) -> float:
        """Returns when the write has to begin."""
        self._book_first_cuts(site, later_than_s=latest_s)
        return self._book(site, write_s, latest_s)

    def want_first(self, job: Job, write_s: dict[Site, float]) -> None:
        """For a job whose `stay` has been planned. Under a notice the cut is taken at once, if its place is to come."""
        assert job.gang
        stay, lead_s = job.stay, costs.SLOW_STORE * costs.store_s(job, job.gang.sites)
        if not job.is_warned:
            if not (stay.should_end or first_cuts.has_time_for_two(job, first_cuts.LONGEST_LEAD_S)):
                self._places_s[job] = math.inf
                return
            for_link_s = min(stay.must_leave_s - stay.leave_at_s, first_cuts.LONGEST_LEAD_S)
            lead_s = max(first_cuts.LEAD_S, for_link_s, SLACK * lead_s)
        self._places_s[job] = latest_s = stay.must_leave_s - lead_s
        for site in () if job.is_warned and first_cuts.is_taken(job) else job.gang.sites:
            wanted = -(stay.must_leave_s if stay.should_end else latest_s), len(self._places_s), write_s[site], job
            heapq.heappush(self._wanted.setdefault(site, []), wanted)

    def places_of_first_cuts(self) -> dict[Job, float]:
        for site in self._wanted:
            self._book_first_cuts(site, later_than_s=-math.inf)
        return self._places_s

    def _book_first_cuts(self, site: Site, later_than_s: float) -> None:
        wanted = self._wanted.get(site, [])
        while wanted and -wanted[0][0] > later_than_s:
            negated_latest_s, _, write_s, job = heapq.heappop(wanted)
            self._places_s[job] = min(self._places_s[job], self._book(site, write_s, -negated_latest_s))

    def _book(self, site: Site, write_s: float, latest_s: float) -> float:
        self._free_until_s[site] = begin_s = min(self._free_until_s.get(site, math.inf) - write_s, latest_s)
        return max(begin_s, latest_s - site.life_s / 3)
