"""Tries several routes to one place, without waiting long for any one of them."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import TypeVar

T = TypeVar("T")


async def first_success(
    attempts: Iterable[Callable[[], Coroutine[None, None, T]]], stagger_s: float, discard: Callable[[T], object]
) -> T:
    """Starts the next attempt whenever one fails with OSError, or `stagger_s` passes. Later successes are discarded."""
    waiting = iter(attempts)
    running: set[asyncio.Task[T]] = set()
    failure: OSError = ConnectionError("there is no route")

    def drop(task: asyncio.Task[T]) -> None:
        if not task.cancelled() and task.exception() is None:
            discard(task.result())

    try:
        while True:
            if attempt := next(waiting, None):
                running.add(asyncio.create_task(attempt()))
            if not running:
                raise failure
            done, _ = await asyncio.wait(
                running, timeout=stagger_s if attempt else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except OSError as error:
                    failure = error
    finally:
        for task in running:
            task.cancel()
            task.add_done_callback(drop)
