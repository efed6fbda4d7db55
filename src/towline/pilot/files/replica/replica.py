"""This node's copy of the job's directory: a real one, with the files and the content that were needed here.

The job's processes change it themselves and log what they did; `drain` turns the log into changes for the other nodes.
Their changes are applied here in the hub's order. This node's own count as later than those until the hub has
confirmed them, so all nodes arrive at the same result.
"""

import contextlib
import os
import stat
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path

from towline.host.layouts.files import FOREIGN, MAPPED, NOT_FOUND, OUTSIDE, STALE, TIMED, Attributes
from towline.pilot.access_times import is_unread, unread_ns
from towline.pilot.files.errors import CannotFollow, Purged, Unseen
from towline.pilot.files.replica.changes import (
    Change,
    ContentChange,
    Created,
    Linked,
    NameChange,
    Removed,
    Renamed,
    Resized,
    Touched,
    Wrote,
)
from towline.pilot.files.replica.cleared import Cleared
from towline.pilot.files.replica.deferred import Deferred, may_wait
from towline.pilot.files.replica.disk import open_if_same, past_sockets, write_now
from towline.pilot.files.replica.early_bytes import EarlyBytes
from towline.pilot.files.replica.file_table import NO_SLOT, USED_BITS, Entry, FileTable, Record
from towline.pilot.files.replica.idle_files import UNASKED, IdleFiles
from towline.pilot.files.replica.inode_records import InodeRecords
from towline.pilot.files.replica.mapped_blocks import MappedBlocks
from towline.pilot.files.replica.model import AtNode, Fresh, Inode, Model, is_library, unlinked_name
from towline.pilot.files.replica.modes import Modes
from towline.pilot.files.replica.mounts import Mounts
from towline.pilot.files.replica.own_changes import changes_from
from towline.pilot.files.replica.processes import processes_in, shared_mappings
from towline.pilot.files.replica.short_lived import without_short_lived
from towline.pilot.files.replica.spans import END, Spans
from towline.pilot.files.replica.unconfirmed import UnconfirmedByFile
from towline.pilot.files.replica.uses import Uses
from towline.store.paged.names import ROOT, WORK

# Sets aside what a cut still needs of a range, before it is overwritten: the file's id, the range, and a descriptor.
Preserve = Callable[[int, int, int, int], Awaitable[None]]
_MOST_LATELY_MADE = 1024


def _set_times(fd: int, inode: Inode) -> None:
    """Gives a file on the disk the model's modification time, and marks it as unread."""
    os.utime(fd, ns=(unread_ns(os.fstat(fd).st_ctime_ns), inode.mtime_ns))


