"""One identity's way to the other members of its deployment.

Inside a site, connections are direct. Between sites they pass a gateway at each end, and people enter by any
gateway that they can reach. Either way the handshake runs from end to end, so gateways see only ciphertext.
"""

import asyncio
import functools
import hashlib
import inspect
import itertools
import secrets
import socket
import weakref
from collections.abc import Callable, Sequence
from typing import TypeVar

from towline.host.home import Home
from towline.host.turns import Turns
from towline.net import handshake, sockets, watchdog
from towline.net.handshake import Callee, Credential, Request
from towline.net.hops import Hops
from towline.net.link import Link
from towline.net.listener import Listener
from towline.net.published import Published
from towline.net.race import first_success
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.deployment import GatewayConfig
from towline.protocol.identity import Identity, Role
from towline.protocol.transfers import Bulk

DIAL_LIMIT_S = 10.0
STAGGER_S = 0.5  # for callers that race daemons which stand in for each other
_DIALS_AT_ONCE = 4  # to one endpoint. Under a burst, some must finish rather than all time out.
T = TypeVar("T")


def rotated(items: Sequence[T], start: int) -> list[T]:
    return [items[(start + step) % len(items)] for step in range(len(items))]


def host_of(address: str) -> str:
    return address.rpartition(":")[0]


def gateway_order(gateways: Sequence[GatewayConfig], via: int, beside: str | None) -> list[int]:
    """The order in which to try gateways: those on the same host as the address `beside`, and then from `via` on.

    Data that goes through a gateway on another host crosses a network card two more times.
    """
    host = beside and host_of(beside)
    indexes = rotated(range(len(gateways)), via)
    return sorted(indexes, key=lambda index: host_of(gateways[index].address) != host)


def is_roundabout(gateways: Sequence[GatewayConfig], index: int, beside: str | None) -> bool:
    """Whether that gateway is on another host than the address `beside`, which has one of its own."""
    near = [at for at, gateway in enumerate(gateways) if beside and host_of(gateway.address) == host_of(beside)]
    return bool(near) and index not in near


