"""What differs when a directory follows a job from checkpoint to checkpoint.

It must end as if only the output had been written. So what a checkpoint had goes again if the job removes it, and
whatever could set a file of the user's aside waits for the output.
"""

import enum
import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from towline.client.fetching.contents import Contents, fingerprint
from towline.client.fetching.plan import Plan, Planner
from towline.client.fetching.record import Record
from towline.client.fetching.view import NO_INODE, Item, Items
from towline.store.in_place import is_in_place
from towline.store.tree import Directory, File, parents_of
from towline.store.tree_patterns import Patterns


class Stage(enum.Enum):
    """Of a chain of legs, for the output of one of them."""

    LAST_LEG = enum.auto()
    LEGS_FOLLOW = enum.auto()  # they may be delivering to this very directory, and reading what was delivered there
    CLEARING_UP = enum.auto()  # they have ended, so the files that were spared for their sake are removed


@dataclass
class Chain:
    """`run` writes the outputs of all its legs with one of these, in their order."""

    stage: Stage = Stage.LAST_LEG
    spared: set[bytes] = field(default_factory=set)  # what a leg has removed, and no later one has made again

    def note_leg(self, sent: Items, wanted: Items, spared: set[bytes]) -> None:
        self.spared -= {
            real for real in self.spared & wanted.keys() if real not in sent or not wanted[real].is_same(sent[real])
        }
        self.spared |= _with_parents(spared) & (sent.keys() - wanted.keys())

    def to_clear_up(self, sent: Items, wanted: Items) -> tuple[Items, Items]:
        """Narrows a leg's change to the removals that are still due."""
        going = self.spared & (sent.keys() - wanted.keys())
        sent = {real: sent[real] for real in sorted(_with_parents(going) & sent.keys())}
        return sent, {real: item for real, item in sent.items() if real not in going}


def _with_parents(paths: set[bytes]) -> set[bytes]:
    return paths.union(*map(parents_of, paths))


def outdated(record: Record, job: str, sent: Items, wanted: Items) -> Items:
    """What earlier checkpoints of the job have left here, and it no longer has. Parents come first."""
    items = {
        real: Item(written.entry, written.origin if written.origin >= 0 else NO_INODE)
        for real, written in record.written.items()
        if written.job == job and written.is_interim and not written.is_merged
    }
    for real, mode in record.modes.items():
        if mode.job == job and real in record.interim_directories:
            items.setdefault(real, Item(Directory(real), NO_INODE))
    gone = (real for real in sorted(items) if real not in wanted and real not in sent)
    return {real: items[real] for real in gone if os.path.realpath(above := os.path.dirname(real)) == above}


def changed_by_others(planner: Planner, plan: Plan) -> set[bytes]:
    return {
        real
        for real, item in planner.wanted.items()
        if (status := plan.found[real])
        and not (planner.is_directory(real) if isinstance(item.entry, Directory) else planner.known(real, status))
    }


def contested(planner: Planner, plan: Plan) -> set[bytes]:
    """The paths that others have changed too, and all names of the inputs that have hard links."""
    paths = changed_by_others(planner, plan)
    inputs = [(item.inode, plan.found[real]) for real, item in planner.sent.items() if isinstance(item.entry, File)]
    linked = {inode for inode, status in inputs if inode >= 0 and status and status.st_nlink > 1}
    linked.update(planner.wanted[real].inode for real in paths if planner.wanted[real].inode != NO_INODE)
    return paths | {real for items in (planner.sent, planner.wanted) for real in items if items[real].inode in linked}


def delivered(paths: Iterable[bytes], root: bytes, patterns: Patterns) -> set[bytes]:
    return {real for real in paths if patterns and patterns.choose(real[len(root) + 1 :])}


def without(items: Items, is_left_out: Callable[[bytes], bool]) -> Items:
    return {real: item for real, item in items.items() if not any(map(is_left_out, (real, *parents_of(real))))}


async def recognise_dropped(planner: Planner, plan: Plan, contents: Contents) -> bool:
    """A file that the stores have dropped since it was fetched has new extents, and is not to be sent again for that.

    Returns whether the record has changed, so that the plan must be made again.
    """
    has_changed = False
    for real in (name for step in plan.files for name in step.names if name in planner.wanted):
        file, written = planner.wanted[real].entry, planner.record.written.get(real)
        old = written.entry if written and planner.known(real, plan.found[real]) is written.entry else None
        if not (written and isinstance(file, File) and isinstance(old, File)) or old == file:
            continue
        looks_alike = (old.size_bytes, old.mtime_ns, old.mode) == (file.size_bytes, file.mtime_ns, file.mode)
        if looks_alike and all(is_in_place(e.chunk) for e in file.extents) and await contents.begins_with(real, file):
            written.entry, written.fingerprint, has_changed = file, fingerprint(real, file, is_fresh=True), True
    return has_changed
