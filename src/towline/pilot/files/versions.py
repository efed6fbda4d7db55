"""Notices that a rank which writes no marker has gone on to the next restart set.

Such a rank may replace its file before the marker is even written, so no change after the marker shows it. But it has
then written that file more often than the marker's writer has written its own file of that kind, or if there is none,
once more than there have been sets. In a file that the ranks share, it has written its part once more than another.
If each set's files have new names, it has removed its file for the present set.
"""

import re
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

import msgspec

from towline.pilot.files.awaited_writes import AwaitedWrites
from towline.pilot.files.changes import Change, Removed, Renamed, Resized, Wrote
from towline.pilot.files.errors import readable
from towline.pilot.files.model import ROOT, Model
from towline.pilot.files.restart_sets import Rule, is_history, without_numbers
from towline.pilot.files.spans import Spans

_MOST_PLACES = 1024  # that are counted in one file
_SMALL_SHARE = 16  # a write that is so many times shorter than its file's longest may be that of a header
_MOST_AHEAD = 2  # sets. A file that is written more often, such as one that shows progress, is none of theirs


class Replaced(msgspec.Struct, array_like=True):
    path: bytes
    rank: int  # that last closed it
    versions: int  # that have been begun in this incarnation
    is_awaited: bool = False  # it was written at the start too, as awaited_writes.py has shown


class Overwritten(msgspec.Struct, array_like=True):
    path: bytes
    ranks: list[int]  # that have closed it, or have it open for writing
    at_start: int  # how often the file's first byte has been written
    further_in: dict[int, int]  # for each such count, how many other places at which writes began have it
    small: dict[int, int] = {}  # the same, for those of them at which only a little is written
    extent: int = 0  # rises whenever a new part of the file is written


class Numbered(msgspec.Struct, array_like=True):
    """The files of one rank whose paths differ only in their numbers."""

    role: bytes
    rank: int
    count: int
    latest: list[tuple[bytes, bool]]  # from the newest back, and whether each still exists

    def lost(self, number: int) -> bytes | None:
        """The path of the file that came as that number, if it is known to have gone."""
        back = self.count - number
        return self.latest[back][0] if 0 <= back < len(self.latest) and not self.latest[back][1] else None


@dataclass
class _Places:
    """Of one file. Bytes are counted, not writes, since those of neighbouring ranks may come joined."""

    counts: Spans[int] = field(default_factory=Spans)  # how often each byte has been written
    longest_bytes: dict[int, int] = field(default_factory=dict)  # of the writes that have begun at each offset
    furthest_uncounted: int = 0

    def count(self, start: int, end: int) -> None:
        if start in self.longest_bytes or len(self.longest_bytes) < _MOST_PLACES:
            self.longest_bytes[start] = max(self.longest_bytes.get(start, 0), end - start)
        counted = self.counts.within(start, end)
        if self.counts.is_many:
            self.furthest_uncounted = max(self.furthest_uncounted, end)
        else:
            self.counts.set(start, end, 1)
        for low, high, count in counted:
            self.counts.set(low, high, count + 1)

    def at(self, offset: int) -> int:
        span = self.counts.first_within(offset, offset + 1)
        return span[2] if span else 0

    @property
    def extent(self) -> int:
        return sum(end - start for start, end, _ in self.counts.within()) + self.furthest_uncounted


def _is_state(path: bytes, rank: int, rule: Rule) -> bool:
    """Whether the job or the file's name says that it is a rank's state."""
    return rule.may_belong(path) if rule.has_files else rank in map(int, re.findall(rb"\d+", path))


def _differ_in_one_number(path: bytes, other: bytes) -> bool:
    pairs = zip(re.findall(rb"\d+", path), re.findall(rb"\d+", other), strict=False)
    return sum(one != another for one, another in pairs) == 1


