"""Carries out a plan once its drafts are filled. Each path is checked again, since the user may have changed it."""

import contextlib
import enum
import errno
import filecmp
import functools
import itertools
import os
import shutil
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from towline.client.fetching.appending import Appends, append, pieces_in
from towline.client.fetching.contents import fingerprint
from towline.client.fetching.folders import WHILE_FILLED, Folders
from towline.client.fetching.order import LAST_NS, Order
from towline.client.fetching.plan import FileStep, Plan, Planner, Way, changed_ranges
from towline.client.fetching.record import changing_files_in, is_as
from towline.client.fetching.transfer import (
    changed_meanwhile,
    copy_range,
    naming,
    opened,
    opened_to_write,
    status_of,
)
from towline.host.removal import remove_tree
from towline.protocol.base import Refusal
from towline.store.times import both_times, mtime_of
from towline.store.tree import MAX_NAME_BYTES, Directory, File, Symlink, parents_of
from towline.store.tree_out import write_all

_BLOCK_BYTES = 4 << 20


class Stage(enum.IntEnum):
    """The order of changes that have the same time. Without an `Order`, all have."""

    NAMELESS = enum.auto()
    EARLY_REMOVAL = enum.auto()
    DIRECTORY = enum.auto()
    LINK = enum.auto()
    FILE = enum.auto()
    FURTHER_NAME = enum.auto()
    REMOVAL = enum.auto()  # after the new name of a file that was renamed


class Change(NamedTuple):
    at_ns: int
    stage: Stage
    commit: "Commit"
    subject: FileStep | Callable[[], None]


def run_together(commits: Sequence["Commit"]) -> None:
    """Carries out the plans for all of a job's places, as one list of changes."""
    changes = sorted((change for commit in commits for change in commit.changes()), key=lambda change: change[:2])
    for (commit, _), run in itertools.groupby(changes, lambda change: (change.commit, change.commit.run_of(change))):
        subjects = [change.subject for change in run]
        commit.put_files([each for each in subjects if isinstance(each, FileStep)])
        for apply in (each for each in subjects if not isinstance(each, FileStep)):
            apply()
    for commit in commits:
        commit.folders.finish()


