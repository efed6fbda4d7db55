"""Frames on a non-blocking socket: a 32-bit length and that many bytes, sealed if the socket leaves the site."""

import mmap
import socket
import struct
from collections import deque
from collections.abc import Iterator

from towline.net.link import TAG_BYTES, Cipher

MAX_FRAME_BYTES = 384 << 10  # a packet that is not yet worth sending, and the longest record of a ring
_WORTH_WAITING_BYTES = 64 << 10
_LENGTH = struct.Struct("<I")
_MAX_WIRE_BYTES = _LENGTH.size + MAX_FRAME_BYTES + TAG_BYTES

# One thread uses all of a process's wires, and one frame at a time, so these stay in its cache.
_sealed = memoryview(bytearray(_MAX_WIRE_BYTES))
_opened = memoryview(bytearray(MAX_FRAME_BYTES))


class Wire:
    """Raises OSError when the connection ends or a frame is bad."""

    def __init__(self, sock: socket.socket, keys: tuple[bytes, bytes] | None) -> None:
        self.sock = sock
        self._sealer = Cipher(keys[0]) if keys else None
        self._opener = Cipher(keys[1]) if keys else None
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
        pieces: list[bytes | bytearray | memoryview]
        if self._sealer:
            length = len(frame) + TAG_BYTES
            _LENGTH.pack_into(_sealed, 0, length)
            self._sealer.seal_into(frame, _sealed[_LENGTH.size : _LENGTH.size + length])
            pieces = [_sealed[: _LENGTH.size + length]]
        else:
            length = len(frame)
            pieces = [_LENGTH.pack(length), frame]
        try:
            sent = self.sock.sendmsg(pieces)
        except BlockingIOError:
            sent = 0
        if sent < _LENGTH.size + length:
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
        overhead = TAG_BYTES if self._opener else 0
        while (body_at := self._start + _LENGTH.size) <= self._end:
            (length,) = _LENGTH.unpack_from(self._inbox, self._start)
            if not overhead <= length <= MAX_FRAME_BYTES + overhead:
                raise ConnectionError(f"a frame of {length} bytes")
            if body_at + length > self._end:
                return self._wake_at(body_at + length - self._end)
            self._start = body_at + length
            frame = self._inbox[body_at : self._start]
            if self._opener:
                self._opener.open_into(frame, _opened[: length - TAG_BYTES])
                frame = _opened[: length - TAG_BYTES]
            yield frame
        self._wake_at(1)

    def _wake_at(self, missing_bytes: int) -> None:
        """A frame arrives in pieces of 64 KB, and waking for one costs more than reading it."""
        wanted_bytes = missing_bytes if missing_bytes > _WORTH_WAITING_BYTES else 1
        if wanted_bytes != self._wakes_at_bytes:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, wanted_bytes)
            self._wakes_at_bytes = wanted_bytes
