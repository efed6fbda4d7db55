"""Lets a few requests be under way at a server.

Bytes that are in a socket or a disk's queue cannot be overtaken. So only as many requests are under way as take a set
time, or more if that raises the rate, as when each commit is slow (`width.py`). One that takes far longer is overdue.
"""

from dataclasses import dataclass

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.server.line import Transfer
from towline.store.server.places import Kind, Place, Places
from towline.store.server.width import OFTEN, Width

_LEAST_PLACES = 2
_FIRST_PLACES = 4
_SMOOTHING = 0.2
_FULL_BYTES = MAX_CHUNK_BYTES // 8  # a smaller request says nothing of the rate
_LEAST_OVERDUE_S, _OVERDUE_FACTOR = 1.0, 4
_ALL_SLOW_S = 4.0  # unless others pass it, a request is overdue only after this: all may be slow together
_LEAST_SAMPLES, _LEAST_ROUND_S = 4, 0.05


class Timed(Place):
    moved_before_bytes = ended_before = 0  # by the whole window
    round: int | None = None  # in which it was given, if it had to wait


@dataclass
class _Round:
    """Measures the rate of one number of places. Each request shows how much all of them moved while it lasted."""

    number: int
    began_s: float
    samples: int = 0
    moved_bytes: int = 0
    took_s: float = 0.0


class Window(Places[Timed]):
    def __init__(self, most: int, delay_s: float | None = None) -> None:
        """`delay_s`: how long a request should take. With None, there are always `most` places."""
        super().__init__(most, _LEAST_OVERDUE_S / 4)
        self._delay_s = delay_s
        self._fitting = float(most if delay_s is None else min(most, _FIRST_PLACES))
        self._width = Width(min(most, _LEAST_PLACES), most, OFTEN)
        self._round = _Round(0, now_s())
        self._usual_s = _LEAST_OVERDUE_S
        self._moved_bytes = self._ended = 0  # of all requests that have ended

    @property
    def places(self) -> int:
        return self._width.places(self._fitting)

    def _new_place(self, transfer: Transfer, kind: Kind) -> Timed:
        return Timed(transfer, kind)

    def _overdue_after_s(self) -> float:
        return max(_LEAST_OVERDUE_S, _OVERDUE_FACTOR * self._usual_s)

    def _is_overdue(self, place: Timed) -> bool:
        is_passed = self._ended - place.ended_before >= 2 * len(self._taken)
        return now_s() - place.began_s >= max(self._overdue_after_s(), 0.0 if is_passed else _ALL_SLOW_S)

    def _give(self, place: Timed) -> None:
        place.moved_before_bytes, place.ended_before = self._moved_bytes, self._ended
        place.round = self._round.number if place.given else None
        super()._give(place)

    def leave(self, place: Timed, moved_bytes: int = 0) -> None:
        self._end_wait(place)
        if place not in self._taken:
            return
        self._moved_bytes, self._ended = self._moved_bytes + moved_bytes, self._ended + 1
        if moved_bytes >= _FULL_BYTES:
            self._measure(place, max(now_s() - place.began_s, 1e-6))
        self._note_moved(place, moved_bytes)
        self._take_back(place)
        self.admit()

    def _measure(self, place: Timed, took_s: float) -> None:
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
            self._width.note(current.moved_bytes / current.took_s, self._fitting)
            self._round = _Round(current.number + 1, now_s())
