"""Reading and writing the stores of a deployment."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence

from towline.host.tasks import batches
from towline.net.network import Network
from towline.protocol.base import Digest, Refusal
from towline.protocol.datasets import Survey
from towline.protocol.delivery import DeliveredFile, Target
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutStored, Exited
from towline.protocol.store import MAX_DIGESTS, Addresses, Get, GetThrough, Hold, LeaveReport, WarmUp
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import Data, Reader, StoreError, is_in_dataset, is_in_place
from towline.store.carrying import Cargo
from towline.store.datasets.reading import DatasetReader
from towline.store.datasets.surveys import SiteSurvey, survey_at
from towline.store.deliveries import list_delivered, read_in_place
from towline.store.direct_reads import DirectReads
from towline.store.fleet import Fleet
from towline.store.joining import Joiner
from towline.store.manifest import load_manifest
from towline.store.remote import Server
from towline.store.wire import Chunks
from towline.store.writer import SiteWriter

_READS_AT_ONCE = 24


class NearestReader:
    """Reads through the caller's own site if that has a store, so that a chunk crosses the WAN once for each site."""

    def __init__(
        self,
        fleet: Fleet,
        sites: Sequence[str],
        room: asyncio.Semaphore,
        urgency: Urgency,
        update_servers: Callable[[], None],
    ) -> None:
        self._fleet, self._room, self._urgency = fleet, room, urgency
        self._likely, self._update_servers = sites, update_servers
        is_node = fleet.network.identity.role == "proxy" and fleet.network.identity.site in self._sites
        self._direct = DirectReads(fleet) if is_node else None
        self._datasets = DatasetReader(fleet)
        self._joiners: dict[Server, Joiner[Digest, Chunks]] = {}

    @property
    def _sites(self) -> list[str]:
        return self._fleet.search_order(self._likely)

    async def get(self, chunk: Digest, *, is_manifest: bool = False) -> Data:
        if is_in_dataset(chunk):
            return await self._fleet.patiently(lambda: self._datasets.get(chunk, self.get))
        async with self._room:
            if is_in_place(chunk):
                return await self._fleet.patiently(lambda: read_in_place(self._fleet, chunk))
            if self._direct and not is_manifest and (data := await self._direct.get(chunk)) is not None:
                return data
            if self._direct and (data := await self._get_joined(chunk)) is not None:
                return data
            return await self._fleet.patiently(lambda: self._get(chunk))

    async def _get_joined(self, chunk: Digest) -> Data | None:
        """Asks the server of this site that should have the chunk, in one request with other reads. None on a miss."""
        server = self._fleet.ranked(self._fleet.network.identity.site, chunk)[0]
        joiner = self._joiners.setdefault(server, Joiner(server, self._get_several, self._fleet.background))
        with contextlib.suppress(StoreError):
            return None if server.is_suspect() else (await server.promptly(joiner.ask(chunk))).get(chunk)
        return None

    async def _get_several(self, server: Server, chunks: list[Digest]) -> Chunks:
        return await server.fetch(Get(digests=chunks, urgency=self._urgency, unchecked=True, in_parts=len(chunks) > 1))

    async def _get(self, chunk: Digest) -> Data:
        if (here := self._fleet.network.identity.site) in self._sites:
            request = GetThrough(digest=chunk, sources=self._sites, urgency=self._urgency)
            for server in self._fleet.ranked(here, chunk):
                try:
                    if chunk in (found := await server.promptly(server.fetch(request))):
                        return found[chunk]
                except StoreError as error:
                    if error.code != "unreachable" or not (server.is_suspect() or server.is_hung()):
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
        return loaded.payload

    def expect(self, chunks: Sequence[Digest]) -> None:
        if self._direct:
            self._direct.expect(chunks)


