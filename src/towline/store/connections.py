"""The streams (`wire.py`) that are kept open to one store server, and the lanes that keep a stream busy.

A new one through two gateways takes eight round trips, in which an open one carries eight calls. So a caller that finds
none idle takes whichever comes first: the one that is dialled for it, or one that another caller has finished with.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field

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


class StreamClosed(ConnectionError):
    """The stream was closed at this end, as when another call of the lane fails. That says nothing of the server."""


@dataclass
class _Run:
    """The calls of a lane that follow each other on one stream."""

    wire: Wire
    connections: Connections
    order: asyncio.Lock = field(default_factory=asyncio.Lock)
    calls: int = 0
    unsent_calls: int = 0  # those whose request did not leave whole ahead of its turn


class Lane:
    """Calls that are given the same lane, and that overlap, share one stream, which then never waits for a request.

    Each request leaves at once, and they are answered in order. The stream is kept for others when the last has ended.
    """

    def __init__(self) -> None:
        self._taking = asyncio.Lock()
        self._run: _Run | None = None

    @contextlib.asynccontextmanager
    async def turn(self, connections: Connections, request: object, ticket: str | None = None) -> AsyncIterator[Wire]:
        """Enter it to make the call, which has no chunks. Raises OSError."""
        async with self._taking:
            run = self._run
            if not (run and run.calls and run.connections is connections and not run.wire.is_closed):
                run = self._run = _Run(await connections.take(), connections)
        run.calls += 1
        is_unsent = False
        try:
            is_unsent = bool(run.unsent_calls) or not run.wire.send_ahead(request, ticket)
            run.unsent_calls += is_unsent
            async with run.order:
                if run.wire.is_closed:
                    raise ConnectionError
                yield run.wire
        except BaseException as error:
            if run.wire.is_closed and isinstance(error, OSError):
                raise StreamClosed(f"the stream to {run.wire.peer} was closed here") from None
            run.wire.close()
            raise
        finally:
            run.calls -= 1
            run.unsent_calls -= is_unsent
            if not (run.calls or run.wire.is_closed):
                connections.give_back(run.wire)
