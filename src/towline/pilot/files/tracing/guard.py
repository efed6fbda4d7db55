"""Judges the calls that do not come through the shim: those of static and Go programs, and raw system calls.

The kernel holds each such call until it is answered (`filters.py`). This guards against accidents, not attacks.
"""

import asyncio
import contextlib
import errno
import fcntl
import mmap
import os
import select
import stat
import struct
from collections.abc import Awaitable, Callable, Iterator, Sequence
from ctypes import c_int

from towline.host.tasks import Tasks
from towline.pilot.files.errors import Unmapped, Unseen
from towline.pilot.files.outside.outside import Outside
from towline.pilot.files.replica.mounts import Mounts
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.tracing.filters import (
    ASKS_FOR_ACCOUNT,
    CHANGES_DIRECTORY,
    ID_ARGUMENTS,
    NEED_NAMES,
    PATH_CALLS,
    READS,
    WRITES,
    Call,
    PathArguments,
    only_looks,
)
from towline.pilot.files.tracing.glibc_messages import GlibcMessages
from towline.pilot.files.tracing.raw_calls import RawCalls
from towline.pilot.files.tracing.raw_paths import RawPaths, path_given, resolve
from towline.pilot.files.tracing.tracer import Tracer
from towline.pilot.process.node_objects import is_shared_memory, name_in_memory

_NOTICE, _RESPONSE = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_RECEIVE, _RESPOND, _GO_ON = 0xC0502100, 0xC0182101, 1

_OPENS: dict[Call, PathArguments] = {
    Call.OPEN: (None, 0),
    Call.CREAT: (None, 0),
    Call.TRUNCATE: (None, 0),
    Call.OPENAT: (0, 1),
}
_REMOVES: dict[Call, PathArguments] = {
    **dict.fromkeys((Call.UNLINK, Call.RMDIR, Call.RENAME), (None, 0)),
    **dict.fromkeys((Call.UNLINKAT, Call.RENAMEAT, Call.RENAMEAT2), (0, 1)),
}
_REPLACES: dict[Call, PathArguments] = {Call.RENAME: (None, 1), Call.RENAMEAT: (2, 3), Call.RENAMEAT2: (2, 3)}
_MAKES: dict[Call, PathArguments] = {
    **dict.fromkeys((Call.MKDIR, Call.MKNOD), (None, 0)),
    **dict.fromkeys((Call.MKDIRAT, Call.MKNODAT), (0, 1)),
    **dict.fromkeys((Call.LINK, Call.SYMLINK), (None, 1)),
    Call.LINKAT: (2, 3),
    Call.SYMLINKAT: (1, 2),
}
_MAKES_NO_FILE = _MAKES.keys() - {Call.LINK, Call.LINKAT}