class Replica:
    def __init__(self, root: Path, file_table: FileTable, records: InodeRecords) -> None:
        self.root, self.file_table, self.records = root, file_table, records
        self.idle = IdleFiles(records)
        self.model = Model(self.idle.inodes, self.idle.peek)
        self.root_fd = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
        self.unlinked_fd = -1  # until `lay_out` has ended
        self.mounts = Mounts(root)  # until `lay_out` knows the submitter's paths
        self.modes = Modes(self.model, file_table, self.root_fd)
        self.deferred = Deferred(self.model, self.idle, file_table, self.modes, self.root_fd, self.drain)
        self.early_bytes = EarlyBytes(file_table)
        self.cleared = Cleared(self.model)
        self.uses = Uses(self.model)
        self.slots = self.idle.slots
        self.slots[ROOT] = file_table.add(os.fstat(self.root_fd), ROOT, OUTSIDE)
        self.missing = self.idle.missing  # where the disk does not hold the file's content
        self.pins: Counter[int] = Counter()
        self.outbox: list[Change] = []
        self.fresh = Fresh(0)
        self.keeps_all_current = False
        self.fault: CannotFollow | None = None  # that the disk may not show, and for which no cut may count
        self.mapped_elsewhere: set[int] = set()
        self.held: dict[int, MappedBlocks] = {}  # by file that a mapping may change here
        self.lately_made = deque[int](maxlen=_MOST_LATELY_MADE)  # by this node's processes
        self.unsynced: set[int] = set()  # see `late_errors.py`
        # For `audit.py`:
        self.always_asked_for: set[int] = set()  # by their readers, even once they are here. See `unread.py`
        self.always_audited: set[int] = set()
        self.renamed: set[int] | None = None  # while an audit runs
        self.has_raw_users = self.has_raw_removals = False
        self.on_written: Callable[[int, bool], None] = lambda file_id, appended: None  # once a drain, for each file
        self.on_mended: Callable[[], None] = lambda: None
        self._unconfirmed = UnconfirmedByFile()
        self._is_alone = bool(file_table.header.alone)

    def close(self) -> None:
        for fd in {self.root_fd, self.unlinked_fd} - {-1}:
            os.close(fd)
        self.root_fd = self.unlinked_fd = -1
        self.idle.clear()  # removing the directory may take minutes

    @property
    def is_laid_out(self) -> bool:
        return self.unlinked_fd >= 0

    def is_laid(self, file_id: int) -> bool:
        """Whether the file exists, and is on this node's disk."""
        return self.slots.get(file_id, NO_SLOT) != NO_SLOT

    def entry(self, file_id: int) -> Entry:
        """Of a file that `is_laid`."""
        return self.file_table.entry(self.slots[file_id])

    def id_of(self, status: os.stat_result) -> int | None:
        """None for what is not one of the job's files."""
        entry = self.file_table.find(status.st_dev, status.st_ino)
        return int(entry.id) if entry and not entry.flags & OUTSIDE else None

    def may_be_mapped(self, file_id: int) -> bool:
        return self.keeps_all_current or (self.is_laid(file_id) and bool(self.entry(file_id).flags & MAPPED))

    def is_directory(self, file_id: int) -> bool:
        return stat.S_ISDIR(self.model.inodes[file_id].mode)

    def is_file(self, file_id: int) -> bool:
        return file_id in self.model.inodes and stat.S_ISREG(self.model.inodes[file_id].mode)

    # What this node's processes did.

    def drain(self) -> None:
        """Under a lock, this brings the model up to date with what that lock guards."""
        if not self.file_table.has_records:
            return
        records = without_short_lived(self.file_table.take_records(), self.file_table, self.unlinked_fd)
        for part in self.uses.split_at_appends(records):
            self._take_records(part)

    def _take_records(self, records: Sequence[Record]) -> None:
        changes, any_untimed = changes_from(records, self.slots, self.mapped_elsewhere, self.uses.sights.appending)
        self.uses.note_reads(records)
        touched = self.uses.touched_while_empty(records)
        self.take(changes, show=any_untimed)
        self.uses.note_looks(records)
        self.uses.forget_looks_for(touched)
        for record in records:
            if record[0] == NOT_FOUND | TIMED:
                self.cleared.note(record[1], record[7])

    def take(self, changes: Iterable[NameChange | ContentChange], *, show: bool) -> None:
        """Changes that are on this node's disk already. With `show`, processes have yet to be shown their times."""
        written: dict[int, bool] = {}
        for change in changes:
            if not isinstance(change, (Wrote, Resized, Touched)):
                self._check_name_was_free(change)
                if change.id in self.held:
                    self._send_if_library(change)
                self.cleared.note_change(change)
                self._change_names(change, show=show)
                self.outbox.append(change)
                if isinstance(change, Created):
                    self.lately_made.append(change.id)
            elif change.id in self.model.inodes:
                if isinstance(change, Wrote):
                    written[change.id] = change.appended
                self._adopt(self._as_append(change) if change.id in self.uses.sights.appending else change)
        for file_id, appended in written.items():
            self.on_written(file_id, appended)

    def _send_if_library(self, change: NameChange) -> None:
        """Some linkers write through a mapping, and then rename. Another node's loader will not ask for that."""
        name = change.new_name if isinstance(change, Renamed) else change.name
        if is_library(name) and not (self._is_alone or isinstance(change, Removed)):
            self._adopt(Wrote(change.id, 0, self.model.inodes[change.id].size, change.time_ns))

    def _as_append(self, change: ContentChange) -> ContentChange:
        """In a file that Fortran has opened at its end. There `endfile` sets the size that the file has already."""
        size = self.model.inodes[change.id].size
        if isinstance(change, Wrote):
            change.appended |= change.start == size and not change.rows
        elif isinstance(change, Resized) and 0 < change.size == size:
            return Wrote(change.id, size, size, change.time_ns, appended=True)
        return change

    def _check_name_was_free(self, change: NameChange) -> None:
        """If the model has a name that a process could make, its file had gone from the disk."""
        if isinstance(change, (Created, Linked)):
            holder = self.model.inodes[change.parent].children.get(change.name)
            if holder is not None and self.is_laid(holder):
                self.fault = self.blame_removal(self.model.path(change.parent, change.name))
                raise self.fault

    def _adopt(self, change: ContentChange) -> None:
        """Records a change of this node's. It is later than all changes in the model, whatever the clock said."""
        inode = self.model.inodes[change.id]
        self.outbox.append(change)
        if isinstance(change, Touched):
            set_ns = max(inode.mode_set_ns, inode.atime_set_ns, inode.mtime_set_ns)
            change.time_ns = max(change.time_ns, set_ns + 1)
            return self.model.touch(change)
        if change.time_ns <= inode.mtime_set_ns:
            change.time_ns = inode.mtime_set_ns + (inode.mtime_ns > inode.mtime_set_ns)
        self.model.change_content(change, self.fresh)
        if self.file_table.header.has_late_errors:
            self.unsynced.add(change.id)
        if missing := self.missing.get(change.id):
            change.clear_in(missing) if isinstance(change, Wrote) else missing.clear(change.size)
            self._flag_missing(change.id)
        if not self._is_alone:
            self._unconfirmed.add(change)

    def confirm(self, changes: Iterable[Change]) -> None:
        """The hub has put these changes of this node into the order that all nodes share."""
        for change in changes:
            if isinstance(change, (Wrote, Resized)):
                self._unconfirmed.confirm_oldest(change.id)

    def _displaced(self, change: NameChange) -> Inode | None:
        if isinstance(change, Renamed):
            return self.model.inodes.get(self.model.inodes[change.new_parent].children.get(change.new_name, 0))
        return None if isinstance(change, (Created, Linked)) else self.model.inodes[change.id]

    def _change_names(self, change: NameChange, *, show: bool) -> None:
        if (displaced := self._displaced(change)) and stat.S_ISDIR(displaced.mode):
            del self.slots[displaced.id]
        elif displaced and len(displaced.links) > 1:
            self.always_audited.add(displaced.id)
        if self.renamed is not None and isinstance(change, Renamed):
            self.renamed.add(change.id)
        self.model.change_names(change)
        if show:
            for file_id in {change.id, displaced.id if displaced else 0}:
                if self.is_laid(file_id):
                    self._show_naming(self.model.inodes[file_id])
            for parent in _parents(change):
                self.show(self.model.inodes[parent])

    # What processes are shown.

    def attributes(self, file_id: int) -> Attributes:
        return self.file_table.attributes(self.slots[file_id])

    def read_ns(self, file_id: int) -> int:
        """The access time that a read on this node has given the file, or 0."""
        shown = self.attributes(file_id) if self.is_laid(file_id) else None
        return int(shown.read_ns) if shown and shown.id == file_id else 0

    def show(self, inode: Inode) -> None:
        """After a drain under the file's lock, or for a directory under the lock on names."""
        shown = self.attributes(inode.id)
        if shown.id != inode.id or shown.atime_ns != inode.atime_ns:
            shown.atime_ns, shown.read_ns = inode.atime_ns, 0
        shown.mtime_ns, shown.ctime_ns, shown.btime_ns = inode.mtime_ns, inode.ctime_ns, inode.btime_ns
        shown.noted_ns = self.entry(inode.id).mtime_ns
        shown.may_have_holes = inode.may_have_holes
        if shown.id != inode.id:
            shown.nameless, shown.id = inode.id != ROOT and inode.is_nameless, inode.id
        self.note_latest()

    def _show_naming(self, inode: Inode) -> None:
        """Shows a change of the file's names, but not its mtime, which a write may be changing meanwhile."""
        shown = self.attributes(inode.id)
        if shown.id != inode.id:
            self.show(inode)
            shown.noted_ns = inode.mtime_ns
        shown.nameless = inode.is_nameless
        shown.ctime_ns = max(shown.ctime_ns, inode.ctime_ns)

    def note_latest(self) -> None:
        """So that this node's next change gets a later time than all others so far."""
        if self.model.latest_ns > self.file_table.header.latest_ns:
            self.file_table.header.latest_ns = self.model.latest_ns

    # What other nodes did. The caller holds the lock on names, and has drained under it.

    async def apply_names(self, change: NameChange) -> None:
        """Applies a change of names, other than the removal of a file, which `remove_files` applies."""
        model, replaced = self.model, self._displaced(change)
        if isinstance(change, Renamed) and self._may_rename_in_model(change, replaced):
            self.deferred.note_name(change.new_parent, change.new_name)
            return self._change_names(change, show=True)
        self.deferred.lay_out([change.id, replaced.id] if replaced else [change.id])
        if isinstance(change, Created) and change.id in model.inodes:
            async with self.entry(change.id).lock:
                self.drain()
                model.create_again(change)
                self.show(model.inodes[change.id])
                return self.show(model.inodes[change.parent])
        source = [model.inodes[change.id].links[0][0]] if isinstance(change, Linked) else []
        # Moving a directory changes its entry for "..", which needs the right to write to it.
        moved = [change.id] if isinstance(change, Renamed) and self.is_directory(change.id) else []
        displaced = [replaced.id] if replaced and stat.S_ISDIR(replaced.mode) else []
        with self.modes.way_to(*_parents(change), *source, *moved, *displaced):
            if isinstance(change, Created):
                model.change_names(change)
                path = model.path(change.id)
                past_sockets(lambda: self.place(model.inodes[change.id], path), self.root_fd, path)
                self.show(model.inodes[change.parent])
            else:
                self._change_names_on_disk(change)
                self._change_names(change, show=True)

    def _may_rename_in_model(self, change: Renamed, replaced: Inode | None) -> bool:
        if self.is_laid(change.id) or (replaced and self.is_laid(replaced.id)):
            return False
        return self.deferred.allows(self.model.inodes[change.id].mode, change.new_parent, change.new_name)

    def may_defer(self, change: Created) -> bool:
        return self.deferred.allows(change.mode, change.parent, change.name) and change.id not in self.model.inodes

    def create_deferred(self, change: Created) -> None:
        """The caller has yet to `show` the directory."""
        self.deferred.add(change.parent, change.name)
        self.model.change_names(change)
        self.slots[change.id] = NO_SLOT

    def change_deferred(self, change: Wrote | Resized, origin: int) -> None:
        self.model.change_content(change, AtNode(origin))
        if isinstance(change, Wrote) and change.start < change.end:
            change.set_in(self._missing_of(change.id), UNASKED)
        elif isinstance(change, Resized) and (missing := self.missing.get(change.id)):
            missing.clear(change.size)
            if not missing:
                del self.missing[change.id]

    @contextlib.contextmanager
    def changing_directory(self, directory: int) -> Iterator[int]:
        """A descriptor, for many changes of names there. Processes are shown its new times after the last."""
        with self.modes.way_to(directory):
            fd = os.open(self.model.path(directory), os.O_PATH, dir_fd=self.root_fd)
            try:
                yield fd
            finally:
                os.close(fd)
        self.show(self.model.inodes[directory])

    def remove_files(self, changes: list[Removed]) -> None:
        """From one directory. None of them is a directory itself."""
        with self.changing_directory(changes[0].parent) as at:
            for change in changes:
                inode = self.model.inodes[change.id]
                if not self.is_laid(inode.id):
                    self.model.change_names(change)
                    continue
                if len(inode.links) == 1:
                    self._keep_unlinked(inode.id, at, change.name)
                else:
                    self.always_audited.add(inode.id)
                os.unlink(change.name, dir_fd=at)
                self.model.change_names(change)
                self._show_naming(inode)

    def _keep_unlinked(self, file_id: int, at: int, path: bytes) -> None:
        """Gives a file its hidden link."""
        os.link(path, unlinked_name(file_id), src_dir_fd=at, dst_dir_fd=self.unlinked_fd, follow_symlinks=False)

    def _change_names_on_disk(self, change: NameChange) -> None:
        model, at = self.model, self.root_fd
        path, displaced = model.path(change.parent, change.name), self._displaced(change)
        is_directory = displaced is not None and stat.S_ISDIR(displaced.mode)
        if displaced and not is_directory and len(displaced.links) == 1:
            self._keep_unlinked(displaced.id, at, model.path(displaced.id))
        if not isinstance(change, Removed) and stat.S_ISLNK(model.inodes[change.id].mode):
            self.file_table.note_link(change.new_name if isinstance(change, Renamed) else change.name)
        if isinstance(change, Linked):
            past_sockets(lambda: self.link(model.path(change.id), path), at, path)
        elif isinstance(change, Renamed):
            new_path = model.path(change.new_parent, change.new_name)
            replaces_link = displaced is not None and stat.S_ISLNK(displaced.mode)
            self.file_table.header.directory_moves += replaces_link  # as `on_rename` in native/files/names.c
            past_sockets(lambda: os.rename(path, new_path, src_dir_fd=at, dst_dir_fd=at), at, new_path)
            self.file_table.header.directory_moves += replaces_link or self.is_directory(change.id)
        else:
            past_sockets(lambda: os.rmdir(path, dir_fd=at), at, path)
        if displaced and is_directory:
            self.file_table.remove(self.slots[displaced.id])

    def link(self, old: bytes, new: bytes) -> None:
        os.link(old, new, src_dir_fd=self.root_fd, dst_dir_fd=self.root_fd, follow_symlinks=False)

    def place(self, inode: Inode, path: bytes) -> None:
        """Puts a new inode on the disk and on the file table. Its content is missing."""
        at = self.root_fd
        if stat.S_ISREG(inode.mode):
            fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, stat.S_IMODE(inode.mode), dir_fd=at)
            try:
                _set_times(fd, inode)
                self.slots[inode.id] = self.file_table.add(status := os.fstat(fd), inode.id)
                for start, end, _ in inode.sources.within():
                    self._mark_missing(inode.id, start, end)
                if inode.size != status.st_size or inode.mode != status.st_mode:
                    return self._conform(inode, fd, status)
            finally:
                os.close(fd)
        else:
            if stat.S_ISDIR(inode.mode):
                os.mkdir(path, dir_fd=at)
            elif stat.S_ISFIFO(inode.mode):
                self.file_table.header.has_pipes = True
                os.mkfifo(path, dir_fd=at)
            else:
                self.file_table.note_link(os.path.basename(path), text := self.mounts.link_on_disk(inode.target))
                os.symlink(text, path, dir_fd=at)
            self.set_attributes(inode, path)
            self.slots[inode.id] = self.file_table.add(os.lstat(path, dir_fd=at), inode.id)
        self.show(inode)

    def set_attributes(self, inode: Inode, path: bytes) -> None:
        """On the disk, of any but a regular file."""
        if has_mode := not stat.S_ISLNK(inode.mode):  # the working directory is reached through a link
            os.chmod(path, stat.S_IMODE(inode.mode), dir_fd=self.root_fd)
        os.utime(path, ns=(time.time_ns(), inode.mtime_ns), dir_fd=self.root_fd, follow_symlinks=has_mode)

    async def apply_touch(self, change: Touched) -> None:
        if (inode := self.model.inodes.get(change.id)) is None:
            return
        if not self.is_laid(inode.id):
            self.model.touch(change)
            return self.deferred.lay_out([] if may_wait(inode.mode, *inode.links[0]) else [inode.id])
        async with self.entry(change.id).lock:
            self.drain()
            if change.atime_ns is not None:
                self.attributes(inode.id).read_ns = 0
            if stat.S_ISREG(inode.mode):
                with self.opened(inode.id, os.O_RDONLY) as fd:
                    status = self.verify(inode, fd)
                    self.model.touch(change)
                    self._conform(inode, fd, status)
            else:
                with self.modes.way_to(inode.links[0][0]):
                    self.model.touch(change)
                    self.set_attributes(inode, self.model.path(inode.id))
                self.show(inode)

    async def apply_content(self, changes: Sequence[Wrote | Resized], origin: int, preserve: Preserve) -> None:
        """The changes are to one file: some writes, or one change of size."""
        if (inode := self.model.inodes.get(changes[0].id)) is None:
            return
        async with self.entry(inode.id).lock:
            self.drain()
            with self.opened(inode.id, os.O_RDWR) as fd:
                status, source = self.verify(inode, fd), AtNode(origin)
                self._require_no_raw_mapping(inode.id, status)
                if self.may_be_mapped(inode.id):  # a read waits for the batch by itself
                    self.early_bytes.expect(origin)
                for change in changes:
                    await self._apply_before_own(change, source, inode, fd, preserve)
                self._conform(inode, fd, status)

    async def _apply_before_own(
        self, change: Wrote | Resized, source: AtNode, inode: Inode, fd: int, preserve: Preserve
    ) -> None:
        own, size = self._unconfirmed.of(inode.id), inode.size
        parts = None
        if isinstance(change, Wrote) and change.rows and not (own and own.overlaps(change.rows)):
            change.set_in(self._missing_of(inode.id), UNASKED)
        else:
            ranges = change.ranges() if isinstance(change, Wrote) else [(change.size, END)]
            parts = [part for each in ranges for part in (own.untouched(*each) if own else [each])]
        for start, end in parts or ():
            if isinstance(change, Resized):
                await preserve(inode.id, start, end, fd)
                self._mark_missing(inode.id, start, min(end, size))
            elif change.data:
                await preserve(inode.id, start, end, fd)
                self._warn_readers(inode.id)
                write_now(fd, change.data[start - change.start : end - change.start], start)
                if missing := self.missing.get(inode.id):
                    missing.clear(start, end)
            else:
                self._mark_missing(inode.id, start, end)
        self.model.change_content(change, source, parts)
        if own:
            inode.size = own.size_after(inode.size, size)

    def _missing_of(self, file_id: int) -> Spans[int]:
        if file_id not in self.missing:
            self.missing[file_id] = Spans()
        return self.missing[file_id]

    def _mark_missing(self, file_id: int, start: int, end: int) -> None:
        self._missing_of(file_id).set(start, end, UNASKED)

    def mark_unasked(self, file_id: int) -> None:
        """All of the file's content counts as missing, and no fetch that is under way may bring it."""
        for start, end, _ in self.model.inodes[file_id].sources.within():
            self._mark_missing(file_id, start, end)

    def mark_all_missing(self, file_id: int, fd: int) -> None:
        """Under the file's lock. Content that may be read with no call stays."""
        if not self.may_be_mapped(file_id):
            status = self.verify(inode := self.model.inodes[file_id], fd)
            self.mark_unasked(file_id)
            self._conform(inode, fd, status)

    def _warn_readers(self, file_id: int) -> None:
        """Readers take no lock, but they read again if the file's version has changed meanwhile."""
        entry = self.entry(file_id)
        entry.flags |= STALE
        entry.present = 0
        entry.version = self.file_table.stamp()

    def _conform(self, inode: Inode, fd: int, status: os.stat_result) -> None:
        """Gives the file on disk the model's size and attributes."""
        self._warn_readers(inode.id)
        if status.st_size != inode.size:
            os.ftruncate(fd, inode.size)
        if status.st_mode != inode.mode:
            os.fchmod(fd, stat.S_IMODE(inode.mode))
        self.restore_times(inode, fd)
        self._flag_missing(inode.id)

    def restore_times(self, inode: Inode, fd: int) -> None:
        self.attributes(inode.id).excused = False
        _set_times(fd, inode)
        self.entry(inode.id).note(os.fstat(fd))
        self.show(inode)

    def _flag_missing(self, file_id: int) -> None:
        if missing := self.missing.get(file_id):
            missing.clear(self.model.inodes[file_id].size)
        if not missing:
            self.missing.pop(file_id, None)
            if file_id not in self.always_asked_for:
                self.entry(file_id).flags &= ~STALE

    def stop_asking_for(self, file_id: int) -> None:
        if file_id in self.always_asked_for:
            self.always_asked_for.remove(file_id)
            if file_id not in self.missing and self.is_file(file_id) and self.is_laid(file_id):
                self.entry(file_id).flags &= ~STALE

    def mark_present(self, file_id: int, ranges: Iterable[tuple[int, int]]) -> None:
        for start, end in ranges:
            self.missing[file_id].clear(start, end)
        self._flag_missing(file_id)

    def forget_unlinked(self, file_id: int) -> None:
        if (slot := self.slots.pop(file_id)) != NO_SLOT:
            self.file_table.remove(slot)
            os.unlink(unlinked_name(file_id), dir_fd=self.unlinked_fd)
        else:
            self.file_table.header.files -= 1
        self.missing.pop(file_id, None)
        self.mapped_elsewhere.discard(file_id)
        self.always_audited.discard(file_id)
        self.unsynced.discard(file_id)
        self.model.forget_unlinked(file_id)

    # Reaching a file.

    async def expect_raw_users(self) -> None:
        """Before a system call that bypasses the library goes on to a path in the job's directory."""
        self.has_raw_users = True
        await self.deferred.bring_all()

    @contextlib.contextmanager
    def pinned(self, file_id: int) -> Iterator[None]:
        """Keeps an unlinked file from being forgotten."""
        self.pins[file_id] += 1
        try:
            yield
        finally:
            self.pins[file_id] -= 1
            if not self.pins[file_id]:
                del self.pins[file_id]

    def blame_removal(self, path: bytes) -> CannotFollow:
        """The error for a name that has gone from the disk, but not from the log."""
        may_be_own = self.has_raw_removals or self.file_table.header.unwatched or self.file_table.names.torn
        return Unseen(path, "removed") if may_be_own else Purged(path)

    def verify(self, inode: Inode, fd: int) -> os.stat_result:
        """Under the file's lock, after a drain: raises Unseen if the file is not as the log left it."""
        status, entry = os.fstat(fd), self.entry(inode.id)
        if entry.lock.torn:
            self._finish_torn(inode, status)
        if not entry.is_as_noted(status):
            raise Unseen(self.model.path(inode.id), "changed")
        if self.was_read_unseen(inode.id, status):
            raise Unseen(self.model.path(inode.id), "read")
        return status

    def _finish_torn(self, inode: Inode, status: os.stat_result) -> None:
        """A process was killed in a call, which may or may not have happened.

        Where the disk had no content, it cannot show whether a write got that far. The write then never happened there.
        """
        entry, file_id, size, time_ns = self.entry(inode.id), inode.id, status.st_size, time.time_ns()
        intents = [intent for intent in self.file_table.header.write_intents if intent.id == file_id]
        overwritten = Spans[None]()
        for intent in intents:
            overwritten.set(intent.start, min(intent.end, size), None)
        for start, end, _ in self.missing[file_id].within() if file_id in self.missing else ():
            overwritten.clear(start, end)
        changes: list[ContentChange] = [Wrote(file_id, start, end, time_ns) for start, end, _ in overwritten.within()]
        changes.append(Wrote(file_id, min(inode.size, size), size, time_ns, appended=True))
        if size < inode.size:
            changes.append(Resized(file_id, size, time_ns))
        if status.st_mode != inode.mode:
            changes.append(Touched(file_id, time_ns, stat.S_IMODE(status.st_mode), None, None))
        entry.lock.torn = 0
        entry.note(status)
        for change in changes:
            self._adopt(change)
        self.show(inode)
        self.file_table.count_change()
        self.on_mended()
        for intent in intents:
            intent.id, intent.thread = 0, 0

    def was_read_unseen(self, file_id: int, status: os.stat_result) -> bool:
        """Whether a raw system call has read the file while its content was not current here."""
        if is_unread(status) or not (self.file_table.header.unwatched or file_id in self.missing):
            return False
        entry, attributes = self.entry(file_id), self.attributes(file_id)
        is_behind = file_id in self.missing or (self.file_table.header.unwatched and entry.flags & FOREIGN)
        return bool(is_behind and not (entry.used & USED_BITS or attributes.readers or attributes.excused))

    def _require_no_raw_mapping(self, file_id: int, status: os.stat_result) -> None:
        """Before another node's change, which a mapping that this node has not heard of would never show.

        The search is slow, so it takes an access time that no call of the library explains.
        """
        if not self.file_table.header.unwatched or self.may_be_mapped(file_id):
            return
        shown = self.attributes(file_id)
        if is_unread(status) or status.st_atime_ns <= shown.btime_ns or shown.excused:
            return
        root = bytes(self.root)
        if any(each[2] == status.st_ino for process in processes_in(root) for each in shared_mappings(process, root)):
            raise Unseen(self.model.path(file_id), "mapped")

    async def expect_no_reads(self, file_id: int) -> None:
        """Marks the file as claimed by another node. Needs the lock on names."""
        entry = self.entry(file_id)
        if not self.file_table.header.unwatched or entry.flags & FOREIGN:
            entry.flags |= FOREIGN
            return
        async with entry.lock:
            self.drain()
            with self.opened(file_id, os.O_RDONLY) as fd:
                self._require_no_raw_mapping(file_id, self.verify(inode := self.model.inodes[file_id], fd))
                entry.flags |= FOREIGN
                self.restore_times(inode, fd)

    @contextlib.contextmanager
    def opened(self, file_id: int, flags: int) -> Iterator[int]:
        """Needs the lock on names and the file's, and a drain under both."""
        try:
            fd = self.try_open(file_id, flags)
        except PermissionError:
            with self.modes.way_into(file_id):
                fd = self.try_open(file_id, flags)
        if fd is None:
            raise self.blame_removal(self.model.path(file_id))
        try:
            yield fd
        finally:
            os.close(fd)

    async def open(self, file_id: int, flags: int) -> int:
        """For a caller that holds no lock."""
        with contextlib.suppress(PermissionError):
            if self.is_laid(file_id) and (fd := self.try_open(file_id, flags)) is not None:
                return fd
        with self.pinned(file_id):
            async with self.file_table.names:
                self.drain()
                self.deferred.lay_out([file_id])
            async with self.file_table.names, self.entry(file_id).lock:
                self.drain()
                with self.opened(file_id, flags) as found:
                    return os.dup(found)

    def try_open(self, file_id: int, flags: int) -> int | None:
        path = self.model.path(file_id) + (b"/" if file_id == WORK else b"")  # which may be reached through a link
        return open_if_same(self.root_fd, path, flags, self.entry(file_id).inode)


def _parents(change: NameChange) -> tuple[int, ...]:
    return (change.parent, change.new_parent) if isinstance(change, Renamed) else (change.parent,)
