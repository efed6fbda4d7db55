"""Reading and writing the stores of a deployment."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

from towline.host.tasks import batches
from towline.net.network import Network
from towline.protocol.base import Digest, Refusal
from towline.protocol.datasets import Survey
from towline.protocol.delivery import DeliveredFile, Target
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutStored, Exited
from towline.protocol.store import MAX_DIGESTS, Addresses, Hold, JoinChains, LeaveReport, WarmUp
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import Reader, ServerId, Share, StoreError
from towline.store.carrying import Cargo
from towline.store.datasets.surveys import SiteSurvey, survey_at
from towline.store.deliveries import list_delivered
from towline.store.fleet import Fleet
from towline.store.hangs import until_in_trouble
from towline.store.reader import NearestReader
from towline.store.remote import Server
from towline.store.streams import width_for
from towline.store.writer import SiteWriter

_SEARCHES_AT_ONCE = 24


class StoreClient:
    """Make one for each process, since it keeps connections to the servers."""

    def __init__(self, network: Network, ask_for_servers: Callable[[], Awaitable[Addresses]] | None = None) -> None:
        """`ask_for_servers` gets the coordinator's list. It is called once a read has found no copy in reach."""
        self._fleet = Fleet(network)
        self._searching = asyncio.Semaphore(_SEARCHES_AT_ONCE)
        self._ask_for_servers = ask_for_servers
        self._updating: asyncio.Task[None] | None = None

    def follow_coordinator(self, addresses: Addresses) -> None:
        """Goes by the coordinator's list of servers from now on."""
        self._fleet.server_list.follow_coordinator(addresses)

    def avoid(self, absent: dict[str, list[int]]) -> None:
        """Asks these servers last, until they answer."""
        for site in self._fleet.search_order():
            for server in self._fleet.servers(site):
                if server.index in absent.get(site, ()):
                    server.suspect()

    def _update_servers(self) -> None:
        async def update(ask: Callable[[], Awaitable[Addresses]]) -> None:
            with contextlib.suppress(Refusal, OSError):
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
        known: Collection[Digest] = (),
    ) -> SiteWriter:
        """`copy_to` lists sites best first. As many of them as must hold the data start copying at once.

        The site probably has the `known` chunks, so it is asked about those even if they are of a rank's memory.
        A writer needs no closing. Once a call has raised StoreError, every later one does.
        """
        return SiteWriter(self._fleet, site, hold, copy_to, urgency, priority, known)

    def warm_up(self, site: str, copy_to: Sequence[str], urgency: Urgency = Urgency.RESTART) -> None:
        """Says that `writer(site, ..., copy_to, urgency)` will soon write much."""
        request = WarmUp(source=site, targets=list(copy_to[: self._fleet.network.deployment.copies]), urgency=urgency)
        self._fleet.background.start(self._fleet.ranked(site, self._fleet.pack_key)[0].hint(request))

    def open_streams(self, site: str, size_bytes: int) -> None:
        """Dials the servers that a node's cut of this size would be sent to."""

        async def open_stream(server: Server) -> None:
            if not (server.is_suspect() or await self._fleet.shared_directory(server)):
                server.connections.open(1)

        for server in self._fleet.ranked(site, self._fleet.pack_key)[: width_for(size_bytes)]:
            self._fleet.background.start(open_stream(server))

    def reader(self, sites: Sequence[str] = (), urgency: Urgency = Urgency.RESTART) -> Reader:
        """`sites` are tried first, after the caller's own; then every other site."""
        return self.node_reader(sites, urgency, None)

    def node_reader(self, sites: Sequence[str], urgency: Urgency, share: Share | None) -> NearestReader:
        return NearestReader(self._fleet, sites, self._searching, urgency, self._update_servers, share)

    async def join_chains(self, chunks: Sequence[Digest], address: str) -> dict[Digest, str]:
        """As `JoinChains`. After any trouble this node begins each chain."""
        with contextlib.suppress(StoreError):
            server = self._fleet.chain_keeper(self.nearest_site())
            request = JoinChains(digests=list(chunks), address=address)
            return dict(await server.promptly(server.call(request, dict[Digest, str])))
        return {}

    async def list_delivered(self, targets: Sequence[Target], root: Digest, taken: list[str]) -> list[DeliveredFile]:
        return await list_delivered(self._fleet, targets, root, taken)

    async def survey_dataset(
        self, site: str, name: str, advance: Callable[[Survey], None], *, hashes: bool, only: Stored | None = None
    ) -> SiteSurvey:
        return await survey_at(self._fleet, site, name, advance, hashes, only)

    def cargo(self, most_bytes: int) -> Cargo:
        return Cargo(self._fleet, most_bytes)

    async def confirm(
        self, chunks: Iterable[Digest], sites: Iterable[str], *, hashes: bool, is_prompt: bool = False
    ) -> dict[Digest, ServerId]:
        """A server within reach that holds each chunk, or else StoreError. The sites are asked in turn.

        `is_prompt`: a quiet server is not waited for, since the caller can write its chunks again.
        """
        missing, within_s, holders = set(chunks), 0.0 if hashes else math.inf, dict[Digest, ServerId]()
        searched, errors, sites = self._fleet.server_list.addresses, list[StoreError](), list(sites)
        for site in sites:
            for batch in batches(sorted(missing), MAX_DIGESTS):
                servers = self._fleet.responsive(site)
                silent = (each for each in self._fleet.servers(site) if each not in servers)
                found, failures = await self._fleet.locate(
                    batch, servers, patient=not is_prompt, hashed_within_s=within_s, most_prompt=len(batch)
                )
                errors += [*failures, *(StoreError(f"{each} is out of reach") for each in silent)]
                missing -= found.keys()
                holders.update((digest, server.id) for digest, (server, _) in found.items())
        if missing:
            raise self._fleet.not_found(min(missing), errors, searched, sites)
        return holders

    async def until_one_in_trouble(self, holders: Iterable[ServerId]) -> str:
        """Returns the name of the first that is found hung or quiet. None is asked in the first half second."""
        listed = (server for site in self._fleet.search_order() for server in self._fleet.servers(site))
        wanted, never = set(holders), asyncio.get_running_loop().create_future()
        looks = [asyncio.ensure_future(until_in_trouble([server])) for server in listed if server.id in wanted]
        try:
            found, _ = await asyncio.wait([never, *looks], return_when=asyncio.FIRST_COMPLETED)
            return min(str(look.result()) for look in found)
        finally:
            for look in (never, *looks):
                look.cancel()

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
