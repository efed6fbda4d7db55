"""Keeps a replica that does not lead up to date with the records, so that it can take over at once.

It reads the records from its own member a page at a time, and watches for writes meanwhile. Each page is read as of the
newest write that has been passed on. So the copy always agrees with one revision, however long the read takes, and
needs none of the history that etcd drops. From then on every write is checked against the head's checksum.
"""

import asyncio
import contextlib
import logging

from towline.coordinator.control.api import Changes, Follower
from towline.coordinator.control.checksum import RunningChecksum
from towline.coordinator.control.etcd.client import Etcd, EtcdError, Position, Written, all_records, is_read
from towline.host.clock import now_s
from towline.host.tasks import Wakeup, cancel_all

_RETRY_S = 0.1

log = logging.getLogger(__name__)


class Following:
    def __init__(self, etcd: Etcd, follower: Follower | None) -> None:
        self.etcd, self._follower = etcd, follower
        self._checksum = RunningChecksum({})
        self._head: Position | None = None  # set while the copy is whole
        self._moved = Wakeup()
        self._task = asyncio.create_task(self._run())
        self._task.add_done_callback(lambda _: self._moved.notify())

    @property
    def is_warm(self) -> bool:
        """Raises the Refusal for a store of a later release."""
        if self._task.done():
            self._task.result()
        return self._head is not None

    async def reach(self, head: Position) -> RunningChecksum:
        """Waits for a write of this replica's own, and stops following. It waits for ever if another comes after it."""
        await self._moved.until(lambda: self._task.done() or self._head == head)
        if not self.is_warm or self._head != head:
            raise EtcdError("the records could not be followed")
        await self.stop()
        return self._checksum

    async def stop(self) -> None:
        await cancel_all([self._task])

    async def _run(self) -> None:
        while self.etcd.is_alive and not self.etcd.damage:
            try:
                await self._follow()
            except EtcdError as error:
                log.log(logging.INFO if self._head else logging.DEBUG, "the records will be read again: %s", error)
            self._head = None
            await asyncio.sleep(_RETRY_S)

    async def _follow(self) -> None:
        head, revision = await self.etcd.head_and_revision()
        began_s, ranges, self._checksum = now_s(), all_records(), RunningChecksum({})
        if self._follower is not None:
            self._follower.reset()
        writes: asyncio.Queue[Written | Exception] = asyncio.Queue()
        watching = asyncio.create_task(self._watch(revision, writes))
        try:
            while not ranges.is_done:
                await self._take(await self.etcd.next_page(ranges, revision))
                for _ in range(writes.qsize()):
                    written = await _next(writes)
                    await self._take({key: value for key, value in written.changes.items() if is_read(ranges, key)})
                    head, revision = written.head or head, written.revision
            log.info("standing by", extra={"read_s": round(now_s() - began_s, 3)})
            while True:
                await self._arrive_at(head or Position())
                written = await _next(writes)
                await self._take(written.changes)
                head = written.head or head
        finally:
            watching.cancel()

    async def _watch(self, revision: int, writes: asyncio.Queue[Written | Exception]) -> None:
        try:
            async for written in self.etcd.writes_after(revision):
                writes.put_nowait(written)
        except Exception as error:
            writes.put_nowait(error)

    async def _take(self, changes: Changes) -> None:
        self._checksum.apply(changes)
        if self._follower is not None and changes:
            await self._follower.absorb(changes)

    async def _arrive_at(self, head: Position) -> None:
        if not head.staged and not head.matches(self._checksum):
            self._head = None
            with contextlib.suppress(EtcdError):
                await self.etcd.contents(only=())  # which stops the member if its disk is at fault
            log.warning("the records that were followed do not match their checksum")
            raise EtcdError("they do not match their checksum")
        self._head = head
        self._moved.notify()


async def _next(writes: asyncio.Queue[Written | Exception]) -> Written:
    if isinstance(written := await writes.get(), Exception):
        raise written
    return written
