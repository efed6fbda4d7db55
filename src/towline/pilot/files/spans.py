"""A value for each of some ranges of a file."""

from bisect import bisect_left, bisect_right
from typing import Generic, TypeVar

END = 2**63 - 1

V = TypeVar("V")


class Spans(Generic[V]):
    """Ranges are half open and do not overlap. Neighbours with equal values are joined."""

    __slots__ = ("_ends", "_starts", "_values")

    def __init__(self) -> None:
        self._starts: list[int] = []
        self._ends: list[int] = []
        self._values: list[V] = []

    def __bool__(self) -> bool:
        return bool(self._starts)

    def copy(self) -> "Spans[V]":
        twin: Spans[V] = Spans()
        twin._starts, twin._ends, twin._values = self._starts[:], self._ends[:], self._values[:]
        return twin

    def within(self, start: int = 0, end: int = END) -> list[tuple[int, int, V]]:
        """The spans that reach into a range, cut to it."""
        if start >= end:
            return []
        indexes = range(bisect_right(self._ends, start), bisect_left(self._starts, end))
        return [(max(self._starts[i], start), min(self._ends[i], end), self._values[i]) for i in indexes]

    def gap_at(self, offset: int) -> tuple[int, int]:
        """The widest range around `offset` that has no value. It is empty if `offset` has one."""
        after = bisect_right(self._ends, offset)
        end = self._starts[after] if after < len(self._starts) else END
        return (self._ends[after - 1] if after else 0, end) if end > offset else (offset, offset)

    def clear(self, start: int, end: int = END) -> None:
        if self._starts and start < end:
            self._cut_out(start, end)

    def set(self, start: int, end: int, value: V) -> None:
        if start >= end:
            return
        starts, ends, values = self._starts, self._ends, self._values
        at = self._cut_out(start, end) if ends and start < ends[-1] else len(ends)
        if at < len(starts) and starts[at] == end and values[at] == value:
            end = ends[at]
            del starts[at], ends[at], values[at]
        if at and ends[at - 1] == start and values[at - 1] == value:
            ends[at - 1] = end
        else:
            starts.insert(at, start)
            ends.insert(at, end)
            values.insert(at, value)

    def _cut_out(self, start: int, end: int) -> int:
        """Returns the index at which a span for the range belongs."""
        starts, ends, values = self._starts, self._ends, self._values
        first, last = bisect_right(ends, start), bisect_left(starts, end)
        if first == last:
            return first
        left = [(starts[first], start, values[first])] if starts[first] < start else []
        kept = left + ([(end, ends[last - 1], values[last - 1])] if ends[last - 1] > end else [])
        starts[first:last] = [span[0] for span in kept]
        ends[first:last] = [span[1] for span in kept]
        values[first:last] = [span[2] for span in kept]
        return first + len(left)
