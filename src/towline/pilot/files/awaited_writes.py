"""Finds out whether the marker waits for a file that has been written once more than there have been sets.

Counting cannot tell a rank that wrote its state at the start too from one that is always a set ahead. But the marker
depends on the first one's write, and not on the second one's. So the rank is held for a while as it closes the file.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from towline.host.clock import now_s

LEAST_HOLD_S, LONGEST_HOLD_S = 2.0, 10.0
_DELAYS_NEEDED = 2  # with holds of two lengths, since one marker may be that late by chance


@dataclass
class _Lead:
    """Of a rank, some of whose files have led by one at every marker."""

    paths: set[bytes]
    closed_s: float  # when it first closed one of them for the last set
    gap_s: float = 0.0  # from then until the marker, when it was last left alone
    held_s: float = 0.0
    delays: int = 0  # of the marker, while the rank was held
    has_closed: bool = False
    marked: asyncio.Event = field(default_factory=asyncio.Event)


class AwaitedWrites:
    def __init__(self) -> None:
        self._sets = 0
        self._first_closes: dict[bytes, tuple[int, float]] = {}  # before the first set: by whom, and when last
        self._leads: dict[int, _Lead] = {}  # by rank

    def is_awaited(self, rank: int, path: bytes) -> bool:
        lead = self._leads.get(rank)
        return lead is not None and lead.delays >= _DELAYS_NEEDED and path in lead.paths

    async def on_closed(self, rank: int, path: bytes) -> None:
        """For a file that may be a rank's state."""
        if not self._sets:
            self._first_closes[path] = rank, now_s()
        elif (lead := self._leads.get(rank)) and path in lead.paths and not lead.has_closed:
            lead.has_closed, lead.closed_s = True, now_s()
            if lead.delays < _DELAYS_NEEDED:
                lead.held_s = min(2 * lead.gap_s + LEAST_HOLD_S * (lead.delays + 1), LONGEST_HOLD_S)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(lead.marked.wait(), lead.held_s)

    def on_whole_set(self, versions: Mapping[bytes, int], marking_ranks: Collection[int]) -> None:
        """`versions` says how often each file has been begun."""
        self._sets += 1
        for path, (rank, closed_s) in self._first_closes.items():
            if versions[path] == 2 and rank not in marking_ranks:
                lead = self._leads.setdefault(rank, _Lead(set(), closed_s))
                lead.paths.add(path)
                lead.closed_s = min(lead.closed_s, closed_s)
        self._first_closes.clear()
        for rank, lead in list(self._leads.items()):
            if lead.delays >= _DELAYS_NEEDED:
                continue
            gap_s = now_s() - lead.closed_s
            lead.paths = {path for path in lead.paths if versions[path] == self._sets + 1}
            if not lead.paths or gap_s < lead.held_s:
                del self._leads[rank]
            elif lead.held_s:
                lead.delays += gap_s >= lead.gap_s + lead.held_s / 2  # or it is just slower than the longest hold
            else:
                lead.gap_s = gap_s
            lead.marked.set()
            lead.marked, lead.held_s, lead.has_closed = asyncio.Event(), 0.0, False
