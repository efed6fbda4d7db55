"""Connections that a gateway which we cannot dial has made in advance, for us to call it back on."""

import asyncio
import collections
import select
import socket

from towline.host.clock import now_s

SPARES_PER_PEER = 4
SPARE_LIFE_S = 20.0  # then the dialler replaces it, before a firewall forgets it


class Spares:
    def __init__(self) -> None:
        self._sockets: dict[tuple[str, int], collections.deque[tuple[socket.socket, float]]] = collections.defaultdict(
            collections.deque
        )
        self._arrived = asyncio.Event()

    def add(self, site: str, index: int, sock: socket.socket) -> None:
        sockets = self._sockets[site, index]
        sockets.append((sock, now_s() + SPARE_LIFE_S))
        if len(sockets) > 2 * SPARES_PER_PEER:
            sockets.popleft()[0].close()
        self._arrived.set()
        self._arrived.clear()

    async def take(self, site: str, index: int) -> socket.socket:
        sockets = self._sockets[site, index]
        while True:
            while not sockets:
                await self._arrived.wait()
            sock, until_s = sockets.pop()  # the newest is the likeliest to be alive
            poller = select.poll()
            poller.register(sock, select.POLLIN)
            # A spare becomes readable only by being closed. Behind an ssh connection that hung, it never does.
            if now_s() < until_s and not poller.poll(0):
                return sock
            sock.close()