class Guard:
    def __init__(
        self,
        replica: Replica,
        outside: Outside,
        paths: RawPaths,
        calls: RawCalls,
        tracer: Tracer,
        messages: GlibcMessages,
        bring: Callable[[int, bool], Awaitable[None]],
        tasks: Tasks,
    ) -> None:
        self._replica, self._outside, self._paths, self._tasks = replica, outside, paths, tasks
        self._calls, self._tracer, self._messages = calls, tracer, messages
        self._bring = bring  # a file by its id, and whether to keep it current
        self._listeners: set[int] = set()  # one for each process that was started or restored, with its children
        # A listener polls as failed if a signal comes at the wrong moment, and uvloop would then never poll it again.
        self._poll = select.epoll()

    def watch(self, listener: int) -> None:
        self._listeners.add(listener)
        self._poll.register(listener, select.EPOLLIN)
        asyncio.get_running_loop().add_reader(self._poll.fileno(), self._receive)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._poll.fileno())
        self._poll.close()
        while self._listeners:
            os.close(self._listeners.pop())

    def _receive(self) -> None:
        for listener, events in self._poll.poll(0):
            if events & select.EPOLLIN:  # or the ioctl would block, whatever the flags
                # A signal reached the caller or the proxy.
                with contextlib.suppress(FileNotFoundError, InterruptedError):
                    received = fcntl.ioctl(listener, _RECEIVE, bytes(_NOTICE.size))
                    notice, thread, _, number, _, address, *arguments = _NOTICE.unpack(received)
                    self._tasks.start(self._answer(listener, notice, thread, address, number, arguments))
            elif events & select.EPOLLHUP:
                self._poll.unregister(listener)
                self._listeners.remove(listener)
                os.close(listener)

    async def _answer(
        self, listener: int, notice: int, thread: int, address: int, number: int, arguments: Sequence[int]
    ) -> None:
        error, is_answered = errno.EIO, False

        def respond(error: int) -> bool:
            nonlocal is_answered
            was_waiting, is_answered = not is_answered and listener in self._listeners, True
            return was_waiting and _respond(listener, _RESPONSE.pack(notice, 0, -error, 0 if error else _GO_ON))

        if number in CHANGES_DIRECTORY:
            self._replica.file_table.header.has_raw_chdir = True
        try:
            if number in ID_ARGUMENTS:
                await self._tracer.aim(thread, address, number, arguments)
                error = 0
                return
            if number in ASKS_FOR_ACCOUNT:
                await self._calls.judge_account_call(thread, address, ASKS_FOR_ACCOUNT[number])
                error = 0
                return
            if number in NEED_NAMES:
                if self._may_be_inside(thread, NEED_NAMES[number], arguments):
                    await self._replica.expect_raw_users()
                error = 0
                return
            if file_id := self._messages.file_written(thread, address, number, arguments):
                await self._messages.follow(thread, file_id, number, arguments, lambda: respond(0))
                error = 0
                return
            changes = number not in CHANGES_DIRECTORY and not only_looks(number, arguments)
            refusal = await self._judge(thread, Call(number), arguments) if changes else 0
            error = refusal or await self._judge_path(thread, address, number, arguments)
        except Unmapped:
            if not await self._tracer.follow_again(thread, address) or respond(errno.EIO):
                raise
        except PermissionError:
            self._outside.refuse_unknown()
        except OSError:  # the process has gone, or the call is about to fail by itself
            error = 0
        finally:
            respond(error)

    def _may_be_inside(self, thread: int, where: PathArguments | None, arguments: Sequence[int]) -> bool:
        """With no `where`, the first argument is a descriptor."""
        try:
            path = path_given(thread, where, arguments) if where else b"/proc/self/fd/%d" % c_int(arguments[0]).value
            return self._outside.is_inside(resolve(thread, path, True) + b"/")
        except PermissionError:  # the process cannot be read
            return True

    async def _judge_path(self, thread: int, address: int, number: int, arguments: Sequence[int]) -> int:
        """Raises Unmapped if the path leads to another file than it would through the C library."""
        try:
            if number in PATH_CALLS and (detour := await self._paths.detour(thread, address, number, arguments)):
                await self._paths.check(detour)
        except OSError as error:
            return error.errno or errno.EIO
        return 0

    async def _judge(self, thread: int, call: Call, arguments: Sequence[int]) -> int:
        """An error for the call, or 0 to let it go on."""
        if call in READS or call in WRITES:
            await self._judge_transfer(thread, call, arguments)
            return 0
        mounts = self._replica.mounts
        if call not in PATH_CALLS:  # any of these may miss a deferred file, or give one of the job's a name elsewhere
            await self._replica.expect_raw_users()
        for where in filter(None, (each.get(call) for each in (_OPENS, _REMOVES, _REPLACES, _MAKES))):
            if name := name_in_memory(resolve(thread, path_given(thread, where, arguments), False)):
                await self._outside.memory.on_named(name, self._paths.rank_of(thread))
        for path, certain in _changed_paths(thread, call, arguments, mounts, self._outside.on_node):
            rank = self._paths.rank_of(thread) if is_shared_memory(path) else None
            if mounts.is_stand_in(path):
                return await self._outside.judge(mounts.shown_path(path), certain=certain) or errno.EROFS
            # What such calls do to names in the job's directory is found by `audit.py`, unless they undo it in time.
            self._replica.has_raw_removals |= call in _REMOVES and self._outside.is_inside(path + b"/")
            if not self._outside.is_inside(path) and (
                error := await self._outside.judge(path, certain=certain, rank=rank, is_file=call not in _MAKES_NO_FILE)
            ):
                return error
        return 0

    async def _judge_transfer(self, thread: int, call: Call, arguments: Sequence[int]) -> None:
        """A descriptor of a file outside can write only if that is allowed."""
        maps = call is Call.MMAP
        try:
            status = os.stat(f"/proc/{thread}/fd/{c_int(arguments[4 if maps else 0]).value}")
        except PermissionError:
            return
        if (file_id := self._replica.id_of(status)) is None:
            return
        self._replica.drain()
        if call in WRITES or (maps and arguments[2] & mmap.PROT_WRITE and arguments[3] & mmap.MAP_SHARED):
            raise Unseen(self._replica.model.path(file_id), "changed")
        self._replica.always_audited.add(file_id)
        self._replica.uses.note_read(file_id)
        if self._replica.is_laid(file_id):
            self._replica.file_table.note_read(
                self._replica.slots[file_id], self._replica.model.inodes[file_id].changed_ns
            )
        await self._bring(file_id, maps)


def _respond(listener: int, response: bytes) -> bool:
    """False if the process waits no more. Python does not repeat an ioctl that a signal has broken off."""
    with contextlib.suppress(FileNotFoundError):
        while True:
            with contextlib.suppress(InterruptedError):
                fcntl.ioctl(listener, _RESPOND, response)
                return True
    return False


def _changed_paths(
    thread: int, call: Call, arguments: Sequence[int], mounts: Mounts, on_node: Callable[[bytes], bytes]
) -> Iterator[tuple[bytes, bool]]:
    """The real paths that a call would change, and whether that is certain: a file that is opened may only be read."""

    def find(where: PathArguments, *, follow: bool = False) -> bytes:
        return resolve(thread, path_given(thread, where, arguments), follow, mounts)

    def may_change_name(path: bytes) -> bool:
        return os.access(on_node(os.path.dirname(path)), os.W_OK)

    if where := _OPENS.get(call):
        path = find(where, follow=True)
        flags = {Call.CREAT: os.O_CREAT | os.O_TRUNC, Call.TRUNCATE: os.O_TRUNC}.get(call) or arguments[where[1] + 1]
        if not os.path.lexists(here := on_node(path)):
            if flags & os.O_CREAT and may_change_name(path):
                yield path, True
        elif stat.S_ISREG(os.lstat(here).st_mode) and os.access(here, os.W_OK) and not flags & os.O_EXCL:
            yield path, bool(flags & (os.O_WRONLY | os.O_TRUNC))
    if where := _REMOVES.get(call):
        if not os.path.lexists(on_node(path := find(where))):
            return
        yield from [(path, True)] if may_change_name(path) else []
    if where := _MAKES.get(call) or _REPLACES.get(call):
        path = find(where)
        if may_change_name(path) and (call in _REPLACES or not os.path.lexists(on_node(path))):
            yield path, True
