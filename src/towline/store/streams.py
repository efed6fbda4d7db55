"""Sends one node's share of a cut to a few of its site's servers. Each takes the next blocks when it is free.

- The more a node writes, the more servers it uses. One that proves far slower than the others gives way to a new one.
- Where there is a choice, blocks are sent only once a server has given a turn (`asks.py`). While the turns are late,
  twice as many servers are asked. A node whose own card is full takes only two turns at a time (`own_card.py`).
- A server that has nothing left to take repeats a request that is late elsewhere, and the blocks at a hung or quiet
  server are offered to the others. The first answer counts.
- So a chunk may end up on any server, or on two. A block fails only once every server has refused it.

journal/few-streams.md has the measurements.
"""

import asyncio
import math
import statistics
from collections import deque
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.host.tasks import first_of
from towline.protocol.store import BULK_BYTES
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.asks import Asks, Calls
from towline.store.fleet import Fleet, worst
from towline.store.hangs import until_in_trouble
from towline.store.own_card import OwnCard
from towline.store.remote import Server
from towline.store.wire import MAX_REQUEST_MESSAGES, Chunks

_WIDTHS = {0: 1, MAX_CHUNK_BYTES + 1: 2, 32 << 20: 4, 1 << 30: 8}  # servers, by the bytes that a node writes
# A request carries what its server has lately taken in this time, or in this share of the write's age. A shorter time
# would keep requests small wherever each commit is slow.
_REQUEST_S, _REQUEST_SHARE = 1.0, 0.125
_LEAST_BYTES = MAX_CHUNK_BYTES  # that it may carry all the same
_TELLING_BYTES = 256 << 10  # a smaller request says little of a server's pace
_PROMPT_DEPTH = 3  # requests at once, for a server that answers within that time and would idle between them
_LEAST_DEPTH = 2
_FILLING_REQUESTS = 2  # at once, while the node's own card is full
_LEAST_SLOW_S = 0.5
_LEAST_LATE_S, _TIMES_LATE = 1.0, 2
_SURELY_STUCK_S = 4.0
_TIMES_SLOWER = 3
_AVOIDED_S = 2.0  # after a refusal
_LOOK_EVERY_S = 0.1


def width_for(size_bytes: int) -> int:
    return max(width for least_bytes, width in _WIDTHS.items() if size_bytes >= least_bytes)


@dataclass(eq=False)
class _Block:
    """One message's chunks."""

    chunks: Chunks
    size_bytes: int
    stored: asyncio.Future[None]
    sent_to: set[Server] = field(default_factory=set)  # where it is under way
    refusals: dict[Server, StoreError] = field(default_factory=dict)


@dataclass(eq=False)
class _Request:
    server: Server
    blocks: list[_Block]
    began_s: float
    stored_before_bytes: int  # by the whole write
    is_repeat: bool  # these two are as in `Put`
    turn: str

    @property
    def size_bytes(self) -> int:
        return sum(block.size_bytes for block in self.blocks)


@dataclass
class _Pace:
    """Of a server's last request."""

    size_bytes: int
    took_s: float

    def time_for_s(self, size_bytes: int) -> float:
        return self.took_s * max(1.0, size_bytes / max(self.size_bytes, 1))

    @property
    def bytes_s(self) -> float:
        return max(self.size_bytes, 1) / max(self.took_s, 1e-6)


