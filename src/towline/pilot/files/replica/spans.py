"""A value for each of some ranges of a file."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from operator import itemgetter
from typing import Generic, TypeVar

import msgspec

END = 2**63 - 1

V = TypeVar("V")
_START, _END = itemgetter(0), itemgetter(1)
_BLOCK_SPANS = 256  # a block is split when it has twice as many


class Spans(msgspec.Struct, Generic[V], gc=False):
    """Ranges are half open and do not overlap. Neighbours with equal values are joined.

    They are kept in order, in blocks, so that a change in the middle of a million spans moves only a few hundred.
    """

    _blocks: list[list[tuple[int, int, V]]] = []  # none is empty

    @classmethod
    def of(cls, spans: Iterable[tuple[int, int, V]]) -> "Spans[V]":
        made = cls()
        for span in spans:
            made.set(*span)
        return made

    def __bool__(self) -> bool:
        return bool(self._blocks)

    @property
    def is_many(self) -> bool:
        """Whether there are thousands of spans."""
        return len(self._blocks) > 32

    def copy(self) -> "Spans[V]":
        return Spans([block[:] for block in self._blocks])

    def _find(self, offset: int) -> tuple[int, int]:
        """The block, and the index in it, of the first span that ends after `offset`."""
        number = bisect_right(self._blocks, offset, key=_end_of_block)
        return number, bisect_right(self._blocks[number], offset, key=_END) if number < len(self._blocks) else 0

    def _each(self, start: int, end: int) -> Iterator[tuple[int, int, V]]:
        if start >= end:
            return
        first, at = self._find(start)
        for number in range(first, len(self._blocks)):
            block = self._blocks[number]
            for index in range(at if number == first else 0, len(block)):
                low, high, value = block[index]
                if low >= end:
                    return
                yield max(low, start), min(high, end), value

    def within(self, start: int = 0, end: int = END) -> list[tuple[int, int, V]]:
        """The spans that reach into a range, cut to it."""
        if start == 0 and end == END:
            return [span for block in self._blocks for span in block]
        return list(self._each(start, end))

    def first_within(self, start: int = 0, end: int = END) -> tuple[int, int, V] | None:
        return next(self._each(start, end), None)

    def gap_at(self, offset: int) -> tuple[int, int]:
        """The widest range around `offset` that has no value. It is empty if `offset` has one."""
        blocks, (number, at) = self._blocks, self._find(offset)
        end = blocks[number][at][0] if number < len(blocks) else END
        start = blocks[number][at - 1][1] if at else blocks[number - 1][-1][1] if number else 0
        return (start, end) if end > offset else (offset, offset)

    def clear(self, start: int, end: int = END) -> None:
        if self._blocks and start < end and start < self._blocks[-1][-1][1]:
            self._replace(start, end, [])

    def set(self, start: int, end: int, value: V) -> None:
        if start >= end:
            return
        if not self._blocks:
            self._blocks = [[(start, end, value)]]
        elif (last := self._blocks[-1][-1])[1] == start and last[2] == value:
            self._blocks[-1][-1] = last[0], end, value
        else:
            self._replace(start, end, [(start, end, value)])

    def _replace(self, start: int, end: int, new: list[tuple[int, int, V]]) -> None:
        """`new` is empty, or one span of just that range."""
        blocks = self._blocks
        first = min(bisect_left(blocks, start, key=_end_of_block), len(blocks) - 1)
        after = max(bisect_right(blocks, end, key=_start_of_block), first + 1)
        spans = blocks[first] if after == first + 1 else blocks[first] + blocks[after - 1]
        low, high = bisect_left(spans, start, key=_END), bisect_right(spans, end, key=_START)  # with neighbours
        if low < high:
            (before_start, _, before), (_, behind_end, behind) = spans[low], spans[high - 1]
            if before_start < start and new and new[0][2] == before:
                new[0] = before_start, new[0][1], before
            elif before_start < start:
                new.insert(0, (before_start, start, before))
            if behind_end > end and new and new[-1][1] == end and new[-1][2] == behind:
                new[-1] = new[-1][0], behind_end, behind
            elif behind_end > end:
                new.append((end, behind_end, behind))
        spans[low:high] = new
        if len(spans) >= 2 * _BLOCK_SPANS:
            blocks[first:after] = [spans[at : at + _BLOCK_SPANS] for at in range(0, len(spans), _BLOCK_SPANS)]
        else:
            blocks[first:after] = [spans] if spans else []


def _start_of_block(block: list[tuple[int, int, V]]) -> int:
    return block[0][0]


def _end_of_block(block: list[tuple[int, int, V]]) -> int:
    return block[-1][1]
