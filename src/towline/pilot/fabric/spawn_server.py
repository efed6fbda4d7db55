"""Takes the requests of MPI_Comm_spawn from this node's processes (native/fabric/pmi.c).

The caller cannot be parked until it has its answer, so a cut sees all of a spawn or none of it.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path

from towline.pilot.fabric.spawn_request import MAX_REQUEST_BYTES, CannotSpawn, SpawnRequest, parse

_STARTED = b"+"

Start = Callable[[int, SpawnRequest], Awaitable[None]]


def listen(run_dir: Path) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    run_dir_fd = os.open(run_dir, os.O_PATH)  # keeps the socket's path short
    try:
        listener.bind(f"/proc/self/fd/{run_dir_fd}/spawn.sock")
    finally:
        os.close(run_dir_fd)
    listener.listen(socket.SOMAXCONN)
    return listener


async def serve(listener: socket.socket, start: Start) -> None:
    """`start` gets the caller's number and its request."""
    loop = asyncio.get_running_loop()
    while True:
        caller, _ = await loop.sock_accept(listener)
        with caller, contextlib.suppress(ConnectionError):
            data = b""
            while len(data) <= 4 + MAX_REQUEST_BYTES and (more := await loop.sock_recv(caller, 1 << 16)):
                data += more
            try:
                await start(int.from_bytes(data[:4], "little"), parse(data[4:]))
                answer = _STARTED
            except CannotSpawn as error:
                answer = f"MPI_Comm_spawn failed: {error}".encode()
            await loop.sock_sendall(caller, answer)
