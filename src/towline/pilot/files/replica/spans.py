"""A value for each of some ranges of a file."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import chain
from operator import itemgetter
from typing import Generic, TypeVar, cast

import msgspec

from towline.pilot.files.replica.rows import Rows, bounds_of, count_of, each_of, include, painted, rows_of

END = 2**63 - 1

V = TypeVar("V")
_START, _END, _VALUE, _RANGE = itemgetter(0), itemgetter(1), itemgetter(2), itemgetter(0, 1)
_BLOCK_SPANS = 256  # a block is split when it has twice as many
_FEW_ROWS = 16  # these are quicker one by one
_MOST_PUT_OFF, _MOST_CHANGES_PUT_OFF = 1 << 16, 1 << 12  # rows, which then hold the event loop up for about 50 ms
_SPANS_FOR_A_ROW = 6  # painting so many again costs what setting one row by itself does
_NO_VALUE = object()


class _PutOff(msgspec.Struct, gc=False):
    changes: list[tuple[Rows, object]]  # with a value, or _NO_VALUE
    rows: int = 0
    with_value: int | None = None  # an offset that will have one, if any is known


class Spans(msgspec.Struct, Generic[V], gc=False):
    """Ranges are half open and do not overlap. Neighbours with equal values are joined.

    They are kept in order, in blocks, so that a change in the middle of a million spans moves only a few hundred.
    A change of many rows is put off, with all that follow it, until somebody asks or they can be made in bulk.
    """

    _blocks: list[list[tuple[int, int, V]]] = []  # none is empty
    _put_off: _PutOff | None = None

    @classmethod
    def of(cls, spans: Iterable[tuple[int, int, V]]) -> "Spans[V]":
        made = cls()
        for span in spans:
            made.set(*span)
        return made

    def __bool__(self) -> bool:
        if self._put_off and self._put_off.with_value is not None:
            return True
        return bool(self._current())

    @property
    def is_many(self) -> bool:
        """Whether there are thousands of spans."""
        return len(self._current()) > 32

    def copy(self) -> "Spans[V]":
        put_off = self._put_off and msgspec.structs.replace(self._put_off, changes=self._put_off.changes[:])
        return Spans([block[:] for block in self._blocks], put_off)

    def _current(self) -> list[list[tuple[int, int, V]]]:
        if put_off := self._put_off:
            self._put_off = None
            self._make(put_off)
        return self._blocks

    def _find(self, offset: int) -> tuple[int, int]:
        """The block, and the index in it, of the first span that ends after `offset`."""
        number = bisect_right(self._current(), offset, key=_end_of_block)
        return number, bisect_right(self._blocks[number], offset, key=_END) if number < len(self._blocks) else 0

    def _each(self, start: int, end: int) -> Iterator[tuple[int, int, V]]:
        if start >= end:
            return
        first, at = self._find(start)
        for number in range(first, len(self._blocks)):
            block = self._blocks[number]
            if start <= block[0][0] and block[-1][1] <= end:
                yield from block
                continue
            for index in range(at if number == first else 0, len(block)):
                low, high, value = block[index]
                if low >= end:
                    return
                yield max(low, start), min(high, end), value

    def within(self, start: int = 0, end: int = END) -> list[tuple[int, int, V]]:
        """The spans that reach into a range, cut to it."""
        if start == 0 and end == END:
            return [span for block in self._current() for span in block]
        return list(self._each(start, end))

    def first_within(self, start: int = 0, end: int = END) -> tuple[int, int, V] | None:
        return next(self._each(start, end), None)

    def gap_at(self, offset: int) -> tuple[int, int]:
        """The widest range around `offset` that has no value. It is empty if `offset` has one."""
        blocks, (number, at) = self._current(), self._find(offset)
        end = blocks[number][at][0] if number < len(blocks) else END
        start = blocks[number][at - 1][1] if at else blocks[number - 1][-1][1] if number else 0
        return (start, end) if end > offset else (offset, offset)

    def clear(self, start: int, end: int = END) -> None:
        if self._put_off and start < end:
            self._change_later(rows_of((start, end)), _NO_VALUE)
        elif self._blocks and start < end and start < self._blocks[-1][-1][1]:
            self._replace(start, end, [])

    def set(self, start: int, end: int, value: V) -> None:
        if start >= end:
            return
        if self._put_off:
            self._change_later(rows_of((start, end)), value)
        elif not self._blocks:
            self._blocks = [[(start, end, value)]]
        elif (last := self._blocks[-1][-1])[1] == start and last[2] == value:
            self._blocks[-1][-1] = last[0], end, value
        elif last[1] <= start and len(self._blocks[-1]) < _BLOCK_SPANS:
            self._blocks[-1].append((start, end, value))
        elif last[1] <= start:
            self._blocks.append([(start, end, value)])
        else:
            self._replace(start, end, [(start, end, value)])

    def set_rows(self, rows: Rows, value: V) -> None:
        self._change_rows(rows, value)

    def clear_rows(self, rows: Rows) -> None:
        self._change_rows(rows, _NO_VALUE)

    def _change_rows(self, rows: Rows, value: object) -> None:
        if self._put_off or count_of(rows) > _FEW_ROWS:
            self._change_later(rows, value)
        else:
            self._change_each(rows, value)

    def _change_each(self, rows: Rows, value: object) -> None:
        for start, end in each_of(rows):
            self.clear(start, end) if value is _NO_VALUE else self.set(start, end, cast(V, value))

    def _change_later(self, rows: Rows, value: object) -> None:
        if not self._put_off:
            self._put_off = _PutOff([], with_value=self._blocks[0][0][0] if self._blocks else None)
        put_off = self._put_off
        put_off.changes.append((rows, value))
        put_off.rows += count_of(rows)
        if value is not _NO_VALUE:
            put_off.with_value = next(each_of(rows))[0]
        elif put_off.with_value is not None and include(rows, put_off.with_value):
            put_off.with_value = None
        if put_off.rows > _MOST_PUT_OFF or len(put_off.changes) > _MOST_CHANGES_PUT_OFF:
            self._current()

    def _make(self, put_off: _PutOff) -> None:
        """Paints the changes over the blocks that they reach, unless those are far more than they."""
        blocks, new = self._blocks, b"".join(rows for rows, _ in put_off.changes)
        start, end = bounds_of(new)
        first = bisect_left(blocks, start, key=_end_of_block)
        after = bisect_right(blocks, end, key=_start_of_block)
        if sum(map(len, blocks[first:after])) > _SPANS_FOR_A_ROW * put_off.rows:
            for rows, value in put_off.changes:
                self._change_each(rows, value)
            return
        old = list(chain.from_iterable(blocks[first:after]))
        values = [*map(_VALUE, old), *(value for _, value in put_off.changes)]
        colours = {value: colour for colour, value in enumerate(dict.fromkeys([_NO_VALUE, *values]))}
        counts = [1] * len(old) + [count_of(rows) for rows, _ in put_off.changes]
        rows = rows_of(chain.from_iterable(map(_RANGE, old))) + new
        starts, ends, shown = painted(rows, list(map(colours.__getitem__, values)), counts)
        spans = list(zip(starts, ends, map(cast(list[V], list(colours)).__getitem__, shown), strict=True))
        blocks[first:after] = [spans[at : at + _BLOCK_SPANS] for at in range(0, len(spans), _BLOCK_SPANS)]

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