class StoreClient:
    """Make one for each process, since it keeps connections to the servers."""

    def __init__(self, network: Network, ask_for_servers: Callable[[], Awaitable[Addresses]] | None = None) -> None:
        """`ask_for_servers` gets the coordinator's list. It is called once a read has found no copy in reach."""
        self._fleet = Fleet(network)
        self._reading = asyncio.Semaphore(_READS_AT_ONCE)
        self._ask_for_servers = ask_for_servers
        self._updating: asyncio.Task[None] | None = None

    def follow_coordinator(self, addresses: Addresses) -> None:
        """Goes by the coordinator's list of servers from now on."""
        self._fleet.server_list.follow_coordinator(addresses)

    def _update_servers(self) -> None:
        async def update(ask: Callable[[], Awaitable[Addresses]]) -> None:
            with contextlib.suppress(Refusal):
                self.follow_coordinator(await ask())
            await asyncio.sleep(self._fleet.network.silence_s)  # before it may be asked again

        if self._ask_for_servers and (self._updating is None or self._updating.done()):
            self._updating = self._fleet.background.start(update(self._ask_for_servers))

    def nearest_site(self) -> str:
        """The caller's own site if it has a store, else the closest that has."""
        if not (sites := self._fleet.search_order()):
            raise StoreError("no site of this deployment has a store", "invalid")
        return sites[0]

    def sites_by_distance(self) -> list[str]:
        return list(self._fleet.search_order())

    def writer(
        self,
        site: str,
        hold: Hold,
        copy_to: Sequence[str] = (),
        urgency: Urgency = Urgency.RESTART,
        priority: Priority = Priority(),
    ) -> SiteWriter:
        """`copy_to` lists sites best first. As many of them as must hold the data start copying at once.

        A writer needs no closing. Once a call has raised StoreError, every later one does.
        """
        return SiteWriter(self._fleet, site, hold, copy_to, urgency, priority)

    def warm_up(self, site: str, copy_to: Sequence[str], urgency: Urgency = Urgency.RESTART) -> None:
        """Says that `writer(site, ..., copy_to, urgency)` will soon write much."""
        request = WarmUp(source=site, targets=list(copy_to[: self._fleet.network.deployment.copies]), urgency=urgency)
        self._fleet.background.start(self._fleet.ranked(site, "")[0].hint(request))

    def reader(self, sites: Sequence[str] = (), urgency: Urgency = Urgency.RESTART) -> Reader:
        """`sites` are tried first, after the caller's own; then every other site."""
        return NearestReader(self._fleet, sites, self._reading, urgency, self._update_servers)

    async def list_delivered(self, targets: Sequence[Target], root: Digest, taken: list[str]) -> list[DeliveredFile]:
        return await list_delivered(self._fleet, targets, root, taken)

    async def survey_dataset(
        self, site: str, name: str, advance: Callable[[Survey], None], *, hashes: bool, only: Stored | None = None
    ) -> SiteSurvey:
        return await survey_at(self._fleet, site, name, advance, hashes, only)

    async def at_own_site(self, chunks: Sequence[Digest]) -> list[Digest]:
        """The chunks that the caller's site holds by now; all of them if the site has no store to wait for."""
        if (site := self._fleet.network.identity.site) not in self._fleet.search_order():
            return list(chunks)
        return list((await self._fleet.locate(chunks, self._fleet.responsive(site), hashed_within_s=math.inf))[0])

    def cargo(self, most_bytes: int) -> Cargo:
        return Cargo(self._fleet, most_bytes)

    async def all_held(self, chunks: Iterable[Digest], sites: Iterable[str], *, hashes: bool) -> bool:
        """Whether each chunk is on a server of these sites that is within reach. They are asked in turn."""
        missing, within_s = set(chunks), 0.0 if hashes else math.inf
        for site in sites:
            for batch in batches(sorted(missing), MAX_DIGESTS):
                servers = self._fleet.responsive(site)
                missing -= (await self._fleet.locate(batch, servers, patient=True, hashed_within_s=within_s))[0].keys()
        return not missing

    async def answering_first(self, sites: Sequence[str]) -> list[str]:
        """The same sites, beginning with the first at which a server answers promptly and is not hung."""
        for at, site in enumerate(sites[:-1]):
            for server in self._fleet.ranked(site, ""):
                with contextlib.suppress(StoreError):
                    await server.promptly(server.get([]))
                    if not server.is_hung():
                        return [*sites[at:], *sites[:at]]
        return [*sites[-1:], *sites[:-1]]

    async def all_answer(self, sites: Iterable[str]) -> bool:
        """Whether every store server of these sites is within reach."""
        servers = [server for site in sites for server in self._fleet.servers(site)]
        await asyncio.gather(*(server.probe() for server in servers if not server.is_silent()))
        return not any(server.is_suspect() for server in servers)

    async def leave_report(self, report: CutStored | Exited) -> bool:
        """Whether a server has taken it: one of the nearest site that answers."""

        async def leave(server: Server) -> bool:
            with contextlib.suppress(StoreError):
                await server.promptly(server.call(LeaveReport(report=report)))
                return True
            return False

        for site in self._fleet.search_order():
            if any(await asyncio.gather(*map(leave, self._fleet.ranked(site, report.root or "")[:2]))):
                return True
        return False

    async def any_answers(self, site: str) -> bool:
        """Whether some store server of the site is within reach. They are asked in turn."""
        for server in sorted(self._fleet.servers(site), key=Server.is_suspect):
            await server.probe()
            if not server.is_suspect():
                return True
        return False

    async def close(self) -> None:
        await self._fleet.close()
