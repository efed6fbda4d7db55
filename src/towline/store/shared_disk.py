"""Puts a limit on a node's own calls to the file system that it shares with its site's store.

A call to a hung mount never returns, and its thread cannot be stopped. So the call is abandoned, and the node goes
through the servers until it has returned. A file system that is only slow ends some call now and then, and is kept.
"""

import asyncio
import errno
import math
from typing import TypeVar

from towline.host.clock import now_s

READ_LIMIT_S = 3.0  # asking a server instead costs little

T = TypeVar("T")


class Hung(OSError):
    pass


class SharedDisk:
    def __init__(self) -> None:
        self._abandoned: set[object] = set()
        self._ended_at_s = -math.inf

    @property
    def is_hung(self) -> bool:
        return bool(self._abandoned)

    async def wait(self, call: asyncio.Future[T], limit_s: float) -> T:
        """Raises Hung once no call has ended for `limit_s`, and this one has taken as long."""
        call.add_done_callback(self._note_end)
        left_s = limit_s
        while left_s > 0:
            await asyncio.wait([call], timeout=left_s)
            if call.done():
                return call.result()
            left_s = self._ended_at_s + limit_s - now_s()
        self._abandoned.add(call)
        raise Hung(errno.ETIMEDOUT, f"the store's file system has not answered this node for {limit_s:g} s")

    def _note_end(self, call: asyncio.Future[T]) -> None:
        self._abandoned.discard(call)
        self._ended_at_s = now_s()
        if not call.cancelled():
            call.exception()  # nobody may be waiting any more
