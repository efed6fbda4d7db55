"""Ends a call to another site whose connection leads through a gateway that hangs.

A hung process's kernel still acknowledges, so only the server's silence shows it. A server that works on a request says
so twice a second. If a call hears nothing for longer while the server answers a new connection, the fault is on the
way. `net/channel.py` does the same for channels.
"""

import asyncio
import weakref
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.store.shared_connection import SharedConnection
from towline.store.wire import STILL_WORKING_EVERY_S, Wire

_SILENT_S = 2 * STILL_WORKING_EVERY_S
_LOOK_EVERY_S = 0.25
_DIAL_S = 5.0  # the gateway may hang in the middle of the new connection too

Watched: TypeAlias = "Wire | SharedConnection"

# A caller has one `Tasks` for all its servers. The inner dictionary is an ordered set.
_watches_of: "weakref.WeakKeyDictionary[Tasks, weakref.WeakKeyDictionary[HungGatewayWatch, None]]" = (
    weakref.WeakKeyDictionary()
)


class HungGatewayWatch:
    """For the calls to one server."""

    def __init__(self, dial: Callable[[], Awaitable[Wire]], close_idle: Callable[[], None], background: Tasks) -> None:
        self._dial, self._close_idle, self._background = dial, close_idle, background
        _watches_of.setdefault(background, weakref.WeakKeyDictionary())[self] = None
        self._calls: dict[Watched, int] = {}  # how many each has under way
        self._looking: asyncio.Task[None] | None = None

    def begin(self, connection: Watched) -> None:
        """Of a call on it. Follow it with `end`."""
        self._calls[connection] = self._calls.get(connection, 0) + 1
        if not self._looking or self._looking.done():
            self._looking = self._background.start(self._keep_looking())

    def end(self, connection: Watched) -> None:
        self._calls[connection] -= 1
        if not self._calls[connection]:
            del self._calls[connection]

    async def _keep_looking(self) -> None:
        while self._calls:
            since_s = now_s() - _SILENT_S
            is_alive = any(wire.silent_since_s < since_s for wire in self._calls) and await self._answers()
            await asyncio.sleep(_LOOK_EVERY_S)  # a server that was only busy has spoken to all its callers by then
            if is_alive and (hung := [wire for wire in self._calls if wire.silent_since_s < since_s]):
                self._leave(hung)

    def _leave(self, hung: list[Watched]) -> None:
        """The same caller's idle connections to other servers may lead through that gateway too."""
        for watch in list(_watches_of[self._background]):
            watch._close_idle()
        for wire in hung:
            wire.leave()

    async def _answers(self) -> bool:
        try:
            async with asyncio.timeout(_DIAL_S):
                (await self._dial()).close()
        except OSError:
            return False
        return True
