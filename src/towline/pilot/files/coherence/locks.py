"""File locks across nodes. They are the kernel's own on each node, so they end as they always do.

Only one node at a time may take new locks on a file: the one whose probe the hub passed on last. A probe also asks
the other nodes whether they hold a conflicting lock. If they hold none at all, processes here lock without asking.

HDF5 takes a shared `flock` lock whenever it opens a file to read. For those, one question gives all nodes
the right, until the next probe for another kind of lock. A node that is refused this right sends a probe instead.
"""

import asyncio
import fcntl
import itertools
import os
import struct
from collections import defaultdict
from dataclasses import dataclass, field

from towline.host.layouts.files import OUTSIDE, SHARABLE, UNLOCKED
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.coherence.hub import EVERYONE, Probe, Probed, Share, Shared
from towline.pilot.files.coherence.token_holder import FIRST_USE_S
from towline.pilot.files.outside.outside_locks import OutsideLocks
from towline.pilot.files.replica.file_table import Entry
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import END

_FLOCK = struct.Struct("hhqqi4x")


@dataclass
class _File:
    asking: asyncio.Lock = field(default_factory=asyncio.Lock)  # one probe at a time
    free: set[tuple[bool, bool]] = field(default_factory=set)  # kinds of lock that conflict nowhere, during this turn
    last_probe: int | None = None  # of this node's, in the hub's order so far
    is_shared: bool = False  # all nodes have the right to shared `flock` locks
    verdicts: int = 0  # on that right, so far
    was_in_conflict: bool = False  # at this node's last probe, so asking for that right is likely to be in vain


