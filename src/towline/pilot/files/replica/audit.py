"""Compares the disk with the model, so that a cut never counts with changes that bypassed the shim.

A directory is listed again only if its change time has moved. A change to a file leaves no such sign above it, so every
audit looks at every file: any cut may be the last on this disk, and the job may already have read the changed bytes.
"""

import asyncio
import contextlib
import os
import stat
from collections.abc import Mapping

from towline.pilot.files.errors import Unseen
from towline.pilot.files.replica.mounts import COPY
from towline.pilot.files.replica.replica import Replica

_FILES_PER_TURN = 128


class Audit:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        # By directory: its path, and its inode and change time on the disk when its names were last known to be right.
        self._listed: dict[int, tuple[bytes, tuple[int, int]]] = {}

    def note_laid_out(self, directories: Mapping[int, bytes]) -> None:
        now_ns = self._disks_time_ns()
        for directory, path in directories.items():
            self._note_listed(directory, path, self._version_at(path), now_ns)

    async def run(self) -> None:
        """Raises CannotFollow. The processes may run on meanwhile."""
        if self._replica.fault:
            raise self._replica.fault
        await self._check_directories()
        await self._check_files()

    async def _check_files(self) -> None:
        """It takes no lock, so what looks wrong is looked at again under one."""
        replica, folder, start = self._replica, 0, b""
        for count, file_id in enumerate(replica.model.inodes):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            if (file := replica.idle.glance(file_id)) and stat.S_ISREG(file.mode):
                parent, name = file.links[0]
                if parent != folder:
                    folder, start = parent, replica.model.path(parent, b"")
                if not _looks_right(replica, file_id, file.mode, start + name):
                    await check_file(replica, file_id)

    async def _check_directories(self) -> None:
        model, now_ns = self._replica.model, self._disks_time_ns()
        for directory in self._listed.keys() - model.directories:
            del self._listed[directory]
        for count, directory in enumerate(sorted(model.directories)):
            path, version = self._listed.get(directory, (b"", None))
            if not (version and version == self._version_at(path)) and directory in model.directories:
                version = self._version_at(path := model.path(directory))
                await _check_names(self._replica, directory)
                self._note_listed(directory, path, version, now_ns)
                await asyncio.sleep(0)
            elif count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)

    def _note_listed(self, directory: int, path: bytes, version: tuple[int, int] | None, began_ns: int) -> None:
        """A change time from the present tick of the disk's clock may be that of a later change too."""
        replica = self._replica
        if (
            version
            and version[1] < began_ns
            and directory in replica.slots
            and version[0] == replica.entry(directory).inode
        ):
            self._listed[directory] = path, version

    def _version_at(self, path: bytes) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):
            status = os.stat(path, dir_fd=self._replica.root_fd)
            return status.st_ino, status.st_ctime_ns
        return None

    def _disks_time_ns(self) -> int:
        os.utime(self._replica.root_fd)
        return os.fstat(self._replica.root_fd).st_ctime_ns


def _looks_right(replica: Replica, file_id: int, mode: int, path: bytes) -> bool:
    try:
        status, entry = os.lstat(path, dir_fd=replica.root_fd), replica.entry(file_id)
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
            raise Unseen(path, "removed") from None
        if (paths := replica.mounts.paths) and path == COPY + paths.directory.rpartition(b"/")[0]:
            listed.discard(os.path.basename(paths.directory))  # in the model, that is the top called "work"
        for name in listed.symmetric_difference(replica.model.inodes[directory].children):
            if name not in listed:
                raise Unseen(path + b"/" + name, "removed")
            if not stat.S_ISSOCK(os.lstat(real + b"/" + name).st_mode):
                raise Unseen(path + b"/" + name, "created")
