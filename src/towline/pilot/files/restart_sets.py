"""Says whether a program's own restart files are whole, from what the job declared. Nothing here is a guess.

A rank's *share* of a set ends when it has closed its markers. The set is whole while every rank that writes markers
has finished equally many shares, and none has gone on to harm its latest one. docs/restart-files.md has the rules.
"""

import fnmatch
import os
import re
import stat
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

import msgspec

from towline.pilot.files.changes import Change, Created, Linked, Renamed, Resized, Touched, Wrote
from towline.pilot.files.errors import readable
from towline.pilot.files.model import Model
from towline.protocol.jobs import JobSpec
from towline.store.tree import is_within


def without_numbers(path: bytes) -> bytes:
    """The same for the files that differ only in a rank's or a step's number. No path has a NUL."""
    return re.sub(rb"\d+", b"\0", path)


def is_history(has_just_grown: bool, earlier_growths: int) -> bool:
    """A restart file may grow once, as when a field is added. A history need not gain a record for each set."""
    return has_just_grown or earlier_growths > 1


class Rule:
    def __init__(self, spec: JobSpec, names_of: Callable[[bytes], Iterable[bytes]], level: int) -> None:
        """`names_of` gives the paths from the working directory that lead to a path in the model."""
        self._names_of = names_of
        self.markers_per_rank = spec.markers_per_rank or 1
        self.writers = spec.marker_ranks or (spec.ranks if spec.markers_per_rank else 1)
        self._marker, self._files = spec.restart_marker or "", spec.restart_files or "*"
        self._marker_name = os.path.basename(os.path.normpath(self._marker)) if level >= 2 else "*"
        self.has_files = bool(spec.restart_files)

    def names(self, path: bytes) -> bool:
        """Whether the job itself says that the file belongs to a restart set."""
        return self.may_belong(path) if self.has_files else self.is_marker(path)

    def is_marker(self, path: bytes) -> bool:
        """`*` may stand for directories too, but `done*` must not take in all that a folder `done-parts` holds."""
        return self._matches(path, self._marker, self._marker_name)

    def may_belong(self, path: bytes) -> bool:
        return self._matches(path, self._files) or self.is_marker(path)

    def is_whole(self, shares: Mapping[int, int]) -> bool:
        """`shares`: how many each rank has finished."""
        return len(shares) == self.writers and len(set(shares.values())) == 1

    def _matches(self, path: bytes, pattern: str, last_part: str = "*") -> bool:
        return any(
            fnmatch.fnmatchcase(name, os.fsencode(os.path.normpath(pattern)))
            and fnmatch.fnmatchcase(os.path.basename(name), os.fsencode(last_part))
            for name in self._names_of(path)
        )


class Harm(msgspec.Struct, array_like=True):
    """A change to a file of a rank's share, which has that number."""

    path: bytes
    rank: int
    share: int


@dataclass
class _OpenFile:
    """One that stays open from set to set."""

    size_bytes: int  # at its writer's last marker
    overwritten_bytes: int = 0  # of those, since
    growths: int = 0


