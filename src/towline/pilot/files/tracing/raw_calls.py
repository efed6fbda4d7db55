"""Admits a program or a library to this node only if the system calls that it makes by itself can be followed here."""

import asyncio
import contextlib
import errno
import functools
import os
import subprocess
from collections.abc import Iterable
from typing import NoReturn

from towline.host.elf import read_linkage
from towline.host.raw_calls import REMEDY, raw_calls, untranslated_call
from towline.pilot.contracts import NodeContext
from towline.pilot.files.errors import readable
from towline.pilot.files.tracing import filters, tracer
from towline.pilot.files.tracing.glibc_calls import GlibcCalls, part_at
from towline.pilot.files.tracing.traced_owner import TracedOwner
from towline.pilot.files.tracing.unobserved import reads_by_itself
from towline.pilot.process import procfs
from towline.protocol.levels import Since

_USE_FILES = {*filters.PATH_CALLS, filters.Call.MMAP}
_SET_MASK = 14  # rt_sigprocmask. It may block the signal that a provider's calls need: see native/image/half.c
_WATCHED = {*_USE_FILES, *filters.ASKS_FOR_ACCOUNT, _SET_MASK}
_LISTS_LIBRARIES = "ldconfig"  # glibc's own static tool, which Python runs to find a library. It needs no id or signal


class RawCalls:
    def __init__(self, context: NodeContext, glibc_calls: GlibcCalls) -> None:
        self._context, self._glibc_calls, launch = context, glibc_calls, context.launch
        self._is_checked = launch.level >= Since.CHECKED_RAW_CALLS and not launch.spec.allows_raw_calls
        self.watches_account = self._lacks_listener = False
        self._admitted: dict[filters.CallSite, bytes] = {}
        self._files: set[tuple[int, int, int]] = set()  # those that have been admitted, by device, inode and change
        if launch.spec.allows_raw_calls:  # its code is not read
            context.page.note_unseen_masks()

    @property
    def admitted(self) -> list[tuple[int, int, bytes]]:
        """The number, the offset in its page and the binary of each call on files, accounts or masks in that code."""
        return [(*site, shown) for site, shown in self._admitted.items()]

    async def admit(self, real: str, shown: str) -> None:
        """If the binary cannot run here, this ends the job or the incarnation, and raises PermissionError."""
        try:
            status = os.stat(real)
        except OSError:  # the loader will say so
            return
        if self._is_checked and (file := (status.st_dev, status.st_ino, status.st_ctime_ns)) not in self._files:
            await self._examine(real, shown)
            self._files.add(file)

    async def _examine(self, real: str, shown: str) -> None:
        if reason := await asyncio.to_thread(untranslated_call, real, shown):
            self._context.fail(reason)
            raise PermissionError(errno.EACCES, reason)
        is_traced = os.path.basename(shown) != _LISTS_LIBRARIES and _is_static_or_go(real)
        if is_traced and not await asyncio.to_thread(_can_trace):
            self._leave_site(f"{shown} is a static or Go program, which needs ptrace, and the node forbids that")
        watched = ((call.number, call.page_offset) for call in raw_calls(real) if call.number in _WATCHED)
        self.readmit((number or 0, offset, os.fsencode(shown)) for number, offset in watched)

    def readmit(self, calls: Iterable[tuple[int, int, bytes]]) -> None:
        """Takes what `admitted` gave, at a checkpoint that is about to be restored."""
        for number, offset, shown in calls:
            if number == _SET_MASK:
                self._context.page.note_unseen_masks()
                self._admitted[number, offset] = shown
                continue
            what = f"{readable(shown)} uses a file by a system call of its own, which cannot be followed"
            if number in _USE_FILES and not filters.can_notify():
                self._leave_site(f"{what} on a kernel before Linux 5.8")
            if (number, offset) in self._glibc_calls.of_loaders():
                self._leave_site(f"{what}, since it lies at the same offset in its page as one of the loader's")
            self._admitted[number, offset] = shown
        self._require_watch_on_account()

    def note_other_account(self) -> None:
        """Before a rank that began under another account is restored. Only the C library gives it the ids it knew."""
        self.watches_account = self._is_checked
        self._require_watch_on_account()

    def note_no_listener(self) -> None:
        """Before a process runs whose filter cannot hand calls to the proxy, as in some containers."""
        self._lacks_listener = True
        self._require_watch_on_account()

    def _require_watch_on_account(self) -> None:
        if self.watches_account and (self._lacks_listener or not filters.can_notify()):
            for number, _, shown in self.admitted:
                if name := filters.ASKS_FOR_ACCOUNT.get(number):
                    self._leave_site(f"{_account_differs(readable(shown), name)}, and the node cannot watch that")

    async def judge_account_call(self, thread: int, address: int, name: str) -> None:
        """The kernel holds the call. It goes on only if it cannot show the program another id than the rank's first."""
        if TracedOwner.of(thread) and not (
            part_at(thread, address) or int(procfs.table(thread, "status")[b"TracerPid"])
        ):
            self._avoid_site(_account_differs(procfs.name(thread), name))
            await asyncio.Future[None]()  # the process waits until it is killed

    def _leave_site(self, reason: str) -> NoReturn:
        self._avoid_site(reason)
        raise PermissionError(errno.EACCES, reason)

    def _avoid_site(self, reason: str) -> None:
        avoid_site = self._context.avoid_site or self._context.break_off
        avoid_site(f"{reason}. Use the C library's functions in a dynamically linked program, or {REMEDY}")


def _account_differs(program: str, call: str) -> str:
    return f"{program} calls {call} without the C library, while the job began under another account than this site's"


def _is_static_or_go(path: str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return not read_linkage(path).is_library and reads_by_itself(os.fsencode(path))
    return False


@functools.cache
def _can_trace() -> bool:
    with subprocess.Popen(["/bin/sh"], stdin=subprocess.PIPE) as child:
        try:
            return tracer.seize(child.pid)
        finally:
            child.kill()
