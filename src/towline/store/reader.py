"""Reads chunks by the cheapest way that works.

1. A node reads its site's shared file system (`direct_reads.py`), or else may get the chunk from another node.
2. The nearest site says which of its servers has the chunk, and that one is asked (`batched_reads.py`).
3. After any miss the chunk is searched for. That goes through the caller's own site if it has a store, so that a chunk
   crosses the WAN once for each site.
"""

import asyncio
import contextlib
import copy
import functools
from collections.abc import Callable, Sequence

from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Bring, GetThrough
from towline.protocol.transfers import Urgency
from towline.store.api import Data, Share, StoreError, is_in_dataset, is_in_place
from towline.store.batched_reads import BatchedReads
from towline.store.datasets.reading import DatasetReader
from towline.store.deliveries import read_in_place
from towline.store.direct_reads import DirectReads
from towline.store.fleet import Fleet
from towline.store.locating import Holder, Locator
from towline.store.manifest import load_manifest
from towline.store.remote import Server

_LEAST_SHARED_BYTES = 64 << 10  # a server sends less sooner than another node could be dialled
_LEAST_BROUGHT = 16  # an image of fewer chunks is searched for sooner than a copy could store it


class NearestReader:
    def __init__(
        self,
        fleet: Fleet,
        sites: Sequence[str],
        room: asyncio.Semaphore,
        urgency: Urgency,
        update_servers: Callable[[], None],
        share: Share | None = None,
    ) -> None:
        """`room` bounds the searches."""
        self._fleet, self._room, self._urgency = fleet, room, urgency
        self._likely, self._update_servers, self._share = sites, update_servers, share
        self._here, self._nearest = fleet.network.identity.site, next(iter(self._sites), "")
        is_node = fleet.network.identity.role == "proxy" and self._here == self._nearest
        self._direct = DirectReads(fleet) if is_node else None
        self._locator = Locator(fleet, self._nearest)
        self._locates = bool(self._nearest) and (is_node or bool(share) or len(fleet.servers(self._nearest)) > 1)
        self._datasets = DatasetReader(fleet, share)
        self._reads: dict[Server, BatchedReads] = {}

    def unshared(self) -> "NearestReader":
        """For chunks that no other node reads. The two know of the same holders."""
        reader = copy.copy(self)
        reader._share = None
        return reader

    @property
    def _sites(self) -> list[str]:
        return self._fleet.search_order(self._likely)

    async def get(self, chunk: Digest, *, is_manifest: bool = False) -> Data:
        if is_in_dataset(chunk):
            return await self._fleet.patiently(lambda: self._datasets.get(chunk, self.get))
        if is_in_place(chunk):
            async with self._room:
                return await self._fleet.patiently(lambda: read_in_place(self._fleet, chunk))
        if self._direct and not is_manifest and (data := await self._direct.get(chunk)) is not None:
            return data
        if self._share and self._fleet.crowds() > 1 and await self._is_worth_sharing(None):
            # Hundreds may want it at once, and a look for its holder asks every server. Only a chain's first looks.
            return await self._share(chunk, lambda: self._find_and_read(chunk))
        holder = await self._find(chunk)
        if self._share and await self._is_worth_sharing(holder):
            return await self._share(chunk, lambda: self._from_servers(chunk, holder))
        return await self._from_servers(chunk, holder)

    async def _find(self, chunk: Digest) -> Holder | None:
        holder = await self._locator.find(chunk) if self._locates else None
        self._locator.forget(chunk)
        return holder

    async def _find_and_read(self, chunk: Digest) -> Data:
        return await self._from_servers(chunk, await self._find(chunk))

    async def _is_worth_sharing(self, holder: Holder | None) -> bool:
        if self._direct and await self._direct.is_possible():
            return False
        return not holder or holder.size_bytes >= _LEAST_SHARED_BYTES

    async def _from_servers(self, chunk: Digest, holder: Holder | None) -> Data:
        if holder and (data := await self._reads_from(holder.server).get(chunk, holder.size_bytes)) is not None:
            return data
        async with self._room:
            return await self._fleet.patiently(lambda: self._search(chunk))

    def _reads_from(self, server: Server) -> BatchedReads:
        if server not in self._reads:
            is_near = server.site == self._here
            self._reads[server] = BatchedReads(server, self._urgency, self._fleet.background, is_near=is_near)
        return self._reads[server]

    async def _search(self, chunk: Digest) -> Data:
        if self._here in self._sites:
            request = GetThrough(digest=chunk, sources=self._sites, urgency=self._urgency)
            for server in self._fleet.ranked(self._here, chunk):
                try:
                    if chunk in (found := await server.promptly(server.fetch(request))):
                        return found[chunk]
                except StoreError as error:
                    if error.code != "declined" and not (error.code == "unreachable" and server.is_in_trouble()):
                        raise
        try:
            return await self._fleet.get(chunk, self._sites, self._urgency)
        except StoreError as error:
            if error.code == "unreachable":
                self._update_servers()  # for the next attempt
            raise

    async def get_manifest(self, manifest: Digest) -> bytes:
        loaded = await load_manifest(functools.partial(self.get, is_manifest=True), manifest)
        self.expect(loaded.chunks)
        self._locator.expect(loaded.manifests)
        return loaded.payload

    def expect(self, chunks: Sequence[Digest]) -> None:
        self._locator.expect(chunks)
        if self._direct:
            self._direct.expect(chunks)

    async def bring(self, chunks: Sequence[Digest], name: str) -> None:
        """Has the caller's site copy those that it lacks, which costs far less than a search for each.

        The nodes that give the same name have one turn in the site's line. It only saves time, so any trouble ends it.
        """
        fleet, locator = self._fleet, self._locator
        if self._here != self._nearest or len(self._sites) == 1 or len(chunks) < _LEAST_BROUGHT:
            return
        here = {chunk for batch in batches(chunks, MAX_DIGESTS) for chunk in await locator.ask(batch)}
        if not (missing := [chunk for chunk in dict.fromkeys(chunks) if chunk not in here]):
            return
        server = fleet.ranked(self._here, fleet.pack_key)[0]

        async def ask(batch: Sequence[Digest]) -> None:
            request = Bring(digests=list(batch), sources=list(self._likely), urgency=self._urgency, name=name)
            await server.promptly(server.call(request))

        with contextlib.suppress(StoreError):
            await for_each(batches(missing, MAX_DIGESTS), ask, 2)

    async def has_arrived(self, chunk: Digest) -> bool:
        """Whether the caller's site holds it by now, or has no store to wait for."""
        return self._here != self._nearest or await self._locator.find(chunk) is not None

    async def arrivals_among(self, chunks: Sequence[Digest], wait_s: float) -> list[Digest]:
        """Those that the caller's site holds, as soon as there are any."""
        return await self._locator.ask(chunks, wait_s)
