"""A session whose event loop runs in a thread of its own.

A client can then be used inside another loop, as in a notebook, and stays connected between calls.
"""

import asyncio
import concurrent.futures
import contextlib
import inspect
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, TypeVar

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
        self._begun, self._abandoned = set[AsyncIterator[Any]](), set[asyncio.Future[None]]()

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

    def iterate(self, source: AsyncIterator[T]) -> Iterator[T]:
        """If the caller stops early, the source is closed on the loop, and `close` waits for that."""
        end: Any = object()
        self._begun.add(source)
        try:
            while (item := self.run(anext(source, end))) is not end:
                yield item
            self._begun.discard(source)
        finally:  # the collector may call this in any thread, so it must not wait
            if source in self._begun and self._thread.is_alive():
                self._loop.call_soon_threadsafe(self._abandon, source)

    def _abandon(self, source: AsyncIterator[Any]) -> None:
        if source in self._begun and inspect.isasyncgen(source) and not source.ag_running:
            self._abandoned.add(closing := asyncio.ensure_future(source.aclose()))
            closing.add_done_callback(self._abandoned.discard)
        self._begun.discard(source)

    def close(self) -> None:
        async def finish() -> None:
            for source in list(self._begun):
                self._abandon(source)
            await asyncio.gather(*self._abandoned, return_exceptions=True)
            await self.closing.aclose()
            await cancel_all(task for task in asyncio.all_tasks() if task is not asyncio.current_task())
            await self._loop.shutdown_asyncgens()

        if not self._loop.is_closed():
            self.run(finish())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()
