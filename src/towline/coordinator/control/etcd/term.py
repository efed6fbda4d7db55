"""One replica's term. Every write compares the head, so none succeeds once a later term has begun."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from msgspec.structs import replace

from towline.coordinator.control.api import Changes, Deposed
from towline.coordinator.control.checksum import RunningChecksum
from towline.coordinator.control.etcd.client import Etcd, EtcdDamage, EtcdError, Position
from towline.coordinator.control.etcd.following import Following
from towline.coordinator.control.etcd.writes import write
from towline.host.tasks import watched

_QUORUM_LIMIT_S = 4.0  # rides out an election of etcd's own
_CONFIRM_EVERY_S = 0.25

T = TypeVar("T")


class EtcdTerm:
    def __init__(self, etcd: Etcd, position: Position, limit_bytes: float) -> None:
        self._etcd, self._position, self.limit_bytes = etcd, position, limit_bytes
        self._checksum = RunningChecksum({})
        self._end: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._watcher = watched(asyncio.create_task(self._watch()))

    @property
    def number(self) -> int:
        return self._position.term

    @property
    def holds(self) -> bool:
        return not self._end.done()

    def _stop(self, reason: str) -> Deposed:
        if self.holds:
            self._end.set_result(reason)
            self._watcher.cancel()
        return Deposed(self._end.result())

    async def _while_held(self, work: Callable[[], Awaitable[T]]) -> T:
        if not self.holds:
            raise self._stop("")
        task = asyncio.ensure_future(work())
        try:
            either: list[asyncio.Future[Any]] = [task, self._end]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if not task.done():
                raise self._stop("")
            return task.result()
        except EtcdDamage as damage:
            raise self._stop(f"this disk is damaged: {damage}") from None
        except EtcdError as error:
            raise self._stop(f"no quorum answers: {error}") from None
        finally:
            task.cancel()

    async def begin(self, following: Following) -> None:
        """The confirmation shows that no later term has written anything which the follower might have been given."""
        self._checksum = await self._while_held(lambda: following.reach(self._position))
        await self.confirm()

    async def load(self) -> dict[str, bytes]:
        contents = await self._while_held(lambda: self._etcd.retry(self._etcd.contents, _QUORUM_LIMIT_S))
        await self.confirm()
        return contents.records

    async def commit(self, changes: Changes) -> None:
        self._checksum.apply(changes)
        new = replace(self._position, commits=self._position.commits + 1).with_checksum(self._checksum)
        try:
            written = await self._while_held(lambda: write(self._etcd, self._position, new, changes))
        except asyncio.CancelledError:
            self._stop("a commit was abandoned")  # or the next commit could mistake this one's outcome for its own
            raise
        if not written:
            raise self._stop("a later term has begun")
        self._position = new

    async def confirm(self) -> None:
        head = await self._while_held(lambda: self._etcd.retry(self._etcd.head, _QUORUM_LIMIT_S))
        if head is None or (head.term, head.token) != (self._position.term, self._position.token):
            raise self._stop("a later term has begun")

    async def _watch(self) -> None:
        try:
            while True:
                await asyncio.sleep(_CONFIRM_EVERY_S)
                await self.confirm()
        except Deposed:
            pass

    async def replicated(self) -> None:
        pass  # etcd has replicated each commit by the time that it returns

    async def ended(self) -> None:
        await asyncio.wait([self._end])

    async def resign(self) -> None:
        self._stop("it resigned")
