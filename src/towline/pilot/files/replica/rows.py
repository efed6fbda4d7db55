"""Many ranges of a file at once, as when a rank writes the rows of its tile. Each costs well under a microsecond."""

from array import array
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import numpy.typing as npt

Rows = bytes  # a start and an end of 8 bytes each for every range. None is empty, and they may come in any order
_Numbers = npt.NDArray[np.int64]
_NARROW = 16  # a range that covers no more of the others' edges is painted with them in one call


def rows_of(edges: Iterable[int]) -> Rows:
    """From starts and ends in turn."""
    return array("q", edges).tobytes()


def count_of(rows: Rows) -> int:
    return len(rows) // 16


def each_of(rows: Rows) -> Iterator[tuple[int, int]]:
    edges = memoryview(rows).cast("q")
    return zip(edges[::2], edges[1::2], strict=True)


def _table(rows: Rows) -> _Numbers:
    return np.frombuffer(rows, np.int64).reshape(-1, 2)


def bounds_of(rows: Rows) -> tuple[int, int]:
    edges = np.frombuffer(rows, np.int64)
    return int(edges.min()), int(edges.max())


def bytes_in(rows: Rows) -> int:
    """What overlaps counts twice."""
    return int(np.diff(_table(rows)).sum())


def include(rows: Rows, offset: int) -> bool:
    if count_of(rows) == 1:
        return any(start <= offset < end for start, end in each_of(rows))
    table = _table(rows)
    return bool(((table[:, 0] <= offset) & (offset < table[:, 1])).any())


class RowIndex:
    def __init__(self, rows: Rows) -> None:
        table = _table(rows)
        order = table[:, 0].argsort(kind="stable")
        self._starts = table[order, 0]
        self._reach = np.maximum.accumulate(np.concatenate(([0], table[order, 1])))  # of the first so many

    def overlaps(self, rows: Rows) -> bool:
        table = _table(rows)
        return bool((self._reach[self._starts.searchsorted(table[:, 1])] > table[:, 0]).any())


def painted(rows: Rows, colours: Sequence[int], counts: Sequence[int]) -> tuple[list[int], list[int], list[int]]:
    """Paints each colour in turn on so many of the rows. Gives the starts, ends and colours of what then shows.

    Colour 0 erases. Neighbours of one colour are joined.
    """
    edges, places = np.unique(np.frombuffer(rows, np.int64), return_inverse=True)
    first, widths = places[::2], places[1::2] - places[::2]
    last_row = np.zeros(len(edges), np.int64)  # after each edge, counting from 1
    narrow = np.flatnonzero(widths <= _NARROW)
    spread = narrow.repeat(widths[narrow])
    steps = np.arange(len(spread)) - (widths[narrow].cumsum() - widths[narrow]).repeat(widths[narrow])
    np.maximum.at(last_row, first[spread] + steps, spread + 1)
    for row in np.flatnonzero(widths > _NARROW).tolist():
        covered = last_row[first[row] : first[row] + widths[row]]
        np.maximum(covered, row + 1, out=covered)
    shown = np.concatenate(([0], np.repeat(colours, counts)))[last_row]
    changes = np.flatnonzero(np.diff(shown, prepend=0))
    edges, shown = edges[changes], shown[changes]
    kept = np.flatnonzero(shown)
    return edges[kept].tolist(), edges[kept + 1].tolist(), shown[kept].tolist()