class Locks:
    def __init__(self, replica: Replica, exchange: Exchange, outside: OutsideLocks, tasks: Tasks) -> None:
        self._replica, self._exchange, self._outside, self._tasks = replica, exchange, outside, tasks
        self._files: dict[int, _File] = defaultdict(_File)
        self._numbers = itertools.count()
        self._answers: dict[int, list[Probed]] = {}  # to this node's probes, until their lock has been taken
        self._changed = Wakeup()

    def forget(self, file_id: int) -> None:
        self._files.pop(file_id, None)

    async def may_lock(self, file_id: int, start: int, end: int, *, exclusive: bool, whole_file: bool) -> int | None:
        """The turn during which no other node has a conflicting lock, or None if one has it now."""
        return await self._take_turn(self._replica.entry(file_id), file_id, start, end, exclusive, whole_file)

    async def may_lock_outside(self, file_id: int, slot: int, *, exclusive: bool) -> int | None:
        entry = self._outside.note_wanted(file_id, slot, exclusive=exclusive)
        if not entry.lock_turn:
            self._files[file_id].free.clear()
        return await self._take_turn(entry, file_id, 0, END, exclusive, True)

    async def _take_turn(
        self, entry: Entry, file_id: int, start: int, end: int, exclusive: bool, whole_file: bool
    ) -> int | None:
        file = self._files[file_id]
        is_inside, only_shares = not entry.flags & OUTSIDE, whole_file and not exclusive
        async with file.asking:
            if (exclusive, whole_file) in file.free or entry.flags & UNLOCKED:
                return int(entry.lock_turn)
            if only_shares and await self._may_share(file_id, file):
                entry.flags |= SHARABLE * is_inside
                return self._turn_of(entry)
            self._replica.drain()
            answers = self._answers[number := next(self._numbers)] = []
            is_new, node = file_id in self._replica.lately_made, self._exchange.node
            self._exchange.send(Probe(node, number, file_id, start, end, exclusive, whole_file, is_new))
            await self._changed.until(lambda: sum(answer.nodes for answer in answers) == self._exchange.nodes - 1)
            file.was_in_conflict = any(answer.conflict for answer in answers)
            if file.was_in_conflict:
                self._finish(number)
                return None
            self._tasks.start(self._finish_when_used(number, entry, entry.lock_uses))
            if not any(answer.conflict_anywhere for answer in answers):
                file.free.add((exclusive, whole_file))
            if not only_shares and not any(answer.has_locks for answer in answers):
                entry.flags |= UNLOCKED
            return self._turn_of(entry)

    def _turn_of(self, entry: Entry) -> int:
        entry.lock_turn = entry.lock_turn or self._replica.file_table.stamp()
        return int(entry.lock_turn)

    async def _may_share(self, file_id: int, file: _File) -> bool:
        """A refusal may rest on a lock that had ended before this call, so it proves no conflict."""
        if not (file.is_shared or file.was_in_conflict):
            verdicts = file.verdicts
            self._exchange.send(Share(file_id))
            await self._changed.until(lambda: file.verdicts > verdicts)
        return file.is_shared

    async def _finish_when_used(self, number: int, entry: Entry, uses: int) -> None:
        clock = asyncio.get_running_loop().time
        give_up_s = clock() + FIRST_USE_S
        while entry.inode and entry.lock_uses == uses and clock() < give_up_s:
            await asyncio.sleep(0.001)
        self._finish(number)

    def _finish(self, number: int) -> None:
        del self._answers[number]
        self._changed.notify()

    def on_probed(self, answer: Probed) -> None:
        self._answers[answer.number].append(answer)
        self._changed.notify()

    def on_probe(self, probe: Probe) -> None:
        file = self._files[probe.id]
        if file.is_shared and not probe.only_shares:
            file.is_shared = False
            if self._replica.is_laid(probe.id):
                self._replica.entry(probe.id).flags &= ~SHARABLE
        if probe.origin == self._exchange.node:
            file.last_probe = probe.number
        else:
            self._tasks.start(self._answer(probe, file, file.last_probe))

    def on_share(self, share: Share) -> None:
        file = self._files[share.id]
        self._tasks.start(self._answer_share(share.id, file, file.last_probe))

    def on_shared(self, verdict: Shared) -> None:
        file = self._files[verdict.id]
        file.is_shared |= verdict.is_granted
        file.verdicts += 1
        self._changed.notify()

    async def _answer(self, probe: Probe, file: _File, earlier_probe: int | None) -> None:
        self._exchange.send(await self._yield_to(probe, file, earlier_probe))

    async def _answer_share(self, file_id: int, file: _File, earlier_probe: int | None) -> None:
        probe = Probe(EVERYONE, 0, file_id, 0, END, exclusive=False, whole_file=True)
        self._exchange.send(Shared(file_id, not (await self._yield_to(probe, file, earlier_probe)).conflict))

    async def _yield_to(self, probe: Probe, file: _File, earlier_probe: int | None) -> Probed:
        """Ends this node's turn, and says what it holds."""
        await self._changed.until(lambda: earlier_probe not in self._answers)
        conflict = anywhere = has_locks = False
        if self._replica.is_laid(probe.id):
            with self._replica.pinned(probe.id):
                entry, fd = self._replica.entry(probe.id), await self._replica.open(probe.id, os.O_RDONLY)
                try:
                    async with entry.lock:  # so that no process meets a trial lock
                        entry.flags, entry.lock_turn = entry.flags & ~UNLOCKED, 0
                        file.free.clear()
                        conflict, anywhere, has_locks = _conflicts(fd, probe)
                finally:
                    os.close(fd)
        elif probe.whole_file and probe.id not in self._replica.slots:  # it lies outside, or is gone
            if outside := self._outside.entry(probe.id):
                async with outside.lock:
                    outside.lock_turn = 0
                    file.free.clear()
            conflict = anywhere = await self._outside.conflicts(probe.id, exclusive=probe.exclusive)
            has_locks = True
        self._exchange.flush()  # what was written under a lock that has ended
        return Probed(probe.origin, probe.number, conflict, anywhere, has_locks)


def _conflicts(fd: int, probe: Probe) -> tuple[bool, bool, bool]:
    """As in `Probed`."""
    has_locks = _has_flock(fd, exclusive=True) or _has_range(fd, 0, END, exclusive=True)
    if probe.whole_file:
        conflict = _has_flock(fd, exclusive=probe.exclusive)
        return conflict, conflict, has_locks
    conflict = _has_range(fd, probe.start, probe.end, exclusive=probe.exclusive)
    return conflict, _has_range(fd, 0, END, exclusive=probe.exclusive), has_locks


def _has_flock(fd: int, *, exclusive: bool) -> bool:
    try:
        fcntl.flock(fd, (fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    fcntl.flock(fd, fcntl.LOCK_UN)
    return False


def _has_range(fd: int, start: int, end: int, *, exclusive: bool) -> bool:
    asked = _FLOCK.pack(
        fcntl.F_WRLCK if exclusive else fcntl.F_RDLCK, os.SEEK_SET, start, 0 if end == END else end - start, 0
    )
    return bool(_FLOCK.unpack(fcntl.fcntl(fd, fcntl.F_OFD_GETLK, asked))[0] != fcntl.F_UNLCK)
