"""Gives a process the room on the node's disk that it would have without Towline, which keeps files for a while."""

import errno
import os
import shutil

from towline.host.layouts.files import ONLY_ASKS_FOR_ROOM, WRITE_WAS_LOST
from towline.pilot.files.coherence.unlinked import Unlinked
from towline.pilot.files.cuts.frozen import Cuts
from towline.pilot.files.errors import CannotFollow, disk_is_full
from towline.pilot.files.replica.disk import spare_bytes
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import Handlers, Kind, Request

_TIGHT_BELOW_FILES = 8  # of the size of the one that has been removed
_FULL_BELOW_BYTES = 1 << 20


class Room:
    def __init__(self, replica: Replica, cuts: Cuts, unlinked: Unlinked) -> None:
        self._replica, self._cuts, self._unlinked = replica, cuts, unlinked
        self._freed_at_last_try: dict[int, int] = {}  # by thread: the count of files that had been freed
        self.handlers: Handlers = {Kind.REMOVED_MUCH: self._on_removed, Kind.NO_ROOM: self._on_full}

    async def _on_removed(self, request: Request) -> int:
        if spare_bytes(self._replica.root) < _TIGHT_BELOW_FILES * request.detail:
            await self._unlinked.free_now()
        return int(self._replica.file_table.header.epoch)

    async def _on_full(self, request: Request) -> int | None:
        """A program may not check its writes, and would complete with less than on the submitter's disk.

        So the job fails on a full disk, and restarts after any other error of the disk's, which `start` gives. A call
        that only asks for room just gets its error, and a write that was lost cannot be tried again.
        """
        code = request.start or errno.ENOSPC
        if request.detail == WRITE_WAS_LOST:
            self._report(code)
            return -code
        if await self._unlinked.free_now():
            return None
        took_room = [await frozen.yield_room(self._unlinked.files()) for frozen in self._cuts.frozen[:]]
        if any(took_room):
            await self._unlinked.free_now()
            return None
        if self._freed_at_last_try.get(request.thread, 0) < self._unlinked.freed_count:  # perhaps since its error
            self._freed_at_last_try[request.thread] = self._unlinked.freed_count
            return None
        if request.detail != ONLY_ASKS_FOR_ROOM:
            self._report(code)
        return -errno.ENOSPC  # the process tries once more

    def _report(self, code: int) -> None:
        root = self._replica.root
        if code == errno.ENOSPC and shutil.disk_usage(root).free < _FULL_BELOW_BYTES:
            self._cuts.on_error(CannotFollow(disk_is_full(root)))
        else:
            self._cuts.context.blame_disk(f"a job's read or write on its disk failed: {os.strerror(code)}")
            self._cuts.context.break_off(f"a read or a write on the disk of {root} failed: {os.strerror(code)}")
