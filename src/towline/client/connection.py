"""A session whose event loop runs in a thread of its own.

A client can then be used inside another loop, as in a notebook, and stays connected between calls.
"""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

import uvloop

from towline.client.session import Session
from towline.host.tasks import cancel_all
from towline.protocol.base import Refusal
from towline.store.api import StoreError

T = TypeVar("T")


class Connection:
    def __init__(self, new_session: Callable[[], Session]) -> None:
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="towline", daemon=True)
        self._thread.start()

        async def connect() -> Session:
            return new_session()

        self.session = self.run(connect())
        self.closing = contextlib.AsyncExitStack()
        self.closing.push_async_callback(self.session.close)

    def run(self, work: Awaitable[T]) -> T:
        async def awaited() -> T:
            try:
                return await work
            except StoreError as error:
                raise Refusal(str(error), error.code) from None

        future = asyncio.run_coroutine_threadsafe(awaited(), self._loop)
        try:
            return future.result()
        finally:
            with contextlib.suppress(concurrent.futures.InvalidStateError):
                future.cancel()

    def close(self) -> None:
        async def finish() -> None:
            await self.closing.aclose()
            await cancel_all(task for task in asyncio.all_tasks() if task is not asyncio.current_task())
            await self._loop.shutdown_asyncgens()

        if not self._loop.is_closed():
            self.run(finish())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()