class Commit:
    def __init__(self, planner: Planner, plan: Plan, order: Order | None = None) -> None:
        self._planner, self._plan, self._record, self._order = planner, plan, planner.record, order
        self.folders = Folders(planner, plan)
        # By draft: a temporary hard link to a file that is changed in place, whose old name may be removed first.
        self._carried: dict[bytes, bytes] = {}
        self._changed: set[tuple[int, int]] = set()  # inodes that were changed in place, and so look edited
        self._ready: dict[bytes, tuple[bytes, str]] = {}  # by draft: the inode and its hash, if it came with its folder
        self._steps: dict[bytes, FileStep] = {}  # by name: the step that gives its inode the first of its names
        self._noted: set[bytes] = set()  # the names of files that have come
        self.set_aside: list[Path] = []

    @property
    def draft_directories(self) -> set[bytes]:
        links = [link.path for link in self._plan.links]
        links += (each.path for each in self._plan.directories if self._order and not self._plan.found[each.path])
        files = (path for step in self._plan.files for path in (step.draft, *step.names))
        return {os.path.dirname(path) for path in (*links, *files)}

    def prepare(self) -> None:
        """Makes the directories that nothing is in the way of, so that drafts can lie beside their files.

        With an order they wait for their turns, and the drafts lie in the nearest folder that exists.
        """
        found, ready = self._plan.found, set()
        self.folders.open()
        for directory in () if self._order else self._plan.directories:
            real, status = directory.path, found[directory.path]
            if os.path.dirname(real) in found and os.path.dirname(real) not in ready:
                continue
            with naming(real):
                if status is None or stat.S_ISDIR(status.st_mode):
                    self._make_directory(real)
                    ready.add(real)
        for step in self._plan.files:
            if (parent := os.path.dirname(step.names[0])) in ready:
                step.draft = parent + b"/" + os.path.basename(step.draft)
            if step.way is Way.IN_PLACE and step.old and step.old.path not in step.names:
                self._carry(step, step.old)

    def _carry(self, step: FileStep, old: File) -> None:
        name = self._planner.draft_in(os.path.dirname(step.draft), step.draft)
        try:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(name)
            os.link(old.path, name, follow_symlinks=False)
            self._carried[step.draft] = name
        except OSError:  # another file system, or one without hard links
            step.way, step.needed, step.origin = Way.NEW, step.file.extents, -1

    def remove_drafts(self, directories: set[bytes], *, keep_own: bool) -> None:
        own = {step.draft for step in self._plan.files} | set(self._carried.values()) if keep_own else set()
        for directory in directories:
            with contextlib.suppress(OSError):
                for real in self._planner.drafts_in(directory):
                    if real not in own and real not in self._planner.wanted:
                        _remove_draft(real)

    def changes(self) -> list[Change]:
        """Call it once, just before they are made."""
        plan, order, changes = self._plan, self._order or Order(), list[Change]()

        def add(at_ns: int, stage: Stage, real: bytes, action: Callable[[], None]) -> None:
            changes.append(Change(at_ns, stage, self, functools.partial(_naming, real, action)))

        for real in plan.removals:
            stage = Stage.REMOVAL if self._order else Stage.EARLY_REMOVAL
            add(order.goes_ns.get(real, 0), stage, real, functools.partial(self._remove, real))
        for real in (each.path for each in plan.directories):
            add(order.comes_ns.get(real, 0), Stage.DIRECTORY, real, functools.partial(self._put_directory, real))
        for link in plan.links:
            add(order.comes_ns.get(link.path, 0), Stage.LINK, link.path, functools.partial(self._put_link, link))
        for step in plan.files:
            self._check_unchanged(step)
            if step.is_nameless:
                changes.append(Change(-LAST_NS, Stage.NAMELESS, self, step))
                continue
            times = {name: order.comes_ns.get(name, 0) for name in step.names}
            first_ns = times[step.names[0]] if step.adding else min(times.values())  # lines go to that name
            first = [name for name in step.names if times[name] <= first_ns]
            part = step if first == step.names else replace(step, names=first)
            changes.append(Change(first_ns, Stage.FILE, self, part))
            self._steps.update(dict.fromkeys(step.names, part))
            for name in (name for name in step.names if name not in first):
                add(times[name], Stage.FURTHER_NAME, name, functools.partial(self._add_name, first[0], name, step))
        return changes

    def run_of(self, change: Change) -> object:
        """Neighbours for which this is equal are made together, in any order."""
        if self._order and isinstance(step := change.subject, FileStep):
            return step.adding is None, os.path.dirname(step.names[0])
        return change.stage

    def _add_name(self, first: bytes, name: bytes, step: FileStep) -> None:
        """Gives a hard link to a file that has come."""
        written, status = self._record.written[first], status_of(first)
        if not (status and is_as(written.entry, written.mtime_ns, status, first)) and not written.is_merged:
            raise changed_meanwhile(first)
        self._link(first, name)
        for each in (first, name):
            self._note(each, step, written.fingerprint, is_merged=written.is_merged)

    @functools.cached_property
    def _held(self) -> dict[bytes, list[Directory | Symlink | tuple[bytes, FileStep]]]:
        """By new folder: what it held when it got its name, parents first."""
        plan, comes_ns = self._plan, self._order.comes_ns if self._order else {}
        entries: list[tuple[bytes, Directory | Symlink | tuple[bytes, FileStep]]] = []
        entries += ((each.path, each) for each in plan.directories)
        entries += ((each.path, each) for each in plan.links)
        entries += ((name, (name, step)) for name, step in self._steps.items())
        held = defaultdict(list)
        for real, entry in entries:
            above = (each for each in parents_of(real) if comes_ns.get(each) == comes_ns.get(real) != 0)
            if tops := [each for each in above if not self._planner.is_directory(each)] if comes_ns else []:
                held[tops[-1]].append(entry)
        return held

    def _put_directory(self, real: bytes) -> None:
        """One that was moved into its place is filled under a draft's name, and its files are then only noted."""
        if (held := self._held.get(real)) and not ((status := status_of(real)) and stat.S_ISDIR(status.st_mode)):
            draft = self._planner.draft_in(os.path.dirname(real), real, "folder")
            try:
                self._fill_folder(draft, real, held)
            except OSError:  # as without hard links. The files then come one by one
                _remove_draft(draft)
            else:
                self._clear_for_directory(real)
                os.rename(draft, real)
        self._make_directory(real)

    def _fill_folder(
        self, draft: bytes, top: bytes, held: Iterable[Directory | Symlink | tuple[bytes, FileStep]]
    ) -> None:
        self._record.written.pop(top, None)
        os.mkdir(draft, WHILE_FILLED)
        for entry in held:
            if isinstance(entry, Directory):
                os.mkdir(draft + entry.path[len(top) :], WHILE_FILLED)
            elif isinstance(entry, Symlink):
                os.symlink(entry.target, draft + entry.path[len(top) :])
                self._record.written[entry.path] = self._planner.written_link(entry)
            elif entry[0] not in entry[1].names and (first := entry[1].names[0]) in self._noted:
                os.link(first, draft + entry[0][len(top) :])
            else:
                name, step = entry
                if step.way is Way.APPEND and step.adding:
                    if not step.adding.has_whole:
                        continue
                    step.way, step.adding.begins_again = Way.NEW, True
                if step.draft not in self._ready:
                    self._ready[step.draft] = self._make_ready(step)
                os.link(self._ready[step.draft][0], draft + name[len(top) :])

    def put_files(self, all_steps: list[FileStep]) -> None:
        """Appends come last, so that a refusal to make one holds nothing else back."""
        for holder, steps in _grouped(all_steps, lambda step: None if step.adding else step.names[0]):
            with changing_files_in(holder):
                for step in steps:
                    with naming(step.names[0]):
                        self._put_file(step)
        for holder, steps in _grouped(all_steps, lambda step: step.adding.name if step.adding else None):
            with changing_files_in(holder):
                self._add_lines(Appends(holder, self._planner.job, self._planner.receipt), steps)

    def _add_lines(self, appends: Appends, steps: list[FileStep]) -> None:
        for step in steps:
            with naming(step.names[0]):
                if step.adding and step.adding.makes_file:
                    with contextlib.suppress(FileExistsError):
                        os.close(os.open(step.names[0], os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))
                        os.chmod(step.names[0], step.file.mode & self._planner.mode_bits)
                appends.intend(step)
        appends.save_intentions(steps, is_last_copy=self._planner.is_run and not self._planner.is_interim)
        try:
            for step in steps:
                assert step.adding
                appends.note_begun(step)
                with naming(real := step.names[0]):
                    if step.way is Way.APPEND:
                        self._put_lines(step, appends)
                        appends.note_done(step)
                    else:
                        self._put_file(step)
                        appends.note_done(step, pieces_in(real, step.adding.sent_bytes, step.file.size_bytes))
        except Refusal:
            appends.note_stopped(steps)
            raise
        finally:
            appends.save()

    def _is_as_planned(self, real: bytes, planned_at: bytes) -> bool:
        status, planned = status_of(real), self._plan.found[planned_at]
        return bool(
            status
            and planned
            and os.path.samestat(status, planned)
            and (status.st_size, status.st_mtime_ns) == (planned.st_size, planned.st_mtime_ns)
        )

    def _check_unchanged(self, step: FileStep) -> None:
        old = step.old if step.way is Way.IN_PLACE else None
        if old and not self._is_as_planned(self._carried.get(step.draft, old.path), old.path):
            raise changed_meanwhile(old.path)

    def _remove(self, real: bytes) -> None:
        """Removes the path, unless the user has changed it since submission or it is a directory that is not empty."""
        if (status := status_of(real)) is None:
            return
        if stat.S_ISDIR(status.st_mode) and isinstance(self._planner.sent[real].entry, Directory):
            with contextlib.suppress(OSError):
                os.rmdir(real)
        elif self._is_ours(real, status):
            os.unlink(real)
            self._record.written.pop(real, None)

    def _is_ours(self, real: bytes, status: os.stat_result) -> bool:
        planned = self._plan.found.get(real)
        if planned and os.path.samestat(status, planned) and (status.st_dev, status.st_ino) in self._changed:
            status = planned
        return self._planner.known(real, status) is not None or self._is_spent(real)

    def _is_spent(self, real: bytes) -> bool:
        return real in self._planner.spent and self._is_as_planned(real, real)

    def _make_room(self, real: bytes, status: os.stat_result | None) -> None:
        """Afterwards there is nothing at the path, or something that may be replaced by renaming."""
        if status is None or self._is_ours(real, status):
            return
        if stat.S_ISDIR(status.st_mode) and (not os.listdir(real) or self._planner.known_within(real) is not None):
            return remove_tree(os.fsdecode(real))
        directory, name = os.path.split(real)
        endings = (f".yours{number or ''}".encode() for number in itertools.count())
        names = (os.path.join(directory, name[: MAX_NAME_BYTES - len(ending)] + ending) for ending in endings)
        free = next(each for each in names if not os.path.lexists(each) and each not in self._planner.wanted)
        os.rename(real, free)
        self.set_aside.append(Path(os.fsdecode(free)))

    def _make_directory(self, real: bytes) -> None:
        status = status_of(real)
        if not (status and stat.S_ISDIR(status.st_mode)):
            self._clear_for_directory(real)
            self.folders.make(real)

    def _clear_for_directory(self, real: bytes) -> None:
        self._make_room(real, status_of(real))
        with contextlib.suppress(FileNotFoundError):
            os.unlink(real)

    def _put_file(self, step: FileStep) -> None:
        first = step.names[0]
        inode, hashed = self._ready.get(step.draft) or self._make_ready(step)
        if inode == step.draft and len(step.names) == 1 and step.draft not in self._ready:
            self._replace(first, inode)
        else:
            self._name(inode, step)
        for name in step.names:
            self._note(name, step, hashed)

    def _make_ready(self, step: FileStep) -> tuple[bytes, str]:
        """Returns a name of the inode that now has the step's content and attributes, and its hash."""
        file, first, inode = step.file, step.names[0], step.draft
        if step.way is Way.IN_PLACE:
            assert step.old
            inode = self._carried.get(step.draft, step.old.path)
            self._check_unchanged(step)
            _change_in_place(step, step.old, inode)
            self._changed.add(((status := os.lstat(inode)).st_dev, status.st_ino))
        hashed = fingerprint(inode, file, is_fresh=True)
        if inode == step.draft and self._is_equal(first, inode):
            inode = first
        else:
            _set_attributes(inode, file, self._mode_for(step))
        return inode, hashed

    def _mode_for(self, step: FileStep) -> int | None:
        """None to leave it. A mode that the user gave an earlier result passes to the next, if the jobs' agree."""
        mode, status = step.file.mode & self._planner.mode_bits, self._plan.found[step.names[0]]
        if step.way is Way.IN_PLACE:
            return None if step.old and step.old.mode == step.file.mode and not mode & stat.S_ISGID else mode
        written = self._record.written.get(step.names[0])
        earlier = written.entry if written and self._planner.known(step.names[0], status) is written.entry else None
        is_like = status and isinstance(earlier, File) and earlier.mode == step.file.mode
        if not (status and is_like):
            return mode
        # A fetch that was killed may have set it, for another name of the inode.
        entries = (item.entry for item in map(self._planner.wanted.get, self._planner.names_of(step.names[0])) if item)
        is_jobs = any(isinstance(each, File) and each.mode == stat.S_IMODE(status.st_mode) for each in entries)
        return mode if is_jobs else status.st_mode & 0o777 | mode & ~0o777

    def _put_lines(self, step: FileStep, appends: Appends) -> None:
        assert step.adding
        file, old, real, status = step.file, step.old, step.names[0], status_of(step.names[0])
        if not (status and stat.S_ISREG(status.st_mode)):
            if not step.adding.has_whole:
                raise changed_meanwhile(real)
            return self._put_file(step)
        was_old = old is not None and self._is_as_planned(real, real)
        had_no_others = status.st_size == step.adding.lines.end
        added_bytes = file.size_bytes - step.adding.lines.end
        append(step)
        appends.note_done(step)  # at once, in case a later call fails
        if added_bytes > 0 and not had_no_others:
            _date_as_appended(real, status, added_bytes, file.mtime_ns)
            appends.note_left(step)
        self._changed.add((status.st_dev, status.st_ino))
        has_no_others = had_no_others and os.lstat(real).st_size == file.size_bytes
        is_whole = was_old and has_no_others
        hashed = fingerprint(real, file, is_fresh=True) if is_whole else ""
        with contextlib.suppress(PermissionError):  # another user's file, which the group may write
            if step.adding.changes_mode:
                os.chmod(real, file.mode & self._planner.mode_bits)
            if is_whole or (has_no_others and file.size_bytes > step.adding.sent_bytes):
                os.utime(real, ns=both_times(file.mtime_ns))
        self._name(real, step)
        for name in step.names + [name for name in step.also if is_whole and self._is_same_file(name, real)]:
            self._note(name, step, hashed, is_merged=not is_whole)

    def _is_same_file(self, one: bytes, other: bytes) -> bool:
        return (status := status_of(one)) is not None and os.path.samestat(status, os.lstat(other))

    def _name(self, inode: bytes, step: FileStep) -> None:
        """Gives the inode all of the step's names, and removes the step's drafts."""
        for name in step.names:
            self._link(inode, name)
        for draft in filter(None, (step.draft, self._carried.get(step.draft))):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(draft)

    def _is_equal(self, real: bytes, draft: bytes) -> bool:
        """Whether a file of the user's already has the job's content."""
        status = status_of(real)
        if not status or not stat.S_ISREG(status.st_mode) or self._is_ours(real, status):
            return False
        filecmp.clear_cache()  # it goes by size and time
        return os.access(real, os.R_OK) and filecmp.cmp(real, draft, shallow=False)

    def _link(self, inode: bytes, name: bytes) -> None:
        if self._is_same_file(name, inode):
            return
        draft = self._planner.draft_in(os.path.dirname(name), name)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
        try:
            os.link(inode, draft, follow_symlinks=False)
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.EPERM, errno.EOPNOTSUPP, errno.EMLINK):
                raise
            shutil.copy2(inode, draft)
        if self._is_equal(name, draft):  # nothing of the user's is lost with it
            return os.rename(draft, name)
        self._replace(name, draft)

    def _replace(self, real: bytes, draft: bytes) -> None:
        self._make_room(real, status_of(real))
        os.rename(draft, real)

    def _put_link(self, link: Symlink) -> None:
        draft = self._planner.draft_in(os.path.dirname(link.path), link)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
        twin = self._plan.twins.get(link.path, b"")
        with contextlib.suppress(OSError):  # a link of its own leads to the same place
            if twin and os.readlink(twin) == link.target:
                os.link(twin, draft, follow_symlinks=False)
        if not os.path.lexists(draft):
            os.symlink(link.target, draft)
        os.utime(draft, ns=both_times(link.mtime_ns), follow_symlinks=False)
        self._replace(link.path, draft)
        self._record.written[link.path] = self._planner.written_link(link)

    def _note(self, real: bytes, step: FileStep, hashed: str, *, is_merged: bool = False) -> None:
        written = self._record.written[real] = step.written(real, self._planner.descent)
        self._noted.add(real)
        if status := status_of(real):  # a driver that has waited for the file may remove it at once
            written.mtime_ns, written.ctime_ns = mtime_of(status), status.st_ctime_ns
        written.fingerprint, written.is_merged = hashed, is_merged


