"""Keeps bytes on this node's disk until the nodes that map their file have fetched them.

A fetch gets what the disk holds by then, and a mapping would show such later bytes ahead of their turn. So a process
asks before it overwrites a range that may hold some (native/files/data.h), and waits if it does.
"""

from collections import defaultdict, deque
from collections.abc import Iterable

from towline.host.layouts.files import USED
from towline.pilot.files.replica.changes import Change, Wrote
from towline.pilot.files.replica.file_table import ALL_UNFETCHED, USED_BITS
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import Spans

_Ranges = defaultdict[int, Spans[None]]  # by file id


class Unfetched:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.unsent: _Ranges = defaultdict(Spans)
        self.sent: deque[tuple[int, _Ranges]] = deque()  # by the count of this node's batches that must settle
        self._noted = 0  # of the changes in the outbox

    def _note(self, changes: Iterable[Change]) -> set[int]:
        files = set()
        for change in changes if self._replica.mapped_elsewhere else ():
            if isinstance(change, Wrote) and not change.data and change.id in self._replica.mapped_elsewhere:
                self.unsent[change.id].set(change.start, change.end, None)
                files.add(change.id)
        return files

    def overlaps(self, file_id: int, start: int, end: int) -> bool:
        self._replica.drain()
        self._note(self._replica.outbox[self._noted :])
        self._noted = len(self._replica.outbox)
        return any(spans.first_within(start, end) for spans in self._of(file_id))

    def _of(self, file_id: int) -> list[Spans[None]]:
        return [ranges[file_id] for _, ranges in (*self.sent, (0, self.unsent)) if file_id in ranges]

    async def on_applied(self, changes: Iterable[Change]) -> None:
        """A write of this node's would reach the other node's disk too, where a third may still be fetching."""
        used = 0 if self._replica.file_table.header.unwatched else USED  # a reader sets it only if `used` is 0
        for file_id in self._note(changes):
            if file_id in self._replica.slots:
                async with (entry := self._replica.entry(file_id)).lock:
                    entry.used = entry.used & USED_BITS | used | ALL_UNFETCHED

    def on_sent(self, changes: list[Change], batches: int) -> None:
        self._note(changes[self._noted :] if self._noted else changes)
        self._noted = 0
        if self.unsent:
            self.sent.append((batches, self.unsent))
            self.unsent = defaultdict(Spans)

    async def on_settled(self, batches: int) -> None:
        while self.sent and self.sent[0][0] <= batches:
            for file_id in self.sent.popleft()[1]:
                if file_id in self._replica.slots and not self._of(file_id):
                    async with (entry := self._replica.entry(file_id)).lock:
                        if not self.overlaps(file_id, 0, entry.size):
                            entry.used &= USED_BITS
