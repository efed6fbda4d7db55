"""Takes the requests of MPI_Comm_spawn from this node's processes (native/fabric/mpich/pmi.c).

The caller cannot be parked until it has its answer, so a cut sees all of a spawn or none of it. So a caller that
has to wait for other processes is told to ask again, and can be parked in between.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable

from towline.pilot.fabric.spawn_request import MAX_REQUEST_BYTES, CannotSpawn, SpawnRequest, parse
from towline.pilot.run_directory import RunPath

_HEADER = struct.Struct("<ii")  # the caller, and how often it has asked before
_STARTED, _ASK_AGAIN = b"+", b"?"
_MAX_TRIES = 200  # 50 ms apart

Start = Callable[[int, SpawnRequest], Awaitable[None]]


def listen(run_dir: RunPath) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with (run_dir / "spawn.sock").address() as path:
        listener.bind(path)
    listener.listen(socket.SOMAXCONN)
    return listener


async def serve(listener: socket.socket, start: Start) -> None:
    """`start` gets the caller's number and its request."""
    loop = asyncio.get_running_loop()
    while True:
        caller, _ = await loop.sock_accept(listener)
        with caller, contextlib.suppress(ConnectionError):
            data = b""
            while len(data) <= _HEADER.size + MAX_REQUEST_BYTES and (more := await loop.sock_recv(caller, 1 << 16)):
                data += more
            if len(data) > _HEADER.size:  # or the caller has been killed
                await loop.sock_sendall(caller, await _verdict(data, start))


async def _verdict(data: bytes, start: Start) -> bytes:
    caller, tries = _HEADER.unpack_from(data)
    try:
        await start(caller, parse(data[_HEADER.size :]))
    except CannotSpawn as error:
        return _ASK_AGAIN if error.may_pass and tries < _MAX_TRIES else f"MPI_Comm_spawn failed: {error}".encode()
    return _STARTED
