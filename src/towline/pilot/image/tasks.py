"""Concurrency that leaves nothing running behind an error."""

import asyncio
from collections.abc import Awaitable, Iterable, Iterator

_MOST_IN_TURNS = 256  # each may have a descriptor in flight, and Linux limits those of an account


def in_turns(jobs: Iterable[Iterator[None]]) -> None:
    """Blocks. Each job yields where it would wait for its process, and all finish before the first error is raised.

    A thread for each would take the interpreter's lock from the others at every system call, which slows them all.
    """
    errors, waiting = [], list(jobs)
    while waiting:
        turn, waiting = waiting[:_MOST_IN_TURNS], waiting[_MOST_IN_TURNS:]
        for job in turn:  # it grows
            try:
                next(job)
                turn.append(job)
            except StopIteration:
                pass
            except Exception as error:
                errors.append(error)
    if errors:
        raise errors[0]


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
