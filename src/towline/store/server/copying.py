"""Brings chunks from other servers to this one. Every copy is a pull, and a chunk is on its way only once at a time.

An offer starts a copy while its cut is still being written. It is only a head start: the pull that makes the cut count
takes over from it, so calling that pull off stops the copy. What has arrived, or is on its way, stays.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.host.tasks import for_each, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.store import BULK_BYTES, Get, Hold, Offer, Pull
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.connections import IDLE_S
from towline.store.fleet import Fleet, not_found
from towline.store.remote import Server
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.pacing import Pacer
from towline.store.server.precedence import FirstSeen, Rank, Window
from towline.store.wire import Chunks, fit_messages

_WRITES_AT_ONCE = 24  # for each site, beside its streams
_SMALL_STREAMS = 8
_MAX_OFFERED_MESSAGES = 1 << 16  # of one cut
_REMEMBERED_ARRIVALS = 1 << 16

log = logging.getLogger(__name__)


@dataclass
class _Fetch:
    """One message's chunks."""

    source: Server
    sizes: dict[Digest, int]
    missed_at_s: float  # when they were last known not to be here


@dataclass
class _Offered:
    rank: Rank
    digests: set[Digest] = field(default_factory=set)
    fetches: deque[_Fetch] = field(default_factory=deque)
    fetchers: set[asyncio.Task[None]] = field(default_factory=set)

    def withdraw(self) -> None:
        self.fetches.clear()
        for fetcher in self.fetchers:
            fetcher.cancel()


class _Inflow:
    """What comes from one site. Manifests and small inputs have a window of their own, past the checkpoints' pages."""

    def __init__(self, streams: int, delay_s: float | None) -> None:
        self.large, self.small = Window(streams, delay_s), Window(_SMALL_STREAMS)
        self.writes = asyncio.Semaphore(_WRITES_AT_ONCE)  # a stream goes on to its next message while the disk writes
        self.at_once = streams + _WRITES_AT_ONCE
        self.warm_until_s = -math.inf


