"""Notices that a rank which writes no marker has gone on to the next restart set.

Such a rank may replace its file before the marker is even written, so no change after the marker shows it. But it has
then written that file more often than the marker's writer has written its own file of that kind, or if there is none,
once more than there have been sets. In a file that the ranks share, it has written its part once more than another.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

import msgspec

from towline.pilot.files.changes import Change, Removed, Renamed, Resized, Wrote
from towline.pilot.files.errors import readable
from towline.pilot.files.model import ROOT, Model
from towline.pilot.files.restart_sets import Rule, without_numbers

_MOST_PLACES = 1024  # that are counted in one file


class Replaced(msgspec.Struct, array_like=True):
    path: bytes
    rank: int  # that last closed it
    versions: int  # that have been begun in this incarnation


class Overwritten(msgspec.Struct, array_like=True):
    path: bytes
    ranks: list[int]  # that have closed it
    at_start: int  # how often a write has begun at the file's first byte
    further_in: dict[int, int]  # for each such count, how many other places have it


class Versions:
    """Counts how often this node's processes begin the file at each path."""

    def __init__(self, rule: Rule, model: Model) -> None:
        self._rule, self._model = rule, model
        self._begun: Counter[bytes] = Counter()
        self._ranks: dict[bytes, int] = {}
        self._under_way: set[bytes] = set()  # begun, and not yet closed
        self._replaced: set[bytes] = set()
        self._places: dict[int, Counter[int]] = defaultdict(Counter)  # by file: how many writes began at each offset
        self._closers: dict[int, set[int]] = defaultdict(set)

    def on_change(self, change: Change) -> None:
        """Call it before the change is applied to the model."""
        model = self._model
        self._count_place(change)
        if isinstance(change, Renamed):
            self._under_way.discard(model.path(change.parent, change.name))
            replaces = change.new_name in model.inodes[change.new_parent].children
            self._begin(model.path(change.new_parent, change.new_name), replaces=replaces)
        elif isinstance(change, Removed) and (path := model.path(change.parent, change.name)) in self._ranks:
            self._replaced.add(path)
        elif (isinstance(change, Wrote) and not change.start) or (isinstance(change, Resized) and not change.size):
            self._begin(model.path(change.id), replaces=bool(model.inodes[change.id].size))

    def _count_place(self, change: Change) -> None:
        if isinstance(change, Wrote):
            places = self._places[change.id]
            if change.start in places or len(places) < _MOST_PLACES:
                places[change.start] += 1
        elif isinstance(change, Resized) and not change.size:
            self._places.pop(change.id, None)

    def forget(self, file_id: int) -> None:
        self._places.pop(file_id, None)
        self._closers.pop(file_id, None)

    def _begin(self, path: bytes, *, replaces: bool) -> None:
        if path not in self._under_way:
            self._under_way.add(path)
            self._begun[path] += 1
            if replaces:
                self._replaced.add(path)

    def on_closed(self, file_id: int, rank: int) -> None:
        """A shell closes the first descriptor of a redirection while the file is still empty."""
        self._closers[file_id].add(rank)
        if self._model.inodes[file_id].size and (path := self._model.path(file_id)) in self._under_way:
            self._under_way.remove(path)
            self._ranks[path] = rank

    def replaced(self) -> list[Replaced]:
        """The files that exist, and have taken the place of an earlier version."""
        self._replaced = {path for path in self._replaced if self._exists(path) and self._rule.may_belong(path)}
        return [Replaced(path, self._ranks[path], self._begun[path]) for path in self._replaced if path in self._ranks]

    def overwritten(self) -> list[Overwritten]:
        files = []
        for file_id, places in self._places.items():
            inode = self._model.inodes.get(file_id)
            if inode and not inode.is_nameless and self._rule.may_belong(path := self._model.path(file_id)):
                counts = Counter(count for offset, count in places.items() if offset)
                files.append(Overwritten(path, list(self._closers.get(file_id, ())), places[0], dict(counts)))
        return files

    def _exists(self, path: bytes) -> bool:
        inode = self._model.inodes.get(ROOT)
        for name in path.split(b"/"):
            inode = inode and self._model.inodes.get(inode.children.get(name, 0))
        return inode is not None


class RanksAhead:
    """Judges the files of all nodes. `shares` has the number of sets for each rank that writes markers."""

    def __init__(self, rule: Rule, ranks: int) -> None:
        self._rule, self._ranks = rule, ranks
        self._led_from_start: dict[bytes, bool] = {}  # whether the file has been one version ahead at every look

    def with_own_file(self, files: Iterable[Replaced], shares: Mapping[int, int]) -> str | None:
        files, sets, ahead = sorted(files, key=lambda file: file.versions), max(shares.values()), []
        of_writers = {without_numbers(file.path): file.versions for file in files if file.rank in shares}
        for file in (file for file in files if file.rank not in shares):
            writers_own = of_writers.get(without_numbers(file.path))
            # A file that is written far more often than the sets, such as one that shows progress, is none of theirs.
            if writers_own < file.versions <= sets + 2 if writers_own else self._has_gained_a_version(file, sets):
                ahead.append(file)
        for file in ahead:
            return f"rank {file.rank}, which writes no marker, had written {readable(file.path)} again for a later set"
        return None

    def _has_gained_a_version(self, file: Replaced, sets: int) -> bool:
        """One that always leads by one was written at the start too, unless its name marks it as a rank's state."""
        leads, had_led = file.versions == sets + 1, self._led_from_start.get(file.path)
        self._led_from_start[file.path] = leads and had_led is not False
        is_state = self._rule.has_files or file.rank in map(int, re.findall(rb"\d+", file.path))
        return leads and (is_state or not had_led)

    def in_shared_file(self, files: Iterable[Overwritten], shares: Mapping[int, int]) -> str | None:
        sets, by_path = max(shares.values()), defaultdict(list)
        for file in files:
            by_path[file.path].append(file)
        for path, parts in by_path.items():
            ranks = {rank for part in parts for rank in part.ranks}
            further_in = sum((Counter(part.further_in) for part in parts), Counter[int]())
            # If every rank's part leads, all were written at the start too, and the first bytes are a header.
            is_first_level = further_in[sets + 1] < self._ranks and any(part.at_start == sets for part in parts)
            is_shared = len(parts) > 1 or not ranks <= shares.keys()
            if is_shared and further_in[sets + 1] and (further_in[sets] or is_first_level):
                return f"a rank that writes no marker had written its part of {readable(path)} again for a later set"
        return None
