"""The connections to one store server. Each carries one call at a time.

A new one through two gateways takes eight round trips, in which an open one carries eight calls. So a caller that finds
none idle takes whichever comes first: the one that is dialled for it, or one that another caller has finished with.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.store.wire import Wire

IDLE_S = 60.0  # how long a connection is kept for reuse
_MOST_IDLE = 48


class Connections:
    def __init__(self, dial: Callable[[], Awaitable[Wire]], background: Tasks) -> None:
        self._dial, self._background = dial, background
        self._idle: deque[tuple[Wire, float]] = deque()  # with when each was last used, oldest first
        self._waiting: dict[asyncio.Future[Wire], None] = {}  # in order
        self.dials = 0
        self._given_back_at_s = -math.inf

    def count_idle(self) -> int:
        while self._idle and now_s() - self._idle[0][1] > IDLE_S:
            self._idle.popleft()[0].close()
        return len(self._idle)

    def is_cold(self) -> bool:
        """Whether no connection has been made or used lately."""
        return now_s() > self._given_back_at_s + IDLE_S

    async def take(self, *, oldest: bool = False) -> Wire:
        """Raises OSError. Follow it with `give_back`, or close the connection."""
        if self.count_idle():
            return (self._idle.popleft() if oldest else self._idle.pop())[0]
        turn: asyncio.Future[Wire] = asyncio.get_running_loop().create_future()
        self._waiting[turn] = None
        self.open(len(self._waiting))
        try:
            return await turn
        except asyncio.CancelledError:
            if turn.done() and not turn.cancelled() and not turn.exception():
                self.give_back(turn.result())
            raise
        finally:
            self._waiting.pop(turn, None)

    def give_back(self, wire: Wire, *, is_new: bool = False) -> None:
        """A new one is taken last, since it has TCP's slow start ahead of it."""
        self._given_back_at_s = now_s()
        if turn := self._next_turn():
            turn.set_result(wire)
        elif len(self._idle) >= _MOST_IDLE:
            wire.close()
        elif is_new and self.count_idle():
            self._idle.appendleft((wire, self._idle[0][1]))
        else:
            self._idle.append((wire, now_s()))

    def open(self, count: int) -> list[asyncio.Task[None]]:
        """Dials until so many are idle or on their way."""
        missing = max(0, count - self.count_idle() - self.dials)
        self.dials += missing
        return [self._background.start(self._add_one()) for _ in range(missing)]

    def close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    async def _add_one(self) -> None:
        try:
            self.give_back(await self._dial(), is_new=True)
        except BaseException as error:
            if len(self._waiting) >= self.dials and (turn := self._next_turn()):  # no other dial is left for it
                turn.set_exception(error if isinstance(error, OSError) else ConnectionError("the dial was broken off"))
            if not isinstance(error, OSError):
                raise
        finally:
            self.dials -= 1

    def _next_turn(self) -> asyncio.Future[Wire] | None:
        while self._waiting:
            del self._waiting[turn := next(iter(self._waiting))]
            if not turn.done():
                return turn
        return None
