"""Connects the parts of an incarnation to the same parts on its other nodes, through the proxy's one port.

The caller's first frame is a sealed Greeting. Both ends then replace their keys, so the part gets a link that is as
good as unused. A greeting that names an incarnation which is not here is never handed to a part.
"""

import asyncio
import dataclasses
import hashlib
import logging
from collections.abc import Awaitable, Callable

import msgspec

from towline.host.tasks import Wakeup
from towline.net.link import Link
from towline.net.network import DIAL_LIMIT_S, Network
from towline.net.sockets import closed_on_error
from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.gang import CHUNKS_PURPOSE, PREFETCH_PURPOSE, Greeting
from towline.protocol.orders import FormerNodes, Launch

Accept = Callable[[int, Link], Awaitable[None]]

GREETING_BYTES = 160  # padded to this
EARLY_LIMIT_S = 30.0  # how long a caller may be ahead of this node's Launch
_FAST_NETWORK_LIMIT_S = 3.0  # well within the time that callers allow for a dial

log = logging.getLogger(__name__)


def _rekeyed(link: Link) -> Link:
    send_key, receive_key = (hashlib.sha256(b"greeted" + key).digest() for key in (link.send_key, link.receive_key))
    return dataclasses.replace(link, send_key=send_key, receive_key=receive_key)


async def _greet(link: Link, greeting: Greeting) -> Link:
    with closed_on_error(link.sock):
        await link.send_once(msgspec.json.encode(greeting).ljust(GREETING_BYTES))
    return _rekeyed(link)


async def _read_greeting(link: Link) -> Greeting:
    try:
        return msgspec.json.decode(await link.receive_once(GREETING_BYTES), type=Greeting)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ConnectionError(f"{link.peer} sent a malformed greeting: {error}") from None


class Line:
    """Implements `Peers` for one incarnation."""

    def __init__(self, network: Network, launch: Launch, node: int, changes: Wakeup) -> None:
        self._network, self._launch, self._node, self._changes = network, launch, node, changes
        self._accepts: dict[str, Accept] = {}
        self._off_fast_network: set[int] = set()  # the nodes that did not answer at their `fast_address`

    async def dial(self, node: int, purpose: str, via: int | None = None) -> Link:
        """Two nodes of one site that both have a faster network try it first."""
        own, other = self._launch.nodes[self._node], self._launch.nodes[node]
        may_share = own.endpoint.site == other.endpoint.site and own.fast_address and node not in self._off_fast_network
        if may_share and other.fast_address:
            try:
                fast = Endpoint(other.endpoint.site, other.fast_address)
                return await self._dial(fast, node, purpose, via, _FAST_NETWORK_LIMIT_S)
            except OSError as error:
                log.warning("node %d does not answer on the faster network: %s", node, error)
                self._off_fast_network.add(node)
        link = await self._dial(other.endpoint, node, purpose, via)
        if own.endpoint.site != other.endpoint.site:
            link.dial_again = lambda: self._network.dial(other.endpoint, role="proxy")
        return link

    async def dial_former_node(self, former: FormerNodes, node: int) -> Link:
        greeting = Greeting(incarnation=former.incarnation, caller=self._node, called=node, purpose=PREFETCH_PURPOSE)
        return await _greet(await self._network.dial(former.nodes[node].endpoint, role="proxy"), greeting)

    async def _dial(
        self, endpoint: Endpoint, node: int, purpose: str, via: int | None, timeout_s: float = DIAL_LIMIT_S
    ) -> Link:
        greeting = Greeting(incarnation=self._launch.incarnation, caller=self._node, called=node, purpose=purpose)
        greeting.early = self._launch.early
        return await _greet(await self._network.dial(endpoint, via, role="proxy", timeout_s=timeout_s), greeting)

    def listen(self, purpose: str, accept: Accept) -> None:
        self._accepts[purpose] = accept
        self._changes.notify()

    def stop_listening(self, purpose: str) -> None:
        del self._accepts[purpose]

    def taker(self, greeting: Greeting, site: str) -> Accept | None:
        if greeting.purpose == PREFETCH_PURPOSE:  # from the job's next incarnation
            return self._accepts.get(greeting.purpose)
        nodes = self._launch.nodes
        known = 0 <= greeting.caller < len(nodes) and nodes[greeting.caller].endpoint.site == site
        return self._accepts.get(greeting.purpose) if known and greeting.called == self._node else None


class PeerConnections:
    def __init__(self, network: Network) -> None:
        self._network = network
        self.serve_chunks: Callable[[Link], Awaitable[None]] | None = None  # to nodes of any job
        self._lines: dict[tuple[Incarnation, str], Line] = {}
        self._changes = Wakeup()

    def open(self, launch: Launch, node: int) -> Line:
        line = self._lines[launch.incarnation, launch.early] = Line(self._network, launch, node, self._changes)
        return line

    def close(self, launch: Launch) -> None:
        del self._lines[launch.incarnation, launch.early]

    async def dial_for_chunks(self, address: str) -> Link:
        """To any node of this site."""
        link = await self._network.dial(Endpoint(self._network.identity.site, address), role="proxy")
        return await _greet(link, Greeting(incarnation=Incarnation("", 0), caller=0, called=0, purpose=CHUNKS_PURPOSE))

    async def answer(self, link: Link) -> None:
        """Raises OSError if nobody takes the link."""

        def taker() -> Accept | None:
            if greeting.purpose == PREFETCH_PURPOSE:
                lines = [line for (each, _), line in self._lines.items() if each == greeting.incarnation]
            else:
                lines = list(filter(None, [self._lines.get((greeting.incarnation, greeting.early))]))
            return next(filter(None, (line.taker(greeting, link.peer.site) for line in lines)), None)

        async with asyncio.timeout(EARLY_LIMIT_S):
            greeting = await _read_greeting(link)
            serve_chunks = self.serve_chunks if greeting.purpose == CHUNKS_PURPOSE else None
            await self._changes.until(lambda: serve_chunks or taker())
        if serve_chunks:
            await serve_chunks(_rekeyed(link))
        elif accept := taker():
            await accept(greeting.caller, _rekeyed(link))
