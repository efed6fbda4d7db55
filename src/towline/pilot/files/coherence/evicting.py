"""Frees this node's disk of content that can be brought again, so that a job may read more than the disk holds."""

import asyncio
import contextlib
import fcntl
import os
from collections.abc import AsyncIterator

from towline.host.holes import punch_holes
from towline.host.layouts.files import MAPPED
from towline.pilot.files.replica.disk import is_in_use
from towline.pilot.files.replica.replica import Replica
from towline.store.paged.names import is_of_dataset

SHARE_OF_DISK = 0.25  # that a job's closed files of datasets may take, of what would be free without them
_LOOK_EVERY_BYTES = 16 << 20
_CODE = (b"\x7fELF", b"#!")  # the kernel reads such a file after the process has checked that it is here


@contextlib.asynccontextmanager
async def locked(replica: Replica, file_id: int, flags: int) -> AsyncIterator[int]:
    with replica.pinned(file_id):
        fd = await replica.open(file_id, flags)
        try:
            async with replica.entry(file_id).lock:
                replica.drain()
                yield fd
        finally:
            os.close(fd)


def _punch_holes(fd: int, ranges: list[tuple[int, int]]) -> None:
    """Closes `fd`. A file system that has no holes keeps the bytes until the job leaves the node."""
    punch_holes(fd, ranges)
    os.close(fd)


async def free_disk(replica: Replica, file_id: int) -> None:
    """Of the ranges that lie in place at a site, and that count as missing here."""
    async with locked(replica, file_id, os.O_RDWR) as fd:
        replica.verify(inode := replica.model.inodes[file_id], fd)
        if missing := replica.missing.get(file_id):
            gaps = [gap[:2] for start, end, _ in inode.in_place() for gap in missing.within(start, end)]
            await asyncio.to_thread(_punch_holes, os.dup(fd), gaps)
            replica.restore_times(inode, fd)


class Evicting:
    """For the files of datasets. Those that were fetched longest ago go first, unless a process has them open."""

    def __init__(self, replica: Replica) -> None:
        self._replica, self._turn = replica, asyncio.Lock()
        self._sizes: dict[int, int] = {}  # by file, the oldest first: how much of it is here
        self._kept: set[int] = set()
        self._size_bytes = self._next_look_bytes = 0

    def keep(self, file_id: int) -> None:
        """For a file that will be read with no call."""
        if self._is_of_dataset(file_id):
            self._kept.add(file_id)

    async def note_fetched(self, file_id: int) -> None:
        """The reader waits meanwhile, so it cannot outrun this."""
        if not self._is_of_dataset(file_id):
            return
        missing = self._replica.missing.get(file_id)
        here_bytes = self._replica.model.inodes[file_id].size
        here_bytes -= sum(end - start for start, end, _ in missing.within()) if missing else 0
        self._size_bytes += here_bytes - self._sizes.pop(file_id, 0)
        self._sizes[file_id] = here_bytes
        async with self._turn:
            if self._size_bytes >= self._next_look_bytes:
                await self._make_room()
                self._next_look_bytes = self._size_bytes + _LOOK_EVERY_BYTES

    def _is_of_dataset(self, file_id: int) -> bool:
        inode = self._replica.model.inodes.get(file_id)
        return inode is not None and is_of_dataset(file_id, inode.changed_ns)

    async def _make_room(self) -> None:
        disk = os.fstatvfs(self._replica.root_fd)
        most_bytes = SHARE_OF_DISK * (disk.f_bavail * disk.f_frsize + self._size_bytes)
        for file_id in list(self._sizes) if self._size_bytes > most_bytes else ():
            if await self._mark_missing(file_id):
                self._size_bytes -= self._sizes.pop(file_id)
                await free_disk(self._replica, file_id)
            if self._size_bytes <= most_bytes:
                break

    async def _mark_missing(self, file_id: int) -> bool:
        replica = self._replica
        async with locked(replica, file_id, os.O_RDONLY) as fd:
            if file_id in self._kept or replica.keeps_all_current or replica.file_table.header.unwatched:
                return False
            if is_in_use(fd, fcntl.F_WRLCK) or os.pread(fd, 4, 0).startswith(_CODE):
                return False
            replica.entry(file_id).flags &= ~MAPPED  # no mapping is left, and a new one will ask again
            replica.mark_all_missing(file_id, fd)
            return True
