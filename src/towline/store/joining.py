"""Joins a node's reads or writes at one server into larger requests, if they would have had to wait anyway.

Most of what a server spends on a chunk is for the request, the file and the commit, and not for the bytes.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from towline.host.tasks import Tasks
from towline.store.api import StoreError
from towline.store.remote import Server
from towline.store.wire import MAX_REQUEST_MESSAGES

_REQUESTS_AT_ONCE = 3

Item = TypeVar("Item")
Answer = TypeVar("Answer")


class Joiner(Generic[Item, Answer]):
    def __init__(
        self, server: Server, request: Callable[[Server, list[Item]], Awaitable[Answer]], background: Tasks
    ) -> None:
        """An item is at most one message's worth. `request` is given several at a time."""
        self._server, self._request, self._background = server, request, background
        self._waiting: deque[tuple[Item, asyncio.Future[Answer]]] = deque()  # bounded by the callers
        self._senders = 0

    async def ask(self, item: Item) -> Answer:
        """Returns the answer to the request that the item went in."""
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._waiting.append((item, answer))
        if self._senders < _REQUESTS_AT_ONCE:
            self._senders += 1
            self._background.start(self._send_waiting())
        try:
            return await answer
        except asyncio.CancelledError:  # a hung server would otherwise keep every item in memory
            self._waiting = deque(each for each in self._waiting if not each[1].done())
            raise

    async def _send_waiting(self) -> None:
        try:
            while self._waiting:
                count = min(len(self._waiting), MAX_REQUEST_MESSAGES)
                await self._send([self._waiting.popleft() for _ in range(count)])
        finally:
            self._senders -= 1

    async def _send(self, asked: list[tuple[Item, asyncio.Future[Answer]]]) -> None:
        failure = StoreError("the request was broken off")
        try:
            if items := [item for item, answer in asked if not answer.done()]:
                result = await self._request(self._server, items)
                for answer in [answer for _, answer in asked if not answer.done()]:
                    answer.set_result(result)
        except StoreError as error:
            failure = error
            if error.code == "unreachable":  # or each waiting item would take as long to find that out
                asked += self._waiting
                self._waiting.clear()
        finally:
            for answer in [answer for _, answer in asked if not answer.done()]:
                answer.set_exception(StoreError(str(failure), failure.code))
