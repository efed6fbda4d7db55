"""Gives the second site a head start, so that its copy is nearly whole when it is asked for."""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Hold, Offer, WarmUp
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet
from towline.store.pool import LEAST_POOLED_BYTES
from towline.store.wire import Chunks

_HOLDS_AT_ONCE = 32
_ROUNDS_AT_ONCE = 2  # so that a cut's last chunks seldom wait for the answer to an earlier offer
_MAX_WAITING_DIGESTS = 1 << 18
_MAX_FRESH_BYTES = 192 << 20
_FRESH_S = 5.0

log = logging.getLogger(__name__)


class Forwarder:
    """Offers chunks to one site's dealing server as they are written here. What gathers meanwhile makes the next offer.

    An offer that fails or finds the queue full is dropped: it only saves time.
    """

    def __init__(self, fleet: Fleet, to: str) -> None:
        self._fleet, self._to = fleet, to
        self._waiting: dict[Hold, Offer] = {}  # of any size
        self._waiting_digests = 0
        self._senders = 0

    def add(self, sizes: dict[Digest, int], hold: Hold, urgency: Urgency, priority: Priority) -> None:
        if sizes and self._waiting_digests < _MAX_WAITING_DIGESTS:
            offer = Offer(sizes={}, hold=hold, urgency=urgency, priority=priority)
            self._waiting.setdefault(hold, offer).sizes.update(sizes)
            self._waiting_digests += len(sizes)
            if self._senders < _ROUNDS_AT_ONCE:
                self._senders += 1
                self._fleet.background.start(self._send_waiting())

    def warm_up(self, request: WarmUp) -> None:
        for server in self._fleet.responsive(self._to):
            self._fleet.background.start(server.hint(request))

    async def _send_waiting(self) -> None:
        try:
            while waiting := self._waiting:
                self._waiting, self._waiting_digests = {}, 0
                await for_each(sorted(waiting.values(), key=lambda each: each.urgency), self._offer, _HOLDS_AT_ONCE)
        except StoreError as error:
            self._waiting, self._waiting_digests = {}, 0
            log.debug("an early copy failed: %s", error)
        finally:
            self._senders -= 1

    async def _offer(self, whole: Offer) -> None:
        for batch in batches(list(whole.sizes.items()), MAX_DIGESTS):
            await self._fleet.ask_dealer(self._to, replace(whole, sizes=dict(batch)))


class Fresh:
    """Chunks that were just written and offered, kept so that the fetch needs no request to a bucket.

    A server with a disk keeps none: it reads what it sends, which is then read back too.
    When it is full the newest are turned away, because the oldest are fetched first.
    """

    def __init__(self) -> None:
        self._chunks: dict[Digest, tuple[Data, asyncio.TimerHandle]] = {}
        self._size_bytes = 0

    def keep(self, chunks: Chunks) -> None:
        for digest, data in chunks.items():
            is_large = len(data) >= LEAST_POOLED_BYTES  # the disk's cache serves the others as well
            if is_large and digest not in self._chunks and self._size_bytes + len(data) <= _MAX_FRESH_BYTES:
                self._chunks[digest] = data, asyncio.get_running_loop().call_later(_FRESH_S, self.take, [digest])
                self._size_bytes += len(data)

    def take(self, digests: Sequence[Digest]) -> list[Data]:
        """The one chunk that is asked for, or nothing."""
        if len(digests) != 1 or digests[0] not in self._chunks:
            return []
        data, expiry = self._chunks.pop(digests[0])
        expiry.cancel()
        self._size_bytes -= len(data)
        return [data]
