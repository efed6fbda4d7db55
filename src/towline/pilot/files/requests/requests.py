"""Takes the requests of the job's processes when the file table does not let them go on, and sends the answers.

A request is a `struct request` of native/files/call.h, the thread's id, and its paths.
An answer is 0 for "ask again", minus an errno, or the stamp for which it holds. A process cannot be parked while it
waits, so it is answered soon in any case, while the work goes on for its next request to join.
"""

import asyncio
import errno
import logging
import os
import socket
import struct
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

import msgspec

from towline.host.layouts import files as native
from towline.host.layouts import packer
from towline.host.layouts.files import Kind as Kind
from towline.host.tasks import Tasks
from towline.net.sockets import answer_datagram
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.outside.outside import program_names
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.tracing.guard import Guard
from towline.pilot.run_directory import RunPath
from towline.protocol.levels import Since

log = logging.getLogger(__name__)

_REQUEST = struct.Struct(packer(native.Request, "kind id from to detail").format + "q")
_ANSWER = struct.Struct("q")
_MAX_REQUEST_BYTES = 16 << 10
_LONGEST_WAIT_S, _WARN_AFTER_S = 0.02, 30.0
ASK_AGAIN = 0

_UNSUPPORTED = (
    (
        errno.ENODEV,
        "the program mapped {} for writing with MAP_SHARED, which Towline cannot follow. Use read and write.",
    ),
    (errno.EPERM, "the program made a named pipe or a device in {}, which can neither move nor span nodes."),
    (errno.ENOENT, "the program linked a nameless (O_TMPFILE) file into {}. Use a temporary name, and rename it."),
    (errno.ENOSPC, "the program made a file in {}, but a job may have only {:,}. Remove or pack some."),
)
_FALL_BACK_ON_PIPES = {b"make", b"gmake"}  # from 4.4 it tries a named pipe for -j, and then takes an ordinary one
_TRIAL_FILE_BYTES = 1  # a library, such as astropy, maps so small a file only to learn whether that works here
_NO_SHARED_MAPPINGS = (
    "the program tried to map a file of one byte for writing with MAP_SHARED, and was told that this is not supported."
)


class Request(NamedTuple):
    kind: Kind
    file_id: int
    start: int
    end: int
    detail: int
    thread: int
    real_path: bytes  # of as much of the given path as exists
    given_path: bytes

    @classmethod
    def decode(cls, data: bytes) -> "Request":
        kind, file_id, start, end, detail, thread = _REQUEST.unpack_from(data)
        real_path, _, given_path = data[_REQUEST.size :].partition(b"\0")
        return cls(Kind(kind), file_id, start, end, detail, thread, real_path, given_path)


Handlers = Mapping[Kind, Callable[[Request], Awaitable[int | None]]]  # None stands for ASK_AGAIN


class Requests:
    def __init__(
        self, context: NodeContext, replica: Replica, exchange: Exchange, guard: Guard, handlers: Handlers, tasks: Tasks
    ) -> None:
        self._context, self._replica, self._exchange = context, replica, exchange
        self._guard, self._tasks = guard, tasks
        self._handlers: Handlers = {**handlers, Kind.UNSUPPORTED: self._refuse}
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._under_way: dict[bytes, asyncio.Task[int]] = {}  # at most one for each thread of the job
        self._waiting: dict[bytes, tuple[bytes, asyncio.TimerHandle]] = {}

    def listen(self, path: RunPath) -> None:
        with path.address() as address:
            self._socket.bind(address)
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
            return self._exchange.ring()
        if request not in self._under_way:
            self._under_way[request] = task = self._tasks.start(self._decide(request))
            slow = asyncio.get_running_loop().call_later(_WARN_AFTER_S, self._warn, request)
            task.add_done_callback(lambda _: self._finish(request, slow))
        self._answer(request, ASK_AGAIN)  # a signal handler may ask just what its thread is waiting for
        timer = asyncio.get_running_loop().call_later(_LONGEST_WAIT_S, self._answer, request, ASK_AGAIN)
        self._waiting[request] = sender, timer

    def _warn(self, request: bytes) -> None:
        kind, file_id, *_ = Request.decode(request)
        about = readable(self._replica.model.path(file_id)) if file_id in self._replica.model.inodes else "no one file"
        facts = msgspec.structs.asdict(self._context.launch.incarnation)
        log.warning("a process has waited %.0f s for %s, about %s", _WARN_AFTER_S, kind.name, about, extra=facts)

    def _finish(self, request: bytes, slow: asyncio.TimerHandle) -> None:
        slow.cancel()
        task = self._under_way.pop(request)
        self._answer(request, -errno.EIO if task.cancelled() or task.exception() else task.result())

    def _answer(self, request: bytes, answer: int) -> None:
        if waiting := self._waiting.pop(request, None):
            waiting[1].cancel()
            answer_datagram(self._socket, _ANSWER.pack(answer), waiting[0])

    async def _decide(self, data: bytes) -> int:
        request = Request.decode(data)
        if request.kind == Kind.DRAIN:
            await self._exchange.wait_for_room()
        if request.kind == Kind.PRESERVE and request.detail:  # a batch for each write would cost a fetch for each
            self._replica.drain()
            self._exchange.ring()
        else:
            self._exchange.flush()
        if request.file_id and request.file_id not in self._replica.slots and request.kind != Kind.LOCK_OUTSIDE:
            return ASK_AGAIN
        handler = self._handlers.get(request.kind)
        return (handler and await handler(request)) or ASK_AGAIN

    async def _refuse(self, request: Request) -> int:
        code, text = _UNSUPPORTED[request.detail]
        path, most_files = self._replica.model.path(request.file_id), self._replica.file_table.header.most_files
        if code == errno.ENODEV and request.end == _TRIAL_FILE_BYTES:
            self._context.note(_NO_SHARED_MAPPINGS)
        elif code == errno.EPERM and self._context.launch.level >= Since.NAMED_PIPES:
            self._context.fail(f"the program made a device in {readable(path)}, which can neither move nor span nodes.")
        elif code != errno.EPERM or _FALL_BACK_ON_PIPES.isdisjoint(program_names(request.thread)):
            self._context.fail(text.format(readable(path), most_files))
        return -code
