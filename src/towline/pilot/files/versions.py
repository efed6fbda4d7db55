"""Notices that a rank which writes no marker has gone on to the next restart set.

Such a rank may replace its file before the marker is even written, so no change after the marker shows it. But it has
then written that file more often than the marker's writer has written its own file of that kind, or if there is none,
once more than there have been sets.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec

from towline.pilot.files.changes import Change, Removed, Renamed, Resized, Wrote
from towline.pilot.files.errors import readable
from towline.pilot.files.model import ROOT, Model
from towline.pilot.files.restart_sets import Rule, without_numbers


class Replaced(msgspec.Struct, array_like=True):
    path: bytes
    rank: int  # that last closed it
    versions: int  # that have been begun in this incarnation


class Versions:
    """Counts how often this node's processes begin the file at each path."""

    def __init__(self, rule: Rule, model: Model) -> None:
        self._rule, self._model = rule, model
        self._begun: Counter[bytes] = Counter()
        self._ranks: dict[bytes, int] = {}
        self._under_way: set[bytes] = set()  # begun, and not yet closed
        self._replaced: set[bytes] = set()

    def on_change(self, change: Change) -> None:
        """Call it before the change is applied to the model."""
        model = self._model
        if isinstance(change, Renamed):
            self._under_way.discard(model.path(change.parent, change.name))
            replaces = change.new_name in model.inodes[change.new_parent].children
            self._begin(model.path(change.new_parent, change.new_name), replaces=replaces)
        elif isinstance(change, Removed) and (path := model.path(change.parent, change.name)) in self._ranks:
            self._replaced.add(path)
        elif (isinstance(change, Wrote) and not change.start) or (isinstance(change, Resized) and not change.size):
            self._begin(model.path(change.id), replaces=bool(model.inodes[change.id].size))

    def _begin(self, path: bytes, *, replaces: bool) -> None:
        if path not in self._under_way:
            self._under_way.add(path)
            self._begun[path] += 1
            if replaces:
                self._replaced.add(path)

    def on_closed(self, file_id: int, rank: int) -> None:
        """A shell closes the first descriptor of a redirection while the file is still empty."""
        if self._model.inodes[file_id].size and (path := self._model.path(file_id)) in self._under_way:
            self._under_way.remove(path)
            self._ranks[path] = rank

    def replaced(self) -> list[Replaced]:
        """The files that exist, and have taken the place of an earlier version."""
        self._replaced = {path for path in self._replaced if self._exists(path) and self._rule.may_belong(path)}
        return [Replaced(path, self._ranks[path], self._begun[path]) for path in self._replaced if path in self._ranks]

    def _exists(self, path: bytes) -> bool:
        inode = self._model.inodes.get(ROOT)
        for name in path.split(b"/"):
            inode = inode and self._model.inodes.get(inode.children.get(name, 0))
        return inode is not None


def file_ahead(files: Iterable[Replaced], shares: Mapping[int, int]) -> str | None:
    """`files` are those of all nodes, and `shares` has the number of sets for each rank that writes markers."""
    files, sets = sorted(files, key=lambda file: file.versions), max(shares.values())
    of_writers = {without_numbers(file.path): file.versions for file in files if file.rank in shares}
    for file in (file for file in files if file.rank not in shares):
        writers_own = of_writers.get(without_numbers(file.path))
        # A file that is written far more often than the sets, such as one that shows progress, is none of theirs.
        if writers_own < file.versions <= sets + 2 if writers_own else file.versions == sets + 1:
            return f"rank {file.rank}, which writes no marker, had written {readable(file.path)} again for a later set"
    return None
