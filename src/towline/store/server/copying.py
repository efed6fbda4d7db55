"""Decides what this server copies, and from whom. Every copy is a pull, which `fetching.py` carries out.

An offer starts a copy while its cut is still being written. It is only a head start: the pull that makes the cut count
takes over from it, so calling that pull off stops the copy. What has arrived, or is on its way, stays.
"""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.host.tasks import together
from towline.protocol.base import Digest
from towline.protocol.store import BULK_BYTES, Hold, Offer, Pull
from towline.protocol.transfers import Urgency
from towline.store.api import Data, StoreError
from towline.store.connections import IDLE_S
from towline.store.fleet import Fleet
from towline.store.remote import Server
from towline.store.server.arrivals import Arrivals
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.fetching import WRITES_AT_ONCE, Batch, Fetcher
from towline.store.server.inspection import TRUSTED_S
from towline.store.server.precedence import FirstSeen, Rank
from towline.store.wire import Chunks

_MAX_OFFERED_MESSAGES = 1 << 16  # of one cut, from one server

log = logging.getLogger(__name__)


@dataclass
class _Copy:
    """What one offered cut or one pull has to fetch."""

    rank: Rank
    hold: Hold | None
    on_stored: Callable[[], None] = lambda: None
    batches: dict[tuple[Server, bool], Batch] = field(default_factory=dict)
    bulk: set[Digest] = field(default_factory=set)
    fetchers: set[asyncio.Task[None]] = field(default_factory=set)  # of an offered cut

    def add(self, source: Server, sizes: dict[Digest, int], missed_at_s: float) -> None:
        is_bulk = sum(sizes.values()) >= BULK_BYTES
        batch = self.batches.setdefault((source, is_bulk), Batch(source, is_bulk, self.rank, self.hold, self.on_stored))
        if len(batch.waiting) < _MAX_OFFERED_MESSAGES:
            batch.add(sizes, missed_at_s)
            self.bulk.update(sizes if is_bulk else ())


