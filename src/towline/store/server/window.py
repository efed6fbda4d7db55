"""Lets a few requests be under way at a server, and hands out their places in the order of the site's line.

Bytes that are in a socket or a disk's queue cannot be overtaken. So only as many requests are under way as take a set
time, or more if that raises the rate, as it does when the other end is the slow one (`width.py`).

- More urgent work does not wait for less urgent work to end, since a gateway may be holding that back.
- Small transfers pass all others, for up to half of the bytes.
- A repeat of a request that is late elsewhere goes last in its urgency, while the first may only be in line there.
- A request that takes far longer than the others stops counting. A transfer with many of those goes last.
"""

import asyncio
import enum
import math
from collections import Counter, deque
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.server.line import SMALL_BYTES, Rank, Transfer
from towline.store.server.width import OFTEN, Width

_LEAST_PLACES = 2
_FIRST_PLACES = 4
_SMOOTHING = 0.2
_FULL_BYTES = MAX_CHUNK_BYTES // 8  # a smaller request says nothing of the rate
_LEAST_OVERDUE_S, _OVERDUE_FACTOR = 1.0, 4
_ALL_SLOW_S = 4.0  # unless others pass it, a request is overdue only after this: all may be slow together
_LEAST_SAMPLES, _LEAST_ROUND_S = 4, 0.05
_PASSING = -1  # in place of the urgency of a small transfer


class Kind(enum.Enum):
    """Of one request, whatever its transfer is like."""

    USUAL, SMALL, REPEAT = range(3)


@dataclass(eq=False)
class Place:
    window: "Window"
    transfer: Transfer
    level: int  # its urgency when it was given
    began_s: float
    moved_before_bytes: int  # this and the next are of the whole window
    ended_before: int
    round: int | None  # in which it was given, if it had to wait

    def leave(self, moved_bytes: int = 0) -> None:
        """It may be called again, which does nothing."""
        self.window.take_back(self, moved_bytes)


@dataclass
class _Round:
    """Measures the rate of one number of places. Each request shows how much all of them moved while it lasted."""

    number: int
    began_s: float
    samples: int = 0
    moved_bytes: int = 0
    took_s: float = 0.0


