"""Waits for chunks that a copy is bringing to this node's site.

Reading one that has not arrived would fetch it at once, out of the order that the scheduler has chosen for the link.
"""

import asyncio
import contextlib

from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS
from towline.store.api import StoreError
from towline.store.client import StoreClient

_LEAST_GAP_S, _MOST_GAP_S = 0.004, 0.1  # between two questions. It grows while nothing arrives


class Arrivals:
    """Asks the site's servers about all awaited chunks together."""

    def __init__(self, store: StoreClient) -> None:
        self._store = store
        self._awaited: dict[Digest, list[asyncio.Future[None]]] = {}
        self._asking: asyncio.Task[None] | None = None
        self._is_over = False
        self._gap_s = _LEAST_GAP_S

    async def wait_for(self, chunk: Digest) -> None:
        if self._is_over:
            return
        arrival = asyncio.get_running_loop().create_future()
        self._awaited.setdefault(chunk, []).append(arrival)
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._ask())
        await arrival

    def stop_waiting(self) -> None:
        """Lets every caller go on, now and from now on."""
        self._is_over = True
        if self._asking:
            self._asking.cancel()
        for chunk in list(self._awaited):
            self.let_go(chunk)

    async def _ask(self) -> None:
        while self._awaited:
            asked = list(self._awaited)[:MAX_DIGESTS]
            with contextlib.suppress(StoreError):
                for chunk in await self._store.at_own_site(asked):
                    self.let_go(chunk)
                    self._gap_s = 0.0
            await asyncio.sleep(self._gap_s)
            self._gap_s = min(max(_LEAST_GAP_S, 1.1 * self._gap_s), _MOST_GAP_S)

    def let_go(self, chunk: Digest) -> bool:
        """Returns whether anybody was waiting for it."""
        waiting = [arrival for arrival in self._awaited.pop(chunk, ()) if not arrival.done()]
        for arrival in waiting:
            arrival.set_result(None)
        return bool(waiting)
