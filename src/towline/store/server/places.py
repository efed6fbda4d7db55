"""Requests that wait for places at a server, and get them in the order of the site's line.

- More urgent work does not wait for less urgent work to end, since a gateway may be holding that back.
- Small transfers pass all others, for up to half of the bytes.
- A repeat of a request that is late elsewhere goes last in its urgency, while the first may only be in line there.
- A request that is overdue stops counting. A transfer with many of those goes last.

`window.py` and `intake.py` say how many places there are.
"""

import abc
import asyncio
import enum
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from towline.host.clock import now_s
from towline.store.server.line import SMALL_BYTES, Rank, Transfer

PASSING = -1  # in place of the urgency of a small transfer
_LEAST_STALLED = 2  # requests, before their transfer is taken to be

Wait = Callable[[asyncio.Future[None]], Awaitable[None]]  # awaits it, and keeps the caller waiting
Order = tuple[bool, int, bool, bool, Rank]  # the lowest goes first


class Kind(enum.Enum):
    """Of one request, whatever its transfer is like."""

    USUAL, SMALL, REPEAT = range(3)


class Place:
    def __init__(self, transfer: Transfer, kind: Kind) -> None:
        self.transfer, self.kind = transfer, kind
        self.given: asyncio.Future[None] | None = None  # if it had to wait
        self.first_level = 0  # its urgency when it was given
        self.began_s = 0.0

    async def await_turn(self, wait: Wait) -> None:
        if self.given and not self.given.done():
            await wait(self.given)


P = TypeVar("P", bound=Place)


class Places(abc.ABC, Generic[P]):
    def __init__(self, most: int, look_every_s: float) -> None:
        self.most, self._look_every_s = most, look_every_s
        self._passed_bytes = 0  # by how much small transfers are ahead of the large ones that wait
        self._taken: dict[P, None] = {}  # oldest first
        self._waiting: dict[tuple[Transfer, Kind], dict[P, None]] = {}  # one for each request in progress
        self._timer: asyncio.TimerHandle | None = None

    @property
    @abc.abstractmethod
    def places(self) -> int: ...

    @abc.abstractmethod
    def _new_place(self, transfer: Transfer, kind: Kind) -> P: ...

    @abc.abstractmethod
    def _is_overdue(self, place: P) -> bool: ...

    @abc.abstractmethod
    def leave(self, place: P) -> None:
        """It may be called again, which does nothing."""

    def ask(self, transfer: Transfer, kind: Kind = Kind.USUAL) -> P:
        """The place is given at once or later. Either way, `leave` must follow."""
        place = self._new_place(transfer, kind)
        if self._waiting or not self._has_room(place):
            place.given = asyncio.get_running_loop().create_future()
            self._begin_wait(place)
        else:
            self._give(place)
        self.admit()
        return place

    def waiting_ahead_of(self, place: Place) -> int:
        """How many of those that wait would be served no later."""
        order = self._orders()
        own = order(place.transfer, place.kind)
        return sum(len(places) for key, places in self._waiting.items() if order(*key) <= own)

    def _begin_wait(self, place: P) -> None:
        self._waiting.setdefault((place.transfer, place.kind), {})[place] = None
        place.transfer.waiting += place.kind is not Kind.REPEAT
        place.transfer.count(0)

    def _end_wait(self, place: P) -> None:
        if place in (places := self._waiting.get(key := (place.transfer, place.kind), {})):
            del places[place]
            place.transfer.waiting -= place.kind is not Kind.REPEAT
            if not places:
                del self._waiting[key]

    def _level(self, transfer: Transfer, kind: Kind) -> int:
        may_pass = kind is Kind.SMALL or (transfer.is_small and self._passed_bytes < SMALL_BYTES)
        return PASSING if may_pass else transfer.urgency

    def _has_room(self, place: P) -> bool:
        level = self._level(place.transfer, place.kind)
        rivals = [each for each in self._taken if each.first_level <= level]
        counted = sum(not self._is_overdue(each) for each in rivals)
        return counted < self.places and (len(self._taken) < self.most or len(rivals) < 2 * self.most // 3)

    def _give(self, place: P) -> None:
        self._end_wait(place)
        self._taken[place], place.first_level, place.began_s = None, self._level(place.transfer, place.kind), now_s()
        place.transfer.under_way += 1
        place.transfer.count(0)
        if place.given and not place.given.done():
            place.given.set_result(None)

    def _take_back(self, place: P) -> None:
        del self._taken[place]
        place.transfer.under_way -= 1
        place.transfer.count(0)

    def _note_moved(self, place: P, size_bytes: int) -> None:
        if not (place.first_level == PASSING or place.transfer.is_small):
            self._passed_bytes = max(self._passed_bytes - size_bytes, 0)
        elif any(not (transfer.is_small or kind is Kind.SMALL) for transfer, kind in self._waiting):
            self._passed_bytes = min(self._passed_bytes + size_bytes, 2 * SMALL_BYTES)

    def _orders(self) -> Callable[[Transfer, Kind], Order]:
        overdue = Counter(place.transfer for place in self._taken if self._is_overdue(place))
        most_overdue = min(max(self.places, _LEAST_STALLED), math.ceil(self.most / 4))

        def order(transfer: Transfer, kind: Kind) -> Order:
            level = self._level(transfer, kind)
            return (
                overdue[transfer] >= most_overdue,
                level,
                kind is Kind.REPEAT and transfer.is_queued,
                transfer.is_small and level != PASSING,
                transfer.rank,
            )

        return order

    def admit(self) -> None:
        while self._waiting:
            order = self._orders()
            key = min(self._waiting, key=lambda each: order(*each))
            is_stalled, place = order(*key)[0], next(iter(self._waiting[key]))
            if is_stalled and place.transfer.under_way >= max(self.most // 2, self.places):
                break
            if self._has_room(place):
                self._give(place)
            elif not self._make_room(place):
                break
        self._look_soon()

    def _make_room(self, place: P) -> bool:
        """Returns whether it has taken a place from another request."""
        return False

    def _needs_looks(self) -> bool:
        """A place may become overdue, or a transfer more urgent."""
        return bool(self._waiting)

    def _look_soon(self) -> None:
        if self._needs_looks() and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(self._look_every_s, self._look)

    def _look(self) -> None:
        self._timer = None
        self.admit()
