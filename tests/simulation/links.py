"""Connections that behave like TCP, and the `Network` that the daemons get in place of their own."""

import asyncio
import contextlib
import inspect
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, cast

from tests.simulation.kernel import Host
from tests.simulation.loop import Call
from towline.host.home import Home
from towline.net import network
from towline.net.link import Link
from towline.net.listener import Listener
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity, Role
from towline.store.api import Data

if TYPE_CHECKING:
    from tests.simulation.world import World

_KEY = bytes(32)
_REDIAL_S = 1.0


class Socket:
    """One end of a connection, and its asyncio transport. What is sent arrives in order, until some is lost."""

    peer: "Socket"

    def __init__(self, host: Host) -> None:
        self.host = host
        self.open = self._flowing = True
        self.on_close: Callable[[], object] | None = None
        self._last_arrival_s = 0.0
        self._arrived: deque[Any] = deque()
        self._waiter: asyncio.Future[None] | None = None
        self._protocol: asyncio.BufferedProtocol | None = None
        host.sockets[self] = None

    def send(self, item: object) -> None:
        if not (self.open and self._flowing):
            return
        kernel, peer = self.host.kernel, self.peer
        cut_s = self.host.apart_for_s(peer.host)
        if cut_s > kernel.silence_s:
            self._flowing = False
            for sock in (self, peer):
                sock.host.after(kernel.silence_s * kernel.random.uniform(1.0, 1.5), sock.close)
        else:
            at_s = kernel.now_s + cut_s + kernel.delay_s(self.host.site == peer.host.site)
            self._last_arrival_s = max(self._last_arrival_s, at_s)
            kernel.schedule(self._last_arrival_s, peer.host, Call(peer._arrive, (item,)))

    async def receive(self) -> Any:
        """None once it is closed."""
        if self.open and not self._arrived:
            self._waiter = self.host.loop.create_future()
            await self._waiter
        return self._arrived.popleft() if self._arrived else None

    def close(self) -> None:
        if self.open:
            self.abandon(0.0)
            self._wake()
            if self.on_close:
                self.host.loop.call_soon(self.on_close)

    def abandon(self, noticed_in_s: float) -> None:
        kernel, peer = self.host.kernel, self.peer
        self.open = False
        del self.host.sockets[self]
        if peer.open:
            noticed_in_s = max(noticed_in_s, min(kernel.silence_s, self.host.apart_for_s(peer.host)))
            at_s = kernel.now_s + noticed_in_s + kernel.delay_s(self.host.site == peer.host.site)
            kernel.schedule(max(self._last_arrival_s, at_s), peer.host, Call(peer.close, ()))

    def _wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _arrive(self, item: Any) -> None:
        if self.open and self._protocol:
            self._feed(self._protocol, item)
        elif self.open:
            self._arrived.append(item)
            self._wake()

    def _feed(self, protocol: asyncio.BufferedProtocol, data: bytes) -> None:
        while data:
            buffer = cast(memoryview, protocol.get_buffer(len(data)))
            part, data = data[: len(buffer)], data[len(buffer) :]
            buffer[: len(part)] = part
            protocol.buffer_updated(len(part))

    # The rest makes it a transport.

    def attach(self, protocol: asyncio.BufferedProtocol) -> None:
        self._protocol, self.on_close = protocol, lambda: protocol.connection_lost(None)
        if not self.open:
            self.host.loop.call_soon(self.on_close)
        protocol.connection_made(cast(asyncio.Transport, self))
        while self._arrived:
            self._feed(protocol, self._arrived.popleft())

    def write(self, data: Data) -> None:
        self.send(bytes(data))

    def is_closing(self) -> bool:
        return not self.open

    def get_write_buffer_size(self) -> int:
        return 0

    def set_write_buffer_limits(self, high: int) -> None:
        pass


class Place(Home):
    """The home of one simulated process, by which the stand-ins that it is given find their world."""

    def __init__(self, world: "World", host: Host) -> None:
        super().__init__(Path("/nowhere"))
        self.world, self.host, self.deployment = world, host, world.deployment


