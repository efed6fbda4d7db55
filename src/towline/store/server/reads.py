"""Times a server's reads of its chunks, since a disk may take writes and yet leave a read unanswered for ever.

A read that takes much longer than others makes the server *hung*, so that its callers turn elsewhere (`hangs.py`).
After a lease it is *overdue*: its request fails, and so does each further read of that file until it has returned.
The file's chunks are then unreadable, as after any other error, and never absent.
"""

import asyncio
import contextlib
import errno
import math
from collections.abc import Awaitable, Callable, Collection, Iterator
from dataclasses import dataclass
from typing import TypeVar

from towline.host.clock import now_s
from towline.host.threads import ThreadPool
from towline.store import spent
from towline.store.hangs import HUNG_AFTER_S, SURELY_HUNG_S, TIMES_SLOWER
from towline.store.server.blobs import as_store_error

_READS_AT_ONCE = 24
_MOST_OVERDUE = 128  # each keeps a thread, so no file at all is read after that
_LOOK_EVERY_S = 1.0

T = TypeVar("T")


@dataclass(eq=False, slots=True)
class _Read:
    subject: str  # a chunk's digest, or the name of a pack whose table is read
    file: str
    began_s: float
    is_excused: bool = False


def _no_answer() -> OSError:
    return OSError(errno.ETIMEDOUT, "its storage does not answer a read")


class Reads:
    def __init__(self) -> None:
        self.limit_s = SURELY_HUNG_S
        self._threads = ThreadPool(_READS_AT_ONCE + _MOST_OVERDUE, "reads")  # so that writes never wait for these
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)
        self._under_way: dict[_Read, None] = {}
        self._longest_s, self._longest_ended_s = 0.0, -math.inf  # of the recent reads

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _overdue(self) -> list[_Read]:
        latest_s = now_s() - self.limit_s
        return [read for read in list(self._under_way) if read.began_s < latest_s]

    @property
    def hung_s(self) -> float:
        """For how long the oldest read has been under way, if that is too long; or else 0."""
        is_exhausted, now = len(self._overdue()) >= _MOST_OVERDUE, now_s()
        ages_s = [now - read.began_s for read in list(self._under_way) if is_exhausted or not read.is_excused]
        return max((age_s for age_s in ages_s if age_s > self.hung_after_s), default=0.0)

    @property
    def hung_after_s(self) -> float:
        return min(max(HUNG_AFTER_S, TIMES_SLOWER * self._longest_s), self.limit_s)

    def excuse_overdue(self) -> None:
        """The rest of the disk has been seen to work, so only their files are out of reach, and not the server."""
        for read in self._overdue():
            read.is_excused = True

    @contextlib.contextmanager
    def timing(self, subject: str, file: str) -> Iterator[None]:
        """Enter it in the thread that reads, since time in a queue is no hang. Raises OSError."""
        if len(overdue := self._overdue()) >= _MOST_OVERDUE or any(read.file == file for read in overdue):
            raise _no_answer()
        self._under_way[read := _Read(subject, file, now_s())] = None
        try:
            yield
        finally:
            del self._under_way[read]
            spent.note("disk read", took_s := (now := now_s()) - read.began_s)
            if took_s < self.limit_s and (took_s > self._longest_s or now > self._longest_ended_s + self.limit_s):
                self._longest_s, self._longest_ended_s = took_s, now

    async def unless_overdue(self, work: Awaitable[T], subjects: Collection[str]) -> T:
        """Raises OSError once a read that `work` makes of one of these is overdue."""
        began_s, running = now_s(), asyncio.ensure_future(work)
        try:
            while not (await asyncio.wait([running], timeout=_LOOK_EVERY_S))[0]:
                overdue = self._overdue()
                is_stuck = any(read.began_s >= began_s and read.subject in subjects for read in overdue)
                if is_stuck or len(overdue) >= _MOST_OVERDUE:
                    raise _no_answer()
            return running.result()
        finally:
            running.cancel()

    async def in_thread(self, work: Callable[[], T], subjects: Collection[str]) -> T:
        """The same for work that blocks. Raises StoreError."""
        async with self._turns:
            with as_store_error():
                return await self.unless_overdue(self._run(work), subjects)

    async def _run(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, work)
