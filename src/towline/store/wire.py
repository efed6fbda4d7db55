"""Requests, replies and chunks on one link, one exchange at a time.

Copying, encrypting and hashing happen in threads, so that bulk data never holds up the caller's event loop. That is
why this is not a Channel.

A message is a sealed frame (net/frames.py) with its header, which holds the body and the sizes of its chunks, and then
the chunks end to end, cut into frames. An empty frame in the place of a header says "still working".
"""

import asyncio
import contextlib
import socket
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, TypeVar

import msgspec
from blake3 import blake3

from towline.net.channel import decoder_of
from towline.net.frames import LENGTH_BYTES, SEALED_OVERHEAD_BYTES, SealedFrames
from towline.net.link import Link
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data, ErrorCode, StoreError, digest_of
from towline.store.pool import borrow, finish

WIRE_VERSION = 2
MAX_CHUNKS = 1024  # in one message, and together at most MAX_CHUNK_BYTES
MAX_HEADER_BYTES = 1 << 20
MAX_LEADER_HEADER_BYTES = 64 << 20  # a coordinator lists every root
_FRAME_BYTES = 1 << 20
_ON_LOOP_BYTES = 32 << 10  # less work than handing it to a thread
_UNWATCHED_S = 0.05  # most requests are answered sooner than this, and need no watch on their caller
_PACED_BURST_S = 0.002
_CATCH_UP_S = 0.004  # a sender that is later than this stays late, rather than send a burst
_LEAST_PACED_BYTES = 16 << 10

T = TypeVar("T")
Chunks = dict[Digest, Data]
_threads = ThreadPoolExecutor(1024, "wire")  # made on demand; most only wait on a socket


class Header(msgspec.Struct, array_like=True):
    version: int
    body: msgspec.Raw
    sizes: Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=MAX_CHUNKS)]
    error: ErrorCode | None  # the body is then its text
    lag_s: float = 0.0  # in a reply: how long the server's disk takes for a commit at present


def decode(data: Data | msgspec.Raw, shape: Any) -> Any:
    try:
        return decoder_of(shape).decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"a malformed message: {error}", "invalid") from None


