"""Sealed frames (frames.py) on one link, read and written by the event loop."""

import asyncio
import logging
from typing import cast

import msgspec

from towline.net.frames import LENGTH_BYTES, SealedFrames
from towline.net.link import Link

log = logging.getLogger(__name__)

UNDECODABLE = (msgspec.DecodeError, UnicodeError, RecursionError)
_DRAIN_ABOVE_BYTES = 4 << 20
_FIRST_BUFFER_BYTES = 16 << 10


class FrameProtocol(asyncio.BufferedProtocol):
    """Usable as soon as it is made. A frame that is too long, altered or undecodable closes it."""

    def __init__(self, link: Link, max_frame_bytes: int) -> None:
        self.link, self.peer = link, link.peer
        self._loop = asyncio.get_running_loop()
        self._max_frame_bytes = max_frame_bytes
        self._frames = SealedFrames(link.send_key, link.receive_key)
        self._transport: asyncio.Transport | None = None
        self._early: list[memoryview] = []
        self._buffer, self._filled = bytearray(_FIRST_BUFFER_BYTES), 0
        self._linger_s = 0.0
        self._attaching = self._loop.create_task(self._attach())

    @property
    def is_open(self) -> bool:
        raise NotImplementedError

    def close(self, reason: str = "") -> None:
        """It ends with `_hang_up`."""
        raise NotImplementedError

    def _receive(self, plain: bytes) -> None:
        raise NotImplementedError

    def _note_life(self) -> None:
        """Some bytes have arrived, though perhaps no whole frame."""

    def _unwritten_bytes(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

    def _send_frame(self, plain: bytes) -> None:
        frame = self._frames.seal(plain)
        if self._transport is None:
            self._early.append(frame)
        elif not self._transport.is_closing():
            self._transport.write(frame)

    def _hang_up(self, linger_s: float) -> None:
        """What was sent before still leaves, if the peer takes it within that time."""
        self._linger_s = linger_s
        if self._transport:
            if self._transport.get_write_buffer_size():
                self._loop.call_later(linger_s, self._transport.abort)
            self._transport.close()

    async def _attach(self) -> None:
        try:
            await self._loop.connect_accepted_socket(lambda: self, self.link.sock)
        except OSError as error:
            self.link.close()
            self.close(str(error))

    # The rest is what the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_DRAIN_ABOVE_BYTES)
        self.resume_writing()
        while self._early:
            self._transport.write(self._early.pop(0))
        if not self.is_open:
            self._hang_up(self._linger_s)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.close(str(exc or "it hung up"))

    def get_buffer(self, sizehint: int) -> memoryview:
        return memoryview(self._buffer)[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self._note_life()
        self._filled += nbytes
        view, start, needed = memoryview(self._buffer), 0, 0
        try:
            while self.is_open and self._filled - start >= LENGTH_BYTES:
                needed = self._frames.size_at(view, start, self._max_frame_bytes)
                if start + needed > self._filled:
                    break
                self._receive(self._frames.open(view[start : start + needed]))
                start += needed
        except (ConnectionError, *UNDECODABLE) as error:
            log.warning("closing the connection to %s: %s", self.peer, error)
            return self.close(str(error))
        if needed >= len(self._buffer):
            self._buffer = bytearray(needed + _FIRST_BUFFER_BYTES)
        elif not start:
            return
        memoryview(self._buffer)[: self._filled - start] = view[start : self._filled]
        self._filled -= start