class Puller:
    def __init__(self, fleet: Fleet, store: ChunkStore, site: str, fetcher: Fetcher, arrivals: Arrivals) -> None:
        self._fleet, self._store, self._site = fleet, store, site
        self._fetcher, self._arrivals = fetcher, arrivals
        self._offered: dict[Hold, _Copy] = {}
        self._first_seen = FirstSeen()
        self._keeping = asyncio.Semaphore(WRITES_AT_ONCE)
        self._warm_until_s: dict[tuple[str, Urgency], float] = {}

    async def read_through(self, digest: Digest, sources: Sequence[str], urgency: Urgency) -> Data:
        while True:
            with contextlib.suppress(StoreError):  # another site may serve what this disk cannot
                if found := await self._store.read([digest]):
                    return found[digest]
            if not self._fetcher.is_arriving(digest):
                break
            await self._fetcher.await_arrivals([digest], urgency)
        with contextlib.ExitStack() as bringing:
            bringing.enter_context(self._fetcher.bringing([digest], urgency))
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
        """Stores chunks that were fetched for a reader. The reader does not wait for this, and a failure is ignored."""
        with bringing, contextlib.suppress(StoreError):
            await self._fetcher.write(chunks, None)

    def warm_up(self, site: str, urgency: Urgency) -> None:
        """Opens connections to the site's servers ahead of a copy, since each dial takes eight round trips.

        Every server gets the full number, because all of a node's packs come from one server.
        """
        if now_s() > self._warm_until_s.get((site, urgency), -math.inf):
            self._warm_until_s[site, urgency] = now_s() + IDLE_S / 2
            for source in self._fleet.responsive(site):
                source.connections_for(urgency).open(self._fetcher.most_streams(site))

    async def take_offer(self, source: Server, offer: Offer) -> None:
        """Returns once the fetches are queued. A fetch that fails is dropped, since the pull will repeat it."""
        hold, asked_at_s = offer.hold, now_s()
        for other in [other for other in self._offered if other.name == hold.name and hold.epoch]:
            if (other.epoch, other.cut) < (hold.epoch, hold.cut):
                self._withdraw(other)
        if not (missing := await self._missing_at_site(list(offer.sizes), hold)) or source.is_silent():
            return
        self._store.room.require(offer.sizes[missing[0]])
        copy = self._offered.setdefault(hold, _Copy(self._first_seen.rank(hold, offer.urgency), hold))
        copy.add(source, {digest: offer.sizes[digest] for digest in missing}, asked_at_s)
        for batch in [batch for batch in copy.batches.values() if batch.waiting and not batch.is_served]:
            batch.is_served = True
            copy.fetchers.add(self._fleet.background.start(self._fetch_offered(hold, copy, batch)))

    async def _fetch_offered(self, hold: Hold, copy: _Copy, batch: Batch) -> None:
        try:
            await self._fetcher.fetch_all(batch)
            if error := batch.source_failure or batch.own_failure:
                batch.waiting.clear()
                batch.source_failure = batch.own_failure = None  # the next offer tries again
                log.debug("an early copy failed: %s", error)
        finally:
            copy.fetchers.discard(asyncio.current_task())
            if not copy.fetchers and self._offered.get(hold) is copy:
                del self._offered[hold]

    def _withdraw(self, hold: Hold) -> None:
        for fetcher in self._offered.pop(hold).fetchers:
            fetcher.cancel()

    async def pull(self, request: Pull) -> None:
        failed: dict[Server, StoreError] = {}
        rank, asked_at_s = self._first_seen.rank(request.root, request.urgency), now_s()
        missing = await self._missing_at_site(request.digests, None)

        async def fetch_all(batch: Batch) -> None:
            await self._fetcher.fetch_all(batch)
            if batch.own_failure:
                raise batch.own_failure
            if batch.source_failure:
                failed[batch.source] = batch.source_failure

        while missing:
            copy = _Copy(rank, None, lambda: self._arrivals.note(request.root))
            for source, sizes in (await self._find_holders(missing, request.sources, failed)).items():
                copy.add(source, sizes, asked_at_s)
            for hold in [hold for hold, offered in self._offered.items() if not offered.bulk.isdisjoint(copy.bulk)]:
                self._withdraw(hold)
            await together(map(fetch_all, copy.batches.values()))
            await self._fetcher.await_arrivals(missing, request.urgency)
            asked_at_s = now_s()
            # `roots.py` reads them back, and gives up after a few tries at a disk that spoils all that it is given.
            missing = await self._missing(missing, None, math.inf)

    async def _missing_at_site(self, digests: Sequence[Digest], hold: Hold | None) -> list[Digest]:
        """The chunks that no server of this site has. Another server may have taken some before it filled up."""
        missing = await self._missing(digests, hold)
        name = self._fleet.network.identity.name
        others = [server for server in self._fleet.responsive(self._site) if str(server.index) != name]
        beside, _ = await self._fleet.locate(missing, [server for server in others if not server.is_hung()])
        return [digest for digest in missing if digest not in beside]

    async def _missing(
        self, digests: Sequence[Digest], hold: Hold | None, hashed_within_s: float = TRUSTED_S
    ) -> list[Digest]:
        have = await self._store.claim(digests, hold, hashed_within_s)
        return [digest for digest in dict.fromkeys(digests) if digest not in have]

    async def _find_holders(
        self, digests: list[Digest], sources: Sequence[str], failed: dict[Server, StoreError]
    ) -> dict[Server, dict[Digest, int]]:
        """In the order that was asked for, in which a restore reads. Suspect and hung servers are asked last."""
        searched = self._fleet.server_list.addresses
        others = [site for site in self._fleet.search_order(sources) if site != self._site]
        sites = [[s for s in self._fleet.servers(site) if s not in failed] for site in (*others, self._site)]
        held: dict[Server, dict[Digest, int]] = defaultdict(dict)
        errors, answered = list(failed.values()), list[Server]()

        async def ask(servers: list[Server], *, patient: bool) -> list[Digest]:
            found, silent = await self._fleet.locate(digests, servers, patient=patient)
            found = {digest: where for digest, where in found.items() if patient or not where[0].is_hung()}
            errors.extend(silent)
            answered.extend(server for server in servers if not (server.is_suspect() or server.is_hung()))
            for digest in filter(found.__contains__, digests):
                held[found[digest][0]][digest] = found[digest][1]
            return [digest for digest in digests if digest not in found]

        for servers in sites:
            digests = await ask([each for each in servers if not (each.is_suspect() or each.is_hung())], patient=False)
        digests = await ask([server for servers in sites for server in servers if server not in answered], patient=True)
        if digests and searched == self._fleet.server_list.addresses:  # else the next round asks the new servers too
            raise self._fleet.not_found(digests[0], errors, searched, searched)
        return held
