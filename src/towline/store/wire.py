"""A stream: large requests and replies on one link, one exchange at a time.

Copying, encrypting and hashing happen in threads, so that bulk data never holds up the caller's event loop. Small calls
go by `shared_connection.py`.

A message is a sealed frame (net/frames.py) with its header, which holds the body and the sizes of its chunks, and then
the chunks end to end in one more frame, which takes few turns at the interpreter's lock.
An empty frame in the place of a header says "still working".
A request or a reply may take several messages, of which all but the last are marked as parts.
"""

import asyncio
import contextlib
import math
import select
import socket
import struct
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Annotated, Any, Protocol, TypeVar

import msgspec

from towline.host.clock import now_s
from towline.host.threads import ThreadPool
from towline.net.channel import decoder_of
from towline.net.frames import LENGTH_BYTES, SEALED_OVERHEAD_BYTES, SealedFrames
from towline.net.link import Link
from towline.net.sockets import favour_bursts
from towline.protocol.base import Digest
from towline.protocol.identity import Identity
from towline.protocol.store import Roster
from towline.store.api import MAX_CHUNK_BYTES, Data, ErrorCode, StoreError, digest_of
from towline.store.pool import LEAST_POOLED_BYTES, borrow, hash_once
from towline.store.spent import Timed

WIRE_VERSION = 3
MAX_CHUNKS = 1024  # in one message, and together at most MAX_CHUNK_BYTES
MAX_REQUEST_MESSAGES = 8  # one request carries at most as much as this many messages
MAX_HEADER_BYTES = 1 << 20
MAX_LEADER_HEADER_BYTES = 64 << 20  # a coordinator lists every root
STILL_WORKING_EVERY_S = 0.5
NEAR_BUFFER_BYTES = 192 << 10  # which the kernel doubles
_ON_LOOP_BYTES = 32 << 10  # less work than handing it to a thread
_UNWATCHED_S = 0.05  # most requests are answered sooner than this, and need no watch on their caller
_PACED_BURST_S = 0.002
_CATCH_UP_S = 0.004  # a sender that is later than this stays late, rather than send a burst
_LEAST_PACED_BYTES = 16 << 10
_RECEIVED = struct.Struct("128xQ")  # tcpi_bytes_received
_SO_MEMINFO, _QUEUED = 55, struct.Struct("8xI")  # SK_MEMINFO_WMEM_ALLOC
_LEAST_QUEUED_BYTES = 4 << 10  # more than an acknowledgement

T = TypeVar("T")
Chunks = dict[Digest, Data]
Take = Callable[[Chunks], None]
Allowance = Callable[[int, float], int]  # how many of so many bytes may be read now. It may block for so long
DiskState = Callable[[], tuple[float, float]]  # gives a reply's `lag_s` and `hung_s`
_threads = ThreadPool(1024, "wire")  # made on demand; most only wait on a socket


class Header(msgspec.Struct, array_like=True):
    version: int
    body: msgspec.Raw
    sizes: Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=MAX_CHUNKS)]
    error: ErrorCode | None  # the body is then its text
    lag_s: float = 0.0  # in a reply: how long the server's disk takes for a commit at present
    is_part: bool = False
    roster: Roster | None = None  # in a reply
    hung_s: float = 0.0  # in a reply: for how long the server's disk has been hung
    ticket: str | None = None  # in a request: it was made on a shared connection, and its reply proved large


def decode(data: Data | msgspec.Raw, shape: Any) -> Any:
    try:
        return decoder_of(shape).decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"a malformed message: {error}", "invalid") from None


class Exchange(Protocol):
    """One request, as the server sees it. `Wire` describes the calls."""

    peer: Identity
    roster: Roster | None  # for the reply

    def received_bytes(self) -> int: ...
    async def read_chunks(self, header: Header, allowance: Allowance | None = None) -> Chunks: ...
    async def while_working(self, work: Awaitable[T]) -> T: ...
    async def send_parts(self, reads: Sequence[Callable[[], Sequence[Data]]], bytes_s: float | None) -> None: ...
    async def reply(self, body: object, chunks: Sequence[Data] = (), bytes_s: float | None = None) -> None: ...
    async def refuse(self, error: StoreError) -> None: ...


