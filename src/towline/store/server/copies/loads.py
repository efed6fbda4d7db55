"""How much one host is given to carry at once. It follows from the rate at which that host has lately delivered."""

import math
from collections import deque
from typing import TYPE_CHECKING, NamedTuple

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES

if TYPE_CHECKING:
    from towline.store.server.copies.wants import Share

TELLING_BYTES = MAX_CHUNK_BYTES // 4  # a smaller fetch says nothing of a rate
_MOST_BYTES = 8 * MAX_CHUNK_BYTES  # in one fetch
_LEAST_PLACES, _USUAL_PLACES, _MOST_PLACES = 3, 4, 24
# BBR leaves a card partly idle while the way back has a queue, as it has beside a cut's writes and reads. So many
# fetches fill it all the same, and a host gets them as far as they take no longer than this.
_FILLING_PLACES, _LONGEST_QUEUE_S = 5, 1.25
_QUEUED_S, _QUEUED_ROUND_TRIPS = 0.3, 2
_STREAM_BYTES_S, _STREAM_WINDOW_BYTES = 80e6, 2 << 20  # what one stream is trusted to carry, and to have in flight
_RATE_MEMORY_S = 1.5
_MOST_STRETCH = 6


class Route(NamedTuple):
    """What is known beforehand of the way from another site."""

    rtt_s: float
    paced_streams: int | None = None  # that all hosts need together, if the link's rate is given

    @property
    def delay_s(self) -> float:
        """How long a host's fetches should take. More urgent work waits for them, and so does a copy's end."""
        return _QUEUED_S + _QUEUED_ROUND_TRIPS * self.rtt_s


class Rate:
    def __init__(self) -> None:
        self.bytes_s = 0.0  # the best of late; 0 until one is noted
        self._rates: deque[tuple[float, float]] = deque()  # each with its time

    def note_rate(self, bytes_s: float) -> None:
        self._rates.append((now := now_s(), bytes_s))
        while self._rates[0][0] < now - _RATE_MEMORY_S:
            self._rates.popleft()
        self.bytes_s = max(rate for _, rate in self._rates)


class Load(Rate):
    """The large fetches of one source, or of one target from one site.

    Its rate is what all of them delivered while one of them lasted.
    """

    def __init__(self, route: Route, hosts: int) -> None:
        """`hosts`: how many its site has."""
        super().__init__()
        self._route = route
        self._paced_places = route.paced_streams and min(math.ceil(route.paced_streams / hosts), _MOST_PLACES)
        self.moving: dict[Share, None] = {}
        self.moved_bytes = 0
        self.slow_until_s = -math.inf

    @property
    def moving_bytes(self) -> int:
        return sum(share.size_bytes for share in self.moving)

    @property
    def places(self) -> int:
        """Four streams or five, and more for a high rate, so that none has to be fast. A slow host gets only three."""
        if not self.bytes_s:
            return max(_LEAST_PLACES, self._paced_places or 0)
        stream_bytes_s = min(_STREAM_BYTES_S, _STREAM_WINDOW_BYTES / max(self._route.rtt_s, 1e-6))
        streams = min(_USUAL_PLACES + self.bytes_s / stream_bytes_s, _MOST_PLACES)
        places = max(_LEAST_PLACES, round(min(streams, self._window_bytes / MAX_CHUNK_BYTES)))
        places = max(places, min(int(self.bytes_s * _LONGEST_QUEUE_S / MAX_CHUNK_BYTES), _FILLING_PLACES))
        return max(places, self._paced_places or 0)

    @property
    def _window_bytes(self) -> float:
        return self.bytes_s * self._route.delay_s

    def fetch_bytes(self, other: "Load", backlog_bytes: int) -> int:
        """The size of a fetch between the two: what suits the faster, but at most half of what the slower may hold.

        Call it on the source. While that has a backlog, fetches are longer. On busy hosts the calls around a short one
        can take its whole time, and the rate that it then shows would keep the next as short.
        """
        fitting = max(each._window_bytes / each.places for each in (self, other))
        stretch = min(max(backlog_bytes / max(self._window_bytes, 1), 1), _MOST_STRETCH)
        size_bytes = stretch * min(fitting, self._window_bytes / 2, other._window_bytes / 2)
        return int(min(max(size_bytes, MAX_CHUNK_BYTES), _MOST_BYTES))
