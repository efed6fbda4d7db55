"""Reads the frames of a process that is about to die of a fault. native/image/crashes.c is the other end.

Only the faulty thread waits meanwhile. Any others run on, and might end the process with status 0. So a process that
has others is let die as soon as that thread's stack has been copied.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass

from towline.host.tasks import Tasks
from towline.net.sockets import short_path
from towline.pilot.contracts import NodeContext
from towline.pilot.image import procfs
from towline.pilot.image.pids import rank_of
from towline.pilot.image.remote_process import RemoteProcess
from towline.pilot.stacks.unwinding import copy_and_dismiss, unwind, unwind_stopped
from towline.protocol.stacks import Frame, in_a_sentence

_SOCKET_NAME = "crash.sock"
_NEWS = struct.Struct("2q")  # the signal, and the address of a `struct thread`
_MOST_READS = 16  # in an incarnation. Each holds a process up, and some jobs crash small programs on purpose


@dataclass(frozen=True)
class Crash:
    owner: int  # the id of the rank or script
    signal: int
    text: str  # such as "model crashed in step (model.c:12), called from main (model.c:40)"


class Crashes:
    def __init__(self, context: NodeContext, tasks: Tasks, on_crash: Callable[[Crash], None]) -> None:
        self._fence, self._tasks, self._on_crash = context.fence, tasks, on_crash
        self._turn, self._begun, self._finished = asyncio.Lock(), 0, 0
        self._latest: dict[int, asyncio.Future[Crash | None]] = {}
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with short_path(context.run_dir / _SOCKET_NAME) as address:
            self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)

    async def serve(self) -> None:
        with self._listener, contextlib.suppress(OSError):  # a lack of descriptors costs only the frames
            while self._finished < _MOST_READS:
                channel, _ = await asyncio.get_running_loop().sock_accept(self._listener)
                self._tasks.start(self._hear(channel))

    async def _hear(self, channel: socket.socket) -> None:
        loop, crash = asyncio.get_running_loop(), None
        with channel, contextlib.suppress(OSError, struct.error):  # it was killed meanwhile
            pid = struct.unpack("3i", channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            number, thread = _NEWS.unpack(await loop.sock_recv(channel, _NEWS.size))
            if (owner := rank_of(pid)) is None:
                return
            program = procfs.name(pid)
            self._latest[owner] = known = loop.create_future()
            try:
                if frames := await self._frames(RemoteProcess(channel, pid), thread):
                    self._on_crash(crash := Crash(owner, number, f"{program} crashed {in_a_sentence(frames)}"))
            finally:
                known.set_result(crash)

    async def _frames(self, remote: RemoteProcess, thread: int) -> list[Frame]:
        """Processes that crash together take turns, so the first to be explained is one whose frames are known."""
        self._begun += 1
        is_wanted, copy = self._begun <= _MOST_READS, None
        try:
            if procfs.stat(remote.pid).threads > 1:
                copy = await asyncio.to_thread(copy_and_dismiss, remote, thread, self._fence) if is_wanted else None
                remote.dismiss()
            async with self._turn:
                if not is_wanted:
                    return []
                found = await (unwind_stopped({remote.pid: copy}) if copy else unwind({remote: thread}, self._fence))
                return threads[0].frames if (threads := found.get(remote.pid)) else []
        finally:
            self._finished += 1

    async def explain(self, owner: int, number: int) -> str:
        """For a rank or script that has ended with this signal, or with a shell's status for it. Empty if unknown."""
        crash = await asyncio.shield(known) if (known := self._latest.pop(owner, None)) else None
        return crash.text if crash and crash.signal == number else ""

    def close(self) -> None:
        self._listener.close()
