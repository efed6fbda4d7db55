"""Whole reads and writes that keep the event loop free."""

import asyncio
import os
from collections.abc import Callable

_IN_THREAD_ABOVE_BYTES = 256 << 10


async def read_at(fd: int, into: memoryview, offset: int) -> None:
    await _transfer(os.preadv, fd, into, offset)


async def write_at(fd: int, data: memoryview, offset: int) -> None:
    await _transfer(os.pwritev, fd, data, offset)


async def _transfer(
    call: Callable[[int, list[memoryview], int], int], fd: int, buffer: memoryview, offset: int
) -> None:
    def work() -> None:
        done = 0
        while done < len(buffer):
            if not (moved := call(fd, [buffer[done:]], offset + done)):
                raise EOFError
            done += moved

    if len(buffer) <= _IN_THREAD_ABOVE_BYTES:
        return work()
    running = asyncio.get_running_loop().run_in_executor(None, work)
    try:
        await asyncio.shield(running)
    except asyncio.CancelledError:
        await asyncio.wait([running])  # the caller is about to close the descriptor
        raise
