"""Says whose bodies a server reads, of the writes that its own site sends. They then wait for its disk (`window.py`).

Streams that are read together share the server's card. So it reads as few as reach its highest rate, which is two if
the writers are fast. A body is read in pieces, and is paused between two if a request comes that is ahead of it in the
line. One that brings nothing for a moment is overdue. None is begun while enough ahead of it wait for the disk.

A writer may wait for its turn before it sends anything (`store/asks.py`). The place is then kept for its request.
"""

import asyncio
import contextlib
import itertools
import math
import threading
from collections.abc import AsyncIterator, Callable, Hashable

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.server.line import Transfer
from towline.store.server.places import PASSING, Kind, Order, Place, Places
from towline.store.server.width import StreamsWidth
from towline.store.server.window import Window
from towline.store.wire import NEAR_BUFFER_BYTES, Chunks, Exchange, Header

_LOOK_S = 0.1
_OVERDUE_S, _SURELY_OVERDUE_S = 0.6, 4.0
_LEAST_PLACES = 2  # one stream fills the card while the other recovers from a loss
_FIRST_PLACES = 4  # until a rate is known
_HARMLESS_S = 0.05  # as many are read anyway as would each bring a chunk in this time
_PIECE_S, _LEAST_PIECE_BYTES = 0.02, 64 << 10
_ROUND_S, _LONGEST_ROUND_S, _ROUND_BYTES_A_PLACE = 0.3, 1.5, 1 << 20
_MEMORY_S = 2.0  # of the rate, and of the number of places once nobody waits
_FAST_BYTES_S = 30e6  # a small buffer holds a stream to this where a round trip takes 10 ms, as between busy machines
_RATE_TOLD_S = 20.0  # for so long after it was measured
_READY_BODIES = 2
_DISK_DELAY_S = 0.15
_MOST_HELD_BYTES = 256 << 20  # by paused bodies, and again by those that wait for the disk


class Body(Place):
    def __init__(self, transfer: Transfer, kind: Kind) -> None:
        super().__init__(transfer, kind)
        self.may_go_on = threading.Event()
        self.piece_bytes = _LEAST_PIECE_BYTES
        self.read_bytes = self.counted_bytes = 0
        self.moved_s = 0.0
        self.received: Callable[[], int] = int  # by the kernel, since the request came
        self.received_bytes = 0

    def allowance(self, wanted_bytes: int, limit_s: float) -> int:
        """How much may be read now. It is for the thread that reads, which waits here while the body is paused."""
        if not (self.may_go_on.is_set() or self.may_go_on.wait(limit_s)):
            return 0
        self.read_bytes += (size_bytes := min(wanted_bytes, self.piece_bytes))
        self.moved_s = now_s()
        return size_bytes


