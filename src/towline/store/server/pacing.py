"""Keeps copies between sites just under the link's rate, so that no queue builds up in front of the jobs' messages.

One server of a site hands out turns for all of them, so the link is kept busy however unevenly the chunks lie over the
servers, and with any number of them down. A message starts at its turn, and is spread over the next few turns too:
when several slow streams overlap, one that is late, or in TCP's slow start, barely changes their sum.

A turn cannot be given back. So a server books only a moment of the link at a time, and its other requests wait here, by
urgency. One that is given up there has cost the link nothing.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import AsyncIterator

from towline.host.clock import now_s
from towline.protocol.deployment import LinkConfig
from towline.protocol.store import Reserve
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.fleet import Fleet
from towline.store.server.copies.loads import Route

SHARED_LINK_SHARE = 0.9  # while a job spans from either end, or nobody has said that none does
FREE_LINK_SHARE = 0.97
_SPREAD_TURNS = 8
_SPREAD_ROUND_TRIPS = 12  # at most, so that a lone message is not held up much
_HANDLING_S = 0.02  # to read a chunk, and to check it at the other end
_UNPACED_BYTES = 64 << 10
_MAX_TURN_DELAY_S = 0.5  # a sender does not wait for longer than this to hear of its turn
_MOST_BOOKED_S = 0.25  # of the link's time. On a fast link that is many turns, which need not be asked for one by one


class _Bookings:
    """One server's requests for one link, until their turns begin."""

    def __init__(self) -> None:
        self._booked_s: dict[asyncio.Event, float] = {}
        self._waiting: dict[asyncio.Event, tuple[Urgency, float]] = {}  # bounded by the server's windows

    @contextlib.asynccontextmanager
    async def booking(self, urgency: Urgency, turn_s: float) -> AsyncIterator[None]:
        self._waiting[may_book := asyncio.Event()] = urgency, turn_s
        try:
            self._admit()
            await may_book.wait()
            yield
        finally:
            self._waiting.pop(may_book, None)
            self._booked_s.pop(may_book, None)
            self._admit()

    def _admit(self) -> None:
        while self._waiting and sum(self._booked_s.values()) < _MOST_BOOKED_S:
            first = min(self._waiting, key=lambda each: self._waiting[each][0])
            self._booked_s[first] = self._waiting.pop(first)[1]
            first.set()


class Pacer:
    def __init__(self, fleet: Fleet, site: str) -> None:
        self._fleet, self._site = fleet, site
        self._deployment = fleet.network.deployment
        self._link_free_at_s: dict[str, float] = {}
        self._uplink_free_at_s = 0.0
        self._bookings: dict[str, _Bookings] = defaultdict(_Bookings)

    def _share(self, other: str) -> float:
        return SHARED_LINK_SHARE if self._fleet.spanning.may_share_link(other) else FREE_LINK_SHARE

    def _links(self, other: str) -> list[LinkConfig]:
        return [link for link in self._deployment.links if set(link.between) == {self._site, other}]

    def bytes_s(self, other: str) -> float | None:
        """None if nothing is known to limit the way to `other`."""
        sites = self._deployment.sites
        if other == self._site or other not in sites:
            return None
        limits = [link.bytes_s for link in self._links(other) if link.bytes_s]
        limits += filter(None, (sites[self._site].uplink_bytes_s, sites[other].uplink_bytes_s))
        return self._share(other) * min(limits) if limits else None

    def reserve(self, other: str, size_bytes: int) -> float:
        if not (bytes_s := self.bytes_s(other)):
            return 0.0
        now = now_s()
        start_s = max(now, self._link_free_at_s.get(other, 0.0), self._uplink_free_at_s)
        self._link_free_at_s[other] = start_s + size_bytes / bytes_s
        if uplink_bytes_s := self._deployment.sites[self._site].uplink_bytes_s:
            turn_s = size_bytes / (self._share(self._site) * uplink_bytes_s)
            self._uplink_free_at_s = max(now, self._uplink_free_at_s) + turn_s
        return start_s - now

    async def await_turn(self, other: str, size_bytes: int, urgency: Urgency) -> float | None:
        """Returns the rate at which to send."""
        if size_bytes < _UNPACED_BYTES or not (bytes_s := self.bytes_s(other)):
            return None
        async with self._bookings[other].booking(urgency, size_bytes / bytes_s):
            asking = self._fleet.background.start(self._ask_for_turn(other, size_bytes))
            await asyncio.wait([asking], timeout=_MAX_TURN_DELAY_S)
            await asyncio.sleep(asking.result() if asking.done() else self.reserve(other, size_bytes))
        return size_bytes / self._spread_s(other, size_bytes / bytes_s)

    def _rtt_s(self, other: str) -> float:
        return max((link.rtt_ms / 1e3 for link in self._links(other)), default=0.0)

    def _spread_s(self, other: str, turn_s: float) -> float:
        return max(turn_s, min(_SPREAD_TURNS * turn_s, _SPREAD_ROUND_TRIPS * self._rtt_s(other)))

    def route_from(self, other: str) -> Route:
        """A paced link gets as many fetches at once as fill it, and half as many again.

        More would only wait for their turns. Each costs handshakes, and one that waits falls back into slow start.
        """
        if not (bytes_s := self.bytes_s(other)):
            return Route(self._rtt_s(other))
        turn_s = MAX_CHUNK_BYTES / bytes_s
        needed = (self._spread_s(other, turn_s) + self._rtt_s(other) + _HANDLING_S) / turn_s
        return Route(self._rtt_s(other), math.ceil(1.5 * needed))

    async def _ask_for_turn(self, other: str, size_bytes: int) -> float:
        server = self._fleet.coordinating_server(self._site)
        if str(server.index) != self._fleet.network.identity.name:
            with contextlib.suppress(StoreError):
                return float(await server.call(Reserve(site=other, size_bytes=size_bytes), float))
        return self.reserve(other, size_bytes)
