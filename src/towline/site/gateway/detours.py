"""Connections that go round a cut link through a third site. They are ended once the link is back, to be dialled anew.

Otherwise a job would keep the longer way, and a copy would load links that its pace was not set for.
"""

import asyncio
import logging
import socket
import weakref
from collections.abc import Awaitable, Callable

from towline.host.tasks import watched
from towline.net.watchdog import hang_up

log = logging.getLogger(__name__)

_LOOK_EVERY_S = 2.5
_GOOD_LOOKS = 2  # in a row, so that a link that flaps costs little


class Detours:
    def __init__(self, is_linked: Callable[[str], Awaitable[bool]]) -> None:
        self._is_linked = is_linked
        self._sockets: dict[str, weakref.WeakSet[socket.socket]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def add(self, site: str, sock: socket.socket) -> None:
        if site not in self._sockets:
            self._sockets[site] = weakref.WeakSet()
            self._tasks.add(task := watched(asyncio.create_task(self._await_link(site))))
            task.add_done_callback(self._tasks.discard)
        self._sockets[site].add(sock)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _await_link(self, site: str) -> None:
        log.warning("going through a third site to reach %s", site)
        good_looks = 0
        while good_looks < _GOOD_LOOKS:
            await asyncio.sleep(_LOOK_EVERY_S)
            good_looks = good_looks + 1 if await self._is_linked(site) else 0
        log.info("the link to %s is back", site)
        hang_up(self._sockets.pop(site))
