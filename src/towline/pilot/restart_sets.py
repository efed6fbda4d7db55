"""Learns from a program's earlier writes which files make a restart set, so that a rest in the middle of one is known.

A series is one file that is written again and again, or files whose names differ in a step number. Two series that
take turns belong to one set, which begins with the series that began first, or that the other follows closely.
"""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

SHORTEST_REST_S = 0.05  # changes that are closer than this are one write
LONGEST_REST_S = 30.0  # that a program is expected to take within a set, unless it has been seen to take longer
_LONGEST_TURN_S = 300.0  # files that take turns more slowly are alternate sets
_CLOSELY, _AT_ONCE = 2, 20  # how much shorter one gap must be than the other to suggest their order, and to settle it
_PIECE_SHARE, _LEAST_PIECE_BYTES, _SURE_PIECE_BYTES = 0.05, 16, 4096
_PERHAPS_A_RANK = 3
_USUAL_AFTER = 8  # with so many writes under names that never recur, a new name is no news
_MAX_FILES, _MAX_SERIES = 50_000, 200
_NUMBER = re.compile(r"[0-9]+")


@dataclass
class _Written:
    pattern: str
    numbers: list[int]
    writes_s: list[float] = field(default_factory=list)  # when the first began, and the latest three
    writes: int = 0
    changed_s: float = -math.inf
    size_bytes: int = 0
    full_bytes: int = 0  # before it last shrank
    in_pieces: bool = False


class Series(NamedTuple):
    writes: int
    at_s: tuple[float, ...]  # as `writes_s`


def _abridged(writes_s: Sequence[float]) -> list[float]:
    return [*writes_s[:1], *writes_s[1:][-3:]]


def _lacks_a_piece(size_bytes: int, full_bytes: int) -> bool:
    """Numbers that are written as text make a whole file's size vary a little."""
    return full_bytes - size_bytes > min(max(full_bytes * _PIECE_SHARE, _LEAST_PIECE_BYTES), _SURE_PIECE_BYTES)


def _has_fallen_behind(later: Series, leader: Series) -> bool:
    """Whether it is one write short of a series that it used to be written with."""
    if leader.writes != later.writes + 1 or leader.at_s[-1] - later.at_s[-1] < SHORTEST_REST_S:
        return False
    pairs = [(leader.at_s[0], later.at_s[0]), *zip(leader.at_s[-2:0:-1], later.at_s[:0:-1], strict=False)]
    return any(abs(one_s - other_s) < SHORTEST_REST_S for one_s, other_s in pairs)


def _has_its_turn(later: Sequence[float], leader: Sequence[float]) -> bool:
    """Whether `later` came once after each write of `leader`, and has not yet come after the last."""
    if not leader[-2] - SHORTEST_REST_S < later[-1] < leader[-1]:
        return False
    if len(later) > 1 and later[-2] >= leader[-2]:
        return False
    if len(leader) > 2 and (len(later) < 2 or later[-2] < leader[-3]):
        return False
    lag_s, lead_s = later[-1] - leader[-2], leader[-1] - later[-1]
    # Two series that began together have no order by that, and `_has_fallen_behind` counts their writes instead.
    began_later = later[0] - leader[0] >= SHORTEST_REST_S and lag_s <= _LONGEST_TURN_S
    return lag_s * _CLOSELY < lead_s or (began_later and lead_s > max(lag_s / _AT_ONCE, SHORTEST_REST_S))


def _is_owed(later: Series, leader: Series, now_s: float) -> bool:
    at_s = leader.at_s
    if len(at_s) < 2 or now_s - at_s[-1] > max(2 * (at_s[-1] - at_s[-2]), LONGEST_REST_S):
        return False
    return _has_fallen_behind(later, leader) or _has_its_turn(later.at_s, at_s)


