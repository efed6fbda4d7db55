"""Answers the job's processes when the file table does not let them go on.

The request's layout mirrors `struct request` in native/files/call.h.
An answer is 0 for "ask again", minus an errno, or the stamp for which it holds. A process cannot be parked while it
waits, so it is answered soon in any case, while the work goes on for its next request to join.
"""

import asyncio
import contextlib
import enum
import errno
import logging
import os
import re
import socket
import struct
from dataclasses import dataclass
from pathlib import Path

import msgspec

from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.files.audit import check_file
from towline.pilot.files.claims import Claims
from towline.pilot.files.content import Content
from towline.pilot.files.cut import Cuts
from towline.pilot.files.deadlocks import Deadlocks
from towline.pilot.files.errors import Unseen, readable
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.file_table import MAPPED, MAX_FILES, OUTSIDE, WRITABLE, Token
from towline.pilot.files.guard import Guard
from towline.pilot.files.locks import Locks
from towline.pilot.files.markers import Markers
from towline.pilot.files.outside import Outside
from towline.pilot.files.outside_inputs import OutsideInputs
from towline.pilot.files.raw_paths import RawPaths
from towline.pilot.files.replica import Replica
from towline.pilot.files.token_holder import TokenHolder
from towline.pilot.files.tracer import Tracer
from towline.pilot.files.unobserved import interpreter_of, is_code, reads_by_itself
from towline.pilot.files.unwatched import Unwatched
from towline.pilot.image.node_objects import is_shared_memory

log = logging.getLogger(__name__)

_REQUEST = struct.Struct("qQqqqq")
_ANSWER = struct.Struct("q")
_MAX_REQUEST_BYTES = 16 << 10
_LONGEST_WAIT_S, _WARN_AFTER_S = 0.02, 30.0
_MOST_TO_REMEMBER = MAX_FILES // 2
_MOST_INTERPRETERS = 6  # scripts that name scripts, as far as Linux follows them, and then a loader
_OWN_DESCRIPTORS = re.compile(rb"^/(dev|proc/self|proc/thread-self)/fd/")
_ASK_AGAIN = 0
_LOCK_EXCLUSIVE, _LOCK_WHOLE_FILE = 1, 2
_NO_FILE = 2  # RANK_GIVEN_NO_FILE
_OUTSIDE_NAME, _OUTSIDE_PERHAPS = 1, 2

Kind = enum.IntEnum(
    "Kind",
    "RING DRAIN TOKEN RECALL FETCH PRESERVE LOCK CLOSED EXECUTE WRITE_OUTSIDE UNSEEN UNSUPPORTED"
    " MAP KILLED READ_OUTSIDE STUCK UNWATCHED",
    start=0,
)
_UNSUPPORTED = (
    (
        errno.ENODEV,
        "the program mapped {} for writing with MAP_SHARED, which Towline cannot follow. Use read and write.",
    ),
    (errno.EPERM, "the program made a named pipe or a device in {}, which can neither move nor span nodes."),
    (errno.ENOENT, "the program linked a nameless (O_TMPFILE) file into {}. Use a temporary name, and rename it."),
    (errno.ENOSPC, f"the program made a file in {{}}, but a job may have only {MAX_FILES:,}. Remove or pack some."),
)


