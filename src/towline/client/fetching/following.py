"""What differs when a directory follows a job from checkpoint to checkpoint.

It must end as if only the output had been written. So what a checkpoint had goes again if the job removes it, and
whatever could set a file of the user's aside waits for the output.
"""

import os
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.client.fetching.contents import Contents, fingerprint
from towline.client.fetching.plan import Plan, Planner
from towline.client.fetching.record import Descent, Record, Written, is_as
from towline.client.fetching.view import NO_INODE, Item, Items
from towline.protocol.base import JobId
from towline.store.in_place import is_in_place
from towline.store.times import mtime_of
from towline.store.tree import Directory, File, Symlink, parents_of
from towline.store.tree_patterns import Patterns


@dataclass
class Chain:
    """`run` writes the outputs of all its jobs with one of these, in their order."""

    is_copy: bool = False  # they go to the directory of `--output`, and not to the one that was submitted
    legs_follow: bool = False  # they may be delivering to this very directory
    unfinished: Collection[JobId] = ()  # for `fetch -f`: legs whose outputs count as checkpoints of their chains
    # For `fetch`, by leg: the tries that a later leg's rerun replaces, while that has no files of its own to fetch.
    discarded: Mapping[JobId, Sequence[str]] = field(default_factory=dict)
    had: dict[bytes, set[int]] = field(default_factory=dict)  # by directory. Unlike the receipts, it needs no disk
    is_replayed: Callable[[JobId], bool] = lambda _: True  # for a replay: whether an earlier job has had its own


def outdated(record: Record, descent: Descent, sent: Items, wanted: Items) -> Items:
    """What checkpoints of the job or its `earlier` ones have left here, and it no longer has. Parents come first."""
    items = {
        real: Item(written.entry, written.origin if written.origin >= 0 else NO_INODE)
        for real, written in record.written.items()
        if written.is_interim
        and not written.is_merged
        and descent.includes(written)
        and not descent.repeats(written.job)
    }
    for real, mode in record.modes.items():
        is_ours = mode.job == descent.job or mode.job.partition(" ")[0] in descent.earlier
        if is_ours and real in record.interim_directories:
            items.setdefault(real, Item(Directory(real), NO_INODE))
    gone = (real for real in sorted(items) if real not in wanted and real not in sent)
    return {real: items[real] for real in gone if os.path.realpath(above := os.path.dirname(real)) == above}


def begun_by_chain(chain: Chain, record: Record, descent: Descent, made: Iterable[bytes]) -> set[bytes]:
    """Of the paths that a job has `made`, those that no job of the run has written to the folder of `--output`.

    Whatever lies there is no part of the run's directory, so the job's lines must not follow it.
    """
    had = chain.had.get(record.directory, set())
    first = min(had, default=0)

    def is_the_runs(real: bytes) -> bool:
        if not (written := record.written.get(real)):
            return False
        id = descent.id_of_writer(written)
        return written.job == descent.job or id in had or (written.is_interim and id > first)

    return {real for real in made if not is_the_runs(real)}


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


def delivered(paths: Iterable[bytes], places: Mapping[bytes, Patterns]) -> set[bytes]:
    """Those at which a delivery puts its files. `places` has the patterns that are delivered to each directory."""
    return {
        real
        for real in (paths if places else ())
        for top, patterns in places.items()
        if real.startswith(top + b"/") and patterns.choose(real[len(top) + 1 :])
    }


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


async def recognise_delivered_links(
    planner: Planner, plan: Plan, contents: Contents, places: Mapping[bytes, Patterns]
) -> bool:
    """A link is delivered as its target. If that copy is unchanged, it is not the user's, and gives way to the link.

    Returns whether the record has changed.
    """
    has_changed = False
    for real in delivered((link.path for link in plan.links), places):
        file, status = _file_behind(real, planner.wanted), plan.found[real]
        if not (file and status and is_as(file, mtime_of(status), status, real)) or planner.known(real, status):
            continue
        if await contents.begins_with(real, copy := replace(file, path=real)):
            written = planner.record.written[real] = Written(copy, planner.job, mtime_of(status))
            written.fingerprint, written.ctime_ns = fingerprint(real, copy, is_fresh=True), status.st_ctime_ns
            written.deployment, has_changed = planner.descent.deployment, True
    return has_changed


def _file_behind(real: bytes, items: Items) -> File | None:
    seen = set()
    while real not in seen and (item := items.get(real)):
        if not isinstance(item.entry, Symlink):
            return item.entry if isinstance(item.entry, File) else None
        seen.add(real)
        real = os.path.normpath(os.path.join(os.path.dirname(real), item.entry.target))
    return None
