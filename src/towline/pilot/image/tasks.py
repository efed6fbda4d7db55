"""Concurrency that leaves nothing running behind an error."""

import asyncio
from collections.abc import Awaitable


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
