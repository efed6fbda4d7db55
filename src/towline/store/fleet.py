"""The store servers of a deployment, as one process sees them.

A chunk may be on any of a site's servers, so a search ends only when every one has answered. Each chunk ranks them by
a hash, and an upload or a read from another site puts it on the first that works. A slow server is tried after the
others, then a hung one, and a suspect one last.
"""

import asyncio
import contextlib
import math
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from blake3 import blake3

from towline.host.clock import now_s
from towline.host.tasks import Tasks, first_of, for_each
from towline.host.threads import ThreadPool
from towline.net.network import Network
from towline.protocol.base import Digest, Endpoint, Message
from towline.protocol.store import IN_DOUBT, Addresses, Claim
from towline.protocol.transfers import Urgency
from towline.store.api import Data, StoreError
from towline.store.hangs import SURELY_HUNG_S, or_elsewhere, until_hung
from towline.store.pack import is_shared
from towline.store.remote import Quiet, Server
from towline.store.server_list import ServerList
from towline.store.shared_disk import READ_LIMIT_S, Hung, SharedDisk
from towline.store.spanning import Spanning
from towline.store.watching import watch_servers
from towline.store.wire import MAX_CHUNKS, Chunks

_RETRY_EVERY_S = 0.25
_NODES_PER_CROWD = 128  # a server takes so many dials in a fraction of a second
_SLOW_LAG_S, _SLOW_FACTOR = 0.2, 4
_UNSHARED_S = 60.0  # until a node looks again for a server's directory
_DISK_THREADS = 24
_ATTEMPTS_FOR_A_PERSON = 5
MAX_PROMPT_DIGESTS = 256  # to give up wrongly on more would cost longer in copies than the wait

T = TypeVar("T")


def worst(errors: Sequence[StoreError]) -> StoreError:
    """What to report when every server has failed. Being full is what a person must hear of."""
    return next((error for error in errors if error.code == "full"), errors[0])


