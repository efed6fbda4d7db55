"""The turns that one node's write has asked its servers for, and how many of them it can use at once.

A request that waits at a server is bound to it, however long the queue there. So a node asks for a turn first, and
chooses the blocks once it is given. journal/asking-for-turns.md has the measurements.
"""

import asyncio
import math
import secrets
import statistics
from collections.abc import Callable, Collection
from typing import NamedTuple, Protocol

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.remote import Server
from towline.store.wire import Chunks

_PROMPT_S = 0.25  # a turn that has not come by then is asked for elsewhere too
_FIRST_AT_ONCE, _GAIN = 6, 2
_HARMLESS_S = 0.25  # requests that take no longer hold nothing up
_SLOW_BYTES_S, _TIMES_SLOWER, _LEAST_SERVERS = MAX_CHUNK_BYTES / 1.0, 3, 4
_REMEMBERED_S = 20.0


class Calls(Protocol):
    """The requests of a write."""

    def has_backlog(self) -> bool: ...
    async def await_turn(self, server: Server, turn: str, fills_card: bool) -> float: ...
    async def leave_turn(self, server: Server, turn: str) -> None: ...
    async def put_at(self, server: Server, chunks: Chunks, is_repeat: bool = False, turn: str = "") -> None: ...


class _Ask(NamedTuple):
    turn: str
    began_s: float
    task: asyncio.Task[None]


class Asks:
    """At most one at each server."""

    def __init__(
        self,
        calls: Calls,
        background: Tasks,
        use: Callable[[Server, str], None],
        note_failure: Callable[[Server, StoreError], None],
    ) -> None:
        """`use` is given each turn, and must name it in a request or `decline` it."""
        self._calls, self._background, self._use, self._note_failure = calls, background, use, note_failure
        self._open: dict[Server, _Ask] = {}
        self._told: dict[Server, tuple[float, float]] = {}  # when each server told its rate, and that rate
        self._best_bytes_s, self._shortest_s = 0.0, math.inf

    def __contains__(self, server: Server) -> bool:
        return server in self._open

    def __len__(self) -> int:
        return len(self._open)

    def count_prompt(self) -> int:
        return sum(now_s() < ask.began_s + _PROMPT_S for ask in self._open.values())

    def add(self, server: Server, fills_card: bool) -> None:
        turn = secrets.token_hex(8)
        self._open[server] = _Ask(turn, now_s(), self._background.start(self._await_turn(server, turn, fills_card)))

    async def _await_turn(self, server: Server, turn: str, fills_card: bool) -> None:
        try:
            bytes_s = await self._calls.await_turn(server, turn, fills_card)
        except StoreError as error:
            del self._open[server]
            return self._note_failure(server, StoreError(str(error), error.code))
        del self._open[server]
        if bytes_s:
            self._told[server] = now_s(), bytes_s
        self._use(server, turn)

    def decline(self, server: Server, turn: str) -> None:
        self._background.start(self._calls.leave_turn(server, turn))

    def keep_only(self, servers: Collection[Server]) -> None:
        for server in [server for server in self._open if server not in servers]:
            (ask := self._open.pop(server)).task.cancel()
            self.decline(server, ask.turn)  # it may just have been given

    def note_request(self, took_s: float, stored_bytes: int) -> None:
        """`stored_bytes`: by all of the write's requests, while that one lasted."""
        self._shortest_s = min(self._shortest_s, took_s)
        self._best_bytes_s = max(self._best_bytes_s, stored_bytes / max(took_s, 1e-6))

    @property
    def most_requests(self) -> int:
        """A few more than fill the node's card. Each further one would hold a server's place and delay its chunks."""
        needed = self._best_bytes_s and self._best_bytes_s * max(self._shortest_s, _HARMLESS_S) / MAX_CHUNK_BYTES
        return max(_FIRST_AT_ONCE, round(_GAIN * needed))

    def worth_using(self, servers: list[Server]) -> list[Server]:
        """Without those that would add little to the site's rate, and seconds to each chunk's way to the next site."""
        rates = {each: rate for each, (at_s, rate) in self._told.items() if now_s() < at_s + _REMEMBERED_S}
        if len(servers) < _LEAST_SERVERS or not (known := [rates[each] for each in servers if each in rates]):
            return servers
        least_bytes_s = min(_SLOW_BYTES_S, statistics.median_low(known) / _TIMES_SLOWER)
        return [server for server in servers if rates.get(server, math.inf) >= least_bytes_s]
