"""Lets a listener of the job be reached at the node's real port too, as by a static tool or from another machine.

Such a connection leaves the job, so no checkpoint is taken while it lasts. If the node has given the port to another
program, there is no door. A job's own processes never come in by a door of their node, which may be another job's:
they first look for its mark.
"""

import asyncio
import contextlib
import ipaddress
import socket
from pathlib import Path

from towline.host.layouts.tcp import (
    FIRST_HOST_ADDRESS,
    HOST_ADDRESSES,
    IPV4,
    IPV6,
    IS_CLIENT,
    ONLY_IPV6,
    Endpoint,
)
from towline.host.tasks import Tasks
from towline.pilot.image.tcp.names import Name, fields_of, plain
from towline.pilot.image.tcp.relay import Relay

_MOST_DOORS, _MOST_CONNECTIONS = 32, 256
_FIRST_OPEN_PORT = 1024  # a proxy may have a right to lower ones that its job lacks
_LOOK_EVERY_S, _READINGS = 1.0, 5
_MAPPED = bytes(10) + b"\xff\xff"


def _real_address(at: Endpoint) -> tuple[str, int]:
    """A host's address stands for all of its node's."""
    address = ipaddress.IPv6Address(bytes(at.address))
    if (ipv4 := address.ipv4_mapped) and int(ipv4) - FIRST_HOST_ADDRESS in range(HOST_ADDRESSES):
        return "", at.port
    return str(ipv4 if at.family == IPV4 else address), at.port


def _endpoint(address: tuple[str, int]) -> Endpoint:
    packed = ipaddress.ip_address(address[0].partition("%")[0]).packed
    endpoint = Endpoint(family=IPV4 if len(packed) == 4 else IPV6, port=address[1])
    endpoint.address[:] = _MAPPED + packed if len(packed) == 4 else packed
    return endpoint


def _unlisted(inodes: dict[Name, int]) -> list[Name]:
    """A reading may skip a socket while others close, so only several that agree count."""
    for _ in range(_READINGS):
        words = set(Path("/proc/net/unix").read_bytes().split()) if inodes else set()
        inodes = {name: inode for name, inode in inodes.items() if b"%d" % inode not in words}
    return list(inodes)


class Doors:
    def __init__(self, relay: Relay) -> None:
        self._relay, self._tasks = relay, Tasks()
        self._open: dict[Name, tuple[int, asyncio.Task[None]]] = {}  # with the inode of the listener
        self._marks: dict[int, socket.socket] = {}  # by port
        self._watching: asyncio.Task[None] | None = None
        self.admits = True  # False during a cut

    async def open(self, listener: Name, inode: int) -> None:
        if earlier := self._open.pop(listener, None):
            earlier[1].cancel()
            await asyncio.wait([earlier[1]])
        at = fields_of(listener).own
        if len(self._open) == _MOST_DOORS or at.port < _FIRST_OPEN_PORT or not self._mark(at.port):
            return
        self._watching = self._watching or self._tasks.start(self._watch())
        with contextlib.suppress(OSError):
            family = socket.AF_INET if at.family == IPV4 else socket.AF_INET6
            is_dual = at.family not in (IPV4, ONLY_IPV6)
            door = socket.create_server(_real_address(at), family=family, dualstack_ipv6=is_dual)
            door.setblocking(False)
            task = self._tasks.start(self._admit(door, listener))
            task.add_done_callback(lambda _: door.close())
            self._open[listener] = inode, task
        self._unmark_others()

    def _mark(self, port: int) -> bool:
        if port not in self._marks:
            mark = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            try:
                mark.bind(f"\0towline-door-{port}")
            except OSError:
                mark.close()
                return False
            self._marks[port] = mark
        return True

    def _unmark_others(self) -> None:
        for port in self._marks.keys() - {fields_of(listener).own.port for listener in self._open}:
            self._marks.pop(port).close()

    async def _admit(self, door: socket.socket, listener: Name) -> None:
        while True:
            try:
                sock, address = await asyncio.get_running_loop().sock_accept(door)
            except OSError:
                await asyncio.sleep(_LOOK_EVERY_S)
                continue
            with contextlib.ExitStack() as unless_taken:
                unless_taken.enter_context(sock)
                while not self.admits:
                    await asyncio.sleep(_LOOK_EVERY_S / 20)
                name = fields_of(listener)
                name.kind, name.peer_host = IS_CLIENT, name.host
                name.own, name.peer = _endpoint(address), _endpoint(sock.getsockname())
                has_room = sum(half.is_outside for half in self._relay.halves) < 2 * _MOST_CONNECTIONS
                has_room = has_room and self._relay.draw_if_spare(2)
                if has_room and not await self._relay.open(plain(name), sock, [listener], is_outside=True):
                    unless_taken.pop_all()
                    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    async def _watch(self) -> None:
        """Nothing tells of a listener's end."""
        while self._open:
            await asyncio.sleep(_LOOK_EVERY_S)
            before = dict(self._open)
            gone = await asyncio.to_thread(_unlisted, {name: door[0] for name, door in before.items()})
            for name in (name for name in gone if self._open.get(name) is before[name]):
                before[name][1].cancel()
                await asyncio.wait([before[name][1]])
                if self._open.get(name) is before[name]:
                    del self._open[name]
            self._unmark_others()
        self._watching = None

    async def close(self) -> None:
        await self._tasks.close()
        self._open.clear()
        self._unmark_others()
