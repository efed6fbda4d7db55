"""Makes the fetches that this server is dealt: it receives the chunks, stores them, and reads them back.

A small copy takes a file for each chunk. A large one is written as packs: one thread receives, hashes and writes all
of a fetch, with no event loop between, and one commit indexes the fetches that share a pack.
What a node of this site is waiting for is fetched by that node (`carriers.py`).
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Sequence

from towline.host.clock import now_s
from towline.protocol.base import Digest
from towline.protocol.carrying import Carried, Way
from towline.protocol.store import Awaited, Fetch, Fetched, WarmUp
from towline.protocol.transfers import Bulk, Urgency
from towline.store.api import StoreError
from towline.store.connections import IDLE_S
from towline.store.fleet import Fleet
from towline.store.pack import most_bytes_for
from towline.store.remote import Server
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.copies.carriers import Carrier, Carriers
from towline.store.server.copies.dealer import nearness
from towline.store.server.inspection import TRUSTED_S
from towline.store.server.own_packs import CarriedPack, OwnPack, OwnPacks
from towline.store.wire import Chunks, Take, fit_messages

_CARRIER_STREAMS = 2
_WARM_STREAMS, _LEAST_WARM_STREAMS, _MOST_WARM_STREAMS = 8, 2, 4  # of a whole site, and of one pair of hosts


class Fetcher:
    def __init__(self, fleet: Fleet, store: ChunkStore, packs: OwnPacks) -> None:
        self._fleet, self._store, self._packs = fleet, store, packs
        self.carriers = Carriers(fleet.network.silence_s, fleet.background)
        self._open: dict[object, OwnPack] = {}  # by copy, source and carrier
        self._unsealed: dict[str, tuple[OwnPack, asyncio.Task[StoreError | None]]] = {}
        self._warm_until_s: dict[tuple[str, Urgency], float] = {}

    def warm_up(self, request: WarmUp) -> None:
        """Opens connections to the sources that it will be dealt first, since each dial takes eight round trips."""
        if now_s() > self._warm_until_s.get((request.source, request.urgency), -math.inf):
            self._warm_until_s[request.source, request.urgency] = now_s() + IDLE_S / 2
            fleet, me = self._fleet, self._fleet.network.identity
            sources, targets = fleet.servers(request.source), fleet.servers(me.site)
            near = [each for each in sources if nearness(each, targets[int(me.name)], len(sources), len(targets)) < 2]
            count = min(max(_WARM_STREAMS // (len(near) * len(targets)), _LEAST_WARM_STREAMS), _MOST_WARM_STREAMS)
            for source in [source for source in near if not source.is_silent()]:
                source.connections_for(request.urgency).open(count)

    def hear_carrier(self, news: Carried) -> None:
        """The dealer's successor is told too, since it takes over after a pause of only a second or two."""

        async def pass_on(dealer: Server) -> None:
            with contextlib.suppress(StoreError):  # the servers then fetch them
                await dealer.call(Awaited(carrier=news.carrier, digests=news.wanted))

        self.carriers.hear(news)
        if news.wanted and self.carriers.get(news.carrier):
            servers = self._fleet.servers(self._fleet.network.identity.site)
            for dealer in dict.fromkeys([servers[0], *sorted(servers, key=Server.is_suspect)[:2]]):
                self._fleet.background.start(pass_on(dealer))

    async def fetch(self, request: Fetch) -> Fetched:
        """It goes on if its caller gives up, since its thread would go on writing to a pack that others finish."""

        async def fetch() -> Fetched | StoreError:
            try:
                return await self._fetch(request)
            except StoreError as error:
                return error

        if isinstance(outcome := await asyncio.shield(self._fleet.background.start(fetch())), StoreError):
            raise outcome
        return outcome

    async def _fetch(self, request: Fetch) -> Fetched:
        if request.server >= len(sources := self._fleet.servers(request.site)):
            raise StoreError(f"its list has no store {request.server} at {request.site}")
        await self._packs.keep_up()
        room_bytes = self._store.room.require(next(iter(request.sizes.values()), 0))
        is_large = (
            request.urgency is not None and request.whole_bytes >= self._store.blobs.pack_files.least_packed_bytes
        )
        if is_large and room_bytes >= most_bytes_for(request.sizes.values()):
            return await self._fetch_to_pack(request, sources[request.server])
        return await self._fetch_to_files(request, sources[request.server], room_bytes)

    async def _fetch_to_files(self, request: Fetch, source: Server, room_bytes: int) -> Fetched:
        count = sum(total <= room_bytes for total in itertools.accumulate(request.sizes.values()))
        sizes, chunks = dict(itertools.islice(request.sizes.items(), count)), Chunks()
        fetched = await _get(request, source, list(sizes), chunks.update, in_parts=len(fit_messages(sizes)) > 1)
        if chunks:
            await self._store.write(chunks, request.hold)
            await self._read_back(request, list(chunks))
        return fetched

    async def _fetch_to_pack(self, request: Fetch, source: Server) -> Fetched:
        urgency = Urgency.RESTART if request.urgency is None else request.urgency
        way = Way(
            site=source.site, server=source.index, bulk=Bulk(urgency, self._fleet.spanning.may_share_link(source.site))
        )
        carrier = self.carriers.get(request.carrier)
        with contextlib.ExitStack() as stack:
            stack.enter_context(self._store.room.reserving(most_bytes_for(request.sizes.values())))
            pack = self._pack_for(request, carrier if carrier and carrier.is_connected(way, _CARRIER_STREAMS) else None)
            reservation = stack.pop_all()
            pack.stored.add_done_callback(lambda _: reservation.close())
        with pack.writing(sum(request.sizes.values()), len(request.sizes)):
            if isinstance(pack, CarriedPack):
                arrived = await pack.fetch(way, list(request.sizes))
                fetched = Fetched(arrived=[digest for digest in request.sizes if digest in arrived])
            else:
                fetched = await _get(request, source, list(request.sizes), pack.write, in_parts=True)
        fetched.pack = pack.name
        return fetched

    def _pack_for(self, request: Fetch, carrier: Carrier | None) -> OwnPack:
        """A pack waits for all that write to it, so sources share none."""
        key = request.copy, request.hold, request.site, request.server, carrier
        if not ((pack := self._open.get(key)) and pack.is_open):
            pack = self._open[key] = self._packs.begin(request.hold, request.open_s, carrier)
            self._unsealed[pack.name] = pack, self._fleet.background.start(self._see_stored(request, key, pack))
        return pack

    async def _see_stored(self, request: Fetch, key: object, pack: OwnPack) -> StoreError | None:
        error = await asyncio.shield(pack.stored)
        if self._open.get(key) is pack:
            del self._open[key]
        if not error:
            await self._read_back(request, pack.digests)
        elif isinstance(pack, CarriedPack):
            pack.carrier.drop()
        asyncio.get_running_loop().call_later(2 * self._fleet.network.silence_s, self._unsealed.pop, pack.name)
        return error

    async def _read_back(self, request: Fetch, digests: Sequence[Digest]) -> None:
        """While the link is still busy. Whatever this fails to read is read when the root is confirmed."""
        if request.reads_back and not self._store.blobs.checks_itself:
            with contextlib.suppress(StoreError):
                await self._store.sizes(digests, TRUSTED_S)

    async def seal(self, name: str) -> bool:
        if name not in self._unsealed:  # this server has restarted, or the caller has been away
            return False
        pack, storing = self._unsealed[name]
        pack.close()
        if (error := await asyncio.shield(storing)) and not isinstance(pack, CarriedPack):
            raise StoreError(str(error), error.code)
        return not error


async def _get(request: Fetch, source: Server, digests: list[Digest], keep: Take, *, in_parts: bool) -> Fetched:
    arrived: dict[Digest, int] = {}
    try:
        await source.copy(digests, request.urgency, arrived, keep, in_parts=in_parts)
    except StoreError as error:
        return Fetched(arrived=list(arrived), failure=str(error))
    return Fetched(arrived=list(arrived), lacking=[digest for digest in digests if digest not in arrived])