class Versions:
    """Counts how often this node's processes begin the file at each path."""

    def __init__(self, rule: Rule, model: Model) -> None:
        self._rule, self._model = rule, model
        self._begun: Counter[bytes] = Counter()
        self._ranks: dict[bytes, int] = {}
        self._under_way: set[bytes] = set()  # begun, and not yet closed
        self._replaced: set[bytes] = set()
        self._places: dict[int, _Places] = defaultdict(_Places)  # by file
        self._closers: dict[int, set[int]] = defaultdict(set)
        self._awaited = AwaitedWrites()
        self._numbered: Counter[tuple[bytes, int]] = Counter()  # files, by role and rank
        self._latest: dict[tuple[bytes, int], deque[bytes]] = defaultdict(lambda: deque(maxlen=_MOST_AHEAD + 1))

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
            self._places[change.id].count(change.start, change.end)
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

    def on_closed(self, file_id: int, rank: int) -> Awaitable[None] | None:
        """Returns what the rank should wait for. A shell closes a redirection's first descriptor while it is empty."""
        self._closers[file_id].add(rank)
        if self._model.inodes[file_id].size and (path := self._model.path(file_id)) in self._under_way:
            self._under_way.remove(path)
            self._ranks[path] = rank
            if (role := without_numbers(path)) != path and path not in list(self._latest[role, rank])[:1]:
                self._latest[role, rank].appendleft(path)
                self._numbered[role, rank] += 1
            if _is_state(path, rank, self._rule) and not self._rule.is_marker(path):
                return self._awaited.on_closed(rank, path)
        return None

    def on_whole_set(self, marking_ranks: Collection[int]) -> None:
        self._awaited.on_whole_set(self._begun, marking_ranks)

    def replaced(self) -> list[Replaced]:
        """The files that exist, and have taken the place of an earlier version."""
        self._replaced = {path for path in self._replaced if self._exists(path) and self._rule.may_belong(path)}
        closed = ((path, self._ranks[path]) for path in self._replaced if path in self._ranks)
        return [Replaced(path, rank, self._begun[path], self._awaited.is_awaited(rank, path)) for path, rank in closed]

    def numbered(self) -> list[Numbered]:
        return [
            Numbered(*key, self._numbered[key], [(path, self._exists(path)) for path in latest])
            for key, latest in self._latest.items()
            if self._rule.may_belong(latest[0])
        ]

    def overwritten(self, writers_of: Callable[[int], Iterable[int]]) -> list[Overwritten]:
        """`writers_of` gives the ranks that have a file open for writing."""
        files = []
        for file_id, places in self._places.items():
            inode = self._model.inodes.get(file_id)
            if inode and not inode.is_nameless and self._rule.may_belong(path := self._model.path(file_id)):
                further_in = {offset: places.at(offset) for offset in places.longest_bytes if offset}
                small_bytes = max(places.longest_bytes.values()) / _SMALL_SHARE
                small = Counter(count for at, count in further_in.items() if places.longest_bytes[at] < small_bytes)
                is_rewritten = max(further_in.values(), default=0) > 1
                ranks = list({*self._closers.get(file_id, ()), *(writers_of(file_id) if is_rewritten else ())})
                counts = dict(Counter(further_in.values()))
                files.append(Overwritten(path, ranks, places.at(0), counts, dict(small), places.extent))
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
        self._always_odd: dict[tuple[bytes, int], bool] = {}  # whether it has led or lacked its file at every look
        self.excused: set[bytes] = set()  # the files that have been let through at the last look, although they led
        self._extents: dict[bytes, tuple[int, int]] = {}  # at the last look, and at how many looks it had risen
        self._headers: dict[bytes, int] = {}  # the fewest small places that have led at any look

    def with_own_file(self, files: Iterable[Replaced], shares: Mapping[int, int]) -> str | None:
        files, sets, ahead = sorted(files, key=lambda file: file.versions), max(shares.values()), []
        in_step = (file for file in files if file.rank in shares and file.versions >= sets)
        of_writers = {without_numbers(file.path): file.versions for file in in_step}
        for file in (file for file in files if file.rank not in shares):
            due = max(of_writers.get(without_numbers(file.path), 0), (sets + 1) * file.is_awaited)
            if due:
                ahead += [file] * (due < file.versions <= sets + _MOST_AHEAD)
            elif self._has_gained_a_version(file, sets):
                ahead.append(file)
        for file in ahead:
            return f"rank {file.rank}, which writes no marker, had written {readable(file.path)} again for a later set"
        return None

    def _has_gained_a_version(self, file: Replaced, sets: int) -> bool:
        """One that always leads by one was written at the start too, unless its name marks it as a rank's state."""
        leads, had_led = file.versions == sets + 1, self._led_from_start.get(file.path)
        self._led_from_start[file.path] = leads and had_led is not False
        if leads and had_led:
            self.excused.add(file.path)
        return leads and (_is_state(file.path, file.rank, self._rule) or not had_led)

    def with_numbered_files(self, series: Iterable[Numbered], shares: Mapping[int, int]) -> str | None:
        series, sets, obstacle = list(series), max(shares.values()), None
        of_writers = {each.role: each for each in series if each.rank in shares}
        for each in (each for each in series if each.rank not in shares and each.count <= sets + _MOST_AHEAD):
            if own := of_writers.get(each.role):
                keeps_only_the_last = not own.lost(own.count) and (own.count == 1 or own.lost(own.count - 1))
                lost = each.lost(own.count) if keeps_only_the_last else None
            else:
                lost = each.lost(sets) if each.count == sets + 1 else None
            # What is so at every look comes of a file that was written at the start too, or of a scratch file.
            is_odd = bool(lost) or each.count > (own.count if own else sets)
            was_always = self._always_odd.get((each.role, each.rank))
            self._always_odd[each.role, each.rank] = is_odd and was_always is not False
            is_replaced = own and each.count > own.count and _differ_in_one_number(lost or b"", own.latest[0][0])
            if lost and (is_replaced or not was_always):
                obstacle = f"rank {each.rank}, which writes no marker, had removed {readable(lost)} for a later set"
            elif lost and not own and each.latest[0][1]:
                self.excused.add(each.latest[0][0])
        return obstacle

    def in_shared_file(self, files: Iterable[Overwritten], shares: Mapping[int, int]) -> str | None:
        sets, by_path, obstacle = max(shares.values()), defaultdict(list), None
        for file in files:
            by_path[file.path].append(file)
        for path, parts in by_path.items():
            ranks = {rank for part in parts for rank in part.ranks}
            if len(parts) == 1 and ranks <= shares.keys():
                continue
            further_in = sum((Counter(part.further_in) for part in parts), Counter[int]())
            small = sum(part.small.get(sets + 1, 0) for part in parts)
            leading = further_in[sets + 1] - min(small, self._headers.get(path, 0))
            level = further_in[sets] - sum(part.small.get(sets, 0) for part in parts)
            self._headers[path] = min(small, self._headers.get(path, small))
            # If every rank's part leads, all were written at the start too, and the first bytes are a header.
            is_first_level = further_in[sets + 1] < self._ranks and any(part.at_start == sets for part in parts)
            if not self._is_history(path, parts) and leading and (level or is_first_level):
                obstacle = (
                    f"a rank that writes no marker had written its part of {readable(path)} again for a later set"
                )
        return obstacle

    def _is_history(self, path: bytes, parts: Iterable[Overwritten]) -> bool:
        """It gains records, while its headers and indexes are written again at any pace."""
        extent = sum(part.extent for part in parts)
        before, growths = self._extents.get(path, (extent, 0))
        self._extents[path] = extent, growths + (extent > before)
        return is_history(extent > before, growths) and not self._rule.has_files
