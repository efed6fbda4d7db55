"""Brings chunks from other servers to this one. Every copy is a pull, and a chunk is on its way only once at a time."""

import asyncio
import contextlib
import itertools
import logging
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence

from towline.host.tasks import for_each
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Hold, Pull
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet, Server, not_found
from towline.store.server.shelf import Shelf
from towline.store.wire import fit_messages

_STREAMS_PER_SITE = 16
_HINTS_AT_ONCE = 24
_MAX_WAITING_HINTS = 1 << 18

_Group = tuple[Server, dict[Digest, int]]  # one message's chunks, with their sizes
log = logging.getLogger(__name__)


class Puller:
    def __init__(self, fleet: Fleet, shelf: Shelf, site: str) -> None:
        self._fleet, self._shelf, self._site = fleet, shelf, site
        self._streams: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(_STREAMS_PER_SITE))
        self._arriving: dict[Digest, asyncio.Event] = {}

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
        if found := await self._shelf.read([digest]):
            return found[digest]
        while digest in self._arriving:
            await self._arriving[digest].wait()
            if found := await self._shelf.read([digest]):
                return found[digest]
        with self._bringing([digest]):
            with contextlib.suppress(StoreError):  # it may be at another server here, or have just arrived
                located, _ = await self._fleet.locate([digest], self._fleet.responsive(self._site))
                if located and digest in (found := await located[digest][0].get([digest])):
                    return found[digest]
            others = [site for site in self._fleet.search_order(sources) if site != self._site]
            data = await self._fleet.get(digest, [*others, self._site])
            with contextlib.suppress(StoreError):  # a full store still serves reads
                await self._shelf.write({digest: data}, None)
            return data

    async def pull(self, digests: Sequence[Digest], sources: Sequence[str], hold: Hold | None) -> None:
        failed: dict[Server, StoreError] = {}
        missing = await self._missing(digests, hold)
        # A share that another server here took in part, before it filled up, must not be stored twice.
        beside, _ = await self._fleet.locate(missing, self._fleet.responsive(self._site))
        missing = [digest for digest in missing if digest not in beside]
        while missing:
            groups = await self._plan(missing, sources, failed)

            async def bring(group: _Group) -> None:
                if group[0] not in failed and (error := await self._bring(*group, hold)):
                    failed[group[0]] = error

            await for_each(groups, bring, _STREAMS_PER_SITE)
            missing = await self._missing(missing, hold)

    async def _missing(self, digests: Sequence[Digest], hold: Hold | None) -> list[Digest]:
        have = await self._shelf.claim(digests, hold)
        return [digest for digest in dict.fromkeys(digests) if digest not in have]

    async def _plan(
        self, digests: list[Digest], sources: Sequence[str], failed: dict[Server, StoreError]
    ) -> list[_Group]:
        """Who has each chunk. Suspect servers are asked only for what nobody else has."""
        others = [site for site in self._fleet.search_order(sources) if site != self._site]
        sites = [[s for s in self._fleet.servers(site) if s not in failed] for site in (*others, self._site)]
        suspects = [server for servers in sites for server in servers if server.is_suspect()]
        held: dict[Server, dict[Digest, int]] = defaultdict(dict)
        errors = list(failed.values())
        for servers in (*([s for s in servers if s not in suspects] for servers in sites), suspects):
            found, silent = await self._fleet.locate(digests, servers)
            errors += silent
            for digest, (server, size) in found.items():
                held[server][digest] = size
            digests = [digest for digest in digests if digest not in found]
        if digests:
            raise not_found(digests[0], errors)
        groups = [(server, group) for server, sizes in held.items() for group in fit_messages(sizes)]
        return sorted(groups, key=lambda group: min(group[1]))  # by digest, which mixes the servers

    async def _bring(self, source: Server, sizes: dict[Digest, int], hold: Hold | None) -> StoreError | None:
        """Returns the source's failure, and raises this server's own."""
        async with self._streams[source.site]:
            others = [self._arriving[digest] for digest in sizes if digest in self._arriving]
            mine = [digest for digest in sizes if digest not in self._arriving]
            with self._bringing(mine):
                if wanted := await self._missing(mine, None):
                    room_bytes = self._shelf.require_room(sizes[wanted[0]])
                    totals = itertools.accumulate(sizes[digest] for digest in wanted)
                    wanted = wanted[: sum(total <= room_bytes for total in totals)]
                    try:
                        chunks = await source.get(wanted)
                    except StoreError as error:
                        return error
                    # A source that sends too few has found its copies damaged, and will not offer them again.
                    await self._shelf.write(chunks, hold)
        for over in others:
            await over.wait()
        return None


class Forwarder:
    """Tells another site of chunks as they are written here, so that its copy is nearly whole when it is asked for.

    A hint that fails or finds the queue full is dropped: it only saves time.
    """

    def __init__(self, fleet: Fleet, site: str, to: str) -> None:
        self._fleet, self._site, self._to = fleet, site, to
        self._waiting: deque[tuple[Hold, Digest]] = deque(maxlen=_MAX_WAITING_HINTS)
        self._senders = 0

    def add(self, digests: Sequence[Digest], hold: Hold) -> None:
        self._waiting.extend((hold, digest) for digest in digests)
        if digests and self._senders < _HINTS_AT_ONCE:
            self._senders += 1
            self._fleet.background.start(self._send_waiting())

    async def _send_waiting(self) -> None:
        try:
            while self._waiting:
                hold, digests = self._waiting[0][0], list[Digest]()
                while self._waiting and self._waiting[0][0] == hold and len(digests) < MAX_DIGESTS:
                    digests.append(self._waiting.popleft()[1])
                await pull_to(self._fleet, self._to, digests, [self._site], hold)
        except StoreError as error:
            self._waiting.clear()
            log.debug("an early copy failed: %s", error)
        finally:
            self._senders -= 1


async def pull_to(fleet: Fleet, site: str, digests: Sequence[Digest], sources: list[str], hold: Hold | None) -> None:
    await fleet.spread(
        site, digests, lambda server, share: server.call(Pull(digests=share, sources=sources, hold=hold))
    )
