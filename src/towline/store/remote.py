"""One store server, as its callers see it.

A server that has failed is `suspect` until it answers again. A host that vanishes sends no reset, and a call to it
fails only after half a lease. So a small errand that has another choice calls `promptly`, and turns to that choice as
soon as the server leaves two probes unanswered. The server is then `quiet`. So is a swamped host, and a large write is
therefore never given up for that, but only repeated elsewhere (`hangs.py`).

Small calls share one connection (`shared_connection.py`), and large ones take streams (`connections.py`). Gateways
cannot look inside a stream, so a store keeps separate ones for each kind of copy from another site.
"""

import asyncio
import contextlib
import functools
import math
import weakref
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.net.link import Link
from towline.net.network import DIAL_LIMIT_S, Network
from towline.protocol.base import Digest, Endpoint, Message
from towline.protocol.datasets import ReadDataset
from towline.protocol.delivery import ReadInPlace
from towline.protocol.store import BULK_BYTES, Get, GetThrough, Roster
from towline.protocol.transfers import Bulk, Urgency
from towline.store.api import Data, ServerId, StoreError
from towline.store.connections import Connections
from towline.store.hung_gateways import HungGatewayWatch
from towline.store.server_list import ServerList
from towline.store.shared_connection import KeptConnection, SharedConnection, encode, small_size
from towline.store.spanning import Spanning
from towline.store.stragglers import Pace, Tries, WatchedFetch
from towline.store.wire import MAX_LEADER_HEADER_BYTES, Chunks, Header, Take, Wire, decode

DOUBT_S = 0.5  # without any answer, after which a server is probed
_ANSWER_S, _DIAL_ROUND_TRIPS = 1.0, 16  # the second probe's time limit: seconds, plus round trips
_STEP_S = 0.05
_PROBE_EVERY_S = 1.0
_UNHINDERED = Bulk(Urgency.RESCUE, is_paced=False)  # such streams are kept open
_DIALLED_WHILE_BORROWING = 4
_READS = (Get, GetThrough, ReadInPlace, ReadDataset)
_ROUNDABOUT_S = 5.0  # for so long a stream is used that loads another host's card, as while a gateway restarts
_LARGE_READS_S = 5.0  # for so long after a large reply, the next ones are expected to be large

T = TypeVar("T")


class Quiet(StoreError):
    """A prompt call was given up. A patient one might still succeed."""


def _drop(_: Chunks) -> None:
    pass


@dataclass(slots=True)
class _Call:
    request: Message
    chunks: Sequence[Data] = ()
    take: Take = _drop
    needs_stream: bool = False
    is_fresh: bool = False  # it dials a stream of its own
    takes_oldest: bool = False  # of the idle streams
    is_on_kept_connection: bool = False  # its newest try is, and so may have met a gateway that has gone since