class Intake(Places[Body]):
    def __init__(self, most: int) -> None:
        super().__init__(most, _LOOK_S)
        self._disk = Window(most, _DISK_DELAY_S)
        self.bytes_s = 0.0  # while several wanted it
        self._ready_bytes = 0  # of the bodies that wait for the disk
        self._paused: set[Body] = set()
        self._kept: dict[Hashable, tuple[Body, asyncio.TimerHandle]] = {}  # by turn
        self._rate_noted_s, self._best_bytes_s = -math.inf, 0.0
        self._received_bytes = self._looked_bytes = 0
        self._is_card_busy = False
        self._looked_s, self._had_rivals = -math.inf, False
        self._begin_burst()

    def needs_small_buffer(self, turn: str) -> bool:
        """A stream then keeps it for good. So a body with a turn gets one only once the server has proved slow."""
        return self._best_bytes_s < _FAST_BYTES_S and (not turn or self._rate_noted_s > -math.inf)

    async def keep_turn(self, transfer: Transfer, turn: Hashable) -> float:
        """Returns once the turn has come, with the server's rate if that is known."""
        body = self.ask(transfer)
        try:
            await body.await_turn(lambda given: given)
        except BaseException:
            self.leave(body)
            raise
        self.drop_turn(turn)
        self._kept[turn] = body, asyncio.get_running_loop().call_later(_SURELY_OVERDUE_S, self.drop_turn, turn)
        return self.bytes_s if now_s() < self._rate_noted_s + _RATE_TOLD_S else 0.0

    def drop_turn(self, turn: Hashable) -> None:
        if body := self._take_kept(turn):
            self.leave(body)

    def _take_kept(self, turn: Hashable) -> Body | None:
        if turn not in self._kept:
            return None
        body, expiry = self._kept.pop(turn)
        expiry.cancel()
        return body

    @contextlib.asynccontextmanager
    async def receiving(
        self, transfer: Transfer, kind: Kind, wire: Exchange, header: Header, turn: Hashable = None
    ) -> AsyncIterator[Chunks]:
        """Gives the body once it may be written."""
        body, size_bytes, before_bytes = self._take_kept(turn) or self.ask(transfer, kind), 0, wire.received_bytes()
        body.received = lambda: wire.received_bytes() - before_bytes
        try:
            await body.await_turn(wire.while_working)
            chunks = await wire.read_chunks(header, body.allowance)
            size_bytes = sum(map(len, chunks.values()))
            at_disk = self._disk.ask(transfer, kind)
            self._ready_bytes += size_bytes
        finally:
            self.leave(body, size_bytes)
        try:
            try:
                await at_disk.await_turn(wire.while_working)
            finally:
                self._ready_bytes -= size_bytes
                self.admit()
            yield chunks
            self._disk.leave(at_disk, size_bytes)
        finally:
            self._disk.leave(at_disk)

    def _begin_burst(self) -> None:
        self._width = StreamsWidth(_LEAST_PLACES, self.most)
        self._harmless, self._measured_s = float(_FIRST_PLACES), 0.0
        self._round: tuple[float, int] | None = None  # when it began, and what had been received by then

    @property
    def places(self) -> int:
        return self._width.places(self._harmless)

    def _new_place(self, transfer: Transfer, kind: Kind) -> Body:
        return Body(transfer, kind)

    def _is_overdue(self, place: Body) -> bool:
        """Beside others that fill the card it has only lost packets, and more rivals would make that worse."""
        return now_s() > place.moved_s + (_SURELY_OVERDUE_S if self._is_card_busy and place.read_bytes else _OVERDUE_S)

    def _waits_for_disk(self, place: Body) -> bool:
        if not self._ready_bytes or place.kind is Kind.SMALL:
            return False
        return self._ready_bytes >= _MOST_HELD_BYTES or self._disk.waiting_ahead_of(place) >= _READY_BODIES

    def _has_room(self, place: Body) -> bool:
        return super()._has_room(place) and not self._waits_for_disk(place)

    def _give(self, place: Body) -> None:
        self._paused.discard(place)
        place.moved_s, place.piece_bytes = now_s(), self._piece_bytes()
        place.may_go_on.set()
        super()._give(place)

    def _piece_bytes(self) -> int:
        return max(_LEAST_PIECE_BYTES, int(self.bytes_s * _PIECE_S))

    def _count(self, place: Body) -> None:
        size_bytes = place.read_bytes - place.counted_bytes
        place.counted_bytes += size_bytes
        self._note_moved(place, size_bytes)
        place.transfer.count(size_bytes)
        self._count_received(place)

    def _count_received(self, place: Body) -> None:
        """The card also carries what goes to the buffers of those that wait. Only TCP has a count of that."""
        new_bytes = max(max(place.received(), place.read_bytes) - place.received_bytes, 0)
        place.received_bytes += new_bytes
        self._received_bytes += new_bytes

    def leave(self, place: Body, whole_bytes: int = 0) -> None:
        """`whole_bytes` is given if all of the body has arrived."""
        place.read_bytes = max(place.read_bytes, whole_bytes)
        self._count(place)
        self._end_wait(place)
        self._paused.discard(place)
        if place in self._taken:
            self._take_back(place)
            self.admit()

    def admit(self) -> None:
        if len(self._taken) > self.places:  # a trial has ended, or more urgent work has come
            order = self._orders()
            while len(moving := self._moving()) > self.places:
                if not self._pause_last(min(order(each.transfer, each.kind) for each in moving)):
                    break
        super().admit()

    def _make_room(self, place: Body) -> bool:
        own = self._orders()(place.transfer, place.kind)
        return own[1] != PASSING and not self._waits_for_disk(place) and self._pause_last(own)

    def _moving(self) -> list[Body]:
        return [place for place in self._taken if place.first_level != PASSING and not self._is_overdue(place)]

    def _pause_last(self, behind: Order) -> bool:
        """Pauses the body that is last in the order, if it is behind that one."""
        order = self._orders()
        last = max(reversed(self._moving()), key=lambda each: order(each.transfer, each.kind), default=None)
        if last is None or order(last.transfer, last.kind) <= behind:
            return False
        if sum(each.read_bytes + MAX_CHUNK_BYTES for each in self._paused) > _MOST_HELD_BYTES:
            return False
        last.may_go_on.clear()
        self._count(last)
        self._take_back(last)
        self._paused.add(last)
        self._begin_wait(last)
        key = last.transfer, last.kind
        self._waiting[key] = {last: None} | self._waiting[key]
        return True

    def _needs_looks(self) -> bool:
        return bool(self._waiting or self._taken)

    def _look(self) -> None:
        now, looked_s, looked_bytes = now_s(), self._looked_s, self._looked_bytes
        for place in self._taken:
            self._count(place)
            place.piece_bytes = self._piece_bytes()
        for place in itertools.chain(*self._waiting.values()):
            self._count_received(place)
        self._looked_s, self._looked_bytes = now, self._received_bytes
        bytes_s = (self._received_bytes - looked_bytes) / max(now - looked_s, _LOOK_S)
        if now > looked_s + _MEMORY_S:
            self._begin_burst()
        elif (self._has_rivals() and self._had_rivals) or bytes_s > self.bytes_s:
            self._measured_s = min(self._measured_s + now - looked_s, _MEMORY_S)
            self.bytes_s += (bytes_s - self.bytes_s) * (now - looked_s) / self._measured_s
            self._best_bytes_s = max(self._best_bytes_s, self.bytes_s)
            self._rate_noted_s = now if self._had_rivals else self._rate_noted_s
            self._harmless = self.bytes_s * _HARMLESS_S / MAX_CHUNK_BYTES if self._had_rivals else self._harmless
        self._is_card_busy = 2 * bytes_s > self.bytes_s
        self._had_rivals = self._has_rivals()
        self._judge_round()
        super()._look()

    def _has_rivals(self) -> bool:
        return bool(self._waiting) or len({place.transfer for place in self._moving()}) > 1

    def _judge_round(self) -> None:
        """A round begins at a look after the number of places has changed, and needs them all in use."""
        places = self.places
        if not self._has_rivals() or (self._waiting and len(self._moving()) < places):
            self._round = None
        elif self._round is None:
            self._round = now_s(), self._received_bytes
        else:
            took_s, size_bytes = now_s() - self._round[0], self._received_bytes - self._round[1]
            if took_s >= (_ROUND_S if size_bytes >= places * _ROUND_BYTES_A_PLACE else _LONGEST_ROUND_S):
                self._width.limit(len(self._moving()) + sum(map(len, self._waiting.values())))
                # After a loss, a stream brings all that its buffer holds at once.
                error = math.sqrt(places) * 2 * NEAR_BUFFER_BYTES / max(size_bytes, places * _ROUND_BYTES_A_PLACE)
                self._width.note(size_bytes / took_s, self._harmless, error, error / 2)
                self._round = None
