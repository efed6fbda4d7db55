"""Ends a fetch from another site whose connection is far slower than the others to the same server.

Connections take the gateways in turn, so with one slow gateway some of them crawl, and a copy waits for those. A new
connection may take that gateway too, and is then ended too. The fast ones are kept, and soon carry everything.

A link that is slow, or that holds a kind of copy back, does so for all connections. So the measure is a fetch of the
same urgency that has finished lately, and a request is only given up a few times.

A lone copy has no such measure. Where there is another gateway, it goes by the last fetches, however long ago. That
is a guess, so only a few connections are given up on it until some fetch has finished, and only if they
bring next to nothing: a fetch that shares a slow card is late too. The same holds for every fetch between hosts that
have gateways of their own, since a new connection would take the same way unless one of those is down.

A fetch is not late while its source says that it is still working, as it does until its turn on a paced link.

A source that pauses for a few seconds uses up all those tries. So where a new connection may take another way, one that
brings next to nothing is always ended at last. That wait doubles each time, so the slowest link still finishes.
"""

import asyncio
import math

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.wire import Chunks, Take, Wire

_LEAST_WAIT_S, _TIMES_SLOWER = 1.0, 8
_LOOK_EVERY_S = 1.0
_RECENT_S = 10.0
_MOST_GUESSES = _HASTY_TRIES = 3
_STUCK_S = 4.0
_CRAWLING_BYTES_S = 64 << 10
_TELLING_BYTES = MAX_CHUNK_BYTES // 4
_LAGGING_TIMES = 2.5


class Pace:
    """Of the fetches of one urgency from one server."""

    def __init__(self, *, has_other_gateway: bool, is_pinned: bool) -> None:
        self._is_pinned, self.has_other_way = is_pinned, has_other_gateway and not is_pinned
        self._most_guesses = self._guesses_left = _MOST_GUESSES * has_other_gateway
        self._finished_at_s, self._message_s = -math.inf, 0.0  # of the last large fetch
        self._small_s = 0.0  # that the last fetch took, if it was a small one

    def note(self, size_bytes: int, took_s: float) -> None:
        self._guesses_left, self._small_s = self._most_guesses, took_s * (size_bytes < _TELLING_BYTES)
        if size_bytes >= _TELLING_BYTES:
            self._finished_at_s, self._message_s = now_s(), took_s * MAX_CHUNK_BYTES / size_bytes

    def lags(self, size_bytes: int, took_s: float) -> bool:
        """Whether a long fetch was much slower than the last. BBR can keep a stream so for as long as it is busy."""
        is_telling = size_bytes > MAX_CHUNK_BYTES and now_s() < self._finished_at_s + _RECENT_S
        return is_telling and took_s * MAX_CHUNK_BYTES / size_bytes > _LAGGING_TIMES * self._message_s

    def gives_up(self, began_s: float, waited_s: float, *, crawls: bool) -> bool:
        """Whether to end a fetch that has had no whole message for so long. Each guess that says so is counted."""
        if waited_s <= max(_LEAST_WAIT_S, _TIMES_SLOWER * self._message_s):
            return False
        if self._finished_at_s > began_s - _RECENT_S:
            return crawls or not self._is_pinned
        is_late = crawls and self._guesses_left > 0 and waited_s > _TIMES_SLOWER * self._small_s
        self._guesses_left -= is_late
        return is_late


class Tries:
    """Of one request."""

    def __init__(self, pace: Pace) -> None:
        self.pace, self._hasty_left, self._stuck_s = pace, _HASTY_TRIES, _STUCK_S

    def gives_up(self, began_s: float, waited_s: float, *, crawls: bool) -> bool:
        if self._hasty_left and self.pace.gives_up(began_s, waited_s, crawls=crawls):
            self._hasty_left -= 1
        elif self.pace.has_other_way and crawls and waited_s > self._stuck_s:
            self._stuck_s *= 2
        else:
            return False
        return True


class WatchedFetch:
    """A context for one exchange, which is to give its chunks to `take`."""

    def __init__(self, tries: Tries, take: Take, wire: Wire) -> None:
        self._tries, self._take, self._wire = tries, take, wire
        self._received_bytes = wire.received_bytes()  # at the last look
        self._began_s = self._waits_since_s = now_s()
        self._size_bytes = 0
        self.was_ended = self.has_lagged = False

    def __enter__(self) -> "WatchedFetch":
        self._timer = asyncio.get_running_loop().call_later(_LEAST_WAIT_S, self._look)
        return self

    def __exit__(self, *_: object) -> None:
        self._timer.cancel()
        if self._size_bytes and not self.was_ended:
            self.has_lagged = self._tries.pace.lags(self._size_bytes, now_s() - self._began_s)
            self._tries.pace.note(self._size_bytes, now_s() - self._began_s)

    def take(self, chunks: Chunks) -> None:
        """Runs in a thread. Time spent on this server's own disk is not held against the connection."""
        self._waits_since_s = math.inf
        self._take(chunks)
        self._size_bytes += sum(map(len, chunks.values()))
        self._waits_since_s = now_s()

    def _look(self) -> None:
        before_bytes, self._received_bytes = self._received_bytes, self._wire.received_bytes()
        crawls = self._received_bytes - before_bytes < _CRAWLING_BYTES_S * _LOOK_EVERY_S
        waited_s = now_s() - max(self._waits_since_s, self._wire.working_at_s)
        if self._tries.gives_up(self._began_s, waited_s, crawls=crawls):
            self.was_ended = True
            self._wire.close()
        else:
            self._timer = asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._look)