class Server:
    def __init__(
        self,
        network: Network,
        server_list: ServerList,
        site: str,
        index: int,
        rtt_s: float,
        background: Tasks,
        spanning: Spanning,
    ) -> None:
        self.site, self.index = site, index
        self._network, self._background = network, background
        self.endpoint = Endpoint(site, server_list.addresses[site][index])
        self._server_list = server_list
        self._roster: Roster | None = None
        self._spanning = spanning
        me = network.identity
        self._copies_cross_link = me.role in ("store", "proxy") and me.site in server_list.addresses.keys() - {site}
        self._pools: dict[Bulk, Connections] = {}
        self._used_until_s = weakref.WeakKeyDictionary[Wire, float]()  # of the roundabout streams
        self.near_wires = weakref.WeakSet[Wire]()  # a node's streams to a server of its own site
        ends = [each for name, each in network.deployment.sites.items() if name in (site, network.identity.site)]
        has_other_gateway = any(len(end.gateways) > 1 for end in ends)
        pace = functools.partial(Pace, has_other_gateway=has_other_gateway, is_pinned=network.is_pinned(self.endpoint))
        self._paces: dict[Urgency | None, Pace] = defaultdict(pace)
        has_other_way = has_other_gateway and site != me.site
        self._gateway_watch = HungGatewayWatch(self._dial, self.close, background) if has_other_way else None
        self.connections = self._pool(_UNHINDERED)
        self._shared = KeptConnection(self._dial_shared, background)
        self._large_read_at_s = -math.inf
        self._probe_at_s: float | None = None
        self._timed_out = False
        self._answer_s = _ANSWER_S + _DIAL_ROUND_TRIPS * rtt_s
        self.heard_at_s = self.asked_at_s = -math.inf
        self._quiet = False
        self._lag_s = self._hung_s = 0.0
        # In the server's own process: answers a request with no connection, or gives None if that one needs it.
        self.shortcut: Callable[[Message], Awaitable[Any] | None] = lambda _: None
        self.shared_directory: Path | None = None
        self.unshared_since_s = -math.inf  # when this host last found that it cannot use the server's directory
        self._checking: asyncio.Task[None] | None = None

    def __str__(self) -> str:
        return f"store {self.index} at {self.site}"

    @property
    def id(self) -> ServerId:
        return self.site, self.index

    def suspect(self) -> None:
        """On another's word. A probe follows, as after a failure."""
        if self._probe_at_s is None:
            self._probe_at_s = now_s() + _PROBE_EVERY_S

    def is_suspect(self) -> bool:
        if self._probe_at_s is not None and now_s() > self._probe_at_s:
            self._probe_at_s = math.inf
            self._background.start(self.probe())
        return self._probe_at_s is not None or self._quiet

    @property
    def lag_s(self) -> float:
        """How long its disk took for a commit, if it has said so lately."""
        return self._lag_s if now_s() < self.heard_at_s + self._network.silence_s else 0.0

    @property
    def hung_s(self) -> float:
        """For how long its disk has been hung, if it has said so lately. See `hangs.py`."""
        return self._hung_s if now_s() < self.heard_at_s + self._network.silence_s else 0.0

    def is_hung(self) -> bool:
        return self.hung_s > 0

    def is_in_trouble(self) -> bool:
        return self.is_suspect() or self.is_hung()

    def refresh(self) -> asyncio.Task[None] | None:
        """Finds out whether it is well, unless it has just been heard or is already being probed as a quiet one."""
        if now_s() - self.heard_at_s < DOUBT_S / 2 or self._quiet or self.is_silent():
            return None
        return self._start_checking()

    def _start_checking(self) -> asyncio.Task[None]:
        if not self._checking or self._checking.done():
            self._checking = self._background.start(self._check_life())
        return self._checking

    @property
    def disagreement(self) -> str | None:
        """Says so if its last answer rested on another list of servers than this process has."""
        if not self._server_list.differs_from(self._roster):
            return None
        return (
            f"{self} has another list of store servers than {self._network.identity}: a deployment.toml is out of date"
        )

    def is_silent(self) -> bool:
        """Suspect, and slow to fail, so that it is not even worth trying."""
        return self.is_suspect() and self._timed_out

    async def probe(self, *, fresh: bool = False, oldest: bool = False) -> None:
        """With `fresh` it takes a new stream, and with `oldest` the idle one that was last used longest ago."""
        with contextlib.suppress(StoreError):
            await self._ask(_Call(Get(digests=[]), needs_stream=fresh or oldest, is_fresh=fresh, takes_oldest=oldest))

    async def hint(self, request: Message) -> None:
        """For a request that only saves time."""
        with contextlib.suppress(StoreError):
            await self.call(request)

    async def promptly(self, call: Awaitable[T], is_too_slow: Callable[["Server"], bool] | None = is_hung) -> T:
        """Awaits `call` for any length of time, but raises Quiet once the server stops answering or proves too slow."""
        task = asyncio.ensure_future(call)
        try:
            await asyncio.wait([task], timeout=0 if self._quiet or self.is_silent() else DOUBT_S)
            while not task.done():
                if self._quiet or self.is_silent():
                    raise Quiet(f"{self} is out of reach: it does not answer")
                if is_too_slow and is_too_slow(self):
                    raise Quiet(f"{self} is {'hung' if self.is_hung() else 'slow'}")
                if now_s() - self.heard_at_s < DOUBT_S:
                    await asyncio.wait([task], timeout=DOUBT_S)
                    continue
                await asyncio.wait([task, self._start_checking()], return_when=asyncio.FIRST_COMPLETED)
            return task.result()
        finally:
            task.cancel()

    async def _check_life(self) -> None:
        """The second probe takes a new connection, if the kept one may lead through a gateway that has gone.

        The wait is counted in short steps, so that time in which this process did not run is not held against it.
        """
        began_s, probes = now_s(), [self._background.start(self.probe())]
        for step in range(math.ceil((DOUBT_S + self._answer_s) / _STEP_S)):
            if step == round(DOUBT_S / _STEP_S) and self.site != self._network.identity.site:
                probes.append(self._background.start(self.probe(fresh=True)))
            await asyncio.sleep(_STEP_S)
            if self.heard_at_s >= began_s:
                return
        # A probe that is still under way clears this, whichever way it ends.
        self._quiet = not all(probe.done() for probe in probes)

    def close(self) -> None:
        """Calls that are under way go on, and later ones dial again."""
        self._shared.retire()
        self._close_streams()

    def _close_streams(self) -> None:
        for pool in self._pools.values():
            pool.close_idle()

    def _pool(self, bulk: Bulk) -> Connections:
        if bulk not in self._pools:
            self._pools[bulk] = Connections(functools.partial(self._dial, bulk), self._background)
        return self._pools[bulk]

    def connections_for(self, urgency: Urgency) -> Connections:
        """The streams for a large copy of this urgency.

        Gateways are told only whether somebody waits for it. The receiving site orders its copies more finely, and each
        further kind would need streams of its own.
        """
        kind = Urgency.RESCUE if urgency <= Urgency.MOVE else Urgency.PERIODIC
        return self._pool(Bulk(kind, self._spanning.may_share_link(self.site)))

    def _connections_of(self, request: Message) -> Connections:
        """An urgent copy that must be paced borrows the streams that are kept open, until it has its own."""
        if not (self._copies_cross_link and isinstance(request, Get)) or request.urgency is None:
            return self.connections
        own = self.connections_for(request.urgency)
        if own is self.connections or request.urgency > Urgency.MOVE:
            return own
        if own.count_idle() or not ((own.is_cold() or own.dials) and self.connections.count_idle()):
            return own
        own.open(_DIALLED_WHILE_BORROWING)
        return self.connections

    async def _link(self, bulk: Bulk | None, *, is_shared: bool = False) -> Link:
        # A dial that has timed out may only have been starved, and would fare no better with the same limit.
        limit_s = max(self._network.silence_s, DIAL_LIMIT_S if self._timed_out else 0.0)
        return await self._network.dial(self.endpoint, role="store", timeout_s=limit_s, bulk=bulk, is_shared=is_shared)

    async def _dial(self, bulk: Bulk = _UNHINDERED) -> Wire:
        wire = Wire(link := await self._link(bulk if self._copies_cross_link else None), MAX_LEADER_HEADER_BYTES)
        if link.is_roundabout and self._copies_cross_link:
            self._used_until_s[wire] = now_s() + _ROUNDABOUT_S
        if (self._network.identity.role, self._network.identity.site) == ("proxy", self.site):
            wire.yield_on_loss()
            self.near_wires.add(wire)
        return wire

    def _give_back(self, connections: Connections, wire: Wire, *, is_slow: bool = False) -> None:
        if now_s() > self._used_until_s.get(wire, math.inf):
            wire.close()
        else:
            connections.give_back(wire, is_slow=is_slow)

    async def _dial_shared(self) -> SharedConnection:
        return SharedConnection(await self._link(None, is_shared=True), self._hear)

    def _hear(self, lag_s: float, hung_s: float) -> None:
        self._lag_s, self._hung_s, self.heard_at_s = lag_s, hung_s, now_s()

    def _may_be_small(self, call: _Call) -> bool:
        """A read's reply has no known size. If the last ones were large, a ticket would only add a round trip."""
        if call.needs_stream or getattr(call.request, "in_parts", False):
            return False
        if isinstance(call.request, Get) and not call.request.digests:
            return True
        return not (isinstance(call.request, _READS) and now_s() < self._large_read_at_s + _LARGE_READS_S)

    async def _exchange(self, call: _Call, *, is_last_try: bool) -> Header:
        if (
            not self._may_be_small(call)
            or (size_bytes := small_size(body := encode(call.request), call.chunks)) is None
        ):
            return await self._on_stream(call, is_last_try=is_last_try)
        call.is_on_kept_connection = (kept := self._shared.if_open()) is not None
        shared = kept or await self._shared.dialled()
        if not shared.has_room(size_bytes):
            return await self._on_stream(call, is_last_try=is_last_try)

        def collect(ticket: str) -> Awaitable[Header]:
            return self._on_stream(call, is_last_try=is_last_try, ticket=ticket)

        if watch := self._gateway_watch:
            watch.begin(shared)
        try:
            return await shared.call(body, call.chunks, call.take, collect)
        except OSError:
            if not shared.was_closed_here:
                raise
        finally:
            if watch:
                watch.end(shared)
        # The watch may be wrong, so a call's last try is one that it cannot end.
        return await (self._on_stream if is_last_try else self._exchange)(call, is_last_try=True)

    async def _on_stream(self, call: _Call, *, is_last_try: bool, ticket: str | None = None) -> Header:
        request = call.request
        connections = self._connections_of(request)
        call.is_on_kept_connection = connections.count_idle() > 0 and not call.is_fresh

        def take(chunks: Chunks) -> None:
            if sum(map(len, chunks.values())) >= BULK_BYTES:
                self._large_read_at_s = now_s()
            call.take(chunks)

        if self._copies_cross_link and isinstance(request, Get) and request.digests:
            return await self._fetch_across_link(request, take, ticket)
        wire = await (self._dial() if call.is_fresh else connections.take(oldest=call.takes_oldest))
        if watch := None if is_last_try else self._gateway_watch:
            watch.begin(wire)
        try:
            answer = await wire.call(request, call.chunks, take, ticket)
        except BaseException:
            wire.close()
            raise
        finally:
            if watch:
                watch.end(wire)
        if not wire.is_closed:
            self._give_back(connections, wire)
        return answer

    async def _fetch_across_link(self, request: Get, take: Take, ticket: str | None) -> Header:
        """See `stragglers.py`. A call whose connection is closed ends only once `take` is no longer running."""
        tries = Tries(self._paces[request.urgency])
        while True:
            connections = self._connections_of(request)
            wire = await connections.take()
            try:
                with WatchedFetch(tries, take, wire) as fetch:
                    answer = await wire.call(request, (), fetch.take, ticket)
            except BaseException as error:
                wire.close()
                if not (fetch.was_ended and isinstance(error, OSError)):
                    raise
            else:
                if fetch.has_lagged:
                    connections.open(1)  # to take its place
                if not fetch.was_ended:
                    self._give_back(connections, wire, is_slow=fetch.has_lagged)
                return answer

    async def _ask(self, call: _Call) -> Header:
        self.asked_at_s = now_s()
        try:
            try:
                header = await self._exchange(call, is_last_try=False)
            except OSError as error:
                is_near = self.site == self._network.identity.site
                self._close_streams()
                if isinstance(error, TimeoutError) and (is_near or not call.is_on_kept_connection):
                    raise
                # It has restarted, or a gateway has gone or hangs.
                call.is_fresh = call.takes_oldest = False
                header = await self._exchange(call, is_last_try=True)
        except OSError as error:
            self._probe_at_s, self._timed_out = now_s() + _PROBE_EVERY_S, isinstance(error, TimeoutError)
            self._quiet = False
            raise StoreError(f"{self} is out of reach: {error}") from None
        self._probe_at_s, self._quiet, self._timed_out = None, False, False
        self._hear(header.lag_s, header.hung_s)
        self._roster = header.roster
        self._server_list.hear(self.site, self.index, header.roster)
        if header.error == "lost" and self.disagreement:
            raise StoreError(f"it found no copy, but {self.disagreement}")
        if header.error:
            raise StoreError(decode(header.body, str), header.error)
        return header

    def _by_shortcut(self, request: Message) -> Awaitable[Any] | None:
        if answer := self.shortcut(request):
            self._roster = None  # its list of servers is this process's
        return answer

    async def call(self, request: Message, reply: Any = None, chunks: Sequence[Data] = ()) -> Any:
        if answer := self._by_shortcut(request):
            return await answer
        return decode((await self._ask(_Call(request, chunks))).body, reply)

    async def fetch(self, request: Message) -> Chunks:
        if answer := self._by_shortcut(request):
            return dict(await answer)
        found: Chunks = {}
        await self._ask(_Call(request, (), found.update))
        return found

    async def stream(self, request: Message, take: Take) -> None:
        """`take` is called as in `Wire.call`, and may be given one twice."""
        is_bulk = isinstance(request, Get) and request.urgency is not None
        await self._ask(_Call(request, (), take, needs_stream=is_bulk))

    async def copy(
        self, digests: list[Digest], urgency: Urgency | None, arrived: dict[Digest, int], keep: Take, *, in_parts: bool
    ) -> None:
        """Gives `keep` each chunk once. A server that sends too few has found its copies damaged."""
        asked, wrong = set(digests), set[Digest]()

        def take(chunks: Chunks) -> None:
            wrong.update(chunks.keys() - asked)
            new = {digest: data for digest, data in chunks.items() if digest in asked and digest not in arrived}
            arrived.update((digest, len(data)) for digest, data in new.items())
            keep(new)

        await self.stream(Get(digests=digests, urgency=urgency, unchecked=True, in_parts=in_parts), take)
        if wrong:
            rest = [digest for digest in digests if digest not in arrived]
            await self.stream(Get(digests=rest, urgency=urgency, in_parts=in_parts), take)

    async def get(self, digests: list[Digest], urgency: Urgency | None = None) -> Chunks:
        return await self.fetch(Get(digests=digests, urgency=urgency))
