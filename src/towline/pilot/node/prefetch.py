"""Lets a moving job's next node read its chunks while the cut is still being written, and so has no root yet.

It is only a cache. The restore reads what the root names, and finds some of it here.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from towline.host.tasks import Tasks
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.node.arrivals import Arrivals
from towline.protocol.base import Digest, JobId
from towline.protocol.gang import Coming
from towline.store.api import Data, Reader, StoreError, is_in_place
from towline.store.client import StoreClient
from towline.store.pool import held_bytes

log = logging.getLogger(__name__)

LEAST_BYTES = 32 << 20  # of a node's share, below which a restore has nothing to gain
KEPT_S = 30.0  # after the last chunk came
MAX_KEPT_BYTES, MEMORY_SHARE = 4 << 30, 0.125
_MAX_WAITING = 4096
_FETCHERS = 12


class Announcer:
    """Tells the next node of each chunk, and never waits for it."""

    def __init__(self, site: str, dial: Callable[[], Awaitable[Link]]) -> None:
        self._site, self._dial = site, dial
        self._put_bytes = 0
        self._untold: asyncio.Queue[Digest] = asyncio.Queue(_MAX_WAITING)
        self._telling: asyncio.Task[None] | None = None

    def note(self, digest: Digest, size_bytes: int) -> None:
        self._put_bytes += size_bytes
        with contextlib.suppress(asyncio.QueueFull):
            self._untold.put_nowait(digest)
        if self._put_bytes >= LEAST_BYTES and not self._telling:
            self._telling = asyncio.create_task(self._tell())

    async def _tell(self) -> None:
        with contextlib.suppress(OSError), contextlib.closing(Channel(await self._dial())) as channel:
            while True:
                channel.send(Coming(chunk=await self._untold.get(), site=self._site))
                await channel.drain()

    def close(self) -> None:
        if self._telling:
            self._telling.cancel()


class RestorePrefetch:
    """Serves one job at a time: the first that asks."""

    def __init__(self, store: StoreClient, memory_bytes: int) -> None:
        self._store = store
        self._limit_bytes = min(MAX_KEPT_BYTES, int(memory_bytes * MEMORY_SHARE))
        self._job: JobId | None = None
        self._arrivals = Arrivals(store)
        self._waiting: asyncio.Queue[Coming] = asyncio.Queue(_MAX_WAITING)
        self._kept: dict[Digest, Data] = {}
        self._fetched_bytes = 0
        self._fetchers: list[asyncio.Task[None]] = []
        self._tasks = Tasks(lambda error: log.error("a chunk could not be read ahead", exc_info=error))
        self._expiry: asyncio.TimerHandle | None = None

    async def serve(self, job: JobId, link: Link) -> None:
        if self._job is not None:
            return link.close()
        self._job, waiting = job, self._waiting
        self._fetchers = [self._tasks.start(self._fetch()) for _ in range(_FETCHERS)]
        self._keep_longer()

        def note(_: Channel, coming: Coming) -> None:
            with contextlib.suppress(asyncio.QueueFull):
                waiting.put_nowait(coming)

        await Channel(link, Coming, note).wait_closed()

    async def _fetch(self) -> None:
        while self._fetched_bytes < self._limit_bytes:
            coming = await self._waiting.get()
            await self._arrivals.wait_for(coming.chunk)
            with contextlib.suppress(StoreError):
                data = self._kept[coming.chunk] = await self._store.reader([coming.site]).get(coming.chunk)
                self._fetched_bytes += held_bytes(data)
                self._keep_longer()

    def _keep_longer(self) -> None:
        if self._expiry:
            self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(KEPT_S, self.hand_over)

    def hand_over(self, job: JobId | None = None) -> dict[Digest, Data]:
        """Stops reading and forgets all. Any launch needs the memory back; only the awaited job gets the chunks."""
        kept = self._kept if job == self._job else {}
        for fetcher in self._fetchers:
            fetcher.cancel()
        if self._expiry:
            self._expiry.cancel()
        self._job, self._kept, self._fetched_bytes, self._fetchers = None, {}, 0, []
        self._arrivals.stop_waiting()
        self._waiting, self._arrivals = asyncio.Queue(_MAX_WAITING), Arrivals(self._store)
        return kept

    async def close(self) -> None:
        self.hand_over()
        await self._tasks.close()


class PrimedReader:
    """Serves each prefetched chunk once, and frees it. It reads any other chunk after waiting on `arrivals`."""

    def __init__(self, reader: Reader, arrivals: Arrivals) -> None:
        self._reader, self._arrivals = reader, arrivals
        self.chunks: dict[Digest, Data] = {}

    async def get(self, chunk: Digest) -> Data:
        if chunk in self.chunks:
            return self.chunks.pop(chunk)
        if not is_in_place(chunk):
            await self._arrivals.wait_for(chunk)
        return await self._reader.get(chunk)

    async def get_manifest(self, manifest: Digest) -> bytes:
        await self._arrivals.wait_for(manifest)
        return await self._reader.get_manifest(manifest)