class RestartSets:
    def __init__(self) -> None:
        self._files: dict[str, _Written] = {}  # in the order of their first writes
        self._series: dict[Series, str] | None = None  # the latest first, each with one of its paths

    def note(self, path: str, size_bytes: int, now_s: float, *, replaced: bool = False) -> None:
        if path not in self._files:
            self._files[path] = _Written(_NUMBER.sub("0", path), list(map(int, _NUMBER.findall(path))))
            if len(self._files) > _MAX_FILES:
                del self._files[next(iter(self._files))]
        file = self._files[path]
        rested = now_s - file.changed_s >= SHORTEST_REST_S
        filled = not file.size_bytes and size_bytes > 0
        grown = not replaced and file.size_bytes > 0 and _lacks_a_piece(file.size_bytes, size_bytes)
        continued = file.writes > 0 and (filled or grown)
        if replaced or (rested and not continued):
            file.writes_s = _abridged([*file.writes_s, now_s])
            file.writes += 1
            self._series = None
        if size_bytes < file.size_bytes:
            file.full_bytes = file.size_bytes
        file.in_pieces |= rested and grown
        file.changed_s, file.size_bytes = now_s, size_bytes

    def forget(self, path: str) -> None:
        """For a log, and for a name that was only a step on the way to another."""
        if self._files.pop(path, None):
            self._series = None

    def doubt(self, now_s: float) -> str | None:
        """A file whose set may not be whole."""
        if self._series is None:
            self._series = dict(sorted(self._group(), key=lambda item: -item[0].at_s[-1]))
        series = dict(itertools.islice(self._series.items(), _MAX_SERIES))
        return next(itertools.chain(self._short(now_s), self._untried(series, now_s), self._owed(series, now_s)), None)

    def _short(self, now_s: float) -> Iterable[str]:
        for path, file in self._files.items():
            recent = now_s - file.changed_s < LONGEST_REST_S
            if file.in_pieces and recent and _lacks_a_piece(file.size_bytes, file.full_bytes):
                yield path

    def _untried(self, series: dict[Series, str], now_s: float) -> Iterable[str]:
        """What follows a first write is unknown, until the program writes something for a second time."""
        firsts = {each.at_s[0]: path for each, path in series.items() if each.writes == 1}
        known_s = max([now_s - LONGEST_REST_S, *(each.at_s[-1] for each in series if each.writes > 1)])
        if len(_distinct(firsts)) <= _USUAL_AFTER:
            yield from (path for at_s, path in firsts.items() if at_s >= known_s)

    def _owed(self, series: dict[Series, str], now_s: float) -> Iterable[str]:
        return (path for later, path in series.items() if any(_is_owed(later, leader, now_s) for leader in series))

    def _group(self) -> Iterable[tuple[Series, str]]:
        families: dict[str, list[tuple[str, _Written]]] = defaultdict(list)
        for path, file in self._files.items():
            families[file.pattern].append((path, file))
        for family in families.values():
            ranked = list(map(_names_ranks, zip(*(file.numbers for _, file in family), strict=True)))
            if len(family) > 1 and family[0][1].writes_s[-1] > family[1][1].writes_s[0] + SHORTEST_REST_S:
                ranked = [True] * len(ranked)  # the names are used again, so none of the numbers is a step
            members: dict[object, tuple[str, list[_Written]]] = {}
            for path, file in family:
                key = tuple(itertools.compress(file.numbers, ranked))
                members.setdefault(key, (path, []))[1].append(file)
            for path, files in members.values():
                writes_s = _distinct(at_s for file in files for at_s in file.writes_s)
                unlisted = sum(file.writes - len(file.writes_s) for file in files)
                yield Series(len(writes_s) + unlisted, tuple(_abridged(writes_s))), path


def _names_ranks(numbers: Sequence[int]) -> bool:
    """Step numbers only go up."""
    return max(numbers) <= _PERHAPS_A_RANK or any(later < earlier for earlier, later in itertools.pairwise(numbers))


def _distinct(instants_s: Iterable[float]) -> list[float]:
    kept_s = [-math.inf]
    for at_s in sorted(instants_s):
        if at_s - kept_s[-1] >= SHORTEST_REST_S:
            kept_s.append(at_s)
    return kept_s[1:]