class Shares:
    """What the ranks of one node have done in this incarnation, also to the shares of other nodes' ranks."""

    def __init__(self, rule: Rule, model: Model, fail: Callable[[str], None]) -> None:
        self._rule, self._model, self._fail = rule, model, fail
        self.finished: Counter[int] = Counter()  # by rank
        self.changed: set[int] = set()  # since they were last closed
        self._markers: Counter[int] = Counter()  # of each rank's unfinished share
        self._under_way: dict[int, set[int]] = defaultdict(set)  # the files of that share
        self._latest: dict[int, set[int]] = {}  # and of its last finished one
        self._sealed: Counter[int] = Counter()  # shares, by rank of any node
        self._sealers: dict[int, set[int]] = {}  # by file: the ranks whose last share has it
        self._sealed_bytes: dict[int, int] = {}
        self._harmed: dict[int, bytes] = {}
        self._empty_markers: set[int] = set()
        self._open_files: dict[int, _OpenFile] = {}

    def on_change(self, change: Change) -> None:
        """Call it before the change is applied to the model."""
        if isinstance(change, Renamed) and (
            replaced := self._model.inodes[change.new_parent].children.get(change.new_name)
        ):
            self._harm(replaced)
        if isinstance(change, Renamed) and stat.S_ISDIR(self._model.inodes[change.id].mode):
            folder = self._model.path(change.id)
            for file_id in self._sealed_bytes.keys() & self._model.inodes.keys():
                if is_within(self._model.path(file_id), folder):
                    self._harm(file_id)
        if isinstance(change, Wrote) and change.id in self._empty_markers:
            self._fail(
                f"the restart marker {readable(self._model.path(change.id))} was closed while empty and then written"
                " to, as MPI-IO does, so closing it does not show that a set is whole. Name a file that comes later."
            )
        if isinstance(change, Resized):
            self._empty_markers.discard(change.id)
        if (file := self._open_files.get(change.id)) and isinstance(change, Wrote | Resized):
            start, end = (change.start, change.end) if isinstance(change, Wrote) else (change.size, file.size_bytes)
            file.overwritten_bytes += max(0, min(end, file.size_bytes) - start)
        appended = isinstance(change, Wrote) and change.start >= self._sealed_bytes.get(change.id, 0)
        if not (appended or isinstance(change, Created | Linked | Touched)):
            self._harm(change.id)
        if isinstance(change, Wrote | Resized | Renamed) or (isinstance(change, Created) and stat.S_ISREG(change.mode)):
            self.changed.add(change.id)

    def _harm(self, file_id: int) -> None:
        if file_id in self._sealed_bytes and file_id not in self._harmed:
            self._harmed[file_id] = self._model.path(file_id)

    def on_closed(self, file_id: int, rank: int) -> bool:
        """For a changed file that no process here has open for writing any more. True if it ends the rank's share."""
        self.changed.remove(file_id)
        self._under_way[rank].add(file_id)
        if not self._rule.is_marker(self._model.path(file_id)):
            return False
        if not self._model.inodes[file_id].size:
            self._empty_markers.add(file_id)
        self._markers[rank] += 1
        if self._markers[rank] < self._rule.markers_per_rank:
            return False
        del self._markers[rank]
        self.finished[rank] += 1
        return True

    def take_share(self, rank: int, still_open: Collection[int]) -> dict[int, int]:
        """The sizes of the files of the share that the rank has just finished, by id."""
        inodes = self._model.inodes
        open_files = self.changed.intersection(still_open) & inodes.keys()
        share = self._under_way.pop(rank) | {file_id for file_id in open_files if not self._is_history(file_id)}
        files = (file_id for file_id in share if file_id in inodes)
        return {file_id: inodes[file_id].size for file_id in files if self._rule.may_belong(self._model.path(file_id))}

    def _is_history(self, file_id: int) -> bool:
        """An open file that grows and keeps most of its bytes is no restart file, although its header may change."""
        size_bytes = self._model.inodes[file_id].size
        before = self._open_files.get(file_id, _OpenFile(size_bytes))
        has_grown = size_bytes > before.size_bytes > 0
        self._open_files[file_id] = _OpenFile(size_bytes, growths=before.growths + has_grown)
        keeps_most = 2 * before.overwritten_bytes <= before.size_bytes
        return is_history(has_grown, before.growths) and keeps_most and not self._rule.has_files

    def seal(self, rank: int, sizes: Mapping[int, int]) -> None:
        """For a rank of any node. From now on, a change here to those bytes harms the share."""
        for file_id in self._latest.get(rank, set()):
            self._sealers[file_id].remove(rank)
            if not self._sealers[file_id]:
                del self._sealers[file_id], self._sealed_bytes[file_id]
                self._harmed.pop(file_id, None)
        self._latest[rank] = set(sizes)
        self._sealed[rank] += 1
        self._sealed_bytes |= sizes
        for file_id in sizes:
            self._sealers.setdefault(file_id, set()).add(rank)
            self._harmed.pop(file_id, None)

    def forget(self, file_id: int) -> None:
        self._open_files.pop(file_id, None)
        for files in (self.changed, self._empty_markers, *self._under_way.values()):
            files.discard(file_id)

    @property
    def harms(self) -> list[Harm]:
        harmed = self._harmed.items()
        return [Harm(path, rank, self._sealed[rank]) for file_id, path in harmed for rank in self._sealers[file_id]]

    def obstacle(self) -> str | None:
        """Why this node's ranks are in the middle of a set just now."""
        for rank in self._markers:
            return f"rank {rank} had written only some of its {self._rule.markers_per_rank} markers"
        for path in (self._model.path(file_id) for file_id in self.changed if file_id in self._model.inodes):
            if self._rule.is_marker(path):
                return f"the marker {readable(path)} was not yet closed"
        return None
