"""The streams (`wire.py`) that are kept open to one store server. Each carries one call at a time.

A new one takes several round trips, and as much CPU as tens of megabytes that an open one carries. So a caller that
finds none idle takes whichever comes first: a new one, or one that another caller has finished with. Only a few are
dialled at a time, and only while somebody still waits.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.store.wire import Wire

IDLE_S = 60.0  # how long a stream is kept for reuse
KEPT_S, _MOST_KEPT = 600.0, 8  # the last ones stay for longer, which is past the next periodic cut
_MOST_IDLE = 48
_DIALS_AT_ONCE = 4  # for callers that wait


class Connections:
    def __init__(self, dial: Callable[[], Awaitable[Wire]], background: Tasks) -> None:
        self._dial, self._background = dial, background
        self._idle: deque[tuple[Wire, float]] = deque()  # with when each was last used, oldest first
        self._waiting: dict[asyncio.Future[Wire], None] = {}  # in order
        self.dials = self._failures = 0  # the failures are those in a row
        self._given_back_at_s = -math.inf

    def count_idle(self) -> int:
        while self._idle and now_s() - self._idle[0][1] > (IDLE_S if len(self._idle) > _MOST_KEPT else KEPT_S):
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
        self._dial_for_waiting()
        try:
            return await turn
        except asyncio.CancelledError:
            if turn.done() and not turn.cancelled() and not turn.exception():
                self.give_back(turn.result())
            raise
        finally:
            self._waiting.pop(turn, None)

    def give_back(self, wire: Wire, *, is_slow: bool = False) -> None:
        """A slow one is taken last. A new one counts as slow, since it has TCP's slow start ahead of it."""
        self._given_back_at_s = now_s()
        if turn := self._next_turn():
            turn.set_result(wire)
        elif len(self._idle) >= _MOST_IDLE:
            wire.close()
        elif is_slow and self.count_idle():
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

    def _dial_for_waiting(self) -> None:
        self.open(min(len(self._waiting), _DIALS_AT_ONCE))

    async def _add_one(self) -> None:
        try:
            wire = await self._dial()
        except BaseException as error:
            self.dials, self._failures = self.dials - 1, self._failures + 1
            self._fail_waiting(error if isinstance(error, OSError) else ConnectionError("the dial was broken off"))
            if not isinstance(error, OSError):
                raise
        else:
            self.dials, self._failures = self.dials - 1, 0
            self.give_back(wire, is_slow=True)
            self._dial_for_waiting()

    def _fail_waiting(self, error: OSError) -> None:
        """One caller fails if no dial is left for it. All do once there is little hope, or each would wait in turn."""
        is_hopeless = not self.dials or self._failures >= _DIALS_AT_ONCE
        for _ in range(len(self._waiting) if is_hopeless else len(self._waiting) > self.dials):
            if turn := self._next_turn():
                turn.set_exception(error)

    def _next_turn(self) -> asyncio.Future[Wire] | None:
        while self._waiting:
            del self._waiting[turn := next(iter(self._waiting))]
            if not turn.done():
                return turn
        return None
