"""Carries out the state's instructions to the stores, and brings back what came of each."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

from towline.coordinator.state import instructions as do
from towline.coordinator.state.core import Coordinator
from towline.protocol.base import Refusal
from towline.protocol.store import Keep
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError

T = TypeVar("T")


class Driver(Protocol):
    def apply(self, change: Callable[[Coordinator], T]) -> T: ...

    async def committed(self) -> None: ...

    def give_up(self, error: Exception) -> None: ...


class StoreErrands:
    def __init__(self, admin: StoreAdmin, driver: Driver) -> None:
        self._admin = admin
        self._driver = driver
        self._tasks: set[asyncio.Task[None]] = set()
        self._copies: dict[int, asyncio.Task[None]] = {}

    def carry_out(self, instruction: do.MakeDurable | do.CallOff | do.ProbeStorage | do.Collect) -> None:
        admin = self._admin
        match instruction:
            case do.MakeDurable(ticket, root, site, sources):
                task = self._copies[ticket] = self._start(
                    lambda: admin.make_durable(root, site, sources),
                    lambda state, result: state.copied(ticket, result if isinstance(result, StoreError) else None),
                )
                task.add_done_callback(lambda _: self._copies.pop(ticket))
            case do.CallOff(ticket) if ticket in self._copies:
                self._copies[ticket].cancel()
            case do.ProbeStorage(site):
                self._start(lambda: admin.usage(site), lambda state, result: state.probed(site, result))
            case do.Collect(site):
                self._start(
                    lambda: admin.collect(site, lambda: self._keep(site)),
                    lambda state, result: state.collected(site, result),
                )

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._admin.close()

    async def _keep(self, site: str) -> Keep:
        keep = self._driver.apply(lambda state: state.keep(site))
        await self._driver.committed()
        return keep

    def _start(
        self, errand: Callable[[], Awaitable[T]], report: Callable[[Coordinator, T | StoreError], None]
    ) -> asyncio.Task[None]:
        async def run() -> None:
            result: T | StoreError
            try:
                result = await errand()
            except StoreError as error:
                result = error
            except Refusal as refusal:  # the state would not say what to keep
                result = StoreError(str(refusal))
            except Exception as error:
                return self._driver.give_up(error)
            with contextlib.suppress(Refusal):  # the term is over
                self._driver.apply(lambda state: report(state, result))

        task = asyncio.create_task(run())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
