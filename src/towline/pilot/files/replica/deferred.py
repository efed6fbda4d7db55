"""Keeps a file off this node's disk until something here looks for it. Until then only the model has it.

That is done for other nodes' new files in a wide job, and for most of those that a job of many files starts from. The
name is noted by its hash on the file table. A process asks if it misses or is about to make a name with such a hash,
and before it lists or removes the directory (`require_name` in native/files/names.c). Code in the proxy that goes by
paths must call `bring_path` or `bring_all` first. A file that has been laid out stays so.
"""

import asyncio
import contextlib
import math
import os
import stat
from collections.abc import Callable, Iterable

from towline.host.clock import now_s
from towline.host.layouts.files import FOREIGN, INCOMPLETE, OUTSIDE
from towline.host.tasks import batches
from towline.pilot.access_times import unread_ns
from towline.pilot.files.errors import Unseen
from towline.pilot.files.replica.empty_files import LAID, EmptyFiles
from towline.pilot.files.replica.file_table import NO_SLOT, FileTable
from towline.pilot.files.replica.idle_files import IdleFiles
from towline.pilot.files.replica.model import Inode, Model, is_library
from towline.pilot.files.replica.modes import Modes
from towline.store.paged.names import ROOT

_DRAFTS = b".drafts"
_FILES_PER_TURN = 128
_LISTING_S = 10.0  # for so long after a listing no file is deferred in that directory, so that the listing can end


def may_wait(mode: int, parent: int, name: bytes) -> bool:
    """For a file with one name. The kernel and the loader look for programs and libraries by themselves."""
    return mode & 0o170511 == stat.S_IFREG | stat.S_IRUSR and parent != ROOT and not is_library(name)


class Deferred:
    def __init__(
        self, model: Model, idle: IdleFiles, table: FileTable, modes: Modes, root_fd: int, drain: Callable[[], None]
    ) -> None:
        self._model, self._idle, self._table, self._modes = model, idle, table, modes
        self._root_fd, self._drain = root_fd, drain
        self.is_allowed = False  # whether every process is sure to ask
        self.is_foreign: Callable[[int], bool] = lambda file_id: False
        self._incomplete: set[int] = set()  # directories
        self._listed_until_s: dict[int, float] = {}  # by directory
        self._bringing = asyncio.Lock()

    def allows(self, mode: int, parent: int, name: bytes) -> bool:
        if parent in self._listed_until_s:
            if now_s() < self._listed_until_s[parent]:
                return False
            del self._listed_until_s[parent]
        return self.is_allowed and may_wait(mode, parent, name) and not self._is_taken(self._model.path(parent, name))

    def _is_taken(self, path: bytes) -> bool:
        """By a socket, or by a file that the model lacks. No process would then miss the name."""
        return os.access(path, os.F_OK, dir_fd=self._root_fd, follow_symlinks=False)

    def add(self, parent: int, name: bytes) -> None:
        """For a new file, which counts towards the job's limit like any other."""
        self._table.header.files += 1
        self.note_name(parent, name)

    def note_name(self, parent: int, name: bytes) -> None:
        """When a deferred file gets this name. Needs the lock on names, if any process runs."""
        self.note_names(parent, name + b"\0")

    def note_names(self, parent: int, names: bytes) -> None:
        """Each ends in a zero byte. It does no harm if some are of files that are on the disk."""
        table = self._table
        if parent not in self._incomplete:
            if not table.header.layings:
                os.mkdir(_DRAFTS, dir_fd=self._root_fd)
                table.header.layings = table.stamp()
            table.entry(self._idle.slots[parent]).flags |= INCOMPLETE
            self._incomplete.add(parent)
        table.note_deferred(parent, names)

    def lay_out(self, file_ids: Iterable[int]) -> None:
        """Those that are deferred. Needs the lock on names, and a drain under it.

        A process may use a file as soon as it has its name, so it gets that last.
        """
        slots, table, at = self._idle.slots, self._table, self._root_fd
        files = [file for each in file_ids if slots.get(each) == NO_SLOT and (file := self._idle.peek(each))]
        if not files:
            return
        paths = [self._model.path(*file.links[0]) for file in files]
        for path in filter(self._is_taken, paths):
            if not stat.S_ISSOCK(os.lstat(path, dir_fd=at).st_mode):
                raise Unseen(path, "created")
        drafts = [b"%b/%d" % (_DRAFTS, number) for number in range(len(files))]
        made = EmptyFiles([self._packed(file) for file in files], drafts)
        os.utime(at)
        made.make(at, unread_ns(os.fstat(at).st_ctime_ns))
        table.header.files -= len(files)  # entering counts them again
        with self._modes.way_to(*{file.links[0][0] for file in files}):
            for file, draft, path, slot in zip(files, drafts, paths, made.enter(table), strict=True):
                self._idle.set_slot(file.id, slot)
                if self.is_foreign(file.id):
                    table.entry(slot).flags |= FOREIGN
                os.rename(draft, path, src_dir_fd=at, dst_dir_fd=at)
        table.header.layings = table.stamp()

    def _packed(self, file: Inode) -> bytes:
        times_ns = file.atime_ns, file.mtime_ns, file.btime_ns, file.ctime_ns
        flags = file.id in self._idle.missing, file.may_have_holes, file.is_nameless
        return LAID.pack(file.id, file.mode, file.size, *times_ns, *flags)

    async def bring_name(self, directory: int, name: bytes) -> None:
        """If that is a symbolic link, this brings the file that it leads to."""
        async with self._table.names:
            self._drain()
            file_id = self._model.inodes[directory].children.get(name) if directory in self._model.inodes else None
            if file_id and (file := self._idle.glance(file_id)) and stat.S_ISLNK(file.mode):
                self.lay_out_path(self._table.root + b"/" + self._model.path(directory, name))
            elif file_id:
                self.lay_out([file_id])

    async def bring_path(self, path: bytes) -> None:
        """Whatever a real path on this node leads to."""
        if self._incomplete and not os.path.exists(path):
            async with self._table.names:
                self._drain()
                self.lay_out_path(path)

    def lay_out_path(self, path: bytes) -> None:
        """As `bring_path`, under the lock on names."""
        directory, name = os.path.split(os.path.realpath(path))
        while not os.path.isdir(directory):
            directory, name = os.path.split(directory)
        entry = None
        with contextlib.suppress(OSError):
            entry = self._table.find((status := os.stat(directory)).st_dev, status.st_ino)
        if entry and not entry.flags & OUTSIDE and (file_id := self._model.inodes[entry.id].children.get(name)):
            self.lay_out([file_id])

    async def bring_directory(self, directory: int) -> None:
        """All of its files."""
        async with self._bringing:
            self._listed_until_s[directory] = math.inf
            try:
                if directory in self._incomplete and directory in self._model.directories:
                    await self._lay_out_in_turns(list(self._model.inodes[directory].children.values()))
                async with self._table.names:
                    self._drain()
                    self._incomplete.discard(directory)
                    if directory in self._model.directories:
                        self._table.entry(self._idle.slots[directory]).flags &= ~INCOMPLETE
            finally:
                self._listed_until_s[directory] = now_s() + _LISTING_S

    async def _lay_out_in_turns(self, file_ids: list[int]) -> None:
        for some in batches(file_ids, _FILES_PER_TURN):
            async with self._table.names:
                self._drain()
                self.lay_out(some)
            await asyncio.sleep(0)

    async def bring_all(self) -> None:
        """And defers no file from now on."""
        self.is_allowed = False
        for directory in list(self._incomplete):
            await self.bring_directory(directory)