@dataclass
class Port:
    host: Host
    life: int
    identity: Identity
    on_link: Callable[[Link], object]

    @property
    def listens(self) -> bool:
        return self.host.up and self.host.life == self.life

    async def accept(self, link: Link) -> None:
        try:
            if inspect.isawaitable(served := self.on_link(link)):
                await served
        except OSError:
            link.close()


class Network(network.Network):
    """Gateways and handshakes show only as time that a dial takes, and as connections that break."""

    authority_mark = ""

    def __init__(self, world: "World", host: Host, identity: Identity) -> None:
        self.home, self.identity, self.deployment = Place(world, host), identity, world.deployment
        self.silence_s = max(3.0, self.deployment.timing.lease_s / 2)
        self._ports, self._host = world.ports, host

    def serve(self, address: str, on_link: Callable[[Link], object]) -> None:
        self._ports[Endpoint(self.identity.site, address)] = Port(self._host, self._host.life, self.identity, on_link)

    async def reach_gateway(self, sites: object) -> None:
        """No simulated fault parts one host from its site's gateways."""

    async def listen(self, address: str, on_link: Callable[[Link], object]) -> Listener:
        """Closing it ends the requests that it is serving."""
        serving: list[asyncio.Future[Any]] = []
        is_open = True

        async def serve(link: Link) -> None:
            if not is_open:  # it was accepted just before
                return link.close()
            serving.append(task := cast(asyncio.Future[Any], asyncio.current_task()))
            try:
                await cast(Awaitable[None], on_link(link))
            finally:
                serving.remove(task)

        def close() -> None:
            nonlocal is_open
            is_open = False
            del self._ports[Endpoint(self.identity.site, address)]
            for task in serving:
                task.cancel()

        self.serve(address, serve)
        return cast(Listener, SimpleNamespace(close=close))

    async def dial(
        self,
        endpoint: Endpoint,
        via: int | None = None,
        *,
        role: Role | None = None,
        timeout_s: float = network.DIAL_LIMIT_S,
        bulk: object = None,
        is_shared: bool = False,
    ) -> Link:
        host, near = self._host, endpoint.site == self.identity.site
        give_up_s = host.now_s + timeout_s
        await pause(host, 2 * host.kernel.delay_s(near))
        while (port := self._ports.get(endpoint)) and (
            port.host.frozen or port.host.powered_off or not host.reaches(port.host)
        ):
            if host.now_s >= give_up_s:
                raise TimeoutError(f"no answer from {endpoint.address} at {endpoint.site}")
            await pause(host, min(_REDIAL_S, give_up_s - host.now_s + 0.001))
        if not (port and port.listens):
            raise (ConnectionRefusedError if near else ConnectionError)(f"nothing listens at {endpoint.address}")
        own, far = Socket(host), Socket(port.host)
        own.peer, far.peer = far, own
        port.host.spawn(lambda: port.accept(self._link(far, self.identity, is_shared)))
        return self._link(own, port.identity, is_shared)

    def _link(self, sock: Socket, peer: Identity, is_shared: bool) -> Link:
        return Link(cast(socket.socket, sock), peer, _KEY, _KEY, self.silence_s, is_shared)


def resolve(future: asyncio.Future[Any], result: object = None) -> None:
    if not future.done():
        future.set_result(result)


def pause(host: Host, for_s: float) -> Awaitable[None]:
    """Time that passes outside the process, so that it is not subject to the grain of its timers."""
    future = host.loop.create_future()
    if host.up:
        host.after(for_s, resolve, future)
    return future


async def hold_lifeline(link: Link, instance: str) -> None:
    with contextlib.closing(cast(Socket, link.sock)) as sock:
        sock.send(instance)
        await sock.receive()


async def watch_lifeline(network: Network, endpoint: Endpoint, instance: str) -> bool:
    """The real one rests on the kernels' signatures. This keeps to what those prove."""
    with contextlib.suppress(OSError), contextlib.closing(cast(Socket, (await network.dial(endpoint)).sock)) as sock:
        if await sock.receive() == instance:
            await sock.receive()
            return not sock.peer.host.up and not sock.peer.host.powered_off
    return False
