"""Runs calls on the site's own file systems in threads, and keeps one place that hangs from holding up the others.

A thread cannot be stopped, and may still rename a file hours later. So the work that made the call always waits for
it, with its descriptors and its locks. Only those who wait for that work are told that the place does not answer.

A call *stalls* when it has made no progress for a few seconds. The work at its place then gives back the turns that it
shares with other places, and makes no further call until that one moves again. After a lease the place is *hung*.
"""

import asyncio
import contextlib
import errno
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent import futures
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, TypeVar, TypeVarTuple

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup
from towline.host.threads import ThreadPool
from towline.store.api import StoreError
from towline.store.hangs import SURELY_HUNG_S

_LOOKS_PER_STALL = 4

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_threads = ThreadPool(4096, "site-files")  # made on demand; the callers' turns bound those that do not hang
_this_thread = threading.local()
_place: ContextVar["Place"] = ContextVar("place")
_left_behind: dict[object, futures.Future[Any]] = {}  # the calls that `unless_stalled` has given up


@dataclass(eq=False, slots=True)
class _Call:
    moved_at_s: float


class Place:
    """A dataset or a destination. A whole file system would be too wide, since one file may only be on tape."""

    def __init__(self, name: str, limit_s: float, background: Tasks) -> None:
        self.name, self._limit_s, self._background = name, limit_s, background
        self._stalled: dict[_Call, bool] = {}  # with whether each is past the limit
        self._turns: set[contextlib.ExitStack] = set()
        self._changed = Wakeup()

    def require_answer(self) -> None:
        if any(self._stalled.values()):
            raise StoreError(f"the file system of {self.name} does not answer")

    def start(self, work: Callable[[], Awaitable[T]]) -> asyncio.Task[T | StoreError]:
        """All that `work` does `in_thread` counts as a call at this place."""

        async def work_here() -> T | StoreError:
            _place.set(self)
            try:
                return await work()
            except StoreError as error:
                return error

        return self._background.start(work_here())

    async def run(self, work: Callable[[], Awaitable[T]]) -> T:
        """Raises StoreError as soon as the place is hung. Work that has begun goes on, also if the caller goes."""
        self.require_answer()
        task = self.start(work)
        task.add_done_callback(lambda _: self._changed.notify())
        while not task.done():
            self.require_answer()
            await self._changed.until(lambda: task.done() or any(self._stalled.values()))
        if isinstance(result := task.result(), StoreError):
            raise result
        return result

    @contextlib.asynccontextmanager
    async def turn(self, turns: asyncio.Semaphore) -> AsyncIterator[None]:
        await turns.acquire()
        while self._stalled:
            turns.release()
            await self.until_moving()
            await turns.acquire()
        with contextlib.ExitStack() as held:
            held.callback(turns.release)
            held.callback(self._turns.remove, held)
            self._turns.add(held)
            yield

    async def until_moving(self) -> None:
        await self._changed.until(lambda: not self._stalled)

    async def watch(self, call: _Call, running: asyncio.Future[Any]) -> None:
        """Returns once the call has."""
        stall_s = min(SURELY_HUNG_S, self._limit_s)
        while not running.done():
            await asyncio.wait([running], timeout=stall_s / _LOOKS_PER_STALL)
            was_hung = self._stalled.pop(call, None)
            if not running.done() and (still_s := now_s() - call.moved_at_s) > stall_s:
                self._stalled[call] = still_s > self._limit_s
                for held in list(self._turns):
                    held.close()
            if self._stalled.get(call) != was_hung:
                self._changed.notify()
        if self._stalled.pop(call, None) is not None:  # it has ended just as this was cancelled
            self._changed.notify()


def turn(turns: asyncio.Semaphore) -> contextlib.AbstractAsyncContextManager[None]:
    """Takes one of the turns that all places share, for as long as this place does not stall."""
    return place.turn(turns) if (place := _place.get(None)) else turns


def note_progress() -> None:
    """For a thread whose system call has just returned. Long work is thus told from work that hangs."""
    if call := getattr(_this_thread, "call", None):
        call.moved_at_s = now_s()


def unless_stalled(look: Callable[[bytes], T], path: bytes) -> T:
    """Blocks, but only for a few seconds. `look` must change nothing, since it may be left behind in its thread."""
    if (key := (look, path)) not in _left_behind:
        try:
            looking = _threads.submit(look, path)
        except RuntimeError:  # no thread can be started just now
            return look(path)
        for _ in range(_LOOKS_PER_STALL):
            futures.wait([looking], SURELY_HUNG_S / _LOOKS_PER_STALL)
            note_progress()  # the caller's own place is not to blame for this wait
            if looking.done():
                return looking.result()
        _left_behind[key] = looking
        looking.add_done_callback(lambda _: _left_behind.pop(key, None))
    raise OSError(errno.ETIMEDOUT, "The file system does not answer", path)


async def in_thread(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """If it is cancelled, it still waits for the thread, which may be using the caller's descriptors."""

    def run() -> T:
        _this_thread.call = call
        return work(*arguments)

    if place := _place.get(None):
        await place.until_moving()
    call, cancellation = _Call(now_s()), None
    running = asyncio.get_running_loop().run_in_executor(_threads, run)
    while True:
        try:
            await (place.watch(call, running) if place else asyncio.wait([running]))
            break
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        running.exception()  # nobody is left to hear of it
        raise cancellation
    return running.result()
