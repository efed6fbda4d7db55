"""Ends a fetch from another site whose connection is far slower than the others to the same server.

Connections take the gateways in turn, so with one slow gateway some of them crawl, and a copy waits for those. A new
connection may take that gateway too, and is then ended too. The fast ones are kept, and soon carry everything.

A link that is slow, or that holds a kind of copy back, does so for all connections. So the measure is a fetch of the
same urgency that has finished lately, and a request is only given up a few times.
"""

import asyncio
import math
from collections.abc import Callable

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.wire import Chunks, Take

_LEAST_WAIT_S, _TIMES_SLOWER = 1.0, 8
_LOOK_EVERY_S = 0.25
_RECENT_S = 10.0
_TELLING_BYTES = MAX_CHUNK_BYTES // 4


class Pace:
    """Of the last large fetch of one urgency from one server."""

    def __init__(self) -> None:
        self.finished_at_s, self.message_s = -math.inf, math.inf


class WatchedFetch:
    """A context for one exchange, which is to give its chunks to `take`."""

    def __init__(self, pace: Pace, take: Take, hang_up: Callable[[], None] | None) -> None:
        self._pace, self._take, self._hang_up = pace, take, hang_up
        self._began_s = self._waits_since_s = now_s()
        self._size_bytes = 0
        self.was_ended = False

    def __enter__(self) -> "WatchedFetch":
        self._timer = asyncio.get_running_loop().call_later(_LEAST_WAIT_S, self._look)
        return self

    def __exit__(self, *_: object) -> None:
        self._timer.cancel()
        if self._size_bytes >= _TELLING_BYTES and not self.was_ended:
            self._pace.finished_at_s = now_s()
            self._pace.message_s = (now_s() - self._began_s) * MAX_CHUNK_BYTES / self._size_bytes

    def take(self, chunks: Chunks) -> None:
        """Runs in a thread. Time spent on this server's own disk is not held against the connection."""
        self._waits_since_s = math.inf
        self._take(chunks)
        self._size_bytes += sum(map(len, chunks.values()))
        self._waits_since_s = now_s()

    def _look(self) -> None:
        pace, since_s = self._pace, self._waits_since_s
        is_late = now_s() - since_s > max(_LEAST_WAIT_S, _TIMES_SLOWER * pace.message_s)
        if self._hang_up and is_late and pace.finished_at_s > self._began_s - _RECENT_S:
            self.was_ended = True
            self._hang_up()
        else:
            self._timer = asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._look)
