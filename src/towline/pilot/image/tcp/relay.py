"""Carries the connections whose ends the kernel does not join.

Each end of such a connection is joined to a *half* in its node's proxy. A half reads what its end sends, and gives it
to the other half, which writes it to the other end. Bytes go by their offsets, so any request may be repeated. They
wait for the sender's changes to files, as messages do.

Between `settle` and `go_on` no half reads or writes, and every byte that a half has read is with the half of its
reader. Those in the socket of a sender that may send more stay there, since taking them would let it get further ahead.
"""

import asyncio
import contextlib
import errno
import secrets
import select
import socket
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

from towline.host.layouts.tcp import SEND_BUFFER_BYTES
from towline.host.tasks import Tasks, Wakeup, together
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.accounts.descriptors import Use
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.peer_channel import PeerChannel
from towline.pilot.image.tcp.names import Name, Names, fields_of
from towline.protocol.base import Message
from towline.protocol.gang import FilesStamp

_PURPOSE = "tcp"
_PIECE_BYTES = 1 << 20
_LONGEST_WAIT_S = 1.0
_REMEMBERED_OPENINGS = 4096

Key = tuple[Name, bool]  # the client's name, and whether this is the client's end


class Stamps(Protocol):
    def stamp(self) -> FilesStamp: ...

    async def await_stamp(self, stamp: FilesStamp | None, /) -> None: ...


class Open(Message):
    """-> 0 or an errno"""

    client: Name
    serial: int
    listeners: list[Name]  # the first of them that exists takes it


class Carry(Message):
    """-> whether the reader has room for more. If not, the sender repeats it."""

    key: Key  # of the half that gets it
    serial: int
    offset: int
    data: bytes
    has_ended: bool  # nothing follows
    is_closed: bool  # nor will its sender read any more
    is_for_cut: bool
    stamp: FilesStamp


@dataclass(eq=False)
class Half:
    key: Key
    sock: socket.socket
    node: int | None  # of the other half. After a restore, that of a server learns it from the first request
    serial: int = 0  # tells it from an earlier connection with the same ports
    is_outside: bool = False  # the connection leaves the job
    # From the other half:
    inbox: bytearray = field(default_factory=bytearray)
    received: int = 0
    other_has_ended: bool = False
    other_is_closed: bool = False
    # To the other half:
    outbox: bytes = b""
    sent: int = 0
    has_ended: bool = False
    is_closed: bool = False
    told: tuple[bool, bool] | None = (False, False)  # those two, as the other knows them. None: just restored
    news: Wakeup = field(default_factory=Wakeup)

    @property
    def has_news(self) -> bool:
        return bool(self.outbox) or self.told != (self.has_ended, self.is_closed)

    def read(self) -> None:
        """Does not wait."""
        try:
            self.outbox = self.outbox or (b"" if self.has_ended else self.sock.recv(_PIECE_BYTES))
        except BlockingIOError:
            return
        except OSError:  # the end has closed, with bytes unread
            pass
        if not self.outbox:
            self.has_ended = True
            self.is_closed |= bool(events_of(self.sock) & select.POLLHUP)


def events_of(sock: socket.socket) -> int:
    (poll := select.poll()).register(sock, select.POLLIN | select.POLLRDHUP)
    return sum(events for _, events in poll.poll(0))


async def _until_ready(sock: socket.socket, *, to_write: bool) -> None:
    loop, is_ready, fd = asyncio.get_running_loop(), asyncio.Event(), sock.fileno()
    (loop.add_writer if to_write else loop.add_reader)(fd, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_writer if to_write else loop.remove_reader)(fd)