class Streams:
    def __init__(self, fleet: Fleet, site: str, calls: Calls) -> None:
        self._fleet, self._site, self._calls = fleet, site, calls
        self._asks = Asks(calls, fleet.background, self._use_turn, self._note_no_turn)
        self._card = OwnCard(calls.has_backlog, self._advance)
        self._stored_bytes, self._last_request_blocks = 0, 1
        self._waiting: deque[_Block] = deque()  # bounded by the callers
        self._requests: dict[_Request, asyncio.Task[StoreError | None]] = {}
        self._offered_bytes, self._began_s = 0, now_s()
        self._paces: dict[Server, _Pace] = {}
        self._left_at_s: dict[Server, float] = {}  # the slow ones, which come after all others
        self._avoided_until_s: dict[Server, float] = {}
        self._nearly_full: set[Server] = set()  # these get one block at a time
        self._timer: asyncio.TimerHandle | None = None

    async def store(self, chunks: Chunks) -> None:
        """At most one message's worth. Returns once some server has them on its disk."""
        block = _Block(chunks, sum(map(len, chunks.values())), asyncio.get_running_loop().create_future())
        self._offered_bytes += block.size_bytes
        self._waiting.append(block)
        try:
            self._advance()
            await block.stored
        finally:
            block.stored.cancel()
            block.chunks = {}  # their memory is lent again as soon as nothing refers to it
            for request, task in self._requests.items():
                if block in request.blocks and all(each.stored.done() for each in request.blocks):
                    self._left_at_s[request.server] = now_s()  # it has been overtaken
                    self._paces.pop(request.server, None)
                    task.cancel()
            if all(each.stored.done() for each in self._waiting):
                self._asks.keep_only(())

    def _advance(self) -> None:
        self._drop_ended()
        servers, well = self._servers()
        few = (well or servers)[: width_for(self._offered_bytes)]
        if len(few) > 1 and well and sum(block.size_bytes for block in self._waiting) >= BULK_BYTES:
            self._ask_for_turns(few, well[: 2 * len(few)])
        else:
            self._asks.keep_only(())
            self._send_unasked(few)
        for block in [block for block in self._waiting if not any(self._may_take(each, block) for each in few)]:
            self._send_further(block, servers)
        for server in [server for server in few if server in well and not (self._count_at(server) or self._waiting)]:
            self._repeat_at(server)
        self._card.watch(len(few) > 1 and bool(self._waiting and self._requests))
        if self._timer:
            self._timer.cancel()
        if self._waiting or (self._requests and len(servers) > 1):
            self._timer = asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._advance)

    def _drop_ended(self) -> None:
        self._waiting = deque(block for block in self._waiting if not block.stored.done())

    def _servers(self) -> tuple[list[Server], list[Server]]:
        """All of them, and those that are well, each with the best first."""
        servers = sorted(self._fleet.ranked(self._site, self._fleet.pack_key), key=self._order)
        return servers, self._asks.worth_using([server for server in servers if self._is_well(server)])

    def _send_unasked(self, few: list[Server]) -> None:
        for depth in range(_PROMPT_DEPTH):
            for server in few:
                if self._waiting and self._count_at(server) == depth < self._depth(server, len(few)):
                    self._send(server, self._take_for(server))

    def _ask_for_turns(self, few: list[Server], more: list[Server]) -> None:
        self._asks.keep_only(more)
        prompt, needed = self._asks.count_prompt(), math.ceil(len(self._waiting) / self._last_request_blocks)
        if (wanted := min(self._room_for_requests(), needed) - prompt) > 0:
            able = [
                server
                for server in (few if prompt == len(self._asks) else more)
                if server not in self._asks
                and self._count_at(server) < self._depth(server, len(few))
                and any(self._may_take(server, block) for block in self._waiting)
            ]
            for server in sorted(able, key=lambda each: (each not in few, self._count_at(each)))[:wanted]:
                self._asks.add(server, self._card.has_been_full)

    def _room_for_requests(self) -> int:
        """One that is stuck does not use the node's card."""
        usual_s = statistics.median_low(each.took_s for each in self._paces.values()) if self._paces else math.inf
        since_s = now_s() - min(max(_LEAST_LATE_S, _TIMES_LATE * usual_s), _SURELY_STUCK_S)
        most = _FILLING_REQUESTS if self._card.is_full else self._asks.most_requests
        return most - sum(request.began_s > since_s for request in self._requests)

    def _use_turn(self, server: Server, turn: str) -> None:
        self._drop_ended()
        if self._room_for_requests() > 0 and server in self._servers()[1] and (blocks := self._take_for(server)):
            self._send(server, blocks, turn=turn)
        else:
            self._asks.decline(server, turn)
        self._advance()

    def _note_no_turn(self, server: Server, error: StoreError) -> None:
        if error.code == "unreachable":
            for block in self._waiting:
                block.refusals[server] = error
        self._avoided_until_s[server] = now_s() + _AVOIDED_S
        self._advance()

    def _order(self, server: Server) -> tuple[bool, bool, float]:
        return server.is_suspect(), server.is_hung(), self._left_at_s.get(server, -math.inf)

    def _is_avoided(self, server: Server) -> bool:
        return now_s() < self._avoided_until_s.get(server, -math.inf)

    def _is_well(self, server: Server) -> bool:
        return not (server.is_suspect() or self._fleet.is_slow_or_hung(server) or self._is_avoided(server))

    def _count_at(self, server: Server) -> int:
        return sum(request.server is server for request in self._requests)

    def _request_s(self) -> float:
        if len(self._fleet.servers(self._site)) == 1:  # no other could take what it leaves
            return math.inf
        return max(_REQUEST_S, _REQUEST_SHARE * (now_s() - self._began_s))

    def _depth(self, server: Server, width: int) -> int:
        """A server reads from the first in line that has a request there, so a cut keeps one more waiting."""
        is_prompt = (pace := self._paces.get(server)) and pace.took_s < self._request_s()
        return _PROMPT_DEPTH if is_prompt or (pace and width <= _PROMPT_DEPTH) else _LEAST_DEPTH

    def _may_take(self, server: Server, block: _Block) -> bool:
        """While a block is stuck at a hung server, those that have refused it are tried again from time to time."""
        is_worth_a_try = server not in block.refusals or (bool(block.sent_to) and not self._is_avoided(server))
        return is_worth_a_try and server not in block.sent_to

    def _take_for(self, server: Server) -> list[_Block]:
        pace, taken = self._paces.get(server), list[_Block]()
        room_bytes = max(_LEAST_BYTES, pace.bytes_s * self._request_s() if pace else 0)
        most = 1 if server in self._nearly_full else MAX_REQUEST_MESSAGES
        if self._request_s() == math.inf:  # or its last would run alone, and share the card with another cut's
            most = min(most, math.ceil(len(self._waiting) / _LEAST_DEPTH))
        else:  # so that all end together
            unstored = len(self._waiting) + sum(len(request.blocks) for request in self._requests)
            width = min(width_for(self._offered_bytes), len(self._fleet.servers(self._site)))
            most = min(most, math.ceil(unstored / (_LEAST_DEPTH * width)))
        for block in [block for block in self._waiting if self._may_take(server, block)][:most]:
            if taken and block.size_bytes > room_bytes:
                break
            room_bytes -= block.size_bytes
            self._waiting.remove(block)
            taken.append(block)
        return taken

    def _send_further(self, block: _Block, servers: list[Server]) -> None:
        """For a block that none of the few can take."""
        if server := next((server for server in servers if self._may_take(server, block)), None):
            self._waiting.remove(block)
            self._send(server, [block])
        elif not block.sent_to:
            self._waiting.remove(block)
            error = worst(list(block.refusals.values()))
            block.stored.set_exception(StoreError(str(error), error.code))

    def _repeat_at(self, idle: Server) -> None:
        """Only a server that has done better takes over, or a cut that waits for its turn would be sent twice."""
        if not (pace := self._paces.get(idle)):
            return
        for request in self._requests:
            alone = [block for block in request.blocks if len(block.sent_to) == 1 and not block.stored.done()]
            usual_s = statistics.median_low(each.time_for_s(request.size_bytes) for each in self._paces.values())
            late_s = max(_LEAST_LATE_S, _TIMES_LATE * max(usual_s, pace.time_for_s(request.size_bytes)))
            if alone and now_s() > request.began_s + late_s:
                return self._send(idle, alone, is_repeat=self._is_well(request.server))

    def _send(self, server: Server, blocks: list[_Block], *, is_repeat: bool = False, turn: str = "") -> None:
        if not blocks:
            return
        request = _Request(server, blocks, now_s(), self._stored_bytes, is_repeat, turn)
        self._last_request_blocks = len(blocks)
        for block in blocks:
            block.sent_to.add(server)
        self._requests[request] = task = self._fleet.background.start(self._serve(request))
        task.add_done_callback(lambda _: self._note_end(request))

    async def _serve(self, request: _Request) -> StoreError | None:
        async def offer_elsewhere_in_trouble() -> None:
            servers = self._fleet.servers(self._site)
            # If all are quiet, the cause may be this node's own full card.
            while not (await until_in_trouble([request.server])).is_hung() and all(s.is_suspect() for s in servers):
                pass
            self._put_back(request.blocks)
            self._advance()
            await asyncio.Event().wait()

        try:
            if chunks := {digest: data for block in request.blocks for digest, data in block.chunks.items()}:
                putting = self._calls.put_at(request.server, chunks, request.is_repeat, request.turn)
                await first_of(putting, offer_elsewhere_in_trouble)
                self._note_pace(request)
        except StoreError as error:
            return StoreError(str(error), error.code)  # without the traceback, which would keep the chunks
        return None

    def _put_back(self, blocks: list[_Block]) -> None:
        self._waiting.extendleft(reversed([block for block in blocks if block not in self._waiting]))

    def _note_end(self, request: _Request) -> None:
        task = self._requests.pop(request)
        is_broken = task.cancelled() or task.exception() is not None
        error = StoreError("the write was broken off") if is_broken else task.result()
        refusal = error if error and not is_broken and error.code in ("unreachable", "full") else None
        may_take_less = bool(refusal and refusal.code == "full" and len(request.blocks) > 1)
        for block in [block for block in request.blocks if not block.stored.done()]:
            block.sent_to.remove(request.server)
            if refusal:
                block.refusals |= {} if may_take_less else {request.server: refusal}
            elif error:
                block.stored.set_exception(StoreError(str(error), error.code))
            else:
                block.stored.set_result(None)
        if may_take_less:
            self._nearly_full.add(request.server)
        if refusal:
            self._avoided_until_s[request.server] = now_s() + _AVOIDED_S
            self._put_back(request.blocks)
        self._advance()

    def _note_pace(self, request: _Request) -> None:
        server, pace = request.server, _Pace(request.size_bytes, now_s() - request.began_s)
        self._stored_bytes += pace.size_bytes
        if pace.size_bytes >= _TELLING_BYTES:
            self._asks.note_request(pace.took_s, self._stored_bytes - request.stored_before_bytes)
        if pace.size_bytes >= _TELLING_BYTES or server not in self._paces:
            self._paces[server] = pace
        best_bytes_s = max(each.bytes_s for each in self._paces.values())
        if (
            pace.size_bytes >= _TELLING_BYTES
            and pace.took_s > _LEAST_SLOW_S
            and _TIMES_SLOWER * pace.bytes_s < best_bytes_s
        ):
            self._left_at_s[server] = now_s()
