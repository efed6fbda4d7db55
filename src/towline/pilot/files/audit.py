"""Compares the disk with the model, so that a cut never counts with changes that bypassed the shim."""

import asyncio
import contextlib
import os
import stat

from towline.pilot.files.errors import Unseen
from towline.pilot.files.model import ROOT
from towline.pilot.files.mounts import COPY
from towline.pilot.files.replica import Replica

_FILES_PER_TURN = 128


async def audit(replica: Replica) -> None:
    """Raises CannotFollow. The processes may run on meanwhile."""
    if replica.fault:
        raise replica.fault
    for count, inode in enumerate(list(replica.model.inodes.values())):
        if count % _FILES_PER_TURN == 0:
            await asyncio.sleep(0)
        if stat.S_ISDIR(inode.mode) and inode.id != ROOT:
            await _check_names(replica, inode.id)
        elif replica.is_file(inode.id) and not _looks_right(replica, inode.id):
            await check_file(replica, inode.id)


def _looks_right(replica: Replica, file_id: int) -> bool:
    """Takes no lock, so a False may be a false alarm."""
    with contextlib.suppress(OSError):
        status, entry = os.lstat(replica.model.path(file_id), dir_fd=replica.root_fd), replica.entry(file_id)
        return (
            status.st_ino == entry.inode
            and status.st_mode == replica.model.inodes[file_id].mode
            and entry.is_as_noted(status)
            and not (entry.lock.owner or entry.lock.torn)  # a process may have died before its record
            and not replica.was_read_unseen(file_id, status)
        )
    return False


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