class Wire:
    """Its calls raise OSError, after which it must be closed."""

    def __init__(
        self, link: Link, max_header_bytes: int = MAX_HEADER_BYTES, disk_state: DiskState = lambda: (0.0, 0.0)
    ) -> None:
        self.peer, self.silence_s = link.peer, link.silence_s
        self.silent_since_s = math.inf  # set while a small request waits for its answer to begin
        self.working_at_s = -math.inf  # when the peer last said that it is still working
        self._speaks_every_s = min(STILL_WORKING_EVERY_S, link.silence_s / 4)
        self._sock = link.sock
        self._max_header_bytes = max_header_bytes
        self._framing = SealedFrames(link.send_key, link.receive_key)
        self._busy: asyncio.Future[Any] | None = None
        self.is_closed = False
        self._disk_state, self._lag_s, self._hung_s = disk_state, 0.0, 0.0
        self.roster: Roster | None = None
        timeout = struct.pack("ll", *divmod(int(link.silence_s * 1e6), 1_000_000))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._sock.setsockopt(socket.SOL_SOCKET, option, timeout)

    def keep_senders_back(self) -> None:
        """Shrinks the receive buffer for a nearby caller.

        Its whole request would otherwise fit in the buffer, and bypass the server's windows.
        """
        self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, NEAR_BUFFER_BYTES)

    def yield_on_loss(self) -> None:
        """For a nearby server. BBR would overrun the queue before a slow card, and some streams would then stall."""
        favour_bursts(self._sock)

    def received_bytes(self) -> int:
        """By the kernel's count, which includes a message that has begun to arrive. Always 0 but for TCP."""
        with contextlib.suppress(OSError, struct.error):
            return int(_RECEIVED.unpack(self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RECEIVED.size))[0])
        return 0

    def waits_for_card(self) -> bool:
        """Whether bytes that TCP has sent are still in this host's own queues."""
        with contextlib.suppress(OSError, struct.error):
            queued_bytes = _QUEUED.unpack(self._sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _QUEUED.size))[0]
            return self._sock.family != socket.AF_UNIX and queued_bytes >= _LEAST_QUEUED_BYTES
        return False

    def close(self) -> None:
        self.is_closed = True
        if self._busy and not self._busy.done():
            # Closing under the thread would let it use the descriptor's next owner.
            with contextlib.suppress(OSError):
                self._sock.shutdown(socket.SHUT_RDWR)
            self._busy.add_done_callback(self._close_after)
        else:
            self._sock.close()

    def leave(self) -> None:
        """For one that leads through a gateway which hangs."""
        self.close()

    def _close_after(self, busy: asyncio.Future[Any]) -> None:
        busy.exception()  # nobody is left to hear of it
        self._sock.close()

    async def _in_thread(self, work: Callable[[], T]) -> T:
        self._sock.setblocking(True)
        self._busy = asyncio.get_running_loop().run_in_executor(_threads, work)
        try:
            result: T = await asyncio.shield(self._busy)
        except BlockingIOError:
            raise TimeoutError(f"{self.peer} fell silent") from None
        self._busy = None
        return result

    async def call(self, request: object, chunks: Sequence[Data], take: Take, ticket: str | None = None) -> Header:
        """`take` is given the chunks of each part and of the reply. It may block only if the request is `in_parts`."""

        def send() -> None:
            sizes = dict(enumerate(map(len, chunks)))
            *parts, last = fit_parts(sizes) if len(fit_messages(sizes)) > 1 else [list(sizes)]
            for part in parts:
                self._send(request, [chunks[at] for at in part], is_part=True)
            self._send(request, [chunks[at] for at in last], ticket=ticket)

        def receive(header: Header) -> Header:
            while True:
                if header.sizes:
                    take(self._read_chunks(header.sizes))
                if not header.is_part:
                    return header
                header = self._read_header()

        def exchange(begin: Callable[[], None]) -> Header:
            begin()
            return receive(self._read_header())

        if getattr(request, "in_parts", False) or sum(map(len, chunks)) > _ON_LOOP_BYTES or len(chunks) > MAX_CHUNKS:
            return await self._in_thread(lambda: exchange(send))
        if unsent := self._send_at_once(request, chunks, ticket):
            return await self._in_thread(lambda: exchange(lambda: self._write(unsent)))
        self.silent_since_s = now_s()
        if not await self._await_header(self.silence_s):
            return await self._in_thread(lambda: receive(self._read_header()))
        header = self._read_header()
        return receive(header) if self._have_arrived(header) else await self._in_thread(lambda: receive(header))

    def _send_at_once(self, body: object, chunks: Sequence[Data], ticket: str | None = None) -> memoryview:
        """Returns what the socket did not take."""
        message = memoryview(b"".join(self._frames(body, chunks, ticket=ticket)))
        with contextlib.suppress(BlockingIOError):
            return message[self._sock.send(message, socket.MSG_DONTWAIT) :]
        return message

    def _peek(self) -> bytes | None:
        with contextlib.suppress(BlockingIOError):
            return self._sock.recv(_ON_LOOP_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        return None

    async def _await_header(self, limit_s: float) -> bool:
        """Waits, with no thread, for the peer to speak. Returns whether a small header has arrived whole."""
        loop, is_over = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(fd := self._sock.fileno(), is_over.set)
        waiting, timer = loop.create_future(), loop.call_later(limit_s, is_over.set)
        self._busy = waiting
        try:
            await is_over.wait()
        finally:
            loop.remove_reader(fd)
            timer.cancel()
            waiting.set_result(None)
        if self.is_closed:
            raise ConnectionError(f"the connection to {self.peer} was closed here")
        if (arrived := self._peek()) is None:
            raise TimeoutError(f"{self.peer} fell silent")
        size = self._framing.size_at(arrived, 0, self._max_header_bytes) if len(arrived) >= LENGTH_BYTES else 0
        return SEALED_OVERHEAD_BYTES < size <= len(arrived)

    def _have_arrived(self, header: Header) -> bool:
        """Whether the chunks after it are small, and can be read without waiting."""
        size_bytes = sum(header.sizes)
        if header.is_part or size_bytes > _ON_LOOP_BYTES:
            return False
        return not size_bytes or size_bytes + SEALED_OVERHEAD_BYTES <= len(self._peek() or b"")

    async def next_request(self, idle_s: float) -> Header:
        return self._read_header() if await self._await_header(idle_s) else await self._in_thread(self._read_header)

    async def read_chunks(self, header: Header, allowance: Allowance | None = None) -> Chunks:
        """Of a request, with all its parts. The caller is kept waiting for as long as `allowance` is 0."""

        def read(header: Header, allowance: Allowance | None) -> Chunks:
            chunks, sizes = self._read_chunks(header.sizes, allowance), header.sizes[:]
            while header.is_part:
                sizes += (header := self._read_header()).sizes
                if (
                    sum(sizes) > MAX_REQUEST_MESSAGES * MAX_CHUNK_BYTES
                    or len(sizes) > MAX_REQUEST_MESSAGES * MAX_CHUNKS
                ):
                    raise ConnectionError(f"{self.peer} sent too much in one request")
                chunks |= self._read_chunks(header.sizes, allowance)
            return chunks

        if self._have_arrived(header):
            return read(header, None)
        return await self._in_thread(lambda: read(header, allowance))

    async def reply(self, body: object, chunks: Sequence[Data] = (), bytes_s: float | None = None) -> None:
        self._lag_s, self._hung_s = self._disk_state()
        if sum(map(len, chunks)) > _ON_LOOP_BYTES:
            return await self._in_thread(lambda: self._send(body, chunks, bytes_s=bytes_s))
        if unsent := self._send_at_once(body, chunks):
            await self._in_thread(lambda: self._write(unsent))

    async def send_parts(self, reads: Sequence[Callable[[], Sequence[Data]]], bytes_s: float | None) -> None:
        """Each of `reads` blocks, and gives the chunks of one part. One thread reads and sends them all."""
        writing = threading.Lock()

        def send() -> None:
            for read in reads:
                chunks = read()
                with writing:
                    self._send(None, chunks, bytes_s=bytes_s, is_part=True)

        sending = asyncio.ensure_future(self._in_thread(send))
        try:
            while not (await asyncio.wait([sending], timeout=self._speaks_every_s))[0]:
                if writing.acquire(blocking=False):  # it waits for the disk
                    try:
                        self._say_still_working()
                    finally:
                        writing.release()
            sending.result()
        finally:
            sending.cancel()

    def _say_still_working(self) -> None:
        """Without blocking. A caller whose socket is full has enough to read."""
        poller = select.poll()
        poller.register(self._sock, select.POLLOUT)
        if poller.poll(0):
            self._write(self._framing.seal(b""))

    async def refuse(self, error: StoreError) -> None:
        self._lag_s, self._hung_s = self._disk_state()
        await self._in_thread(lambda: self._send(str(error), (), error.code))

    async def while_working(self, work: Awaitable[T]) -> T:
        """Keeps the caller waiting until `work` is done. The work is cancelled as soon as the caller has gone."""
        work = asyncio.ensure_future(work)
        try:
            if not (await asyncio.wait([work], timeout=_UNWATCHED_S))[0]:
                while not await self._wait_watching(work):
                    await self._in_thread(lambda: self._write(self._framing.seal(b"")))
            return work.result()
        finally:
            work.cancel()

    async def _wait_watching(self, work: asyncio.Future[Any]) -> bool:
        """Returns whether `work` has ended before it is time to tell the caller again."""
        loop, fd = asyncio.get_running_loop(), self._sock.fileno()
        gone: asyncio.Future[None] = loop.create_future()

        def look() -> None:
            loop.remove_reader(fd)
            with contextlib.suppress(OSError):
                if self._sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT):  # chunks that wait to be read
                    return
            gone.set_result(None)

        loop.add_reader(fd, look)
        try:
            await asyncio.wait([work, gone], timeout=self._speaks_every_s, return_when=asyncio.FIRST_COMPLETED)
        finally:
            loop.remove_reader(fd)
        if gone.done():
            raise ConnectionError(f"{self.peer} hung up")
        return work.done()

    # The rest blocks.

    def _write(self, data: memoryview) -> None:
        while data:
            try:
                with Timed("send"):
                    data = data[self._sock.send(data) :]
            except BlockingIOError:
                # A server that has no room for more chunks yet stops reading, but says that it is alive.
                self._sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
                with contextlib.suppress(BlockingIOError):
                    while self._read_frame(0) == b"":
                        self._sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)

    def _frames(
        self,
        body: object,
        chunks: Sequence[Data],
        error: ErrorCode | None = None,
        is_part: bool = False,
        ticket: str | None = None,
    ) -> Iterator[memoryview]:
        sizes = list(map(len, chunks))
        header = WIRE_VERSION, body, sizes, error, self._lag_s, is_part, self.roster, self._hung_s, ticket
        yield self._framing.seal(msgspec.msgpack.encode(header))
        if data := chunks[0] if len(chunks) == 1 else b"".join(chunks):
            yield self._framing.seal(data, borrow(len(data) + SEALED_OVERHEAD_BYTES))

    def _send(
        self,
        body: object,
        chunks: Sequence[Data],
        error: ErrorCode | None = None,
        bytes_s: float | None = None,
        *,
        is_part: bool = False,
        ticket: str | None = None,
    ) -> None:
        due_at = time.monotonic()
        for frame in self._frames(body, chunks, error, is_part, ticket):
            if bytes_s is None:
                self._write(frame)
                continue
            burst_bytes = max(_LEAST_PACED_BYTES, int(bytes_s * _PACED_BURST_S))
            for start in range(0, len(frame), burst_bytes):
                if (early_s := due_at - time.monotonic()) > 0:
                    time.sleep(early_s)
                self._write(burst := frame[start : start + burst_bytes])
                due_at = max(due_at, time.monotonic() - _CATCH_UP_S) + len(burst) / bytes_s

    def _fill(self, view: memoryview, allowance: Allowance | None = None) -> memoryview:
        rest = view
        while rest:
            if not (size_bytes := allowance(len(rest), self._speaks_every_s) if allowance else len(rest)):
                self._write(self._framing.seal(b""))
            elif count := self._sock.recv_into(rest, size_bytes, socket.MSG_WAITALL):
                rest = rest[count:]
            else:
                raise ConnectionError(f"{self.peer} hung up")
        return view

    def _read_frame(self, limit_bytes: int) -> bytes:
        length = self._fill(memoryview(bytearray(LENGTH_BYTES)))
        frame = memoryview(bytearray(self._framing.size_at(length, 0, limit_bytes)))
        if self.silent_since_s < math.inf:
            self.silent_since_s = now_s() if len(frame) == SEALED_OVERHEAD_BYTES else math.inf
        self._fill(frame[LENGTH_BYTES:])
        return self._framing.open(frame)

    def _read_header(self) -> Header:
        while not (plain := self._read_frame(self._max_header_bytes)):
            self.working_at_s = now_s()
        try:
            header: Header = decode(plain, Header)
        except StoreError as error:
            raise ConnectionError(f"{self.peer} sent {error}") from None
        if header.version != WIRE_VERSION:
            raise ConnectionError(f"{self.peer} speaks version {header.version}; this Towline speaks {WIRE_VERSION}")
        if sum(header.sizes) > MAX_CHUNK_BYTES:
            raise ConnectionError(f"{self.peer} sent too much in one message")
        return header

    def _read_data(self, size_bytes: int, allowance: Allowance | None) -> memoryview:
        with Timed("receive"):
            frame = self._fill(borrow(size_bytes + SEALED_OVERHEAD_BYTES), allowance)
        with Timed("decrypt"):
            return self._framing.open_into(frame, borrow(size_bytes))

    def _read_chunks(self, sizes: list[int], allowance: Allowance | None = None) -> Chunks:
        data = self._read_data(sum(sizes), allowance) if any(sizes) else borrow(0)
        if len(sizes) == 1:
            return dict([hash_once(data)])
        chunks: Chunks = {}
        for size in sizes:
            chunk, data = bytes(data[:size]), data[size:]
            chunks[digest_of(chunk)] = chunk
        return chunks


def fit_parts(sizes: dict[T, int]) -> list[list[T]]:
    """Like `fit_messages`, but a large chunk is a message by itself, which neither end has to copy."""
    small = {key: size for key, size in sizes.items() if size < LEAST_POOLED_BYTES}
    return [*([key] for key in sizes if key not in small), *map(list, fit_messages(small))]


def fit_messages(sizes: dict[T, int]) -> list[dict[T, int]]:
    """Groups chunks so that each group fits one message."""
    groups: list[dict[T, int]] = []
    room_bytes = -1
    for digest, size in sizes.items():
        if size > room_bytes or len(groups[-1]) == MAX_CHUNKS:
            groups.append({})
            room_bytes = MAX_CHUNK_BYTES
        groups[-1][digest] = size
        room_bytes -= size
    return groups