class Network:
    def __init__(self, home: Home, identity: Identity) -> None:
        self.home, self.identity = home, identity
        self.deployment = home.deployment
        self.credential = Credential(home, identity)
        self.silence_s = self.deployment.timing.silence_s
        self._turns = itertools.count(secrets.randbelow(1024))
        self._gateways = Hops(self.call if identity.is_person else self.call_gateway)  # a laptop's network may hiccup
        self._turnstiles: weakref.WeakValueDictionary[Endpoint, asyncio.Semaphore] = weakref.WeakValueDictionary()
        in_batch = [Turns(home, name) for name, site in self.deployment.sites.items() if site.daemons == "batch"]
        self._published = {  # a person who uses such a site's own home finds its daemons too
            turns.site: Published(turns)
            for turns in in_batch
            if turns.site == identity.site or (identity.is_person and turns.folder.exists())
        }

    @property
    def authority_mark(self) -> str:
        """Another deployment has another, and so has this one once all its credentials are replaced."""
        return hashlib.sha256(self.home.authority.read_bytes()).hexdigest()[:32]

    async def dial(
        self,
        endpoint: Endpoint,
        via: int | None = None,
        *,
        role: Role | None = None,
        timeout_s: float = DIAL_LIMIT_S,
        bulk: Bulk | None = None,
        is_shared: bool = False,
    ) -> Link:
        """One attempt, which raises OSError. `via` picks the first gateway at each end; by default they rotate."""
        via = next(self._turns) if via is None else via
        turnstile = self._turnstiles.setdefault(endpoint, asyncio.Semaphore(_DIALS_AT_ONCE))
        try:
            async with asyncio.timeout(timeout_s) as limit, turnstile:
                limit.reschedule(asyncio.get_running_loop().time() + timeout_s)
                if entries := self._entries(endpoint.site, via):
                    relay = await self._gateways.relay(entries, Request("relay", endpoint, via, bulk))
                    callee = await handshake.call(relay.sock, self.credential)
                else:
                    relay, callee = None, await self.call(endpoint.address)
                link = await callee.ask(Request(is_shared=is_shared))
        except TimeoutError:
            raise TimeoutError(f"no answer from {endpoint.address} at {endpoint.site}") from None
        if link.peer.site != endpoint.site or role not in (None, link.peer.role):
            link.close()
            raise ConnectionError(f"{endpoint.address} at {endpoint.site} turned out to be {link.peer}")
        link.silence_s = self.silence_s
        link.is_roundabout = bool(relay and (relay.is_roundabout or self._is_on_other_host(relay.peer)))
        return link

    def _is_on_other_host(self, gateway: Identity) -> bool:
        if not (own_address := self._own_store_address()) or gateway.role != "gateway":
            return False
        return is_roundabout(self.deployment.sites[self.identity.site].gateways, int(gateway.name), own_address)

    async def call(self, address: str) -> Callee:
        return await self._call(address, is_watched=False)

    async def call_gateway(self, address: str) -> Callee:
        """The connection ends within two seconds if that host vanishes."""
        return await self._call(address, is_watched=True)

    async def reach_gateway(self, sites: Sequence[str]) -> None:
        """Raises OSError if none answers of the gateways through which these sites are dialled."""
        if entries := list(dict.fromkeys(entry for site in sites for entry in self._entries(site, 0))):
            calls = [functools.partial(self.call, entry) for entry in entries]
            (await first_success(calls, STAGGER_S, Callee.close)).close()

    async def _call(self, name: str, *, is_watched: bool) -> Callee:
        published = next((each for each in self._published.values() if name in each.daemons), None)
        address = await published.look_up(name) if published else name
        sock = await sockets.connect(address, self.home.path, bursts=is_watched or self.identity.role == "gateway")
        if is_watched:
            watchdog.watch(address, sock)
        callee = await handshake.call(sock, self.credential)
        if published and callee.peer != published.daemons[name].identity:  # an ended job's port has been used again
            callee.close()
            raise ConnectionError(f"{published.daemons[name].name} is no longer at {address}")
        return callee

    async def open(self, address: str, request: Request) -> Link:
        """One hop: a direct connection and its handshake."""
        return await (await self.call(address)).ask(request)

    async def listen(self, address: str, on_link: Callable[[Link], object]) -> Listener:
        """`on_link` gets each authenticated caller, and may be a coroutine function. Port 0 picks a free one."""

        async def serve(sock: socket.socket) -> None:
            async with asyncio.timeout(DIAL_LIMIT_S):
                caller = await handshake.answer(sock, self.credential)
                if caller.request.kind == "introduce" and caller.peer.role == "gateway":
                    watchdog.watch(caller.peer, sock)
                    await caller.welcome()
                    caller = await handshake.answer(sock, self.credential)
                if caller.request.kind != "talk":
                    return await caller.refuse(f"{self.identity} is not a gateway", final=False)
                link = await caller.welcome()
            link.silence_s = self.silence_s
            if inspect.isawaitable(served := on_link(link)):
                await served

        return Listener(self.bind(address), address, serve)

    def bind(self, address: str) -> socket.socket:
        address = self.home.listen_instead.get(address, address)
        try:
            return sockets.bind(address, self.home.path)
        except OSError as error:
            raise Refusal(f"{self.identity} cannot listen on {address}: {error.strerror}", "cannot_listen") from None

    def is_pinned(self, endpoint: Endpoint) -> bool:
        """Whether all connections to a store server take the same gateways, for as long as those are up."""
        sites, me = self.deployment.sites, self.identity

        def has_choice(site: str, address: str | None) -> bool:
            hosts = [host_of(gateway.address) for gateway in sites[site].gateways] if site in sites else []
            return len(hosts) > 1 and (address is None or hosts.count(host_of(address)) != 1)

        return not (has_choice(endpoint.site, endpoint.address) or has_choice(me.site, self._own_store_address()))

    def _own_store_address(self) -> str | None:
        site = self.identity.site
        stores = self.deployment.sites[site].stores if site in self.deployment.sites else []
        return {Identity("store", str(index), site): each.address for index, each in enumerate(stores)}.get(
            self.identity
        )

    def _entries(self, site: str, via: int) -> list[str]:
        """The gateways to ask for a relay to `site`, best first. Empty if the site is to be dialled directly."""
        sites, own_site = self.deployment.sites, self.identity.site
        if site == own_site:
            return []
        if (own := sites.get(own_site)) and own.gateways:
            order = gateway_order(own.gateways, via, beside=self._own_store_address())
            return [own.gateways[index].address for index in order]
        if (
            site in sites and not sites[site].gateways
        ):  # a site that is newer than this file is reached through the rest
            return []
        nearest_first = sorted(sites, key=lambda name: name != site)
        gateways = [gateway for name in nearest_first for gateway in rotated(sites[name].gateways, via)]
        beside = [gateway.address for name in self._published for gateway in rotated(sites[name].gateways, via)]
        return beside + [entry for gateway in gateways if (entry := gateway.entry or gateway.public)]
