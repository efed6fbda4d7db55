"""Lets a node write to a file again and again, as to a log, without a message waiting for each write.

The node claims the file, once. Any use of it on another node then first recalls the claim, which brings the writes
with it. A file that has been recalled is not claimed again: each write to it is made known at once.
"""

import asyncio
from collections import Counter, defaultdict

from towline.host.layouts.files import FOREIGN, HELD_ELSEWHERE, KEEPS_UNFETCHED, MAPPED_ELSEWHERE, QUIET, SOLE
from towline.host.tasks import Wakeup
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.changes import Claimed, Recalled, Released
from towline.pilot.files.replica.model import is_library
from towline.pilot.files.replica.replica import Replica

_ALL = 0  # in place of a file's id


class Claims:
    def __init__(self, replica: Replica, exchange: Exchange) -> None:
        self._replica, self._exchange = replica, exchange
        self._written_before: set[int] = set()
        self._contended: set[int] = set()
        self._own: set[int] = set()
        self._foreign: dict[int, set[int]] = defaultdict(set)  # by node
        self._claimants = Counter[int]()  # by file: how many of those sets have it
        self._releasing = asyncio.Lock()
        self._released = Wakeup()
        if exchange.nodes > 1:
            replica.on_written, replica.deferred.is_foreign = self._on_written, self._is_foreign

    def _on_written(self, file_id: int, appended: bool) -> None:
        """Called in the drain that found the write, so the claim goes with the write and messages wait for both."""
        if file_id in self._contended or _ALL in self._contended or self._releasing.locked():
            return
        if file_id not in self._own:
            if file_id not in self._written_before or is_library(self._replica.model.path(file_id)):
                return self._written_before.add(file_id)
            self._own.add(file_id)
            self._replica.outbox.append(Claimed(file_id))
        # An append was made under the token, and whoever gets that next learns of the claim first.
        self._replica.entry(file_id).flags |= QUIET | (SOLE if appended else 0)

    async def on_change(self, change: Claimed | Recalled | Released, origin: int) -> None:
        if isinstance(change, Recalled):
            if change.is_mapped and change.id in self._replica.slots:
                self._replica.deferred.lay_out([change.id])
                self._replica.mapped_elsewhere.add(change.id)
                self._replica.entry(change.id).flags |= MAPPED_ELSEWHERE | KEEPS_UNFETCHED
            await self._give_up(change.id)
        elif isinstance(change, Released):
            for file_id in self._foreign.pop(origin, ()):
                self._claimants[file_id] -= 1
                if not self._claimants[file_id]:
                    del self._claimants[file_id]
                    if self._replica.is_laid(file_id) and not self._replica.entry(file_id).flags & HELD_ELSEWHERE:
                        self._replica.entry(file_id).flags &= ~FOREIGN
            self._released.notify()
        elif change.id in self._replica.slots:
            self._claimants[change.id] += change.id not in self._foreign[origin]
            self._foreign[origin].add(change.id)
            if self._replica.is_laid(change.id):
                await self._replica.expect_no_reads(change.id)

    async def recall(self, file_id: int) -> None:
        if self._is_foreign(file_id) and file_id not in self._contended:
            self._exchange.flush(Recalled(file_id))
            await self._give_up(file_id)
        await self._released.until(lambda: not self._is_foreign(file_id))

    async def forbid(self, file_id: int) -> None:
        """For a file that is to be mapped. Once this returns, no node has a claim on it, or will make one."""
        self._exchange.flush(Recalled(file_id, is_mapped=True))
        await self._give_up(file_id)
        await self._exchange.settle()
        await self.recall(file_id)

    async def forbid_all(self) -> None:
        await self.forbid(_ALL)
        await self._released.until(lambda: not self.any_foreign)

    def forget(self, file_id: int) -> None:
        foreign = self._foreign.values() if self._claimants.pop(file_id, 0) else ()
        for files in (self._written_before, self._contended, self._own, *foreign):
            files.discard(file_id)
        self._released.notify()

    @property
    def any_foreign(self) -> bool:
        return bool(self._claimants)

    def _is_foreign(self, file_id: int) -> bool:
        return file_id in self._claimants

    async def _give_up(self, file_id: int) -> None:
        """Ends all of this node's claims, since a program that reads one of its files tends to read the next."""
        self._contended.add(file_id)
        async with self._releasing:
            if file_id not in self._own and not (file_id == _ALL and self._own):
                return
            while self._own:
                entry = self._replica.entry(self._own.pop())
                async with entry.lock:
                    entry.flags &= ~(QUIET | SOLE)
            self._exchange.flush(Released(file_id))
