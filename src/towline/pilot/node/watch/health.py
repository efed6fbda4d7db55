"""A proxy's checks of its own node: its disks, whether it can start a process, and whether it reaches a store.

The disks are checked at intervals. The other two checks cost more, or load the stores, so they run only at the start,
after something has gone wrong here, and for as long as they fail. `coordinator/state/nodes/sick_nodes.py` draws
conclusions.
"""

import asyncio
import errno
import logging
import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from towline.host.tasks import Wakeup, together
from towline.host.threads import ThreadPool
from towline.pilot.files.replica.disk import await_transfers
from towline.protocol.deployment import Timing
from towline.protocol.site import Ailment
from towline.store.client import StoreClient

log = logging.getLogger(__name__)

_LEAST_FREE_BYTES = 1 << 20
_ANSWER_S = 2.0  # whoever has had trouble waits so long for the check


class Checks(Protocol):
    async def run(self, *, is_thorough: bool) -> Ailment | None:
        """Does not return while a disk hangs."""


class MachineChecks:
    """They have a thread of their own, which is started while that still works, and which a hung disk may keep."""

    def __init__(self, directories: Callable[[], list[Path]]) -> None:
        self._directories, self._thread = directories, ThreadPool(1)

    async def run(self, *, is_thorough: bool) -> Ailment | None:
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._check, is_thorough)

    def _check(self, is_thorough: bool) -> Ailment | None:
        await_transfers()
        try:
            for directory in self._directories():
                _try_disk(directory)
        except OSError as error:
            return Ailment("disk", f"it cannot use {error.filename}: {error.strerror}")
        try:
            if is_thorough:
                subprocess.run(["/bin/sh", "-c", ":"], env={})
        except OSError as error:
            return Ailment("fork", f"it cannot start a process: {error.strerror}")
        return None


def _try_disk(directory: Path) -> None:
    """It does not sync, as ranks need not either. A sync would wait for all that they have written."""
    path = directory / "check"
    try:
        try:
            path.write_bytes(os.urandom(4096))
            path.read_bytes()
        finally:
            path.unlink(missing_ok=True)
        usage = os.statvfs(directory)
        if usage.f_blocks and usage.f_bavail * usage.f_frsize < _LEAST_FREE_BYTES:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(directory.parents[1])) from None


class Health:
    def __init__(self, checks: Checks, store: StoreClient, timing: Timing) -> None:
        self._checks, self._store, self._timing = checks, store, timing
        self._of_machine: Ailment | None = None
        self._of_store: Ailment | None = None
        self._refusal: Ailment | None = None
        self._refusal_ends_s = 0.0
        self._doubts, self._checked_doubts = 1, 0
        self._changes = Wakeup()
        self.on_change: Callable[[Ailment | None], None] = lambda _: None

    @property
    def ailment(self) -> Ailment | None:
        return self._of_machine or self._of_store

    def doubt(self) -> None:
        """Has everything checked at once."""
        self._doubts += 1
        self._changes.notify()

    def note_refusal(self, text: str) -> None:
        """For an error that a job's file has got, and the check may not. A restart at once would only meet it again."""
        self._refusal = Ailment("file", text)
        self._refusal_ends_s = asyncio.get_running_loop().time() + self._timing.sick_check_gap_s
        self._note_machine(self._of_machine, self._checked_doubts)
        self.doubt()

    async def examine(self) -> Ailment | None:
        """Returns what is wrong with the machine now. The store's answer is not waited for."""
        self.doubt()
        await self.checked(_ANSWER_S)
        return self._of_machine

    async def checked(self, wait_s: float | None = None) -> None:
        """Waits until the machine has been checked since the last doubt, or has been found hung."""
        doubts = self._doubts
        await self._changes.until(lambda: self._checked_doubts >= doubts, wait_s)

    async def watch(self) -> None:
        await together([self._watch_machine(), self._watch_store()])

    async def _watch_machine(self) -> None:
        timing = self._timing
        while True:
            doubts = self._doubts
            is_thorough = doubts > self._checked_doubts or self._of_machine is not None
            hung = Ailment("hung", f"its disk has not answered for {timing.hung_disk_s:g} s")
            timer = asyncio.get_running_loop().call_later(timing.hung_disk_s, self._note_machine, hung, doubts)
            try:
                self._note_machine(await self._checks.run(is_thorough=is_thorough), doubts)
            finally:
                timer.cancel()
            await self._await_doubt(doubts, timing.sick_check_gap_s if self._of_machine else timing.disk_check_gap_s)

    async def _watch_store(self) -> None:
        while True:
            doubts, before = self._doubts, self.ailment
            site = self._store.nearest_site()
            is_reached = await self._store.any_answers(site)
            self._of_store = None if is_reached else Ailment("store", f"it reaches no store server of {site}", site)
            self._tell(before)
            await self._await_doubt(doubts, None if is_reached else self._timing.sick_check_gap_s)

    async def _await_doubt(self, doubts: int, wait_s: float | None) -> None:
        await self._changes.until(lambda: self._doubts > doubts, wait_s)

    def _note_machine(self, ailment: Ailment | None, doubts: int) -> None:
        if not ailment and asyncio.get_running_loop().time() < self._refusal_ends_s:
            ailment = self._refusal
        before, self._of_machine, self._checked_doubts = self.ailment, ailment, doubts
        self._tell(before)
        self._changes.notify()

    def _tell(self, before: Ailment | None) -> None:
        if (ailment := self.ailment) != before:
            log.warning("this node %s", f"is sick: {ailment.text}" if ailment else "is well again")
            self.on_change(ailment)
