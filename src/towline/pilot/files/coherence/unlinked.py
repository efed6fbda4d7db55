"""Frees the space of an unlinked file, once no node has it open and no cut needs it."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import stat
from collections.abc import Callable

from towline.host.clock import now_s
from towline.host.layouts.files import FIRST_FILES
from towline.host.tasks import batches
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.changes import ShortOfRoom
from towline.pilot.files.replica.disk import is_in_use, is_open_elsewhere
from towline.pilot.files.replica.model import MOST_NAMELESS_INPUT_BYTES, is_changed_input, unlinked_name
from towline.pilot.files.replica.processes import pipes_open_in, processes_in
from towline.pilot.files.replica.replica import Replica
from towline.store.paged.names import UNLINKED

_SWEEP_EVERY_S, _HURRIED_SWEEP_EVERY_S, _HURRY_S = 0.5, 0.02, 2.0
_MOST_IN_A_PAUSE = 64
_FILES_PER_TURN = 64
_BURST_FILES, _MOST_WAITING, _MOST_WAITING_BYTES = 1000, 100_000, 256 << 20


class Unlinked:
    def __init__(self, replica: Replica, exchange: Exchange, on_forgotten: Callable[[int], None]) -> None:
        self._replica, self._exchange, self._on_forgotten = replica, exchange, on_forgotten
        self._dropped_here: set[int] = set()
        self._dropped_by_all: set[int] = set()
        self._restored: set[int] = set()  # not yet opened again by the processes that had them
        self._cutting = False
        self.freed_count = 0
        self._sweeps, self._hurry_until_s, self._hurried = 0, 0.0, asyncio.Event()

    def files(self) -> set[int]:
        return set(self._replica.model.inodes[UNLINKED].children.values())

    def on_dropped(self, file_id: int) -> None:
        """By every node."""
        self._dropped_by_all.add(file_id)

    def _note_unkept(self, file_id: int) -> None:
        model = self._replica.model
        if (inode := model.inodes.get(file_id)) and is_changed_input(inode):
            model.unkept.add(file_id)

    def unwanted(self) -> set[int]:
        return set(self._dropped_by_all)

    async def run(self) -> None:
        self._restored = earlier = self.files()
        while True:
            self._hurried.clear()
            await asyncio.sleep(_HURRIED_SWEEP_EVERY_S)
            if now_s() > self._hurry_until_s:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_SWEEP_EVERY_S):
                        await self._hurried.wait()
            # A file waits for one sweep: a process may have looked its name up just before it went, and still open it.
            now = self.files()
            if now_s() < self._hurry_until_s or not self._may_wait(now, len(now) - len(earlier)):
                await self._drop((earlier & now) - self._restored, lambda: self._cutting)
                await self._forget()
            earlier, self._sweeps = now, self._sweeps + 1

    def hurry(self) -> None:
        self._hurry_until_s = now_s() + _HURRY_S
        self._hurried.set()

    async def free_now(self) -> bool:
        """Waits for the files that neither a process nor a cut needs. Returns whether any has been freed."""
        if not (files := self.files()):
            return False
        self.hurry()
        self._exchange.flush(ShortOfRoom(0))
        sweeps = self._sweeps + 3  # one may be under way, and a file waits for another
        await self._exchange.settle()
        give_up_s, views = now_s() + _HURRY_S, self._replica.model.views
        while now_s() < give_up_s and (
            self._sweeps < sweeps
            or any(not any(view.get(each) for view in views) for each in files & self._dropped_here)
        ):
            await asyncio.sleep(_HURRIED_SWEEP_EVERY_S)
        return bool(files - self.files())

    def _may_wait(self, files: set[int], added: int) -> bool:
        """While the job is removing many small files, freeing them would compete with it for the lock on names."""
        replica = self._replica
        if added < _BURST_FILES or len(files) > _MOST_WAITING or replica.file_table.header.files > FIRST_FILES // 2:
            return False
        return sum(replica.model.inodes[file_id].size for file_id in files) < _MOST_WAITING_BYTES

    async def begin_cut(self) -> None:
        """With the processes parked, the largest files are looked at once more, so that the cut need not store them."""
        self._cutting, self._restored = True, set()
        self._replica.drain()
        inodes = self._replica.model.inodes
        largest = sorted(self.files() - self._dropped_here, key=lambda file_id: -inodes[file_id].size)
        await self._drop(set(largest[:_MOST_IN_A_PAUSE]), lambda: False)

    def end_cut(self) -> None:
        self._cutting = False

    async def _drop(self, files: set[int], interrupted: Callable[[], bool]) -> None:
        files = files - self._dropped_here - self._changed_inputs()
        for count, file_id in enumerate(files - self._open_pipes(files)):
            if count % _FILES_PER_TURN == _FILES_PER_TURN - 1:
                await asyncio.sleep(0)
            if not await self._is_open(file_id) and not interrupted() and file_id not in self._dropped_here:
                self._dropped_here.add(file_id)
                self._note_unkept(file_id)
                self._exchange.report_dropped(file_id) if self._exchange.nodes > 1 else self.on_dropped(file_id)

    def _open_pipes(self, files: set[int]) -> set[int]:
        """No lease can be taken on a named pipe. It looks twice, as a process may hand one to a new child and end."""
        replica = self._replica
        inodes = filter(None, map(replica.model.inodes.get, files if replica.file_table.header.has_pipes else ()))
        if not any(stat.S_ISFIFO(inode.mode) for inode in inodes):
            return set()
        processes = (process for _ in range(2) for process in processes_in(bytes(replica.root)))
        return {replica.id_of(pipe) or 0 for process in processes for pipe, _ in pipes_open_in(process)}

    def _changed_inputs(self) -> set[int]:
        """These go into the output, since the submitter may have a hard link to one. The smallest come first."""
        inodes = [self._replica.model.inodes[file_id] for file_id in self.files()]
        changed = sorted((inode.size, inode.id) for inode in inodes if is_changed_input(inode))
        totals = itertools.accumulate(size for size, _ in changed)
        return {each[1] for each, total in zip(changed, totals, strict=True) if total <= MOST_NAMELESS_INPUT_BYTES}

    async def _is_open(self, file_id: int) -> bool:
        if not self._replica.is_file(file_id):
            return False
        if file_id in self._replica.model.watched:  # the job's owner is reading it
            return True
        if not self._replica.is_laid(file_id):
            return False
        try:
            return is_open_elsewhere(self._replica.unlinked_fd, unlinked_name(file_id))
        except (PermissionError, FileNotFoundError):  # `replica.open` gets past the mode, or raises the real cause
            fd = await self._replica.open(file_id, os.O_RDONLY)
        try:
            return is_in_use(fd, fcntl.F_WRLCK)
        finally:
            os.close(fd)

    async def _forget(self) -> None:
        replica = self._replica
        for file_ids in batches(list(self.unwanted()), _FILES_PER_TURN):
            async with replica.file_table.names:
                if self._cutting:
                    return
                replica.drain()
                for file_id in file_ids:
                    if file_id not in replica.pins and not any(view.get(file_id) for view in replica.model.views):
                        replica.forget_unlinked(file_id)
                        self.freed_count += 1
                        self._dropped_by_all.remove(file_id)
                        self._dropped_here.discard(file_id)
                        self._on_forgotten(file_id)
            await asyncio.sleep(0)
