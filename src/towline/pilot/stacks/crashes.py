"""Reads the frames of a process that is about to die of a fault. native/image/crashes.c is the other end."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass

from towline.pilot.contracts import NodeContext
from towline.pilot.process import procfs
from towline.pilot.process.pids import rank_of
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.stacks.unwinding import unwind
from towline.protocol.stacks import in_a_sentence

_SOCKET_NAME = "crash.sock"
_NEWS = struct.Struct("2q")  # the signal, and the address of a `struct thread`
_MOST_READS = 16  # in an incarnation. Each holds a process up, and some jobs crash small programs on purpose


@dataclass(frozen=True)
class Crash:
    owner: int  # the id of the rank or script
    signal: int
    text: str  # such as "model crashed in step (model.c:12), called from main (model.c:40)"


class Crashes:
    def __init__(self, context: NodeContext, on_crash: Callable[[Crash], None]) -> None:
        self._fence, self._on_crash = context.fence, on_crash
        self._latest: dict[int, asyncio.Future[Crash | None]] = {}
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with (context.run_dir / _SOCKET_NAME).address() as address:
            self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)

    async def serve(self) -> None:
        """Processes that crash together wait their turn, so the first to die is one whose frames are known."""
        with self._listener, contextlib.suppress(OSError):  # a lack of descriptors costs only the frames
            for _ in range(_MOST_READS):
                channel, _ = await asyncio.get_running_loop().sock_accept(self._listener)
                with channel, contextlib.suppress(OSError, struct.error):  # it was killed meanwhile
                    await self._read(channel)

    async def _read(self, channel: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        pid = struct.unpack("3i", channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        number, thread = _NEWS.unpack(await loop.sock_recv(channel, _NEWS.size))
        if (owner := rank_of(pid)) is None:
            return
        program, crash = procfs.name(pid), None
        self._latest[owner] = known = loop.create_future()
        try:
            if threads := (await unwind({RemoteProcess(channel, pid): thread}, self._fence)).get(pid):
                self._on_crash(crash := Crash(owner, number, f"{program} crashed {in_a_sentence(threads[0].frames)}"))
        finally:
            known.set_result(crash)

    async def explain(self, owner: int, number: int) -> str:
        """For a rank or script that has ended with this signal, or with a shell's status for it. Empty if unknown."""
        crash = await asyncio.shield(known) if (known := self._latest.pop(owner, None)) else None
        return crash.text if crash and crash.signal == number else ""

    def close(self) -> None:
        self._listener.close()
