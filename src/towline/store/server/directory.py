"""Tells a reader which of the site's servers hold chunks, so that it has to dial only those."""

import asyncio
import math

from towline.host.clock import now_s
from towline.protocol.base import Digest
from towline.protocol.store import Locate
from towline.store.fleet import Fleet

_LEAST_GAP_S, _MOST_GAP_S = 0.005, 0.1  # between two looks for chunks that have yet to come


class Directory:
    def __init__(self, fleet: Fleet, site: str) -> None:
        self._fleet, self._site = fleet, site

    async def locate(self, request: Locate) -> dict[Digest, tuple[int, int]]:
        give_up_at_s, gap_s = now_s() + request.wait_s, _LEAST_GAP_S
        while True:
            servers = [server for server in self._fleet.responsive(self._site) if not server.is_hung()]
            found, _ = await self._fleet.locate(request.digests, servers, hashed_within_s=math.inf)
            if found or now_s() >= give_up_at_s:
                return {digest: (server.index, size) for digest, (server, size) in found.items()}
            await asyncio.sleep(gap_s)
            gap_s = min(1.5 * gap_s, _MOST_GAP_S)
