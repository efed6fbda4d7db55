"""Waits for chunks that a copy is bringing to this node's site.

Reading one that has not arrived would fetch it at once, out of the order that the scheduler has chosen for the link.
"""

import asyncio
import itertools
from collections.abc import Sequence

from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS
from towline.store.api import Data, Reader, is_in_place
from towline.store.reader import NearestReader

_WAIT_S = 0.2  # for one answer. A chunk that is awaited meanwhile joins the next question
_LEAST_GAP_S = 0.02  # between two questions that find nothing


class Arrivals:
    """Asks the site about all awaited chunks together."""

    def __init__(self, reader: NearestReader) -> None:
        self._reader = reader
        self._awaited: dict[Digest, list[asyncio.Future[None]]] = {}
        self._asking: asyncio.Task[None] | None = None
        self.is_over = False

    async def wait_for(self, chunk: Digest, *, is_new: bool = False) -> None:
        """`is_new`: it has only just been written, so the site's servers need not all be asked for it at once."""
        if self.is_over:
            return
        arrival = asyncio.get_running_loop().create_future()
        self._awaited.setdefault(chunk, []).append(arrival)
        if not is_new and await self._reader.has_arrived(chunk):
            self.let_go(chunk)
        elif self._awaited and (self._asking is None or self._asking.done()):
            self._asking = asyncio.create_task(self._ask())
        await arrival

    def stop_waiting(self) -> None:
        """Lets every caller go on, now and from now on."""
        self.is_over = True
        if self._asking:
            self._asking.cancel()
        for chunk in list(self._awaited):
            self.let_go(chunk)

    async def _ask(self) -> None:
        while self._awaited:
            arrived = await self._reader.arrivals_among(list(itertools.islice(self._awaited, MAX_DIGESTS)), _WAIT_S)
            for chunk in arrived:
                self.let_go(chunk)
            await asyncio.sleep(0 if arrived else _LEAST_GAP_S)

    def let_go(self, chunk: Digest) -> bool:
        """Returns whether anybody was waiting for it."""
        waiting = [arrival for arrival in self._awaited.pop(chunk, ()) if not arrival.done()]
        for arrival in waiting:
            arrival.set_result(None)
        return bool(waiting)


class ReaderOfArrivals:
    """Reads each chunk once it has arrived."""

    def __init__(self, reader: Reader, arrivals: Arrivals) -> None:
        self._reader, self._arrivals = reader, arrivals

    async def get(self, chunk: Digest) -> Data:
        if not is_in_place(chunk):
            await self._arrivals.wait_for(chunk)
        return await self._reader.get(chunk)

    async def get_manifest(self, manifest: Digest) -> bytes:
        await self._arrivals.wait_for(manifest)
        return await self._reader.get_manifest(manifest)

    def expect(self, chunks: Sequence[Digest]) -> None:
        self._reader.expect(chunks)
