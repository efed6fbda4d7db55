"""Answers the node's processes that listen or connect, and takes their connections through cuts and restores."""

import asyncio
import contextlib
import ctypes
import errno
import socket
import struct
from collections.abc import Mapping
from typing import BinaryIO

from towline.host.layouts.tcp import TcpRequest
from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.image.records import RankImage
from towline.pilot.image.tcp.doors import Doors
from towline.pilot.image.tcp.ends import Ends
from towline.pilot.image.tcp.names import Name, Names, fields_of, name_at, plain, widened
from towline.pilot.image.tcp.rejoining import Rejoining
from towline.pilot.image.tcp.relay import Relay, Stamps

REAL_TCP_VARIABLE = "TOWLINE_REAL_TCP"
_ANSWER = struct.Struct("i")
_RETRY_S = 0.05


def carries_tcp(context: NodeContext) -> bool:
    """The hosts are the cells, which a job of an earlier release lacks."""
    return bool(context.launch.spec.cells) and not context.launch.spec.env.get(REAL_TCP_VARIABLE)


class JobTcp:
    def __init__(self, context: NodeContext, stamps: Stamps) -> None:
        names = self._names = Names()
        self._cells = context.cells
        self._relay = Relay(context, names, stamps)
        self._doors, self.ends = Doors(self._relay), Ends(context, self._relay)
        self._tasks = Tasks(lambda error: context.break_off(f"the job's TCP could not be served: {error!r}"))
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with (context.run_dir / "tcp.socket").address() as address:
            self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)
        names.write_hosts(context)
        self._restored: list[tuple[Name, int]] = []
        self._tasks.start(self._accept_all())

    async def _accept_all(self) -> None:
        while True:
            try:
                sock, address = await asyncio.get_running_loop().sock_accept(self._listener)
            except OSError:  # for want of descriptors
                await asyncio.sleep(_RETRY_S)
            else:
                with contextlib.ExitStack() as unless_drawn:
                    unless_drawn.enter_context(sock)
                    await self._relay.draw_descriptor()
                    unless_drawn.pop_all()
                answering = self._tasks.start(self._answer(widened(sock), name_at(address)))
                answering.add_done_callback(lambda _: self._relay.end_draw())

    async def _answer(self, sock: socket.socket, client: Name | None) -> None:
        with contextlib.ExitStack() as unless_carried, contextlib.suppress(ConnectionError):
            unless_carried.enter_context(sock)
            data, size_bytes = b"", ctypes.sizeof(TcpRequest)
            while len(data) < size_bytes:
                if not (more := await asyncio.get_running_loop().sock_recv(sock, size_bytes - len(data))):
                    return
                data += more
            request, error = TcpRequest.from_buffer_copy(data), errno.EINVAL
            listeners = list(map(plain, request.candidates[: request.count]))
            if listeners and request.listener_inode:
                await self._on_listening(listeners[0], request.listener_inode)
                error = 0
            elif client and not (error := await self._relay.open(client, sock, listeners, first=_ANSWER.pack(0))):
                unless_carried.pop_all()
                return
            sock.send(_ANSWER.pack(error), socket.MSG_NOSIGNAL)

    async def _on_listening(self, listener: Name, inode: int) -> None:
        fields = fields_of(listener)
        self._cells.listeners.setdefault(fields.own.port, {})[fields.host] = inode
        await self._doors.open(listener, inode)

    def restore(self, images: Mapping[int, RankImage], unread: Mapping[int, BinaryIO]) -> Rejoining:
        """Nothing flows before `go_on`."""
        self._relay.hold()
        rejoining = Rejoining(self._names, self._relay, images, unread)
        self._restored = rejoining.listeners
        return rejoining

    async def settle(self) -> None:
        self._doors.admits = False
        self.ends.begin_cut()
        await self._relay.settle()

    def go_on(self) -> None:
        self._relay.go_on()
        self._doors.admits = True
        while self._restored:
            self._tasks.start(self._on_listening(*self._restored.pop()))

    async def close(self) -> None:
        await self._tasks.close()
        self._listener.close()
        await self._doors.close()
        await self._relay.close()