class Puller:
    def __init__(self, fleet: Fleet, store: ChunkStore, site: str, pacer: Pacer) -> None:
        self._fleet, self._store, self._site = fleet, store, site
        self._inflows = {each: _Inflow(pacer.streams_from(each), pacer.delay_s(each)) for each in fleet.search_order()}
        self._arriving: dict[Digest, asyncio.Event] = {}
        self._arrived_at_s: OrderedDict[Digest, float] = OrderedDict()
        self._offered: dict[Hold, _Offered] = {}
        self._first_seen = FirstSeen()
        self._keeping = asyncio.Semaphore(_WRITES_AT_ONCE)

    @contextlib.contextmanager
    def _bringing(self, digests: Sequence[Digest]) -> Iterator[None]:
        over = asyncio.Event()
        self._arriving.update(dict.fromkeys(digests, over))
        try:
            yield
        finally:
            for digest in digests:
                del self._arriving[digest]
            over.set()

    async def _write(self, chunks: Chunks, hold: Hold | None) -> None:
        await self._store.write(chunks, hold)
        for digest in chunks:
            self._arrived_at_s.pop(digest, None)
            self._arrived_at_s[digest] = now_s()
        while len(self._arrived_at_s) > _REMEMBERED_ARRIVALS:
            self._arrived_at_s.popitem(last=False)

    async def read_through(self, digest: Digest, sources: Sequence[str], urgency: Urgency) -> Data:
        while True:
            with contextlib.suppress(StoreError):  # another site may serve what this disk cannot
                if found := await self._store.read([digest]):
                    return found[digest]
            if digest not in self._arriving:
                break
            await self._arriving[digest].wait()
        with contextlib.ExitStack() as bringing:
            bringing.enter_context(self._bringing([digest]))
            with contextlib.suppress(StoreError):  # it may be at another server here, or have just arrived
                located, _ = await self._fleet.locate([digest], self._fleet.responsive(self._site))
                if located and digest in (found := await located[digest][0].get([digest])):
                    return found[digest]
            others = [site for site in self._fleet.search_order(sources) if site != self._site]
            data = await self._fleet.get(digest, [*others, self._site], urgency)
            await self._keeping.acquire()
            bringing.callback(self._keeping.release)
            self._fleet.background.start(self._keep({digest: data}, bringing.pop_all()))
            return data

    async def _keep(self, chunks: Chunks, bringing: contextlib.ExitStack) -> None:
        """The reader does not wait for the disk, and a full store still serves reads."""
        with bringing, contextlib.suppress(StoreError):
            await self._write(chunks, None)

    def warm_up(self, site: str) -> None:
        """A connection through two gateways takes eight round trips."""
        inflow = self._inflows[site]
        if now_s() > inflow.warm_until_s:
            inflow.warm_until_s = now_s() + IDLE_S / 2
            for source in self._fleet.responsive(site):
                source.connections.open(inflow.large.most)  # all of a node's packs come from one server

    async def take_offer(self, source: Server, offer: Offer) -> None:
        """Returns once the fetches are in line. One that fails, or finds no place, is dropped: it only saves time."""
        hold, inflow, asked_at_s = offer.hold, self._inflows[source.site], now_s()
        for other in [other for other in self._offered if other.name == hold.name and hold.epoch]:
            if (other.epoch, other.cut) < (hold.epoch, hold.cut):
                self._offered.pop(other).withdraw()
        if not (missing := await self._missing_at_site(list(offer.sizes), hold)):
            return
        self._store.require_room(offer.sizes[missing[0]])
        offered = self._offered.setdefault(hold, _Offered(self._first_seen.rank(hold, offer.urgency)))
        offered.digests.update(missing)
        for sizes in fit_messages({digest: offer.sizes[digest] for digest in missing}):
            if len(offered.fetches) < _MAX_OFFERED_MESSAGES:
                is_small = sum(sizes.values()) < BULK_BYTES  # such as manifests, which the pull needs first
                (offered.fetches.appendleft if is_small else offered.fetches.append)(_Fetch(source, sizes, asked_at_s))
                if len(offered.fetchers) < inflow.at_once or is_small:
                    offered.fetchers.add(self._fleet.background.start(self._fetch_offered(hold, offered)))

    async def _fetch_offered(self, hold: Hold, offered: _Offered) -> None:
        try:
            while offered.fetches:
                fetch = offered.fetches.popleft()
                if not fetch.source.is_silent() and (error := await self._bring(fetch, offered.rank, hold)):
                    raise error
        except StoreError as error:
            offered.fetches.clear()
            log.debug("an early copy failed: %s", error)
        finally:
            offered.fetchers.discard(asyncio.current_task())
            if not offered.fetchers and self._offered.get(hold) is offered:
                del self._offered[hold]

    async def pull(self, request: Pull) -> None:
        failed: dict[Server, StoreError] = {}
        rank, asked_at_s = self._first_seen.rank(request.root, request.urgency), now_s()
        missing = await self._missing_at_site(request.digests, None)
        while missing:
            groups = await self._plan(missing, request.sources, failed)
            bulk = [digest for _, sizes in groups if sum(sizes.values()) >= BULK_BYTES for digest in sizes]
            for hold in [hold for hold, offered in self._offered.items() if not offered.digests.isdisjoint(bulk)]:
                self._offered.pop(hold).withdraw()

            async def bring(fetch: _Fetch) -> None:
                if fetch.source not in failed and (error := await self._bring(fetch, rank, None)):
                    failed[fetch.source] = error

            fetches = [_Fetch(source, sizes, asked_at_s) for source, sizes in groups]
            await for_each(fetches, bring, max(self._inflows[source.site].at_once for source, _ in groups))
            asked_at_s = now_s()
            missing = await self._missing(missing, None)

    async def _missing_at_site(self, digests: Sequence[Digest], hold: Hold | None) -> list[Digest]:
        """A share that another server here took in part, before it filled up, must not be stored twice."""
        missing = await self._missing(digests, hold)
        name = self._fleet.network.identity.name
        others = [server for server in self._fleet.responsive(self._site) if str(server.index) != name]
        beside, _ = await self._fleet.locate(missing, others)
        return [digest for digest in missing if digest not in beside]

    async def _missing(self, digests: Sequence[Digest], hold: Hold | None) -> list[Digest]:
        have = await self._store.claim(digests, hold)
        return [digest for digest in dict.fromkeys(digests) if digest not in have]

    async def _plan(
        self, digests: list[Digest], sources: Sequence[str], failed: dict[Server, StoreError]
    ) -> list[tuple[Server, dict[Digest, int]]]:
        """Who has each chunk. Suspect servers are asked only for what nobody else has."""
        others = [site for site in self._fleet.search_order(sources) if site != self._site]
        sites = [[s for s in self._fleet.servers(site) if s not in failed] for site in (*others, self._site)]
        held: dict[Server, dict[Digest, int]] = defaultdict(dict)
        errors, answered = list(failed.values()), list[Server]()
        order = {digest: at for at, digest in enumerate(digests)}

        async def ask(servers: list[Server], *, patient: bool) -> list[Digest]:
            found, silent = await self._fleet.locate(digests, servers, patient=patient)
            errors.extend(silent)
            answered.extend(server for server in servers if not server.is_suspect())
            for digest in filter(found.__contains__, digests):
                held[found[digest][0]][digest] = found[digest][1]
            return [digest for digest in digests if digest not in found]

        for servers in sites:
            digests = await ask([server for server in servers if not server.is_suspect()], patient=False)
        digests = await ask([server for servers in sites for server in servers if server not in answered], patient=True)
        if digests:
            raise not_found(digests[0], errors)
        # The servers take turns, and each sends in the order that was asked for, in which a restore reads.
        turns = [(at, server, group) for server, sizes in held.items() for at, group in enumerate(fit_messages(sizes))]
        return [turn[1:] for turn in sorted(turns, key=lambda turn: (turn[0], order[next(iter(turn[2]))]))]

    async def _bring(self, fetch: _Fetch, rank: Rank, hold: Hold | None) -> StoreError | None:
        """Returns the source's failure, and raises this server's own."""
        inflow = self._inflows[fetch.source.site]
        window = inflow.small if sum(fetch.sizes.values()) < BULK_BYTES else inflow.large
        if self._wanted(fetch):
            await window.enter(rank)
            # To break a message off would waste it, and its connection.
            if error := await uninterrupted(self._fetch(fetch, window, rank[0], hold)):
                return error
        for over in [self._arriving[digest] for digest in fetch.sizes if digest in self._arriving]:
            await over.wait()
        return None

    def _wanted(self, fetch: _Fetch) -> list[Digest]:
        absent = (each for each in fetch.sizes if self._arrived_at_s.get(each, -math.inf) < fetch.missed_at_s)
        return [digest for digest in absent if digest not in self._arriving]

    async def _fetch(self, fetch: _Fetch, window: Window, urgency: Urgency, hold: Hold | None) -> StoreError | None:
        """Gives up its place in the window once the disk can take what has come."""
        inflow, began_s, took_s = self._inflows[fetch.source.site], now_s(), None
        with contextlib.ExitStack() as stack:
            try:
                if not (wanted := self._wanted(fetch)):
                    return None
                stack.enter_context(self._bringing(wanted))
                room_bytes = self._store.require_room(fetch.sizes[wanted[0]])
                totals = itertools.accumulate(fetch.sizes[digest] for digest in wanted)
                wanted = wanted[: sum(total <= room_bytes for total in totals)]
                try:
                    chunks = await self._get(fetch.source, wanted, urgency if window is inflow.large else None)
                except StoreError as error:
                    return error
                await inflow.writes.acquire()
                stack.callback(inflow.writes.release)
                took_s = now_s() - began_s if sum(map(len, chunks.values())) > MAX_CHUNK_BYTES // 4 else None
            finally:
                window.leave(urgency, took_s)
            # A source that sends too few has found its copies damaged, and will not offer them again.
            await self._write(chunks, hold)
        return None

    async def _get(self, source: Server, digests: list[Digest], urgency: Urgency | None) -> Chunks:
        chunks = await source.fetch(Get(digests=digests, urgency=urgency, unchecked=True))
        return chunks if chunks.keys() <= set(digests) else await source.fetch(Get(digests=digests, urgency=urgency))