class Fleet:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.background = Tasks()
        self.spanning = Spanning(network)
        self.server_list = ServerList(network)
        self.disk_threads = ThreadPool(_DISK_THREADS, "packs")  # made on demand
        self.shared_disk = SharedDisk()
        # A node keeps to one server for its packs, whose connections to other sites are then up to speed.
        self.pack_key = secrets.token_hex(4)
        self._last_with_pack: dict[str, Server] = {}  # by site
        self._known: dict[str, list[Server]] = {}
        self._lay_out()

    @property
    def _servers(self) -> dict[str, list[Server]]:
        if self._addresses is not self.server_list.addresses:
            self._lay_out()
        return self._known

    def _lay_out(self) -> None:
        self._addresses, deployment = self.server_list.addresses, self.network.deployment
        here = self.network.identity.site
        self._rtt_ms = {here: 0.0} | {
            other: link.rtt_ms for link in deployment.links if here in link.between for other in link.between
            if other != here
        }  # fmt: skip
        longest_ms = max((link.rtt_ms for link in deployment.links), default=0.0)
        old = {(server.endpoint, server.index): server for servers in self._known.values() for server in servers}
        self._known = {
            name: [
                old.get((Endpoint(name, address), index))
                or Server(
                    self.network,
                    self.server_list,
                    name,
                    index,
                    self._rtt_ms.get(name, longest_ms) / 1e3,
                    self.background,
                    self.spanning,
                )
                for index, address in enumerate(addresses)
            ]
            for name, addresses in self._addresses.items()
        }
        for server in old.values():
            if server not in self._known.get(server.site, ()):
                server.close()

    async def close(self) -> None:
        await self.background.close()
        self.disk_threads.shutdown(wait=False)
        for servers in self._servers.values():
            for server in servers:
                server.close()

    def watch(self) -> None:
        self.background.start(watch_servers(self.network, lambda: self._servers, self.background))

    def responsive(self, site: str) -> list[Server]:
        return [server for server in self.servers(site) if not server.is_silent()]

    def servers(self, site: str) -> list[Server]:
        if site not in self._servers:
            raise StoreError(f"{site} has no store in the deployment.toml of {self.network.identity}")
        return self._servers[site]

    def search_order(self, likely: Iterable[str] = ()) -> list[str]:
        """Every site with a store: this one, the likely ones, then the rest; the nearer first within each."""
        rank = dict.fromkeys(likely, 1) | {self.network.identity.site: 0}
        return sorted(self._servers, key=lambda site: (rank.get(site, 2), self._rtt_ms.get(site, math.inf)))

    def ranked(self, site: str, key: str) -> list[Server]:
        def rank(server: Server) -> tuple[bool, bool, bool, bytes]:
            luck = blake3(f"{key}/{server.index}".encode()).digest(8)
            return server.is_suspect(), server.is_hung(), self.is_slow(server), luck

        return sorted(servers, key=rank) if len(servers := self.servers(site)) > 1 else servers[:]

    def crowds(self) -> int:
        """Into how many groups this site's nodes divide to pass chunks on, so that no one server is dialled by all."""
        site = self.network.deployment.sites.get(self.network.identity.site)
        return math.ceil(site.node_limit / _NODES_PER_CROWD) if site else 1

    def chain_keeper(self, site: str) -> Server:
        """The server that lines up the readers of this node's group."""
        keepers = self.ranked(site, "chains")[: self.crowds()]
        return keepers[int(self.pack_key, 16) % len(keepers)]

    def is_slow(self, server: Server) -> bool:
        """Whether the server is much slower than another of its site. When all are slow, none is avoided."""
        others = (each for each in self.servers(server.site) if not each.is_suspect())
        return server.lag_s > _SLOW_LAG_S and any(server.lag_s > _SLOW_FACTOR * each.lag_s for each in others)

    def is_slow_or_hung(self, server: Server) -> bool:
        return server.is_hung() or self.is_slow(server)

    def coordinating_server(self, site: str) -> Server:
        """The server that hands out turns for the whole site. A slow disk does not matter for that."""
        return min(self.servers(site), key=Server.is_suspect)

    async def ask_dealer(self, site: str, request: Message, reply: Any = None) -> Any:
        """Asks the server that deals out the site's copies. That is the first that answers and does not decline.

        No other failure leads to the next, since each dealer would wait for a dead source again.
        """
        servers, me = sorted(self.servers(site), key=Server.is_suspect), self.network.identity
        for server in servers:
            is_patient = server is servers[-1] or (me.role, me.site, me.name) == ("store", site, str(server.index))
            try:
                asking = server.call(request, reply)
                return await (asking if is_patient else server.promptly(asking, None))
            except StoreError as error:
                is_gone = isinstance(error, Quiet) or (error.code == "unreachable" and server.is_suspect())
                if error.code != "declined" and (is_patient or not is_gone):
                    raise
                reason = str(error)
        raise StoreError(reason)

    async def shared_directory(self, server: Server) -> Path | None:
        """Where this node finds the server's chunks, if they may be on a file system that the two share."""
        if server.index >= len(configs := self.network.deployment.sites[server.site].stores):
            return None
        config = configs[server.index]
        if not config.direct or config.s3_url or now_s() < server.unshared_since_s + _UNSHARED_S:
            return None
        if self.shared_disk.is_hung:
            return None
        if not server.shared_directory:
            path = self.network.home.resolve(config.path) / "chunks"
            with contextlib.suppress(Hung):
                if await self.on_shared_disk(READ_LIMIT_S, is_shared, path):
                    server.shared_directory = path
                else:
                    server.unshared_since_s = now_s()
        return server.shared_directory

    async def on_shared_disk(self, limit_s: float, work: Callable[..., T], *args: object) -> T:
        call = asyncio.get_running_loop().run_in_executor(self.disk_threads, work, *args)
        return await self.shared_disk.wait(call, limit_s)

    async def patiently(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Rides out the restart of a server or a gateway.

        A person's command has nobody to repeat it, so it also outlasts a few attempts that time out.
        """
        give_up_at_s = now_s() + self.network.silence_s
        attempts_owed = _ATTEMPTS_FOR_A_PERSON if self.network.identity.is_person else 1
        while True:
            try:
                return await attempt()
            except StoreError as error:
                attempts_owed -= 1
                if error.code != "unreachable" or (attempts_owed <= 0 and now_s() > give_up_at_s):
                    raise
            await asyncio.sleep(_RETRY_EVERY_S)

    async def spread(
        self,
        site: str,
        digests: Iterable[Digest],
        place: Callable[[Server, list[Digest]], Awaitable[object]],
        failed: Mapping[Server, StoreError] = {},
        *,
        patient: bool = True,
    ) -> None:
        """Places each chunk on the first of its servers that works and has room.

        It makes no cycle of references, which would keep `place`'s chunks out of the pool until a garbage collection.
        """
        if failed.keys() >= set(self.servers(site)) and not patient:  # servers that were only quiet get more time
            failed, patient = {server: error for server, error in failed.items() if not isinstance(error, Quiet)}, True
        if failed.keys() >= set(self.servers(site)):
            raise worst(list(failed.values()))
        shares: dict[Server, list[Digest]] = defaultdict(list)
        for digest in digests:
            shares[next(server for server in self.ranked(site, digest) if server not in failed)].append(digest)

        async def place_share(server: Server) -> None:
            def elsewhere() -> Awaitable[None]:
                return self.spread(site, shares[server], place, {**failed, server: Quiet(f"{server} is hung or quiet")})

            try:
                placing = place(server, shares[server])
                if not patient and len(self.servers(site)) > 1:
                    await server.promptly(placing, self.is_slow_or_hung)
                elif len(failed) + 1 < len(self.servers(site)):
                    await or_elsewhere(placing, [server], elsewhere)
                else:
                    await placing
            except StoreError as error:
                if error.code not in ("unreachable", "full"):
                    raise
                await self.spread(site, shares[server], place, {**failed, server: error}, patient=patient)

        await for_each(shares, place_share, len(shares))

    async def get(self, digest: Digest, sites: Sequence[str], urgency: Urgency | None = None) -> Data:
        """Reads a chunk from the first of `sites` that has it.

        A chunk in a pack may be on any server, so the server that last served one from a pack is asked first.
        """
        errors: list[StoreError] = []
        searched = self.server_list.addresses
        rounds: list[tuple[list[Server], bool]] = []  # the servers that are asked together, and whether patiently
        ranked = {site: self.ranked(site, digest) for site in sites}
        is_only_one = sum(map(len, ranked.values())) == 1
        for site, servers in ranked.items():
            well = [server for server in servers if not (server.is_suspect() or server.is_hung())]
            well.sort(key=lambda server: server is not self._last_with_pack.get(site))
            rounds += [(well[:1], is_only_one), (well[1:], False)]
        asked = {server for servers, _ in rounds for server in servers}
        rounds += [([each], is_only_one) for servers in ranked.values() for each in servers if each not in asked]

        async def ask(server: Server, patient: bool) -> Data | None:
            try:
                getting = server.get([digest], urgency)
                data = (await (getting if patient else server.promptly(getting))).get(digest)
            except Quiet:
                rounds.append(([server], True))
            except StoreError as error:
                errors.append(error)
            else:
                if data is not None and server is not ranked[server.site][0]:
                    self._last_with_pack[server.site] = server
                elif data is not None and server is not self._last_with_pack.get(server.site):
                    self._last_with_pack.pop(server.site, None)
                return data
            return None

        for servers, patient in rounds:
            if len(servers) == 1:
                data = await ask(servers[0], patient)
            else:  # the others are left to finish, which keeps their connections
                data, asking = None, {self.background.start(ask(server, patient)) for server in servers}
                while asking and data is None:
                    answered, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
                    data = next((each for task in answered if (each := task.result()) is not None), None)
            if data is not None:
                return data
        if searched != self.server_list.addresses:  # an answer has named a server that was not asked
            return await self.get(digest, sites, urgency)
        raise self.not_found(digest, errors, searched, sites)

    def not_found(
        self, digest: Digest, errors: Sequence[StoreError], searched: Addresses, sites: Iterable[str]
    ) -> StoreError:
        """The only source of `lost`. It takes a definite no from each server of `sites`, by a list that all share.

        `searched` is the list of servers as it was when the search began.
        """
        doubts = [*map(str, errors)]
        if searched != self.server_list.addresses:
            doubts.append("the list of store servers has just changed")
        doubts += filter(None, (server.disagreement for site in sites for server in self._servers.get(site, ())))
        if doubts:
            return StoreError(f"no copy of {digest[:16]} is in reach: {doubts[0]}")
        return StoreError(f"no site has a whole copy of {digest[:16]}", "lost")

    async def get_many(
        self, digests: Sequence[Digest], site: str, *, is_hint: bool = False
    ) -> tuple[Chunks, list[StoreError]]:
        """Reads the chunks that one site has, in few requests. If no error is returned, the site lacks the rest.

        With `is_hint` it may have some of them all the same, and the search costs less.
        """
        located, errors = await self.locate(digests, self.responsive(site), is_hint=is_hint)
        errors += [StoreError(f"{server} is out of reach") for server in self.servers(site) if server.is_silent()]
        found = await self.get_from({digest: server for digest, (server, _) in located.items()})
        if len(found) < len(located):
            errors.append(StoreError(f"the store at {site} did not send all that it has"))
        return found, errors

    async def get_from(self, holders: Mapping[Digest, Server]) -> Chunks:
        """Returns those that their servers send promptly."""
        held: dict[Server, list[Digest]] = defaultdict(list)
        for digest, server in holders.items():
            held[server].append(digest)
        found: Chunks = {}

        async def fetch(server: Server) -> None:
            with contextlib.suppress(StoreError):
                while rest := [digest for digest in held[server] if digest not in found]:
                    found.update(some := await server.promptly(server.get(rest[:MAX_CHUNKS])))
                    if some.keys().isdisjoint(rest):
                        return

        await for_each(held, fetch, len(held))
        return found

    async def search(self, server: Server, asking: Awaitable[T], *, is_prompt: bool) -> T:
        """Awaits a question about chunks. Raises Quiet if the server is hung or, with `is_prompt`, falls silent."""

        def may_leave(server: Server) -> bool:
            """The last of this site's servers is waited for, since what it holds would otherwise be copied again."""
            is_last = server.site == self.network.identity.site and all(map(Server.is_hung, self.servers(server.site)))
            return server.is_hung() and not is_last

        async def leave_if_hung() -> NoReturn:
            while not may_leave(await until_hung([server], SURELY_HUNG_S)):
                await asyncio.sleep(SURELY_HUNG_S)
            raise Quiet(f"{server} is hung")

        return await (server.promptly(asking, may_leave) if is_prompt else first_of(asking, leave_if_hung))

    async def glance(self, digests: Sequence[Digest], site: str) -> dict[Digest, tuple[Server, int]]:
        """Like `locate`, for a hint: it has nothing hashed, and waits for no server that is in trouble."""
        servers = [server for server in self.responsive(site) if not server.is_hung()]
        return (await self.locate(digests, servers, most_prompt=len(digests), is_hint=True))[0]

    async def locate(
        self,
        digests: Sequence[Digest],
        servers: Sequence[Server],
        *,
        patient: bool = False,
        hashed_within_s: float | None = None,
        afresh: bool = False,
        most_prompt: int = MAX_PROMPT_DIGESTS,
        is_hint: bool = False,
    ) -> tuple[dict[Digest, tuple[Server, int]], list[StoreError]]:
        """Asks the servers together, until each chunk is found. Gives holders and sizes, and the failures."""
        found: dict[Digest, tuple[Server, int]] = {}
        errors: list[StoreError] = []
        request = Claim(digests=list(digests), with_doubts=True, hashed_within_s=hashed_within_s, afresh=afresh)
        request.is_hint = is_hint
        waiting, enough = len(servers), asyncio.Event()

        async def ask(server: Server) -> None:
            nonlocal waiting
            try:
                asking = server.call(request, dict[Digest, int])
                sizes = await (
                    asking if patient else self.search(server, asking, is_prompt=len(digests) <= most_prompt)
                )
                found.update((d, (server, size)) for d, size in sizes.items() if size != IN_DOUBT and d not in found)
                if IN_DOUBT in sizes.values():
                    errors.append(StoreError(f"{server} cannot read all that it holds"))
            except StoreError as error:
                errors.append(error)
            finally:
                waiting -= 1
                if not waiting or len(found) >= len(digests):
                    enough.set()

        if servers and digests:
            for server in servers:
                self.background.start(ask(server))  # left to finish, which keeps the connection and shows up silence
            await enough.wait()
        return dict(found), list(errors)
