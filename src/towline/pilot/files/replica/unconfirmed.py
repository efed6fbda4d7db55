"""Says what is left of another node's write or truncation, given this node's own that the hub will order after it."""

import itertools
from collections import deque

from towline.pilot.files.replica.changes import Resized, Wrote
from towline.pilot.files.replica.rows import RowIndex, Rows, rows_of
from towline.pilot.files.replica.spans import END, Spans


class UnconfirmedByFile:
    """Changes are sorted by file only when another node's change needs that. Most are confirmed before."""

    def __init__(self) -> None:
        self._files: dict[int, Unconfirmed] = {}  # these come before all of `_unsorted`
        self._unsorted: deque[Wrote | Resized] = deque()
        self.add = self._unsorted.append

    def confirm_oldest(self, file_id: int) -> None:
        if not self._files:
            self._unsorted.popleft()
            return
        (waiting := self._files[file_id]).confirm_oldest()
        if not waiting:
            del self._files[file_id]

    def of(self, file_id: int) -> "Unconfirmed | None":
        while self._unsorted:
            if (change := self._unsorted.popleft()).id not in self._files:
                self._files[change.id] = Unconfirmed()
            self._files[change.id].add(change)
        return self._files.get(file_id)


class Unconfirmed:
    """This node's changes to one file's content that the hub has not yet confirmed. They are numbered from 1.

    A change is indexed once, and only if another node's change arrives meanwhile. So each change costs the same
    however many are waiting, and a file that one node keeps to itself costs nothing.
    """

    def __init__(self) -> None:
        self._waiting: deque[Wrote | Resized] = deque()
        self._unindexed: deque[Wrote | Resized] = deque()  # the last of those
        self._with_rows = 0  # how many of those have any
        self._row_index: RowIndex | None = None  # it may also have changes that have been confirmed since
        self._added = self._confirmed = self._last_resize = 0
        self._covered: Spans[int] = Spans()  # by the number of the last change that set each range
        self._ends: deque[tuple[int, int]] = deque()  # a write's number and end, if no later one reaches as far

    def __bool__(self) -> bool:
        return self._added > self._confirmed

    def add(self, change: Wrote | Resized) -> None:
        self._added += 1
        self._waiting.append(change)
        self._unindexed.append(change)
        self._with_rows += _has_rows(change)
        self._row_index = None

    def confirm_oldest(self) -> None:
        self._confirmed += 1
        self._with_rows -= _has_rows(self._waiting.popleft())
        if len(self._unindexed) > self._added - self._confirmed:
            self._unindexed.popleft()
        if self._ends and self._ends[0][0] == self._confirmed:
            self._ends.popleft()

    def _index(self) -> None:
        for number, change in zip(itertools.count(self._added - len(self._unindexed) + 1), self._unindexed):
            if isinstance(change, Resized):
                self._covered.set(change.size, END, number)
                self._last_resize = number
                continue
            change.set_in(self._covered, number)
            while self._ends and self._ends[-1][1] <= change.end:
                self._ends.pop()
            self._ends.append((number, change.end))
        self._unindexed.clear()

    def overlaps(self, rows: Rows) -> bool:
        """If not, all of them are `untouched`."""
        self._row_index = self._row_index or RowIndex(b"".join(map(_rows_set_by, self._waiting)))
        return self._row_index.overlaps(rows)

    def untouched(self, start: int, end: int) -> list[tuple[int, int]]:
        """The parts of a range that none of these changes sets."""
        if self._with_rows and start < end and not self.overlaps(rows_of((start, end))):
            return [(start, end)]
        self._index()
        parts = []
        for low, high, number in self._covered.within(start, end):
            if number > self._confirmed:
                if start < low:
                    parts.append((start, low))
                start = high
        return [*parts, (start, end)] if start < end else parts

    def size_after(self, size: int, present_size: int) -> int:
        """The size that these changes give a file of `size`. They have led to `present_size` so far."""
        self._index()
        if self._last_resize > self._confirmed:
            return present_size
        return max(size, self._ends[0][1]) if self._ends else size


def _has_rows(change: Wrote | Resized) -> bool:
    return isinstance(change, Wrote) and bool(change.rows)


def _rows_set_by(change: Wrote | Resized) -> Rows:
    if isinstance(change, Resized):
        return rows_of((change.size, END))
    return change.rows or rows_of((change.start, change.end))
