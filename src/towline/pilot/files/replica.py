"""This node's copy of the job's directory: a real one, with every name and size, and the content that was needed here.

The job's processes change it themselves and log what they did; `drain` turns the log into changes for the other nodes.
Their changes are applied here in the hub's order. This node's own count as later than those until the hub has
confirmed them, so all nodes arrive at the same result.
"""

import contextlib
import os
import stat
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path

from towline.pilot.files import board as records
from towline.pilot.files.board import OUTSIDE, STALE, Board, Entry
from towline.pilot.files.changes import (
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
from towline.pilot.files.disk import open_if_same, write_now
from towline.pilot.files.errors import Unseen
from towline.pilot.files.model import UNLINKED, AtNode, Fresh, Inode, Model, unlinked_name
from towline.pilot.files.mounts import Mounts
from towline.pilot.files.spans import END, Spans

UNASKED = 0  # in `missing`; any other value is the number of the fetch that is under way
_UNREAD_NS = 10**9  # a placeholder's access time lies this far before its mtime, so that the first read moves it


class Replica:
    def __init__(self, root: Path, board: Board) -> None:
        self.root, self.board, self.model = root, board, Model()
        self.root_fd = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
        self.mounts = Mounts(root)  # until `lay_out` knows the submitter's paths
        self.slots: dict[int, int] = {}
        self.missing: dict[int, Spans[int]] = {}  # where the disk does not hold the file's content
        self.pins: Counter[int] = Counter()
        self.outbox: list[Change] = []
        self.fresh = Fresh(0)
        self.on_written: Callable[[int, bool], None] = lambda file_id, appended: None  # once a drain, for each file
        self.on_own_change: Callable[[Change], None] | None = None
        self.preserve: Callable[[int, int, int, int], Awaitable[None]]  # comes before this overwrites a range
        self._unconfirmed: dict[int, deque[ContentChange]] = {}

    def close(self) -> None:
        os.close(self.root_fd)
        self.root_fd = -1

    def entry(self, file_id: int) -> Entry:
        return self.board.entry(self.slots[file_id])

    def id_of(self, status: os.stat_result) -> int | None:
        """None for what is not one of the job's files."""
        entry = self.board.find(status.st_dev, status.st_ino)
        return int(entry.id) if entry and not entry.flags & OUTSIDE else None

    def is_file(self, file_id: int) -> bool:
        return file_id in self.model.inodes and stat.S_ISREG(self.model.inodes[file_id].mode)

    # What this node's processes did.

    def drain(self) -> None:
        """Under a lock, this brings the model up to date with what that lock guards."""
        if not self.board.has_records:
            return
        changes: list[NameChange | ContentChange] = []
        last_write: dict[int, Wrote] = {}
        written: dict[int, bool] = {}
        for kind, file_id, a, b, mtime_ns, slot, first, second in self.board.take_records():
            if kind == records.WROTE or kind == records.APPENDED:
                written[file_id] = kind == records.APPENDED
                if (write := last_write.get(file_id)) and write.end == a:
                    write.end, write.mtime_ns = b, mtime_ns
                    write.appended &= kind == records.APPENDED
                    write.data = write.data + second if write.data and second else b""
                else:
                    last_write[file_id] = Wrote(file_id, a, b, mtime_ns, second, kind == records.APPENDED)
                    changes.append(last_write[file_id])
            elif kind == records.CREATED:
                self.slots[file_id] = slot
                changes.append(Created(file_id, a, first, b, mtime_ns, second))
            elif kind == records.RENAMED:
                changes.append(Renamed(file_id, a, first, b, second))
            elif kind == records.LINKED or kind == records.REMOVED:
                changes.append((Linked if kind == records.LINKED else Removed)(file_id, a, first))
            else:
                last_write.pop(file_id, None)
                changes.append((Resized if kind == records.RESIZED else Touched)(file_id, a, mtime_ns))
        for change in changes:
            if self.on_own_change:
                self.on_own_change(change)
            self._adopt(change)
        for file_id, appended in written.items():
            self.on_written(file_id, appended)

    def _adopt(self, change: NameChange | ContentChange) -> None:
        if isinstance(change, NameChange):
            self._change_names(change)
        elif change.id in self.model.inodes:
            self._redo(change)
            if change.id in self.missing:
                self._flag_missing(change.id)
            if not self.board.header.alone:
                self._unconfirmed.setdefault(change.id, deque()).append(change)
        self.outbox.append(change)

    def _redo(self, change: ContentChange) -> None:
        self.model.change_content(change, self.fresh)
        if missing := self.missing.get(change.id):
            if isinstance(change, Wrote):
                missing.clear(change.start, change.end)
            elif isinstance(change, Resized):
                missing.clear(change.size)

    def confirm(self, changes: Iterable[Change]) -> None:
        """The hub has given these changes of this node their place."""
        for change in changes:
            if isinstance(change, ContentChange) and (waiting := self._unconfirmed.get(change.id)):
                waiting.popleft()
                if not waiting:
                    del self._unconfirmed[change.id]

    def _displaced(self, change: NameChange) -> Inode | None:
        if isinstance(change, Renamed):
            return self.model.inodes.get(self.model.inodes[change.new_parent].children.get(change.new_name, 0))
        return self.model.inodes[change.id] if isinstance(change, Removed) else None

    def _change_names(self, change: NameChange) -> None:
        if (displaced := self._displaced(change)) and stat.S_ISDIR(displaced.mode):
            del self.slots[displaced.id]
        self.model.change_names(change)

    # What other nodes did. The caller holds the lock on names, and has drained under it.

    def apply_names(self, change: NameChange) -> None:
        model, at = self.model, self.root_fd
        path = model.path(change.parent, change.name)
        if isinstance(change, Created):
            if change.id not in model.inodes:  # else two nodes created it at once
                model.change_names(change)
                self.place(model.inodes[change.id], path)
            return
        displaced = self._displaced(change)
        is_directory = displaced is not None and stat.S_ISDIR(displaced.mode)
        if displaced and not is_directory and len(displaced.links) == 1:
            self.link(model.path(displaced.id), model.path(UNLINKED, unlinked_name(displaced.id)))
        if isinstance(change, Linked):
            self.link(model.path(change.id), path)
        elif isinstance(change, Renamed):
            os.rename(path, model.path(change.new_parent, change.new_name), src_dir_fd=at, dst_dir_fd=at)
        else:
            (os.rmdir if is_directory else os.unlink)(path, dir_fd=at)
        if displaced and is_directory:
            self.board.remove(self.slots[displaced.id])
        self._change_names(change)

    def link(self, old: bytes, new: bytes) -> None:
        os.link(old, new, src_dir_fd=self.root_fd, dst_dir_fd=self.root_fd, follow_symlinks=False)

    def place(self, inode: Inode, path: bytes) -> None:
        """Puts a new inode on the disk and on the board. Its content is missing."""
        at = self.root_fd
        if stat.S_ISREG(inode.mode):
            fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, stat.S_IMODE(inode.mode), dir_fd=at)
            try:
                os.utime(fd, ns=(inode.mtime_ns, inode.mtime_ns))
                self.slots[inode.id] = self.board.add(status := os.fstat(fd), inode.id)
                for start, end, _ in inode.sources.within():
                    self._mark_missing(inode.id, start, end)
                if inode.size != status.st_size or inode.mode != status.st_mode:
                    self._conform(inode, fd, status)
            finally:
                os.close(fd)
            return
        if stat.S_ISDIR(inode.mode):
            os.mkdir(path, dir_fd=at)
        else:
            os.symlink(self.mounts.link_on_disk(inode.target), path, dir_fd=at)
        self.set_attributes(inode, path)
        self.slots[inode.id] = self.board.add(os.lstat(path, dir_fd=at), inode.id)

    def set_attributes(self, inode: Inode, path: bytes) -> None:
        """Of a directory or a symbolic link."""
        if is_directory := stat.S_ISDIR(inode.mode):  # the working directory is reached through a link
            os.chmod(path, stat.S_IMODE(inode.mode), dir_fd=self.root_fd)
        os.utime(path, ns=(inode.mtime_ns, inode.mtime_ns), dir_fd=self.root_fd, follow_symlinks=is_directory)

    async def apply_content(self, change: ContentChange, origin: int) -> None:
        inode = self.model.inodes.get(change.id)
        if inode is None:
            return
        async with self.entry(change.id).lock:
            self.drain()
            if not stat.S_ISREG(inode.mode):
                self._apply_before_own(change, origin)
                return self.set_attributes(inode, self.model.path(inode.id))
            with self.opened(inode.id, os.O_RDONLY if isinstance(change, Touched) else os.O_RDWR) as fd:
                status = self.verify(inode, fd)
                if isinstance(change, Resized):
                    await self.preserve(inode.id, change.size, END, fd)
                    self._mark_missing(inode.id, change.size, inode.size)
                elif isinstance(change, Wrote):
                    self._mark_missing(inode.id, change.start, change.end)
                    if change.data and change.id not in self._unconfirmed:
                        await self.preserve(inode.id, change.start, change.end, fd)
                        self._warn_readers(inode.id)
                        write_now(fd, change.data, change.start)
                        self.missing[inode.id].clear(change.start, change.end)
                self._apply_before_own(change, origin)
                self._conform(inode, fd, status)

    def _mark_missing(self, file_id: int, start: int, end: int) -> None:
        self.missing.setdefault(file_id, Spans()).set(start, end, UNASKED)

    def _warn_readers(self, file_id: int) -> None:
        """They take no lock, but read again if the version has changed meanwhile."""
        entry = self.entry(file_id)
        entry.flags |= STALE
        entry.present = 0
        entry.version = self.board.stamp()

    def _apply_before_own(self, change: ContentChange, origin: int) -> None:
        self.model.change_content(change, AtNode(origin))
        for own in self._unconfirmed.get(change.id, ()):
            self._redo(own)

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
        os.utime(fd, ns=(inode.mtime_ns - _UNREAD_NS, inode.mtime_ns))
        self.entry(inode.id).note(os.fstat(fd))

    def _flag_missing(self, file_id: int) -> None:
        if missing := self.missing.get(file_id):
            missing.clear(self.model.inodes[file_id].size)
        if not missing:
            self.missing.pop(file_id, None)
            self.entry(file_id).flags &= ~STALE

    def mark_present(self, file_id: int, start: int, end: int) -> None:
        self.missing[file_id].clear(start, end)
        self._flag_missing(file_id)

    def forget_unlinked(self, file_id: int) -> None:
        self.board.remove(self.slots.pop(file_id))
        self.missing.pop(file_id, None)
        os.unlink(self.model.path(UNLINKED, unlinked_name(file_id)), dir_fd=self.root_fd)
        self.model.forget_unlinked(file_id)

    # Reaching a file.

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

    def verify(self, inode: Inode, fd: int) -> os.stat_result:
        """Under the file's lock, after a drain: raises Unseen if the file is not as the log left it."""
        status, entry = os.fstat(fd), self.entry(inode.id)
        if entry.lock.torn:  # a process was killed in a call, which may or may not have happened
            entry.lock.torn = 0
            entry.note(status)
            self._adopt(Wrote(inode.id, min(inode.size, status.st_size), status.st_size, status.st_mtime_ns))
            self._adopt(Resized(inode.id, status.st_size, status.st_mtime_ns))
        if not entry.is_as_noted(status):
            raise Unseen(self.model.path(inode.id), "changed")
        if inode.id in self.missing and entry.was_read_unseen(status):
            raise Unseen(self.model.path(inode.id), "read")
        return status

    @contextlib.contextmanager
    def opened(self, file_id: int, flags: int) -> Iterator[int]:
        """Needs the lock on names."""
        fd = self._try_open(file_id, flags)
        if fd is None:
            raise Unseen(self.model.path(file_id), "removed")
        try:
            yield fd
        finally:
            os.close(fd)

    async def open(self, file_id: int, flags: int) -> int:
        """For a caller that holds no lock."""
        if (fd := self._try_open(file_id, flags)) is None:
            async with self.board.names:
                self.drain()
                with self.opened(file_id, flags) as found:
                    return os.dup(found)
        return fd

    def _try_open(self, file_id: int, flags: int) -> int | None:
        return open_if_same(self.root_fd, self.model.path(file_id), flags, self.entry(file_id).inode)
