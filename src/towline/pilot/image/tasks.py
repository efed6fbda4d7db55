"""Concurrency that leaves nothing running behind an error."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

_Result = TypeVar("_Result")


async def all_of(*jobs: Awaitable[_Result]) -> list[_Result]:
    """Like a task group, but raises the first error as itself, so that callers can tell its kind."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise


async def to_the_end(*jobs: Awaitable[object]) -> None:
    """Lets every job finish, even after an error or a cancellation, and only then raises it."""
    everything = asyncio.gather(*jobs, return_exceptions=True)
    try:
        results = await asyncio.shield(everything)
    except asyncio.CancelledError:
        await everything
        raise
    for result in results:
        if isinstance(result, BaseException):
            raise result
