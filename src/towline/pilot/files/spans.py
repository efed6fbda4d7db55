"""A value for each of some ranges of a file."""

from bisect import bisect_left, bisect_right
from operator import itemgetter
from typing import Generic, TypeVar

import msgspec

END = 2**63 - 1

V = TypeVar("V")
_START, _END = itemgetter(0), itemgetter(1)


class Spans(msgspec.Struct, Generic[V], gc=False):
    """Ranges are half open and do not overlap. Neighbours with equal values are joined."""

    _spans: list[tuple[int, int, V]] = []

    def __bool__(self) -> bool:
        return bool(self._spans)

    def copy(self) -> "Spans[V]":
        return Spans(self._spans[:])

    def _reaching_into(self, start: int, end: int) -> slice:
        return slice(bisect_right(self._spans, start, key=_END), bisect_left(self._spans, end, key=_START))

    def within(self, start: int = 0, end: int = END) -> list[tuple[int, int, V]]:
        """The spans that reach into a range, cut to it."""
        spans = self._spans[self._reaching_into(start, end)] if start < end else []
        return [(max(low, start), min(high, end), value) for low, high, value in spans]

    def gap_at(self, offset: int) -> tuple[int, int]:
        """The widest range around `offset` that has no value. It is empty if `offset` has one."""
        spans = self._spans
        after = bisect_right(spans, offset, key=_END)
        end = spans[after][0] if after < len(spans) else END
        return (spans[after - 1][1] if after else 0, end) if end > offset else (offset, offset)

    def clear(self, start: int, end: int = END) -> None:
        if self._spans and start < end:
            self._cut_out(start, end)

    def set(self, start: int, end: int, value: V) -> None:
        if start >= end:
            return
        spans = self._spans
        first = last = self._cut_out(start, end) if spans and start < spans[-1][1] else len(spans)
        if last < len(spans) and spans[last][0] == end and spans[last][2] == value:
            end, last = spans[last][1], last + 1
        if first and spans[first - 1][1] == start and spans[first - 1][2] == value:
            start, first = spans[first - 1][0], first - 1
        spans[first:last] = [(start, end, value)]

    def _cut_out(self, start: int, end: int) -> int:
        """Returns the index at which a span for the range belongs."""
        hit = self._reaching_into(start, end)
        left: list[tuple[int, int, V]] = []
        if spans := self._spans[hit]:
            left = [(spans[0][0], start, spans[0][2])] if spans[0][0] < start else []
            right = [(end, *spans[-1][1:])] if spans[-1][1] > end else []
            self._spans[hit] = left + right
        return int(hit.start) + len(left)