def _naming(real: bytes, action: Callable[[], None]) -> None:
    with naming(real):
        action()


def _remove_draft(real: bytes) -> None:
    if status := status_of(real):
        remove_tree(os.fsdecode(real)) if stat.S_ISDIR(status.st_mode) else os.unlink(real)


def _grouped(
    steps: Iterable[FileStep], path_of: Callable[[FileStep], bytes | None]
) -> Iterable[tuple[bytes, list[FileStep]]]:
    """By the directory of each step's path. A step that has none is left out."""
    groups = defaultdict(list)
    for step in steps:
        if path := path_of(step):
            groups[os.path.dirname(path)].append(step)
    return groups.items()


def _set_attributes(real: bytes, file: File, mode: int | None) -> None:
    with contextlib.suppress(PermissionError):  # another user's file, which the group may write
        if mode is not None:
            os.chmod(real, mode)
        os.utime(real, ns=both_times(file.mtime_ns))


def _change_in_place(step: FileStep, old: File, real: bytes) -> None:
    """Writes from the start to the end, so that the next fetch can tell a file that was left half-way."""
    ranges, needed = changed_ranges(step.file, old), {extent.offset for extent in step.needed}
    if not ranges and old.size_bytes == step.file.size_bytes:
        return
    with opened(step.draft, os.O_RDONLY) as draft, opened_to_write(real, os.O_WRONLY) as fd:
        for start, end in ranges:
            if start in needed:
                copy_range(draft, start, fd, start, end - start)
                continue
            for offset in range(start, end, _BLOCK_BYTES):
                write_all(fd, memoryview(bytes(min(end - offset, _BLOCK_BYTES))), offset)
        os.ftruncate(fd, step.file.size_bytes)


def _date_as_appended(real: bytes, before: os.stat_result, added_bytes: int, mtime_ns: int) -> None:
    """As if the job had added its lines itself. With the fetch's time, they would pass for the user's write."""
    with contextlib.suppress(OSError):  # another user's file, which the group may write
        if os.lstat(real).st_size == before.st_size + added_bytes:
            os.utime(real, ns=both_times(max(mtime_ns, before.st_mtime_ns + 1)))
