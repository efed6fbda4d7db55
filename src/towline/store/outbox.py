"""Joins a writer's messages to one server into larger requests, as far as they would have had to wait anyway.

Most of what a server spends on a write is for the request, the file and the commit, however many bytes it has.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable

from towline.host.tasks import Tasks
from towline.store.api import StoreError
from towline.store.remote import Server
from towline.store.wire import MAX_REQUEST_MESSAGES, Chunks

_REQUESTS_AT_ONCE = 6


class Outbox:
    def __init__(self, server: Server, request: Callable[[Server, Chunks], Awaitable[None]], background: Tasks) -> None:
        self._server, self._request, self._background = server, request, background
        self._waiting: deque[tuple[Chunks, asyncio.Future[None]]] = deque()  # bounded by the writer
        self._senders = 0

    async def send(self, message: Chunks) -> None:
        """Returns once it is stored."""
        stored: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting.append((message, stored))
        if self._senders < _REQUESTS_AT_ONCE:
            self._senders += 1
            self._background.start(self._send_waiting())
        await stored

    async def _send_waiting(self) -> None:
        try:
            while self._waiting:
                count = min(len(self._waiting), MAX_REQUEST_MESSAGES if self._server.takes_parts else 1)
                await self._send([self._waiting.popleft() for _ in range(count)])
        finally:
            self._senders -= 1

    async def _send(self, messages: list[tuple[Chunks, asyncio.Future[None]]]) -> None:
        failure: StoreError | None = StoreError("the write was broken off")
        chunks = {digest: data for each, stored in messages if not stored.done() for digest, data in each.items()}
        try:
            if chunks:
                await self._request(self._server, chunks)
            failure = None
        except StoreError as error:
            failure = error
            if error.code == "unreachable":  # or each of those that wait would take as long to find that out
                messages += self._waiting
                self._waiting.clear()
        finally:
            for stored in [stored for _, stored in messages if not stored.done()]:
                stored.set_exception(StoreError(str(failure), failure.code)) if failure else stored.set_result(None)
