"""Lets a moving job's next node read its chunks while the cut is still being written, and so has no root yet.

It is only a cache. The restore reads what the root names, and finds some of it here.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence

from towline.host.tasks import Tasks
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.node.arrivals import Arrivals
from towline.protocol.base import Digest, JobId
from towline.protocol.gang import Coming
from towline.store.api import Data, Reader, StoreError, is_in_place
from towline.store.carrying import Cargo
from towline.store.client import StoreClient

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
        self._cargo = store.cargo(self._limit_bytes)
        self._fetchers: list[asyncio.Task[None]] = []
        self._tasks = Tasks(lambda error: log.error("a chunk could not be read ahead", exc_info=error))
        self._expiry: asyncio.TimerHandle | None = None

    async def serve(self, job: JobId, link: Link) -> None:
        if self._job is not None:
            return link.close()
        self._job, waiting, cargo = job, self._waiting, self._cargo
        cargo.on_arrival = self._note_arrival
        self._fetchers = [self._tasks.start(self._fetch()) for _ in range(_FETCHERS)]
        self._keep_longer()

        def note(_: Channel, coming: Coming) -> None:
            cargo.expect([coming.chunk])
            with contextlib.suppress(asyncio.QueueFull):
                waiting.put_nowait(coming)

        await Channel(link, Coming, note).wait_closed()

    async def _fetch(self) -> None:
        """Reads what the site's servers have fetched themselves."""
        while not (cargo := self._cargo).is_full:
            if (coming := await self._waiting.get()).chunk not in cargo:
                await self._arrivals.wait_for(coming.chunk)
            if not (coming.chunk in cargo or cargo.is_full):
                with contextlib.suppress(StoreError):
                    cargo.keep({coming.chunk: await self._store.reader([coming.site]).get(coming.chunk)})

    def _note_arrival(self, chunk: Digest) -> bool:
        self._arrivals.let_go(chunk)
        self._keep_longer()
        return False

    def _keep_longer(self) -> None:
        if self._expiry:
            self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(KEPT_S, self.hand_over)

    def hand_over(self, job: JobId | None = None) -> Cargo:
        """Stops reading and forgets all. Any launch needs the memory back; only the awaited job gets the chunks."""
        cargo = self._cargo
        if job is None or job != self._job:
            cargo.stop()
            cargo.empty()
            cargo = self._store.cargo(self._limit_bytes)
        for fetcher in self._fetchers:
            fetcher.cancel()
        if self._expiry:
            self._expiry.cancel()
        self._job, self._cargo, self._fetchers = None, self._store.cargo(self._limit_bytes), []
        self._arrivals.stop_waiting()
        self._waiting, self._arrivals = asyncio.Queue(_MAX_WAITING), Arrivals(self._store)
        return cargo

    async def close(self) -> None:
        self.hand_over()
        await self._tasks.close()


class PrimedReader:
    """Serves what this node has fetched or read ahead. It reads any other chunk after waiting on `arrivals`."""

    def __init__(self, reader: Reader, arrivals: Arrivals) -> None:
        self._reader, self._arrivals = reader, arrivals
        self._cargo: Cargo | None = None

    def take_over(self, cargo: Cargo) -> None:
        self._cargo, cargo.on_arrival = cargo, self._arrivals.let_go

    def stop_waiting(self) -> None:
        """No copy is coming, or it has come."""
        self._arrivals.stop_waiting()
        if self._cargo:
            self._cargo.stop()

    def free(self) -> None:
        if self._cargo:
            self._cargo.empty()

    async def get(self, chunk: Digest) -> Data:
        if is_in_place(chunk):
            return await self._reader.get(chunk)
        if not (self._cargo and chunk in self._cargo):
            await self._arrivals.wait_for(chunk)
        data = self._cargo.take(chunk) if self._cargo else None
        return await self._reader.get(chunk) if data is None else data

    async def get_manifest(self, manifest: Digest) -> bytes:
        await self._arrivals.wait_for(manifest)
        return await self._reader.get_manifest(manifest)

    def expect(self, chunks: Sequence[Digest]) -> None:
        self._reader.expect(chunks)
        if self._cargo:
            self._cargo.expect(chunks)
