"""Compares the disk with the model, so that a cut never counts with changes that bypassed the shim.

Any cut may be the last on this disk, and the job may already have read the changed bytes. So a file is passed over only
on evidence: the kernel has watched its directory since the last look at it, and has reported nothing (`watches.py`).
Where the kernel is blind, these files are looked at as well:

- those that a process has used through the library since, or has ever mapped or read without it;
- those that have lost a name, by which they may still be open;
- all, on a shared file system, on an old kernel, and once a raw system call has reached them by a path.

A directory that is not watched is listed again only if its change time has moved.
"""

import asyncio
import contextlib
import os
import stat
from collections.abc import Awaitable, Callable, Iterable, Mapping

from towline.host.layouts.files import INCOMPLETE
from towline.host.tasks import batches
from towline.pilot.files.errors import Purged, Unseen
from towline.pilot.files.replica.mounts import COPY
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.watches import Watches, is_local
from towline.protocol.levels import Since
from towline.store.paged.names import ROOT, UNLINKED

_FILES_PER_TURN = 128
_WATCH_FROM_FILES = 2000  # looking at fewer takes no more than 30 ms
_LEAST_EVENTS = 100  # before a watch is given up


class Audit:
    def __init__(self, replica: Replica, level: int) -> None:
        self._replica, self._watches = replica, Watches()
        self._may_watch = level >= Since.DEFERRED_FILES and is_local(replica.root_fd)
        # By directory: its path, and its inode and change time on the disk when its names were last known to be right.
        self._listed: dict[int, tuple[bytes, tuple[int, int]]] = {}
        self.find_lost_software: Callable[[], Awaitable[bytes | None]] | None = None

    def note_laid_out(self, directories: Mapping[int, bytes]) -> None:
        now_ns = self._disks_time_ns()
        for directory, path in directories.items():
            self._note_listed(directory, path, self._version_at(path), now_ns)

    async def run(self) -> None:
        """Raises CannotFollow. The processes may run on meanwhile."""
        if self._replica.fault:
            raise self._replica.fault
        await self._check_software()
        replica = self._replica
        sees_all = self._may_watch and not (replica.file_table.header.unwatched or replica.has_raw_users)
        if not (watches := sees_all and len(replica.slots) >= _WATCH_FROM_FILES):
            self._watches.close()
        replica.renamed = renamed = set[int]()
        try:
            await self._check_directories(self._watches.take(), watches)
            if watches:
                await self._check_files(replica.file_table.take_used())
            async with replica.file_table.names:
                replica.drain()
                others = renamed | replica.always_audited
                others.update(*(replica.model.inodes[top].children.values() for top in (UNLINKED, ROOT)))
            await self._check_files(others)
        except BaseException:
            self._watches.close()  # so that the next audit looks at all that this one has not
            raise
        finally:
            replica.renamed = None

    async def check_names(self) -> None:
        """Like `run`, but it looks only for names that have come or gone. It may be called while a cut's audit runs."""
        await self._check_software()
        for count, directory in enumerate(sorted(self._replica.model.directories)):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            path, listed = self._listed.get(directory, (b"", None))
            if not listed or self._version_at(path) != listed:
                await _check_names(self._replica, directory)

    async def _check_software(self) -> None:
        if self.find_lost_software and (path := await self.find_lost_software()):
            raise Purged(path)

    def close(self) -> None:
        self._may_watch = False
        self._watches.close()

    async def _check_directories(self, events: Mapping[int, set[bytes]], watches: bool) -> None:
        model, now_ns = self._replica.model, self._disks_time_ns()
        for directory in self._listed.keys() - model.directories:
            del self._listed[directory]
        for count, directory in enumerate(sorted(model.directories)):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            is_explained = directory in events and await self._check_named(directory, events[directory])
            file_ids = [] if is_explained else await self._watch_and_list(directory, watches)  # before any look at it
            path, listed = self._listed.get(directory, (b"", None))
            version = listed and self._version_at(path)
            is_known = version and listed and version[0] == listed[0] and (is_explained or version == listed)
            if not is_known and directory in model.directories:
                version = self._version_at(path := model.path(directory))
                await _check_names(self._replica, directory)
                self._note_listed(directory, path, version, now_ns)
                await asyncio.sleep(0)
            await self._check_files(file_ids)

    async def _check_named(self, directory: int, names: set[bytes]) -> bool:
        """False if one of the names leads elsewhere on the disk than in the model."""
        replica = self._replica
        for some in batches(list(names), _FILES_PER_TURN):
            async with replica.file_table.names:
                replica.drain()
                if directory not in replica.model.directories:
                    return False
                start, children = replica.model.path(directory, b""), replica.model.inodes[directory].children
                file_ids = {name: children[name] for name in some if replica.is_laid(children.get(name, 0))}
                for name in some:
                    if self._inode_at(start + name) != (replica.entry(file_ids[name]).inode if name in file_ids else 0):
                        return False
            await self._check_files(file_ids.values())
        return True

    def _inode_at(self, path: bytes) -> int:
        with contextlib.suppress(OSError):
            return os.lstat(path, dir_fd=self._replica.root_fd).st_ino
        return 0

    async def _watch_and_list(self, directory: int, watches: bool) -> list[int]:
        replica = self._replica
        async with replica.file_table.names:
            replica.drain()
            if directory not in replica.model.directories:
                return []
            path = bytes(replica.root) + b"/" + replica.model.path(directory)
            is_all_deferred = replica.entry(directory).flags & INCOMPLETE and _is_empty(path)
            file_ids = [] if is_all_deferred else list(replica.model.inodes[directory].children.values())
            if watches and self._may_watch:
                self._watches.add(directory, path, max(len(file_ids), _LEAST_EVENTS))
            return file_ids

    async def _check_files(self, file_ids: Iterable[int]) -> None:
        """It takes no lock, so what looks wrong is looked at again under one."""
        replica, folder, start = self._replica, 0, b""
        for count, file_id in enumerate(file_ids):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            if replica.is_laid(file_id) and (file := replica.idle.glance(file_id)) and stat.S_ISREG(file.mode):
                parent, name = file.links[0]
                if parent != folder:
                    folder, start = parent, replica.model.path(parent, b"")
                if not _looks_right(replica, file_id, file.mode, start + name):
                    await check_file(replica, file_id)

    def _note_listed(self, directory: int, path: bytes, version: tuple[int, int] | None, began_ns: int) -> None:
        """A change time from the present tick of the disk's clock may be that of a later change too."""
        replica = self._replica
        if version and directory in replica.slots and version[0] == replica.entry(directory).inode:
            self._listed[directory] = path, version if version[1] < began_ns else (version[0], -1)

    def _version_at(self, path: bytes) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):
            status = os.stat(path, dir_fd=self._replica.root_fd)
            return status.st_ino, status.st_ctime_ns
        return None

    def _disks_time_ns(self) -> int:
        os.utime(self._replica.root_fd)
        return os.fstat(self._replica.root_fd).st_ctime_ns


