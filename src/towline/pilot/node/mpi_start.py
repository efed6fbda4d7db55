"""Holds each rank at the start of MPI_Init until the success check has set aside all that was written so far.

No rank returns from MPI_Init before all have entered it, so nothing that the program writes afterwards is set aside.
The socket exists only for a job that has such a check. Its other end is in native/fabric/transport/carriers.c.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable
from pathlib import Path

from towline.host.tasks import Tasks
from towline.net.sockets import short_path

_CALLER = struct.Struct("<i")


def listen(run_dir: Path, tasks: Tasks, on_start: Callable[[int], Awaitable[None]]) -> socket.socket:
    """`on_start` gets the caller's rank. Close the socket after the tasks."""
    loop = asyncio.get_running_loop()
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
    with short_path(run_dir / "mpi-start.sock") as path:
        listener.bind(path)
    listener.listen(socket.SOMAXCONN)

    async def answer(caller: socket.socket) -> None:
        with caller, contextlib.suppress(ConnectionError):
            if data := await loop.sock_recv(caller, _CALLER.size):  # or the caller has been killed
                await on_start(*_CALLER.unpack(data))

    async def serve() -> None:
        while True:
            tasks.start(answer((await loop.sock_accept(listener))[0]))

    tasks.start(serve())
    return listener
