"""Bounded concurrency, and background tasks that end with their owner."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, TypeVar

T = TypeVar("T")
log = logging.getLogger(__name__)
on_failure: list[Callable[[], None]] = []  # called by `report_failure`


async def cancel_all(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Returns once they have ended."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def together(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `gather`, but the first failure ends the rest."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        await cancel_all(tasks)


async def first_of(work: Awaitable[T], rival: Callable[[], Awaitable[T]]) -> T:
    """Gives the result or the error of whichever ends first, and cancels the other."""

    async def compete() -> T:
        return await rival()

    tasks = [asyncio.ensure_future(work), asyncio.ensure_future(compete())]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return (tasks[0] if tasks[0].done() else tasks[1]).result()
    finally:
        for task in tasks:
            if not task.cancel() and not task.cancelled():
                task.exception()  # or asyncio would log the loser's
        del tasks, task  # an error's traceback would keep the data of `work` until a garbage collection


def batches(items: Sequence[T], size: int) -> Iterator[Sequence[T]]:
    return (items[at : at + size] for at in range(0, len(items), size))


async def for_each(items: Iterable[T], work: Callable[[T], Awaitable[object]], at_once: int) -> None:
    """Starts the items in order. The first failure stops the rest, and is raised as itself."""
    remaining = iter(items)

    async def drain(first: T) -> None:
        await work(first)
        for item in remaining:
            await work(item)

    firsts = list(itertools.islice(remaining, at_once))
    if len(firsts) == 1:
        return await drain(firsts[0])
    await together(map(drain, firsts))


async def uninterrupted(work: Coroutine[object, object, T]) -> T:
    """Runs `work` to its end even if the caller is cancelled. Its result or error is then dropped."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return await asyncio.shield(task)


def report_failure(error: BaseException) -> None:
    """For a background task whose error nobody awaits. A daemon then exits, and is started again (`daemon.py`)."""
    log.error("a background task failed", exc_info=error)
    for hook in on_failure:
        hook()


def watched(task: asyncio.Task[T]) -> asyncio.Task[T]:
    """Every task that is not in a `Tasks`, and whose result nobody awaits, must pass through this."""

    def ended(_: object) -> None:
        if not task.cancelled() and (error := task.exception()):
            report_failure(error)

    task.add_done_callback(ended)
    return task


class Tasks:
    """Background tasks that are cancelled together by `close`. `on_error` gets the exception of each that fails."""

    def __init__(self, on_error: Callable[[BaseException], None] = report_failure) -> None:
        self._on_error = on_error
        self._running: set[asyncio.Task[Any]] = set()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._ended)
        return task

    def _ended(self, task: asyncio.Task[Any]) -> None:
        self._running.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self._on_error(error)

    async def close(self) -> None:
        while self._running:
            await cancel_all(self._running)
            await asyncio.sleep(0)  # lets `_ended` run


class Wakeup:
    """Wakes all who wait for some condition, so that they look at it again."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self) -> None:
        await self._event.wait()

    async def until(self, condition: Callable[[], object], wait_s: float | None = None) -> bool:
        """False if `wait_s` passed first."""
        if condition():
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                while not condition():
                    await self._event.wait()
                return True
        return bool(condition())
