"""Brings chunks from other servers to this one. Every copy is a pull, and a chunk is on its way only once at a time."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence

from towline.host.clock import now_s
from towline.host.tasks import for_each
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet, not_found
from towline.store.remote import IDLE_S, Server
from towline.store.server.chunk_store import ChunkStore
from towline.store.wire import Chunks, fit_messages

_WRITES_AT_ONCE = 16  # for each site, beside its streams
_SMALL_BYTES, _SMALL_STREAMS = 256 << 10, 8
_MAX_OFFERED_MESSAGES = 1 << 18

_Group = tuple[Server, dict[Digest, int]]  # one message's chunks, with their sizes
log = logging.getLogger(__name__)


class _Lane:
    def __init__(self, streams: int) -> None:
        self.stream_count, self.at_once = streams, streams + _WRITES_AT_ONCE
        self.streams = asyncio.Semaphore(streams)
        self.room = asyncio.Semaphore(self.at_once)  # a stream goes on to its next message while the disk writes


class _Inflow:
    """What comes from one site. Manifests and small inputs have a lane of their own, past the checkpoints' pages."""

    def __init__(self, streams: int) -> None:
        self.large, self.small = _Lane(streams), _Lane(_SMALL_STREAMS)
        self.offered: deque[tuple[_Group, Hold]] = deque(maxlen=_MAX_OFFERED_MESSAGES)
        self.fetchers = 0
        self.warm_until_s = -math.inf


class Puller:
    def __init__(self, fleet: Fleet, store: ChunkStore, site: str, streams_from: Callable[[str], int]) -> None:
        self._fleet, self._store, self._site = fleet, store, site
        self._inflows = {other: _Inflow(streams_from(other)) for other in fleet.search_order()}
        self._arriving: dict[Digest, asyncio.Event] = {}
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

    async def read_through(self, digest: Digest, sources: Sequence[str]) -> Data:
        with contextlib.suppress(StoreError):  # another site may serve what this disk cannot
            if found := await self._store.read([digest]):
                return found[digest]
        while digest in self._arriving:
            await self._arriving[digest].wait()
            with contextlib.suppress(StoreError):
                if found := await self._store.read([digest]):
                    return found[digest]
        with contextlib.ExitStack() as bringing:
            bringing.enter_context(self._bringing([digest]))
            with contextlib.suppress(StoreError):  # it may be at another server here, or have just arrived
                located, _ = await self._fleet.locate([digest], self._fleet.responsive(self._site))
                if located and digest in (found := await located[digest][0].get([digest])):
                    return found[digest]
            others = [site for site in self._fleet.search_order(sources) if site != self._site]
            data = await self._fleet.get(digest, [*others, self._site])
            await self._keeping.acquire()
            bringing.callback(self._keeping.release)
            self._fleet.background.start(self._keep({digest: data}, bringing.pop_all()))
            return data

    async def _keep(self, chunks: Chunks, bringing: contextlib.ExitStack) -> None:
        """The reader does not wait for the disk, and a full store still serves reads."""
        with bringing, contextlib.suppress(StoreError):
            await self._store.write(chunks, None)

    def warm_up(self, site: str) -> None:
        """A connection through two gateways takes eight round trips. Probes that overlap each leave one behind."""
        inflow = self._inflows[site]
        if now_s() > inflow.warm_until_s and not inflow.fetchers:
            inflow.warm_until_s = now_s() + IDLE_S / 2
            for source in (sources := self._fleet.responsive(site)):
                for _ in range(math.ceil(1.5 * inflow.large.stream_count / len(sources))):
                    self._fleet.background.start(source.probe())

    async def take_offer(self, source: Server, sizes: dict[Digest, int], hold: Hold) -> None:
        """Returns once the fetches are in line. One that fails, or finds no place, is dropped: it only saves time."""
        if missing := await self._missing_at_site(list(sizes), hold):
            self._store.require_room(sizes[missing[0]])
            inflow = self._inflows[source.site]
            for group in fit_messages({digest: sizes[digest] for digest in missing}):
                inflow.offered.append(((source, group), hold))
                if inflow.fetchers < inflow.large.at_once:
                    inflow.fetchers += 1
                    self._fleet.background.start(self._fetch_offered(inflow))

    async def _fetch_offered(self, inflow: _Inflow) -> None:
        try:
            while inflow.offered:
                (source, sizes), hold = inflow.offered.popleft()
                if not source.is_silent() and (error := await self._bring(source, sizes, hold)):
                    raise error
        except StoreError as error:
            inflow.offered.clear()
            log.debug("an early copy failed: %s", error)
        finally:
            inflow.fetchers -= 1

    async def pull(self, digests: Sequence[Digest], sources: Sequence[str]) -> None:
        failed: dict[Server, StoreError] = {}
        missing = await self._missing_at_site(digests, None)
        while missing:
            groups = await self._plan(missing, sources, failed)

            async def bring(group: _Group) -> None:
                if group[0] not in failed and (error := await self._bring(*group, None)):
                    failed[group[0]] = error

            await for_each(groups, bring, max(self._inflows[source.site].large.at_once for source, _ in groups))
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
    ) -> list[_Group]:
        """Who has each chunk. Suspect servers are asked only for what nobody else has."""
        others = [site for site in self._fleet.search_order(sources) if site != self._site]
        sites = [[s for s in self._fleet.servers(site) if s not in failed] for site in (*others, self._site)]
        held: dict[Server, dict[Digest, int]] = defaultdict(dict)
        errors, answered = list(failed.values()), list[Server]()

        async def ask(servers: list[Server], *, patient: bool) -> list[Digest]:
            found, silent = await self._fleet.locate(digests, servers, patient=patient)
            errors.extend(silent)
            answered.extend(server for server in servers if not server.is_suspect())
            for digest, (server, size) in found.items():
                held[server][digest] = size
            return [digest for digest in digests if digest not in found]

        for servers in sites:
            digests = await ask([server for server in servers if not server.is_suspect()], patient=False)
        digests = await ask([server for servers in sites for server in servers if server not in answered], patient=True)
        if digests:
            raise not_found(digests[0], errors)
        groups = [(server, group) for server, sizes in held.items() for group in fit_messages(sizes)]
        return sorted(groups, key=lambda group: min(group[1]))  # by digest, which mixes the servers

    async def _bring(self, source: Server, sizes: dict[Digest, int], hold: Hold | None) -> StoreError | None:
        """Returns the source's failure, and raises this server's own."""
        inflow = self._inflows[source.site]
        lane = inflow.small if sum(sizes.values()) < _SMALL_BYTES else inflow.large
        async with lane.room:
            others = [self._arriving[digest] for digest in sizes if digest in self._arriving]
            mine = [digest for digest in sizes if digest not in self._arriving]
            with self._bringing(mine):
                if wanted := await self._missing(mine, None):
                    room_bytes = self._store.require_room(sizes[wanted[0]])
                    totals = itertools.accumulate(sizes[digest] for digest in wanted)
                    wanted = wanted[: sum(total <= room_bytes for total in totals)]
                    try:
                        async with lane.streams:
                            chunks = await source.get(wanted)
                    except StoreError as error:
                        return error
                    # A source that sends too few has found its copies damaged, and will not offer them again.
                    await self._store.write(chunks, hold)
        for over in others:
            await over.wait()
        return None
