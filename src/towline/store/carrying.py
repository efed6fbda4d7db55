"""A moving job's next node fetches its own share of the copy, as its site's servers tell it to.

It writes the chunks to the site's storage, and keeps them for its ranks. `server/copies/carriers.py` has the rules.
After any error it stops working for that server, which then fetches the rest itself.
"""

import asyncio
import functools
import logging
import secrets
from collections.abc import Callable, Container, Iterable
from pathlib import Path

from towline.host.tasks import Tasks, Wakeup, together
from towline.protocol.base import Digest
from towline.protocol.carrying import MAX_WANTED, Carried, Carry, Connect, Done, Errand, FetchInto, FinishPack, Way
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet
from towline.store.pack import GrowingPack, PackFile
from towline.store.pool import held_bytes
from towline.store.remote import Server
from towline.store.watching import WARM_CONNECTIONS
from towline.store.wire import Chunks

LEAST_CARRIED_CHUNKS = 48  # fewer have arrived before a node could connect to the other site
_GATHERING_S = 0.02  # between messages that only name more chunks

log = logging.getLogger(__name__)


class _Errands:
    """Those of one server."""

    def __init__(self, fleet: Fleet, server: Server, keep: Callable[[Chunks], None]) -> None:
        self._fleet, self._server, self._keep = fleet, server, keep
        self._name = secrets.token_hex(8)
        self._wanted: list[Digest] = []
        self._done: list[Done] = []
        self._news = Wakeup()
        self._packs: dict[str, GrowingPack] = {}
        self._doing = Tasks()
        self.task = fleet.background.start(self._run())

    def want(self, digest: Digest) -> None:
        if not self.task.done():
            self._wanted.append(digest)
            self._news.notify()

    async def _run(self) -> None:
        try:
            if top := await self._fleet.shared_directory(self._server):
                await together([self._take_errands(top), self._send_news()])
        except StoreError as error:
            self._give_up(error)
        finally:
            await self._doing.close()
            # A file is closed with its last reference, so never under a write. Closing may block.
            asyncio.get_running_loop().run_in_executor(self._fleet.disk_threads, self._packs.clear)

    def _give_up(self, error: Exception) -> None:
        log.info("%s fetches the rest of the copy itself: %s", self._server, error)
        self.task.cancel()

    async def _take_errands(self, top: Path) -> None:
        while True:
            for errand in await self._server.call(Carry(carrier=self._name), list[Errand]):
                self._doing.start(self._do(errand, top))

    async def _send_news(self) -> None:
        while True:
            await self._news.until(lambda: self._wanted or self._done)
            news = Carried(carrier=self._name, wanted=self._wanted[:MAX_WANTED], done=self._done[:1])
            del self._wanted[:MAX_WANTED], self._done[:1]
            while self._done and sum(len(each.fetched) for each in (*news.done, self._done[0])) <= MAX_WANTED:
                news.done.append(self._done.pop(0))
            await self._server.call(news)
            await self._news.until(lambda: self._done or len(self._wanted) >= MAX_WANTED, _GATHERING_S)

    async def _do(self, errand: Errand, top: Path) -> None:
        done = Done(number=errand.number)
        try:
            match errand.work:
                case Connect(way=way, count=count):
                    dials = self._source(way).connections_for(way.bulk.urgency).open(count)[:WARM_CONNECTIONS]
                    await asyncio.gather(*map(asyncio.shield, dials))
                case FetchInto():
                    done.fetched = await self._fetch(errand.work, top)
                case FinishPack(pack=name):
                    limit_s = self._fleet.network.deployment.timing.hung_write_s
                    done.table_hash = await self._fleet.on_shared_disk(limit_s, self._packs.pop(name).finish)
        except (OSError, StoreError) as error:
            return self._give_up(error)
        self._done.append(done)
        self._news.notify()

    def _source(self, way: Way) -> Server:
        if way.server >= len(servers := self._fleet.servers(way.site)):
            raise StoreError(f"store {way.server} at {way.site} is not in this node's list")
        self._fleet.spanning.note([way.site] * way.bulk.is_paced)
        return servers[way.server]

    async def _fetch(self, work: FetchInto, top: Path) -> list[Digest]:
        if not (pack := self._packs.get(work.pack)):
            log.info("fetching a part of the copy for %s, into %s", self._server, work.pack)
            pack = self._packs[work.pack] = GrowingPack(work.pack, functools.partial(PackFile, top / work.pack))
        loop, arrived = asyncio.get_running_loop(), dict[Digest, int]()

        def take(chunks: Chunks) -> None:
            pack.write(chunks)
            loop.call_soon_threadsafe(self._keep, chunks)

        await self._source(work.way).copy(work.digests, work.way.bulk.urgency, arrived, take, in_parts=True)
        if pack.failure:
            raise pack.failure
        return list(arrived)


class Cargo:
    """The chunks that one node awaits from a copy. It is only a cache: the restore finds some of them here."""

    def __init__(self, fleet: Fleet, most_bytes: int) -> None:
        self._fleet, self._most_bytes = fleet, most_bytes
        self.size_bytes = 0
        self.spent_bytes = 0  # of its room, by what has been made of chunks that were taken
        self._kept: Chunks = {}
        self._unsaid: list[Digest] = []
        self._errands: _Errands | None = None
        self._has_stopped = False
        self.on_arrival: Callable[[Digest], bool] = lambda _: False  # says whether somebody takes the chunk at once

    @property
    def is_full(self) -> bool:
        return self.size_bytes + self.spent_bytes >= self._most_bytes

    def __contains__(self, digest: Digest) -> bool:
        return digest in self._kept

    def expect(self, digests: Iterable[Digest]) -> None:
        """Offers to fetch these, all for the one server that this node keeps to."""
        if self._has_stopped or (site := self._fleet.network.identity.site) not in self._fleet.search_order():
            return
        self._unsaid += digests
        if self._errands or len(self._unsaid) >= LEAST_CARRIED_CHUNKS:
            if not self._errands:
                server = self._fleet.ranked(site, self._fleet.pack_key)[0]
                self._errands = _Errands(self._fleet, server, self.keep)
            for digest in self._unsaid:
                self._errands.want(digest)
            self._unsaid.clear()

    def keep(self, chunks: Chunks) -> None:
        for digest, data in () if self._has_stopped else chunks.items():
            if self.on_arrival(digest) or not self.is_full:
                self.add(digest, data)

    def add(self, digest: Digest, data: Data) -> None:
        """Whether or not there is room."""
        if digest not in self._kept:
            self._kept[digest] = data
            self.size_bytes += held_bytes(data)

    def keep_only(self, digests: Container[Digest]) -> None:
        for digest in [digest for digest in self._kept if digest not in digests]:
            self.take(digest)

    def take(self, digest: Digest) -> Data | None:
        """Gives each chunk once, and frees it."""
        if (data := self._kept.pop(digest, None)) is not None:
            self.size_bytes -= held_bytes(data)
        return data

    def stop(self) -> None:
        """Fetches no more. What it has can still be taken."""
        self._has_stopped = True
        if self._errands:
            self._errands.task.cancel()

    def empty(self) -> None:
        """Keeps nothing from now on. It still finishes its packs, or they would have to be fetched again."""
        self._kept, self.size_bytes, self._most_bytes = {}, 0, 0
