"""Tells a way that is full from one that is broken, for all the processes of one router.

On a full link a stream can wait for seconds behind the node's other streams. If that were taken for a fault, its
packets would be sent again and fill the link further, and the job would be restarted for standing still. The sign of a
full link is that acknowledgements from the site keep coming, but late. See journal/bugs/full-link-taken-for-broken.md.
"""

import mmap
from collections.abc import Sequence

_LATE_S = 0.5
# A link counts as full for as long again as late acknowledgements have been coming, within these bounds. So the single
# burst of them that follows an outage does not slow the answer to the next fault.
_LEAST_BELIEF_S, _MOST_BELIEF_S = 1.0, 15.0


def _shared_times_s(count: int) -> "memoryview[float]":
    return memoryview(mmap.mmap(-1, 8 * count)).cast("d")


class Congestion:
    def __init__(self, sites: Sequence[Sequence[int]]) -> None:
        """`sites` holds the nodes of each site. Processes that are forked afterwards share what is noted."""
        self._site_of = {node: index for index, site in enumerate(sites) for node in site}
        self._full_since_s, self._full_until_s = _shared_times_s(len(sites)), _shared_times_s(len(sites))

    def note_acknowledgement(self, node: int, took_s: float, now_s: float) -> None:
        if took_s > _LATE_S:
            site = self._site_of[node]
            if not self.is_full(node, now_s):
                self._full_since_s[site] = now_s
            lasted_s = now_s - self._full_since_s[site]
            self._full_until_s[site] = now_s + min(_LEAST_BELIEF_S + lasted_s, _MOST_BELIEF_S)

    def is_full(self, node: int, now_s: float) -> bool:
        """Of the way to the node's site."""
        return now_s < self._full_until_s[self._site_of[node]]
