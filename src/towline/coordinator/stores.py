"""Carries out the state's instructions to the stores, and brings back what came of each."""

import asyncio
import contextlib
import functools
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

from towline.coordinator.state import instructions as do
from towline.coordinator.state.core import Coordinator
from towline.host.tasks import cancel_all
from towline.protocol.base import Refusal
from towline.protocol.store import Keep
from towline.protocol.transfers import Urgency
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError

TURNS_PER_SITE, TURN_S = 8, 0.5
ANNOUNCE_EVERY_S = 0.5

T = TypeVar("T")


class Driver(Protocol):
    def apply(self, change: Callable[[Coordinator], T]) -> T: ...

    async def replicated(self) -> None: ...

    def give_up(self, error: Exception) -> None: ...


class StoreErrands:
    def __init__(self, admin: StoreAdmin, driver: Driver) -> None:
        self._admin = admin
        self._driver = driver
        self._tasks: set[asyncio.Task[None]] = set()
        self._copies: dict[int, asyncio.Task[None]] = {}
        self._turns: dict[tuple[str, int], asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(TURNS_PER_SITE))

    def carry_out(
        self, instruction: do.MakeDurable | do.CallOff | do.Steer | do.ProbeStorage | do.Collect | do.AnnounceHalt
    ) -> None:
        admin = self._admin
        match instruction:
            case do.MakeDurable(ticket):
                task = self._copies[ticket] = self._start(
                    lambda: self._make_durable(instruction),
                    lambda state, result: state.copied(ticket, result),
                )
                task.add_done_callback(lambda _: self._copies.pop(ticket))
            case do.CallOff(ticket) if ticket in self._copies:
                self._copies[ticket].cancel()
            case do.Steer(site, orders):
                self._start(lambda: admin.steer(site, orders), lambda state, result: state.steered(site, result))
            case do.ProbeStorage(site, spanned):
                self._start(lambda: admin.usage(site, spanned), lambda state, result: state.probed(site, result))
            case do.Collect(site, audit):
                self._start(
                    lambda: admin.collect(site, lambda: self._keep(site), audit=audit),
                    lambda state, result: state.collected(site, result),
                )
            case do.AnnounceHalt():
                self._start(lambda: self._announce(instruction), lambda state, result: None)

    async def close(self) -> None:
        await cancel_all(self._tasks)
        await self._admin.close()

    async def _make_durable(self, order: do.MakeDurable) -> int:
        """Each call under way needs its own connection, so a burst would spend the leader's time on handshakes.

        A long copy gives up its turn and goes on, so that it keeps no short one waiting. Repairs take no turns: few
        are begun at a time, and until they end their data has one copy.
        """
        make_durable = functools.partial(
            self._admin.make_durable, order.root, order.site, order.sources, urgency=order.urgency, afresh=order.afresh
        )
        make_durable = functools.partial(make_durable, most_bytes=order.most_bytes, is_cut=order.hold is not None)
        make_durable = functools.partial(make_durable, hold=order.hold, priority=order.priority, stalls=order.stalls)
        if order.urgent or order.urgency == Urgency.REPAIR:
            return await make_durable(urgent=order.urgent)
        with self._admin.expecting_copy(order.root, order.site, order.sources):
            async with self._turns[order.site, order.urgency]:
                copy = asyncio.ensure_future(make_durable())
                try:
                    await asyncio.wait([copy], timeout=TURN_S)
                except asyncio.CancelledError:
                    copy.cancel()
                    raise
            return await copy

    async def _announce(self, order: do.AnnounceHalt) -> None:
        """Again and again, since a server may start at any time, on any disk."""
        while True:
            with contextlib.suppress(StoreError):
                await self._admin.note_halt(order.site, order.halt)
            await asyncio.sleep(ANNOUNCE_EVERY_S)

    async def _keep(self, site: str) -> Keep:
        keep = self._driver.apply(lambda state: state.keep(site))
        await self._driver.replicated()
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
