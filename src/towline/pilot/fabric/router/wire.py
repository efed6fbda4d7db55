"""Frames (net/frames.py) on a non-blocking socket, sealed if the socket leaves the site."""

import mmap
import socket
from collections import deque
from collections.abc import Iterator

from towline.net.frames import LENGTH_BYTES, LITTLE_ENDIAN, SEALED_OVERHEAD_BYTES, PlainFrames, SealedFrames

MAX_FRAME_BYTES = 384 << 10  # a packet that is not yet worth sending, and the longest record of a ring
_WORTH_WAITING_BYTES = 64 << 10
_MAX_WIRE_BYTES = MAX_FRAME_BYTES + SEALED_OVERHEAD_BYTES

# One thread uses all of a process's wires, and one frame at a time, so these stay in its cache.
_sealed = memoryview(bytearray(_MAX_WIRE_BYTES))
_opened = memoryview(bytearray(MAX_FRAME_BYTES))


class Wire:
    """Raises OSError when the connection ends or a frame is bad."""

    def __init__(self, sock: socket.socket, keys: tuple[bytes, bytes] | None) -> None:
        self.sock = sock
        self._frames = SealedFrames(*keys, LITTLE_ENDIAN) if keys else PlainFrames(LITTLE_ENDIAN)
        self._queued: deque[bytes | bytearray] = deque()
        self._unsent: memoryview | None = None  # the rest of a frame that the socket took only in part
        self._inbox = memoryview(mmap.mmap(-1, 2 * _MAX_WIRE_BYTES, mmap.MAP_PRIVATE))  # takes memory only as used
        self._start = self._end = 0
        self._wakes_at_bytes = 1

    def queue(self, frame: bytes | bytearray) -> None:
        self._queued.append(frame)

    def flush(self) -> bool:
        """False: call again when the socket has room."""
        try:
            if self._unsent:
                self._unsent = self._unsent[self.sock.send(self._unsent) :]
            while self._queued and not self._unsent:
                self._write(self._queued.popleft())
        except BlockingIOError:
            return False
        return not self._unsent

    def _write(self, frame: bytes | bytearray) -> None:
        pieces = self._frames.pieces(frame, _sealed)
        try:
            sent = self.sock.sendmsg(pieces)
        except BlockingIOError:
            sent = 0
        if sent < len(frame) + self._frames.overhead_bytes:
            self._unsent = memoryview(b"".join(pieces))[sent:]

    def read(self) -> Iterator[memoryview]:
        """Reads the socket once. Each frame is valid until the next is asked for."""
        if self._start == self._end:
            self._start = self._end = 0
        elif self._start > _MAX_WIRE_BYTES:
            self._inbox[: self._end - self._start] = self._inbox[self._start : self._end]
            self._start, self._end = 0, self._end - self._start
        try:
            received = self.sock.recv_into(self._inbox[self._end :])
        except BlockingIOError:
            return
        if not received:
            raise ConnectionResetError("closed by the other end")
        self._end += received
        while (start := self._start) + LENGTH_BYTES <= self._end:
            end = start + self._frames.size_at(self._inbox, start, MAX_FRAME_BYTES)
            if end > self._end:
                return self._wake_at(end - self._end)
            self._start = end
            yield self._frames.open_into(self._inbox[start:end], _opened)
        self._wake_at(1)

    def _wake_at(self, missing_bytes: int) -> None:
        """A frame arrives in pieces of 64 KB, and waking for one costs more than reading it."""
        wanted_bytes = missing_bytes if missing_bytes > _WORTH_WAITING_BYTES else 1
        if wanted_bytes != self._wakes_at_bytes:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, wanted_bytes)
            self._wakes_at_bytes = wanted_bytes
