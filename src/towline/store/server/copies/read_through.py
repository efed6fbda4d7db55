"""Serves a chunk that this site may lack, and keeps it, so that it crosses a link once however many read it."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence

from towline.protocol.base import Digest
from towline.protocol.transfers import Urgency
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet
from towline.store.server.chunk_store import ChunkStore

_WRITES_AT_ONCE = 24
_OVERTAKE_S = 1.0


class ReadThrough:
    def __init__(self, fleet: Fleet, store: ChunkStore) -> None:
        self._fleet, self._store, self._site = fleet, store, fleet.network.identity.site
        self._arriving: dict[Digest, tuple[Urgency, asyncio.Event]] = {}
        self._keeping = asyncio.Semaphore(_WRITES_AT_ONCE)

    async def read(self, digest: Digest, sources: Sequence[str], urgency: Urgency) -> Data:
        while True:
            with contextlib.suppress(StoreError):  # another site may serve what this disk cannot
                if found := await self._store.read([digest]):
                    return found[digest]
            if not await self._await_arrival(digest, urgency):
                break
        with contextlib.ExitStack() as bringing:
            bringing.enter_context(self._bringing(digest, urgency))
            with contextlib.suppress(StoreError):  # it may be at another server here, or have just arrived
                located, _ = await self._fleet.locate([digest], self._fleet.responsive(self._site))
                if located and digest in (found := await located[digest][0].get([digest])):
                    return found[digest]
            others = [site for site in self._fleet.search_order(sources) if site != self._site]
            data = await self._fleet.get(digest, [*others, self._site], urgency)
            await self._keeping.acquire()
            bringing.callback(self._keeping.release)
            self._fleet.background.start(self._keep(digest, data, bringing.pop_all()))
            return data

    async def _await_arrival(self, digest: Digest, urgency: Urgency) -> bool:
        """False if the caller is to fetch the chunk. A gateway may be holding a less urgent fetch of it back."""
        if not (arrival := self._arriving.get(digest)):
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_OVERTAKE_S if arrival[0] > urgency else None):
                await arrival[1].wait()
        return self._arriving.get(digest) is not arrival

    @contextlib.contextmanager
    def _bringing(self, digest: Digest, urgency: Urgency) -> Iterator[None]:
        arrival = self._arriving[digest] = urgency, asyncio.Event()
        try:
            yield
        finally:
            if self._arriving.get(digest) is arrival:
                del self._arriving[digest]
            arrival[1].set()

    async def _keep(self, digest: Digest, data: Data, bringing: contextlib.ExitStack) -> None:
        """The reader does not wait for this, and a failure is ignored."""
        with bringing, contextlib.suppress(StoreError):
            await self._store.write({digest: data}, None)
