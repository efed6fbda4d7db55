"""Tells when a process on this node has finished writing a file of a certain name."""

import asyncio
import contextlib
import fnmatch
import os

from towline.pilot.files.model import TOPS, WORK
from towline.pilot.files.replica import Replica

_LONGEST_HOLD_S = 5.0


class Markers:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._waiters: dict[asyncio.Future[str], bytes] = {}
        self._announced: tuple[int, bytes, int] | None = None
        self._parked = asyncio.Event()

    async def written(self, pattern: str) -> str:
        self._replica.board.header.watching = True
        waiter: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = os.fsencode(os.path.normpath(pattern))
        try:
            return await waiter
        finally:
            del self._waiters[waiter]

    async def on_closing(self, file_id: int) -> None:
        """Holds the process until the cut has begun, or it could start on the next restart set first."""
        top, _, path = self._replica.model.path(file_id).partition(b"/")
        event = (file_id, path, self._replica.model.inodes[file_id].mtime_ns)
        if top != TOPS[WORK] or event == self._announced:  # the process asks again after it was parked
            return
        for waiter, pattern in self._waiters.items():
            if not waiter.done() and fnmatch.fnmatchcase(path, pattern):
                waiter.set_result(os.fsdecode(path))
                self._announced = event
                self._parked.clear()
        if event == self._announced:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._parked.wait(), _LONGEST_HOLD_S)

    def on_parked(self) -> None:
        self._parked.set()
