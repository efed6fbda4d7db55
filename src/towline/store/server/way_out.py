"""Whether a server is *cut off*: it reaches no gateway, while another server of its site does.

It then leaves to the others all that needs another site: dealing, fetching, reading through, and taking a cut, whose
copy could never leave it. If no server reaches a gateway, none is cut off, so the site goes on storing its own cuts.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable
from typing import NoReturn, TypeVar

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, first_of
from towline.protocol.store import TryWayOut
from towline.store.api import ErrorCode, StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server

_LOOK_EVERY_S = 2.0
_ANSWER_S = 3.0  # for a gateway's handshake
_MOST_WITNESSES = 4

T = TypeVar("T")
log = logging.getLogger(__name__)


class WayOut:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._site = fleet, fleet.network.identity.site
        self.problem = ""  # while it is cut off
        self._changed = Wakeup()
        self._trying: asyncio.Task[str] | None = None
        self._judging: asyncio.Task[None] | None = None
        self._reached_at_s = -math.inf

    def _far_servers(self) -> list[Server]:
        fleet = self._fleet
        return [server for site in fleet.search_order() if site != self._site for server in fleet.servers(site)]

    def _is_open_since(self, since_s: float) -> bool:
        return max([self._reached_at_s, *(server.heard_at_s for server in self._far_servers())]) > since_s

    async def watch(self) -> None:
        """It dials only after a call to another site has failed, or when none has been answered for long."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            is_in_doubt = self.problem or any(map(Server.is_suspect, self._far_servers()))
            if is_in_doubt or not self._is_open_since(now_s() - self._fleet.network.silence_s):
                await self._judge()

    def require(self, code: ErrorCode = "unreachable") -> None:
        if self.problem:
            raise StoreError(self.problem, code)

    async def require_afresh(self, code: ErrorCode = "unreachable") -> None:
        """After another site was out of reach, which may be this server's own fault."""
        await self._judge()
        self.require(code)

    async def declining(self, work: Awaitable[T]) -> T:
        """For work that needs another site, and that its caller can ask of the next server."""

        async def decline() -> NoReturn:
            await self._changed.until(lambda: self.problem)
            raise StoreError(self.problem, "declined")

        try:
            return await first_of(work, decline)
        except StoreError as error:
            if error.code == "unreachable":
                await self.require_afresh("declined")
            raise

    async def why_none(self) -> str:
        """Empty if it reaches a gateway."""
        if self._is_open_since(now_s() - _LOOK_EVERY_S / 4):
            return ""
        if not self._trying or self._trying.done():
            self._trying = self._fleet.background.start(self._try_gateways())
        return await asyncio.shield(self._trying)

    async def _try_gateways(self) -> str:
        began_s = now_s()
        try:
            async with asyncio.timeout(_ANSWER_S):
                await self._fleet.network.reach_gateway(self._fleet.search_order())
        except OSError as error:
            return "" if self._is_open_since(began_s) else str(error) or "none answers"
        self._reached_at_s = now_s()
        return ""

    async def _judge(self) -> None:
        if self._far_servers() and len(self._fleet.servers(self._site)) > 1:
            if not self._judging or self._judging.done():
                self._judging = self._fleet.background.start(self._compare_with_others())
            await asyncio.shield(self._judging)

    async def _compare_with_others(self) -> None:
        """A second try of its own follows the other's, since the gateways may only have been restarting."""
        is_cut_off = await self.why_none() and await self._has_witness() and (why := await self.why_none())
        if is_cut_off and not self.problem:
            log.warning("it reaches no gateway, and leaves copies and cuts to the site's other servers: %s", why)
        self.problem = f"it reaches no gateway, though its site's other servers do: {why}" if is_cut_off else ""
        self._changed.notify()

    async def _has_witness(self) -> bool:
        async def ask(server: Server) -> bool:
            try:
                return bool(await server.promptly(server.call(TryWayOut(), bool), None))
            except StoreError:
                return False

        me = self._fleet.network.identity.name
        others = [each for each in self._fleet.ranked(self._site, f"way out/{now_s()}") if str(each.index) != me]
        return any(await asyncio.gather(*map(ask, others[:_MOST_WITNESSES])))