def _is_empty(path: bytes) -> bool:
    with contextlib.suppress(OSError), os.scandir(path) as names:
        return not any(names)
    return False


def _looks_right(replica: Replica, file_id: int, mode: int, path: bytes) -> bool:
    table, slot = replica.file_table, replica.slots[file_id]
    table.used_marks[slot] = 0
    try:
        status, entry = os.lstat(path, dir_fd=replica.root_fd), table.entry(slot)
    except OSError:
        return False
    return (
        status.st_ino == entry.inode
        and status.st_mode == mode
        and entry.is_as_noted(status)
        and not (entry.lock.owner or entry.lock.torn)  # a process may have died before its record
        and not replica.was_read_unseen(file_id, status)
    )


async def check_file(replica: Replica, file_id: int) -> None:
    async with replica.file_table.names:
        replica.drain()
        if not replica.is_file(file_id):
            return
        async with replica.entry(file_id).lock:
            replica.drain()
            inode = replica.model.inodes[file_id]
            with replica.opened(file_id, os.O_RDONLY) as fd:
                if (replica.verify(inode, fd).st_mode ^ inode.mode) & 0o777:
                    raise Unseen(replica.model.path(file_id), "given another mode")


async def _check_names(replica: Replica, directory: int) -> None:
    async with replica.file_table.names:
        replica.drain()
        if directory not in replica.model.inodes:
            return
        path = replica.model.path(directory)
        real = bytes(replica.root) + b"/" + path
        try:
            listed = set(os.listdir(real))
        except PermissionError:
            return
        except (FileNotFoundError, NotADirectoryError):
            raise replica.blame_removal(path) from None
        if (paths := replica.mounts.paths) and path == COPY + paths.directory.rpartition(b"/")[0]:
            listed.discard(os.path.basename(paths.directory))  # in the model, that is the top called "work"
        children = replica.model.inodes[directory].children
        if replica.entry(directory).flags & INCOMPLETE or directory == UNLINKED:
            children = {name: file_id for name, file_id in children.items() if replica.is_laid(file_id)}
        for name in listed.symmetric_difference(children):
            if name not in listed:
                raise replica.blame_removal(path + b"/" + name)
            if not stat.S_ISSOCK(os.lstat(real + b"/" + name).st_mode):
                raise Unseen(path + b"/" + name, "created")