class Window:
    def __init__(self, most: int, delay_s: float | None = None) -> None:
        """`delay_s`: how long a request should take. With None, there are always `most` places."""
        self.most, self._delay_s = most, delay_s
        self.bytes_s = 0.0  # when requests last had to wait
        self._fitting = float(most if delay_s is None else min(most, _FIRST_PLACES))
        self._width = Width(min(most, _LEAST_PLACES), most, OFTEN)
        self._round = _Round(0, now_s())
        self._usual_s = _LEAST_OVERDUE_S
        self._moved_bytes = self._ended = 0  # of all requests that have ended
        self._passed_bytes = 0  # by how much small transfers are ahead of the large ones that wait
        self._taken: dict[Place, None] = {}  # oldest first
        self._waiting: dict[
            tuple[Transfer, Kind], deque[asyncio.Future[Place]]
        ] = {}  # one for each request in progress
        self._timer: asyncio.TimerHandle | None = None

    @property
    def places(self) -> int:
        return self._width.places(self._fitting)

    def try_enter(self, transfer: Transfer, kind: Kind = Kind.USUAL) -> Place | None:
        if self._waiting or not self._has_room(level := self._level(transfer, kind)):
            return None
        return self._give(transfer, level, None)

    async def enter(self, transfer: Transfer, kind: Kind = Kind.USUAL) -> Place:
        if place := self.try_enter(transfer, kind):
            return place
        given: asyncio.Future[Place] = asyncio.get_running_loop().create_future()
        self._waiting.setdefault((transfer, kind), deque()).append(given)
        transfer.waiting += kind is not Kind.REPEAT
        transfer.count(0)
        try:
            self._admit()
            return await given
        except asyncio.CancelledError:
            if given.done() and not given.cancelled():
                given.result().leave()
            given.cancel()
            raise
        finally:
            transfer.waiting -= kind is not Kind.REPEAT

    def _level(self, transfer: Transfer, kind: Kind) -> int:
        may_pass = kind is Kind.SMALL or (transfer.is_small and self._passed_bytes < SMALL_BYTES)
        return _PASSING if may_pass else transfer.urgency

    def _overdue_after_s(self) -> float:
        return max(_LEAST_OVERDUE_S, _OVERDUE_FACTOR * self._usual_s)

    def _is_overdue(self, place: Place) -> bool:
        is_passed = self._ended - place.ended_before >= 2 * len(self._taken)
        return now_s() - place.began_s >= max(self._overdue_after_s(), 0.0 if is_passed else _ALL_SLOW_S)

    def _has_room(self, level: int) -> bool:
        rivals = [place for place in self._taken if place.level <= level]
        counted = sum(not self._is_overdue(place) for place in rivals)
        return counted < self.places and (len(self._taken) < self.most or len(rivals) < 2 * self.most // 3)

    def _give(self, transfer: Transfer, level: int, round_number: int | None) -> Place:
        self._taken[place := Place(self, transfer, level, now_s(), self._moved_bytes, self._ended, round_number)] = None
        transfer.under_way += 1
        transfer.count(0)
        return place

    def _admit(self) -> None:
        overdue = Counter(place.transfer for place in self._taken if self._is_overdue(place))

        def is_stalled(transfer: Transfer) -> bool:
            return overdue[transfer] >= min(self.places, math.ceil(self.most / 4))

        def order(key: tuple[Transfer, Kind]) -> tuple[bool, int, bool, bool, Rank]:
            transfer, level = key[0], self._level(*key)
            return (
                is_stalled(transfer),
                level,
                key[1] is Kind.REPEAT and transfer.is_queued,
                transfer.is_small and level != _PASSING,
                transfer.rank,
            )

        while self._waiting:
            transfer, kind = key = min(self._waiting, key=order)
            if not (given := self._waiting[key][0]).cancelled():
                if not self._has_room(level := self._level(transfer, kind)):
                    break
                if is_stalled(transfer) and transfer.under_way >= max(self.most // 2, self.places):
                    break
                given.set_result(self._give(transfer, level, self._round.number))
            self._waiting[key].popleft()
            if not self._waiting[key]:
                del self._waiting[key]
        if self._waiting and not self._timer:  # by then a place may be overdue, or a transfer more urgent
            self._timer = asyncio.get_running_loop().call_later(_LEAST_OVERDUE_S / 4, self._look_again)

    def _look_again(self) -> None:
        self._timer = None
        self._admit()

    def take_back(self, place: Place, moved_bytes: int) -> None:
        if place not in self._taken:
            return
        self._moved_bytes, self._ended = self._moved_bytes + moved_bytes, self._ended + 1
        if moved_bytes >= _FULL_BYTES:
            self._measure(place, max(now_s() - place.began_s, 1e-6))
        if place.level != _PASSING:
            self._passed_bytes = max(self._passed_bytes - moved_bytes, 0)
        elif any(not (transfer.is_small or kind is Kind.SMALL) for transfer, kind in self._waiting):
            self._passed_bytes = min(self._passed_bytes + moved_bytes, 2 * SMALL_BYTES)
        del self._taken[place]
        place.transfer.under_way -= 1
        place.transfer.count(moved_bytes)
        self._admit()

    def _measure(self, place: Place, took_s: float) -> None:
        self._usual_s += _SMOOTHING * (min(took_s, max(self._overdue_after_s(), _ALL_SLOW_S)) - self._usual_s)
        if self._delay_s:
            fitting = (self._ended - place.ended_before) * self._delay_s / took_s
            if fitting > self._fitting or took_s > self._delay_s:  # an idle window says nothing of its limit
                step = _SMOOTHING * (min(fitting, 2 * self._fitting) - self._fitting)
                self._fitting = min(max(self._fitting + step, _LEAST_PLACES), self.most)
        if place.round != (current := self._round).number:
            return
        current.samples += 1
        current.moved_bytes += self._moved_bytes - place.moved_before_bytes
        current.took_s += took_s
        if current.samples >= max(self.places, _LEAST_SAMPLES) and now_s() > current.began_s + _LEAST_ROUND_S:
            self._width.note(bytes_s := current.moved_bytes / current.took_s, self._fitting)
            self.bytes_s = (self.bytes_s + bytes_s) / 2 if self.bytes_s else bytes_s
            self._round = _Round(current.number + 1, now_s())