class Relay:
    def __init__(self, context: NodeContext, names: Names, stamps: Stamps) -> None:
        self._context, self._names, self._stamps = context, names, stamps
        self.halves: set[Half] = set()
        self._by_key: dict[Key, Half] = {}  # those that another half may speak to
        self._openings, self._opening_ended = 0, Wakeup()
        self._pumps = Tasks(lambda error: context.break_off(f"a connection could not be carried: {error!r}"))
        self._channels: dict[int, PeerChannel] = {}
        self._served: set[Channel] = set()
        self._opened = deque[int](maxlen=_REMEMBERED_OPENINGS)
        self._is_running = True
        self._drawn = 0  # descriptors for halves that are yet to be added
        context.peers.listen(_PURPOSE, self._accept)

    def add(self, half: Half) -> None:
        self.halves.add(half)
        if not half.other_is_closed:
            self._by_key[half.key] = half
        if self._is_running:
            self._pumps.start(self._pump(half))

    async def draw_descriptor(self) -> None:
        """For a socket that is closed, or is a half's, by `end_draw`. A job that may not have it is stopped."""
        await self._context.descriptors.draw(Use.CONNECTIONS, lambda: self._descriptors + 1)
        self._drawn += 1

    def end_draw(self) -> None:
        self._drawn -= 1
        self._note_descriptors()

    def draw_for_cut(self, halves: int) -> str | None:
        return self._context.descriptors.draw_for_cut(Use.CONNECTIONS, self._descriptors + halves)

    def draw_if_spare(self, halves: int) -> bool:
        wanted = self._descriptors + halves
        return self._context.descriptors.take_spare(Use.CONNECTIONS, wanted) == wanted

    @property
    def _descriptors(self) -> int:
        return len(self.halves) + self._drawn

    def _note_descriptors(self) -> None:
        self._context.descriptors.note(Use.CONNECTIONS, self._descriptors)

    def half_of(self, key: Key, end: socket.socket) -> Half | None:
        """A connection that has lost an end may share its key with a later one, so the kernel's names decide."""
        for half in list(self.halves):  # this runs in a thread
            is_candidate = half.key == key and not events_of(half.sock) & select.POLLHUP
            if is_candidate and half.sock.getsockname() == end.getpeername():
                return half
        return None

    def node_of(self, client: Name) -> int:
        """That of its server."""
        host = fields_of(client).peer_host
        return next((index for index, node in enumerate(self._context.launch.nodes) if host in node.ranks), 0)

    async def open(
        self, client: Name, sock: socket.socket, listeners: Sequence[Name], first: bytes = b"", is_outside: bool = False
    ) -> int:
        """Returns an errno, or else 0 and takes over the socket. That then gets `first` before the server's bytes."""
        if (key := (client, True)) in self._by_key:
            return errno.EADDRINUSE
        half = Half(key, sock, node := self.node_of(client), secrets.randbits(63), is_outside, bytearray(first))
        self._by_key[key] = half  # a server may speak first
        self._openings += 1
        try:
            error: int = await self._call(node, Open(client=client, serial=half.serial, listeners=list(listeners)), int)
        finally:
            del self._by_key[key]
            self._openings -= 1
            self._opening_ended.notify()
        if not error:
            self.add(half)
        return error

    # One half.

    async def _pump(self, half: Half) -> None:
        """It ends once nothing more can pass either way."""
        sending = asyncio.ensure_future(self._send_all(half))
        sending.add_done_callback(lambda _: half.news.notify())
        try:
            await self._write_all(half, sending)
            await sending
        finally:
            sending.cancel()
            await asyncio.wait([sending])
        if not half.is_closed:
            half.has_ended = half.is_closed = True
            await self._send_news(half, is_for_cut=False)
        self._drop(half)

    def _drop(self, half: Half) -> None:
        with contextlib.suppress(OSError):  # bytes that are left unread would show the end a reset
            half.sock.shutdown(socket.SHUT_RDWR)
            while half.sock.recv(_PIECE_BYTES):
                pass
        half.sock.close()
        self.halves.remove(half)
        self._note_descriptors()
        if self._by_key.get(half.key) is half:
            del self._by_key[half.key]

    async def _send_all(self, half: Half) -> None:
        while not half.has_ended or half.has_news:
            if half.told is not None:  # a restored one first learns whether its reader has room
                half.read()
            if half.has_news:
                await self._send_news(half, is_for_cut=False)
            else:
                await _until_ready(half.sock, to_write=False)

    async def _write_all(self, half: Half, sending: asyncio.Future[None]) -> None:
        while not (sending.done() and (half.is_closed or sending.exception())):
            if half.inbox:
                try:
                    del half.inbox[: half.sock.send(half.inbox[:_PIECE_BYTES], socket.MSG_NOSIGNAL)]
                except BlockingIOError:
                    await _until_ready(half.sock, to_write=True)
                except OSError:
                    return half.inbox.clear()
                half.news.notify()
            elif half.other_has_ended:
                with contextlib.suppress(OSError):
                    half.sock.shutdown(socket.SHUT_RDWR if half.other_is_closed else socket.SHUT_WR)
                if half.other_is_closed or sending.done():
                    return
                await half.news.wait()
            else:
                await half.news.wait()

    async def _send_news(self, half: Half, *, is_for_cut: bool) -> None:
        await self._carry(half, is_for_cut=is_for_cut)
        half.sent, half.outbox, half.told = half.sent + len(half.outbox), b"", (half.has_ended, half.is_closed)

    async def _carry(self, half: Half, *, is_for_cut: bool) -> None:
        await half.news.until(lambda: half.node is not None or half.other_is_closed)
        client, is_client = half.key
        request = Carry(
            key=(client, not is_client),
            serial=half.serial,
            offset=half.sent,
            data=half.outbox,
            has_ended=half.has_ended,
            is_closed=half.is_closed,
            is_for_cut=is_for_cut,
            stamp=self._stamps.stamp(),
        )
        while not (half.other_is_closed or half.node is None or await self._call(half.node, request, bool)):
            pass

    # Between nodes.

    async def _call(self, node: int, request: Open | Carry, reply: Any) -> Any:
        if node == self._context.node:
            return await self._serve(node, request)
        if node not in self._channels:
            self._channels[node] = PeerChannel(self._context, node, _PURPOSE)
        return await self._channels[node].call(request, reply)

    async def _accept(self, node: int, link: Link) -> None:
        self._served.add(channel := Channel(link, Open | Carry, lambda _, request: self._serve(node, request)))
        try:
            await channel.wait_closed()
        finally:
            self._served.discard(channel)

    async def _serve(self, node: int, request: Open | Carry) -> int | bool:
        if isinstance(request, Open):
            await self.draw_descriptor()
            try:
                return self._connect(node, request)
            finally:
                self.end_draw()
        if not (half := self._by_key.get(request.key)) or half.serial != request.serial:
            return True  # it has closed, and has said so
        half.node = node
        half.news.notify()
        await self._stamps.await_stamp(request.stamp)
        if fresh := request.data[half.received - request.offset :]:
            half.received += len(fresh)
            half.inbox += b"" if half.other_has_ended else fresh
        half.other_has_ended |= request.has_ended
        half.other_is_closed |= request.is_closed
        half.news.notify()
        if request.is_for_cut or request.has_ended:
            return True
        has_room = await half.news.until(lambda: len(half.inbox) < SEND_BUFFER_BYTES, _LONGEST_WAIT_S)
        return has_room or half is not self._by_key.get(request.key)

    def _connect(self, node: int, request: Open) -> int:
        if request.serial in self._opened:
            return 0
        if (key := (request.client, False)) in self._by_key:
            return errno.EADDRINUSE
        is_here = node == self._context.node
        try:
            sock = self.stand_in(request.client, request.listeners, may_be_copy=is_here)
        except OSError as error:
            return error.errno or errno.EIO
        self._opened.append(request.serial)
        self.add(Half(key, sock, node, request.serial, is_here and self._by_key[request.client, True].is_outside))
        return 0

    def stand_in(
        self, client: Name, listeners: Iterable[Name], *, may_be_copy: bool = True, is_copy: bool = False
    ) -> socket.socket:
        """A connection that the listener takes for the client's."""
        sock, error = self._names.bound(client, may_be_copy=may_be_copy, is_copy=is_copy), errno.ECONNREFUSED
        for listener in listeners:
            if (error := sock.connect_ex(self._names.address(listener))) != errno.ECONNREFUSED:
                break
        if error:
            sock.close()
            raise OSError(error, "no listener takes the connection")
        return sock

    # Cuts.

    def hold(self) -> None:
        """Before a restore, while there is no half."""
        self._is_running = False

    async def settle(self) -> None:
        """The processes of all nodes must be parked."""
        await self._opening_ended.until(lambda: not self._openings)  # of a process that was killed meanwhile
        self._is_running = False
        await self._pumps.close()
        await together(self._send_rest(half) for half in self.halves if not half.is_outside)

    async def _send_rest(self, half: Half) -> None:
        if events_of(half.sock) & select.POLLRDHUP:  # its end sends no more, and may not be there to keep the bytes
            half.read()
            while half.has_news:
                await self._send_news(half, is_for_cut=True)
                half.read()
        elif half.outbox or (half.has_news and half.node is not None):
            await self._carry(half, is_for_cut=True)  # it stays news, so the half waits for room before it reads on

    def go_on(self) -> None:
        if not self._is_running:
            self._is_running = True
            self._note_descriptors()
            for half in self.halves:
                self._pumps.start(self._pump(half))

    async def close(self) -> None:
        self._is_running = False
        await self._pumps.close()
        for peer in self._channels.values():
            peer.close()
        for channel in list(self._served):
            channel.close()
        while self.halves:
            self.halves.pop().sock.close()
        self._note_descriptors()