class Wire:
    """Its calls raise OSError, after which it must be closed."""

    def __init__(self, link: Link, max_header_bytes: int = MAX_HEADER_BYTES) -> None:
        self.peer, self.silence_s = link.peer, link.silence_s
        self._sock = link.sock
        self._max_header_bytes = max_header_bytes
        self._framing = SealedFrames(link.send_key, link.receive_key)
        self._busy: asyncio.Future[Any] | None = None
        self.lag_s = 0.0
        timeout = struct.pack("ll", *divmod(int(link.silence_s * 1e6), 1_000_000))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._sock.setsockopt(socket.SOL_SOCKET, option, timeout)

    def close(self) -> None:
        if self._busy and not self._busy.done():
            # Closing under the thread would let it use the descriptor's next owner.
            with contextlib.suppress(OSError):
                self._sock.shutdown(socket.SHUT_RDWR)
            self._busy.add_done_callback(self._close_after)
        else:
            self._sock.close()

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

    async def call(self, request: object, chunks: Sequence[Data]) -> tuple[Header, Chunks]:
        def exchange() -> tuple[Header, Chunks]:
            self._send(request, chunks)
            header = self._read_header()
            return header, self._read_chunks(header.sizes)

        return await self._in_thread(exchange)

    async def next_request(self, idle_s: float) -> Header:
        """An idle connection uses no thread."""
        loop, readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._sock.fileno(), readable.set)
        try:
            async with asyncio.timeout(idle_s):
                await readable.wait()
        finally:
            loop.remove_reader(self._sock.fileno())
        arrived = self._sock.recv(_ON_LOOP_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        size = self._framing.size_at(arrived, 0, self._max_header_bytes) if len(arrived) >= LENGTH_BYTES else 0
        if SEALED_OVERHEAD_BYTES < size <= len(arrived):
            return self._read_header()
        return await self._in_thread(self._read_header)

    async def read_chunks(self, header: Header) -> Chunks:
        return await self._in_thread(lambda: self._read_chunks(header.sizes)) if header.sizes else {}

    async def reply(self, body: object, chunks: Sequence[Data] = (), bytes_s: float | None = None) -> None:
        if sum(map(len, chunks)) > _ON_LOOP_BYTES:
            return await self._in_thread(lambda: self._send(body, chunks, bytes_s=bytes_s))
        message = memoryview(b"".join(self._frames(body, chunks, None)))
        with contextlib.suppress(BlockingIOError):
            message = message[self._sock.send(message, socket.MSG_DONTWAIT) :]
        if message:
            await self._in_thread(lambda: self._write(message))

    async def refuse(self, error: StoreError) -> None:
        await self._in_thread(lambda: self._send(str(error), (), error.code))

    async def while_working(self, work: asyncio.Future[T]) -> T:
        """Keeps the caller waiting until `work` is done. It is cancelled as soon as the caller has gone."""
        try:
            if not (await asyncio.wait([work], timeout=_UNWATCHED_S))[0]:
                while not await self._wait_watching(work):
                    await self._in_thread(lambda: self._write(self._framing.seal(b"")))
            return work.result()
        finally:
            work.cancel()

    async def _wait_watching(self, work: asyncio.Future[Any]) -> bool:
        """Returns whether `work` has ended within a quarter of the silence that the caller allows."""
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
            await asyncio.wait([work, gone], timeout=self.silence_s / 4, return_when=asyncio.FIRST_COMPLETED)
        finally:
            loop.remove_reader(fd)
        if gone.done():
            raise ConnectionError(f"{self.peer} hung up")
        return work.done()

    # The rest blocks.

    def _write(self, data: memoryview) -> None:
        while data:
            try:
                data = data[self._sock.send(data) :]
            except BlockingIOError:
                # A server that has no room for more chunks yet stops reading, but says that it is alive.
                self._sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
                with contextlib.suppress(BlockingIOError):
                    while self._read_frame(0) == b"":
                        self._sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)

    def _frames(self, body: object, chunks: Sequence[Data], error: ErrorCode | None) -> Iterator[memoryview]:
        """Frames of data share one buffer."""
        yield self._framing.seal(
            msgspec.msgpack.encode((WIRE_VERSION, body, list(map(len, chunks)), error, self.lag_s))
        )
        data = memoryview(chunks[0] if len(chunks) == 1 else b"".join(chunks))
        buffer = borrow(min(len(data), _FRAME_BYTES) + SEALED_OVERHEAD_BYTES)
        for at in range(0, len(data), _FRAME_BYTES):
            yield self._framing.seal(data[at : at + _FRAME_BYTES], buffer)

    def _send(
        self, body: object, chunks: Sequence[Data], error: ErrorCode | None = None, bytes_s: float | None = None
    ) -> None:
        due_at = time.monotonic()
        for frame in self._frames(body, chunks, error):
            if bytes_s is None:
                self._write(frame)
                continue
            burst_bytes = max(_LEAST_PACED_BYTES, int(bytes_s * _PACED_BURST_S))
            for start in range(0, len(frame), burst_bytes):
                if (early_s := due_at - time.monotonic()) > 0:
                    time.sleep(early_s)
                self._write(burst := frame[start : start + burst_bytes])
                due_at = max(due_at, time.monotonic() - _CATCH_UP_S) + len(burst) / bytes_s

    def _fill(self, view: memoryview) -> memoryview:
        rest = view
        while rest:
            if not (count := self._sock.recv_into(rest, 0, socket.MSG_WAITALL)):
                raise ConnectionError(f"{self.peer} hung up")
            rest = rest[count:]
        return view

    def _read_frame(self, limit_bytes: int) -> bytes:
        length = self._fill(memoryview(bytearray(LENGTH_BYTES)))
        frame = memoryview(bytearray(self._framing.size_at(length, 0, limit_bytes)))
        self._fill(frame[LENGTH_BYTES:])
        return self._framing.open(frame)

    def _read_header(self) -> Header:
        while not (plain := self._read_frame(self._max_header_bytes)):
            pass
        try:
            header: Header = decode(plain, Header)
        except StoreError as error:
            raise ConnectionError(f"{self.peer} sent {error}") from None
        if header.version != WIRE_VERSION:
            raise ConnectionError(f"{self.peer} speaks version {header.version}; this Towline speaks {WIRE_VERSION}")
        if sum(header.sizes) > MAX_CHUNK_BYTES:
            raise ConnectionError(f"{self.peer} sent too much in one message")
        return header

    def _read_chunks(self, sizes: list[int]) -> Chunks:
        data = borrow(sum(sizes))
        buffer = borrow(min(len(data), _FRAME_BYTES) + SEALED_OVERHEAD_BYTES)
        hasher = blake3()
        for at in range(0, len(data), _FRAME_BYTES):
            plain = data[at : at + _FRAME_BYTES]
            self._framing.open_into(self._fill(buffer[: len(plain) + SEALED_OVERHEAD_BYTES]), plain)
            if len(sizes) == 1:
                hasher.update(plain)  # while it is in the processor's cache
        if len(sizes) == 1:
            return {(digest := hasher.hexdigest()): finish(data, digest)}
        chunks: Chunks = {}
        for size in sizes:
            chunk, data = bytes(data[:size]), data[size:]
            chunks[digest_of(chunk)] = chunk
        return chunks


def fit_messages(sizes: dict[Digest, int]) -> list[dict[Digest, int]]:
    """Groups chunks so that each group fits one message."""
    groups: list[dict[Digest, int]] = []
    room_bytes = -1
    for digest, size in sizes.items():
        if size > room_bytes or len(groups[-1]) == MAX_CHUNKS:
            groups.append({})
            room_bytes = MAX_CHUNK_BYTES
        groups[-1][digest] = size
        room_bytes -= size
    return groups
