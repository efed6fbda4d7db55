"""Reads the chunks that are wanted from one server in few requests, and gives each out as soon as it has come.

Most of what a server spends on a small chunk is for the request, and not for the bytes.
"""

import asyncio
import contextlib
from collections import deque
from typing import NamedTuple

from towline.host.tasks import Tasks
from towline.protocol.base import Digest
from towline.protocol.store import BULK_BYTES, Get
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.remote import Server
from towline.store.wire import MAX_CHUNKS, Chunks

_NEAR_REQUESTS, _FAR_REQUESTS = 3, 12  # at once; a long way needs many streams
_NEAR_BYTES, _FAR_BYTES = 4 * MAX_CHUNK_BYTES, MAX_CHUNK_BYTES  # of one request


class _Wanted(NamedTuple):
    digest: Digest
    size_bytes: int
    data: asyncio.Future[Data | None]


class BatchedReads:
    def __init__(self, server: Server, urgency: Urgency, background: Tasks, *, is_near: bool) -> None:
        self._server, self._urgency, self._background = server, urgency, background
        self._most_requests, self._most_bytes = (
            (_NEAR_REQUESTS, _NEAR_BYTES) if is_near else (_FAR_REQUESTS, _FAR_BYTES)
        )
        self._waiting: deque[_Wanted] = deque()  # bounded by the callers
        self._requests = 0

    async def get(self, digest: Digest, size_bytes: int) -> Data | None:
        """None after any trouble."""
        self._waiting.append(wanted := _Wanted(digest, size_bytes, asyncio.get_running_loop().create_future()))
        if self._requests < self._most_requests:
            self._requests += 1
            self._background.start(self._read_waiting())
        return await wanted.data

    async def _read_waiting(self) -> None:
        try:
            while batch := self._take_batch():
                await self._read(batch)
        finally:
            self._requests -= 1

    def _take_batch(self) -> list[_Wanted]:
        batch, room_bytes = list[_Wanted](), self._most_bytes
        while self._waiting and len(batch) < MAX_CHUNKS and (not batch or self._waiting[0].size_bytes <= room_bytes):
            if not (wanted := self._waiting.popleft()).data.done():
                batch.append(wanted)
                room_bytes -= wanted.size_bytes
        return batch

    async def _read(self, batch: list[_Wanted]) -> None:
        loop, server = asyncio.get_running_loop(), self._server
        arrived: deque[Chunks] = deque()

        def give_out() -> None:
            while arrived:
                chunks = arrived.popleft()
                for wanted in [each for each in batch if each.digest in chunks and not each.data.done()]:
                    wanted.data.set_result(chunks[wanted.digest])

        def take(chunks: Chunks) -> None:
            """May run in a thread."""
            arrived.append(chunks)
            loop.call_soon_threadsafe(give_out)

        sizes = {wanted.digest: wanted.size_bytes for wanted in batch}
        is_large = sum(sizes.values()) >= BULK_BYTES
        request = Get(digests=list(sizes), urgency=self._urgency, unchecked=True, in_parts=is_large and len(sizes) > 1)
        try:
            with contextlib.suppress(StoreError):
                if is_large and not server.is_suspect():
                    await server.promptly(server.stream(request, take))
                elif not server.is_suspect():
                    arrived.append(await server.promptly(server.fetch(request)))
        finally:
            give_out()
            for wanted in [each for each in batch if not each.data.done()]:
                wanted.data.set_result(None)
            batch.clear()  # or a thread that is still at work would keep the chunks
