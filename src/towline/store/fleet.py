"""The store servers of a deployment, as one process sees them.

Each chunk ranks a site's servers by a hash, and belongs on the first that works. It may be on any of them all the
same, so a search ends only when every server has answered. A server that has failed is `suspect` and is tried last,
until it answers again.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, TypeVar

from blake3 import blake3

from towline.host.clock import now_s
from towline.host.tasks import Tasks, for_each
from towline.net.network import Network
from towline.protocol.base import Digest, Endpoint, Message
from towline.protocol.store import Claim, Get
from towline.store.api import Data, StoreError
from towline.store.wire import MAX_LEADER_HEADER_BYTES, Chunks, Header, Wire, decode

IDLE_S = 60.0  # how long a connection is kept for reuse
_MAX_IDLE_CONNECTIONS = 48
_PROBE_EVERY_S = 1.0
_RETRY_EVERY_S = 0.25

T = TypeVar("T")


class Server:
    """One server, and the idle connections to it."""

    def __init__(self, network: Network, site: str, index: int, background: Tasks) -> None:
        self.site, self.index = site, index
        self._network, self._background = network, background
        self._endpoint = Endpoint(site, network.deployment.sites[site].stores[index].address)
        self._idle: list[tuple[Wire, float]] = []
        self._probe_at_s: float | None = None
        self._timed_out = False

    def __str__(self) -> str:
        return f"store {self.index} at {self.site}"

    def is_suspect(self) -> bool:
        if self._probe_at_s is not None and now_s() > self._probe_at_s:
            self._probe_at_s = math.inf
            self._background.start(self.probe())
        return self._probe_at_s is not None

    def is_silent(self) -> bool:
        """Suspect, and slow to fail, so that it is not even worth trying."""
        return self.is_suspect() and self._timed_out

    async def probe(self) -> None:
        with contextlib.suppress(StoreError):
            await self.get([])

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    async def _exchange(self, request: Message, chunks: Sequence[Data]) -> tuple[Header, Chunks]:
        while self._idle and now_s() - self._idle[0][1] > IDLE_S:
            self._idle.pop(0)[0].close()
        if self._idle:
            wire = self._idle.pop()[0]
        else:
            link = await self._network.dial(self._endpoint, role="store", timeout_s=self._network.silence_s)
            wire = Wire(link, MAX_LEADER_HEADER_BYTES)
        try:
            answer = await wire.call(request, chunks)
        except BaseException:
            wire.close()
            raise
        if len(self._idle) < _MAX_IDLE_CONNECTIONS:
            self._idle.append((wire, now_s()))
        else:
            wire.close()
        return answer

    async def _ask(self, request: Message, chunks: Sequence[Data] = ()) -> tuple[Header, Chunks]:
        reusing = bool(self._idle)
        try:
            try:
                header, found = await self._exchange(request, chunks)
            except OSError as error:
                self.close()
                if isinstance(error, TimeoutError) and (not reusing or self.site == self._network.identity.site):
                    raise
                header, found = await self._exchange(request, chunks)  # it has restarted, or a gateway has gone
        except OSError as error:
            self._probe_at_s, self._timed_out = now_s() + _PROBE_EVERY_S, isinstance(error, TimeoutError)
            raise StoreError(f"{self} is out of reach: {error}") from None
        self._probe_at_s = None
        if header.error:
            raise StoreError(decode(header.body, str), header.error)
        return header, found

    async def call(self, request: Message, reply: Any = None, chunks: Sequence[Data] = ()) -> Any:
        return decode((await self._ask(request, chunks))[0].body, reply)

    async def fetch(self, request: Message) -> Chunks:
        return (await self._ask(request))[1]

    async def get(self, digests: list[Digest]) -> Chunks:
        return await self.fetch(Get(digests=digests))


def worst(errors: Sequence[StoreError]) -> StoreError:
    """What to report when every server has failed. Being full is what a person must hear of."""
    return next((error for error in errors if error.code == "full"), errors[0])


class Fleet:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.background = Tasks()
        self._servers = {
            name: [Server(network, name, index, self.background) for index in range(len(site.stores))]
            for name, site in network.deployment.sites.items()
            if site.stores
        }
        here = network.identity.site
        self._rtt_ms = {here: 0.0} | {
            other: link.rtt_ms for link in network.deployment.links if here in link.between for other in link.between
            if other != here
        }  # fmt: skip

    async def close(self) -> None:
        await self.background.close()
        for servers in self._servers.values():
            for server in servers:
                server.close()

    def watch(self) -> None:
        """For a long-lived process: finds silent servers before a request has to, and keeps a connection to each."""

        async def watch(server: Server) -> None:
            while True:
                await asyncio.sleep(self.network.silence_s / 2)
                await server.probe()

        for servers in self._servers.values():
            for server in servers:
                self.background.start(watch(server))

    def responsive(self, site: str) -> list[Server]:
        return [server for server in self.servers(site) if not server.is_silent()]

    def servers(self, site: str) -> list[Server]:
        if site not in self._servers:
            raise StoreError(f"{site} has no store", "invalid")
        return self._servers[site]

    def search_order(self, likely: Iterable[str] = ()) -> list[str]:
        """Every site with a store: this one, the likely ones, then the rest; the nearer first within each."""
        rank = dict.fromkeys(likely, 1) | {self.network.identity.site: 0}
        return sorted(self._servers, key=lambda site: (rank.get(site, 2), self._rtt_ms.get(site, math.inf)))

    def ranked(self, site: str, key: str) -> list[Server]:
        def rank(server: Server) -> tuple[bool, bytes]:
            return server.is_suspect(), blake3(f"{key}/{server.index}".encode()).digest(8)

        return sorted(self.servers(site), key=rank)

    async def patiently(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Rides out the restart of a server or a gateway."""
        give_up_at_s = now_s() + self.network.silence_s
        while True:
            try:
                return await attempt()
            except StoreError as error:
                if error.code != "unreachable" or now_s() > give_up_at_s:
                    raise
            await asyncio.sleep(_RETRY_EVERY_S)

    async def spread(
        self, site: str, digests: Iterable[Digest], place: Callable[[Server, list[Digest]], Awaitable[object]]
    ) -> None:
        """Places each chunk on the first of its servers that works and has room."""

        async def attempt(left: Iterable[Digest], failed: dict[Server, StoreError]) -> None:
            if len(failed) == len(self.servers(site)):
                raise worst(list(failed.values()))
            shares: dict[Server, list[Digest]] = defaultdict(list)
            for digest in left:
                shares[next(server for server in self.ranked(site, digest) if server not in failed)].append(digest)

            async def place_share(server: Server) -> None:
                try:
                    await place(server, shares[server])
                except StoreError as error:
                    if error.code not in ("unreachable", "full"):
                        raise
                    await attempt(shares[server], {**failed, server: error})

            await for_each(shares, place_share, len(shares))

        await attempt(digests, {})

    async def get(self, digest: Digest, sites: Sequence[str]) -> Data:
        errors = []
        for server in sorted((s for site in sites for s in self.ranked(site, digest)), key=Server.is_suspect):
            try:
                if digest in (found := await server.get([digest])):
                    return found[digest]
            except StoreError as error:
                errors.append(error)
        raise not_found(digest, errors)

    async def locate(
        self, digests: Sequence[Digest], servers: Sequence[Server]
    ) -> tuple[dict[Digest, tuple[Server, int]], list[StoreError]]:
        """Asks the servers together, until each chunk is found. Gives holders and sizes, and the failures."""
        found: dict[Digest, tuple[Server, int]] = {}
        errors: list[StoreError] = []
        request = Claim(digests=list(digests))
        waiting, enough = len(servers), asyncio.Event()

        async def ask(server: Server) -> None:
            nonlocal waiting
            try:
                for digest, size in (await server.call(request, dict[Digest, int])).items():
                    found.setdefault(digest, (server, size))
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


def not_found(digest: Digest, errors: Sequence[StoreError]) -> StoreError:
    if errors:
        return StoreError(f"no copy of {digest[:16]} is in reach: {errors[0]}")
    return StoreError(f"no site has a whole copy of {digest[:16]}", "lost")