@dataclass
class Requests:
    context: NodeContext
    replica: Replica
    exchange: Exchange
    token: TokenHolder
    locks: Locks
    claims: Claims
    content: Content
    cuts: Cuts
    markers: Markers
    outside: Outside
    inputs: OutsideInputs
    deadlocks: Deadlocks
    raw_paths: RawPaths
    tracer: Tracer
    tasks: Tasks

    def __post_init__(self) -> None:
        self._guard = Guard(self.replica, self.outside, self.raw_paths, self._bring, self.tasks)
        self._unwatched = Unwatched(self.replica, self.claims, self.content, self.tasks)
        self._header = self.replica.file_table.header
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._under_way: dict[bytes, asyncio.Task[int]] = {}  # at most one for each thread of the job
        self._waiting: dict[bytes, tuple[bytes, asyncio.TimerHandle]] = {}

    def listen(self, path: Path) -> None:
        directory = os.open(path.parent, os.O_PATH)  # the path may be too long for a socket's address
        try:
            self._socket.bind(f"/proc/self/fd/{directory}/{path.name}")
        finally:
            os.close(directory)
        asyncio.get_running_loop().add_reader(self._socket.fileno(), self._receive)

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._socket.fileno())
            self._socket.close()
        self._guard.close()

    def _receive(self) -> None:
        try:
            request, listeners, _, sender = socket.recv_fds(self._socket, _MAX_REQUEST_BYTES, 1)
        except BlockingIOError:
            return
        for listener in listeners:
            os.set_inheritable(listener, False)
            self._guard.watch(listener)
        if not sender or len(request) < _REQUEST.size:
            return self.exchange.ring()
        if request not in self._under_way:
            self._under_way[request] = task = self.tasks.start(self._decide(request))
            slow = asyncio.get_running_loop().call_later(_WARN_AFTER_S, self._warn, request)
            task.add_done_callback(lambda _: self._finish(request, slow))
        self._answer(request, _ASK_AGAIN)  # a signal handler may ask just what its thread is waiting for
        timer = asyncio.get_running_loop().call_later(_LONGEST_WAIT_S, self._answer, request, _ASK_AGAIN)
        self._waiting[request] = sender, timer

    def _warn(self, request: bytes) -> None:
        kind, file_id, *_ = _REQUEST.unpack_from(request)
        about = readable(self.replica.model.path(file_id)) if file_id in self.replica.model.inodes else "no one file"
        facts = msgspec.structs.asdict(self.context.launch.incarnation)
        log.warning("a process has waited %.0f s for %s, about %s", _WARN_AFTER_S, Kind(kind).name, about, extra=facts)

    def _finish(self, request: bytes, slow: asyncio.TimerHandle) -> None:
        slow.cancel()
        task = self._under_way.pop(request)
        self._answer(request, -errno.EIO if task.cancelled() or task.exception() else task.result())

    def _answer(self, request: bytes, answer: int) -> None:
        if waiting := self._waiting.pop(request, None):
            waiting[1].cancel()
            with contextlib.suppress(OSError):  # it has died
                self._socket.sendto(_ANSWER.pack(answer), waiting[0])

    async def _decide(self, request: bytes) -> int:
        kind, file_id, start, end, detail, thread = _REQUEST.unpack_from(request)
        real_path, _, given_path = request[_REQUEST.size :].partition(b"\0")
        if kind == Kind.DRAIN:
            await self.exchange.wait_for_room()
        self.exchange.flush()
        if file_id and file_id not in self.replica.slots:
            return int(self._header.epoch) if kind == Kind.CLOSED else _ASK_AGAIN
        match Kind(kind):
            case Kind.TOKEN:
                await self.token.acquire(Token(detail))
            case Kind.RECALL:
                await self.claims.recall(file_id)
            case Kind.FETCH:
                return await self._fetch(file_id, start, end)
            case Kind.PRESERVE:
                return await self._preserve(file_id, start, end)
            case Kind.LOCK:
                exclusive, whole_file = bool(detail & _LOCK_EXCLUSIVE), bool(detail & _LOCK_WHOLE_FILE)
                turn = await self.locks.may_lock(file_id, start, end, exclusive=exclusive, whole_file=whole_file)
                return -errno.EAGAIN if turn is None else turn
            case Kind.STUCK:
                hopeless = self.deadlocks.report(
                    thread, detail >> 1, (file_id, start, end, bool(detail & _LOCK_EXCLUSIVE))
                )
                return -errno.EDEADLK if hopeless else int(self._header.epoch)
            case Kind.CLOSED:
                await self.markers.on_closed(file_id, rank=detail)
                return int(self._header.epoch)
            case Kind.EXECUTE:
                await self._prepare_to_execute(real_path, thread, preloaded=bool(detail))
                return int(self._header.epoch)
            case Kind.WRITE_OUTSIDE:
                path = _join(real_path, given_path) if detail == _OUTSIDE_NAME else real_path
                return await self._write_outside(path, detail, start if end else None, is_file=end != _NO_FILE)
            case Kind.READ_OUTSIDE if is_shared_memory(real_path):
                self.outside.check_reader(real_path, start if end else None)
                return int(self._header.epoch)
            case Kind.READ_OUTSIDE:
                return await self._read_outside(real_path, given_path)
            case Kind.MAP:
                await self._keep_current(file_id)
            case Kind.UNWATCHED:
                await self._unwatched.prepare()
                return int(self._header.epoch)
            case Kind.KILLED:
                self.outside.refuse_killed()
                return -errno.ECHILD
            case Kind.UNSEEN if file_id:
                await check_file(self.replica, file_id)
                await self.exchange.settle()  # what it has mended is in no count that messages wait for
            case Kind.UNSEEN:
                raise Unseen(given_path, "created")
            case Kind.UNSUPPORTED:
                code, text = _UNSUPPORTED[detail]
                self.context.fail(text.format(readable(self.replica.model.path(file_id))))
                return -code
        return _ASK_AGAIN

    async def _fetch(self, file_id: int, start: int, end: int) -> int:
        with self.replica.pinned(file_id):
            await self.content.bring(file_id, start, end)
            entry = self.replica.entry(file_id)
            if missing := self.replica.missing.get(file_id):
                entry.show_present(*missing.gap_at(start))
            return int(entry.version)

    async def _preserve(self, file_id: int, start: int, end: int) -> int:
        cut: int = self._header.cut
        with self.replica.pinned(file_id):
            await self.cuts.preserve(file_id, start, end)
            entry = self.replica.entry(file_id)
            async with entry.lock:
                entry.safe_cut = self._header.cut
                entry.safe_from, entry.safe_to = self.cuts.safe_range(file_id, start)
        return cut

    async def bring_whole(self, path: bytes, *, keep_current: bool = False) -> None:
        """For a reader that does not ask. Does nothing for a file that is not the job's."""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            if (file_id := self.replica.id_of(os.stat(path))) is not None:
                await self._bring(file_id, keep_current)

    async def _bring(self, file_id: int, keep_current: bool) -> None:
        if keep_current:
            await self._keep_current(file_id)
        await self.claims.recall(file_id)
        await self.content.bring(file_id)

    async def _keep_current(self, file_id: int) -> None:
        """For a file that is mapped, and so is read without any call."""
        if self._header.alone or self.replica.entry(file_id).flags & MAPPED:
            return
        with self.replica.pinned(file_id):
            await self.claims.forbid(file_id)
            self.replica.entry(file_id).flags |= MAPPED

    async def _prepare_to_execute(self, path: bytes, thread: int, *, preloaded: bool) -> None:
        await self.bring_whole(path)
        for _ in range(_MOST_INTERPRETERS):
            preloaded = preloaded and not reads_by_itself(path)
            if not preloaded or (interpreter := interpreter_of(path)) is None:
                break
            is_script = not is_code(path)
            with contextlib.suppress(OSError):  # the process has gone, or the call is about to fail by itself
                path = _as_found_by(thread, interpreter)
                await self.bring_whole(path)
            if not is_script:
                break
        if not preloaded and (self.replica.missing or self.claims.any_foreign):
            for file_id in list(self.replica.model.inodes):
                await self.claims.recall(file_id)
            await self.content.bring_all(self.replica.missing)
        if not preloaded and self.replica.mounts.paths:
            await self.tracer.follow(thread)

    async def _write_outside(self, path: bytes, detail: int, rank: int | None, *, is_file: bool) -> int:
        is_name = detail == _OUTSIDE_NAME
        file_table, root = self.replica.file_table, bytes(self.replica.root) + b"/"
        if path.startswith(root) and not is_name:
            async with file_table.names:  # it may have been in the making
                status = os.stat(path) if os.path.exists(path) else None
                if status and self.replica.id_of(status) is None:
                    raise Unseen(path.removeprefix(root), "created")
            return _ASK_AGAIN
        if error := self.outside.judge(path, certain=detail != _OUTSIDE_PERHAPS, rank=rank, is_file=is_file):
            return -error
        if not is_name and not self.outside.is_one_ranks(path):
            await self._remember_outside(path, WRITABLE)
        return int(self._header.epoch)

    async def _read_outside(self, real_path: bytes, given_path: bytes) -> int:
        if not self.outside.is_inside(real_path):
            if not self.outside.is_named(real_path):
                with contextlib.suppress(OSError):  # removed meanwhile
                    await self.inputs.on_opened(real_path, given_path)
            await self._remember_outside(real_path, 0)
        return int(self._header.epoch)

    async def _remember_outside(self, path: bytes, flags: int) -> None:
        """So that the next use need not ask."""
        file_table = self.replica.file_table
        async with file_table.names:
            with contextlib.suppress(OSError):
                if entry := file_table.find((status := os.stat(path)).st_dev, status.st_ino):
                    entry.flags |= flags
                elif self._header.files < _MOST_TO_REMEMBER:
                    file_table.add(status, 0, OUTSIDE | flags)


def _join(real_parent: bytes, given_path: bytes) -> bytes:
    return os.path.join(real_parent, os.path.basename(given_path.rstrip(b"/")))


def _as_found_by(thread: int, path: bytes) -> bytes:
    """A path by which this process reaches what the kernel finds for another."""
    return os.path.join(b"/proc/%d/cwd" % thread, _OWN_DESCRIPTORS.sub(b"/proc/%d/fd/" % thread, path))
