"""Typed messages and calls, in both directions, over one link.

Each frame (frames.py) holds a sealed Envelope. Messages reach the handler in the order in which they were sent;
if the handler is a coroutine function, its runs start in that order and then overlap. A frame that is too long,
altered or not of an accepted type closes the channel, and so does a peer that says nothing for `silence_s`.

A gateway that hangs looks like a busy peer. So a caller whose link has `dial_again` pings every second, and leaves a
channel that stays silent while the peer answers a new handshake. Those pings have the number `_PROMPT`. A peer that
repeats it in its pong also speaks while a long message is arriving. Any other peer keeps all of `silence_s`.
"""

import asyncio
import functools
import inspect
import itertools
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any, Literal, TypeVar, overload

import msgspec

from towline.host.tasks import watched
from towline.net.frame_protocol import UNDECODABLE, FrameProtocol
from towline.net.link import TAG_BYTES, Link
from towline.protocol.base import Message, Refusal

log = logging.getLogger(__name__)

MAX_FRAME_BYTES = 64 << 20
_MAX_PLAIN_BYTES = MAX_FRAME_BYTES - TAG_BYTES
_MAX_UNSENT_BYTES = 256 << 20  # a peer that lets this much pile up is cut off
_MAX_HANDLED_BYTES = 128 << 20  # reading pauses while unfinished handlers hold this much
_HANDLER_WEIGHT_BYTES = 8 << 10
_TICKS_OF_SILENCE = 4
_PROMPT = 1
_PING_EVERY_S, _PROMPT_S = 1.0, 0.25

Kind = Literal["note", "call", "reply", "refusal", "ping", "pong"]
Handler = Callable[["Channel", Any], object]
R = TypeVar("R")


class Envelope(msgspec.Struct, array_like=True):
    kind: Kind
    number: int
    body: msgspec.Raw


@functools.cache
def decoder_of(shape: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(shape)


_encode = msgspec.msgpack.Encoder().encode


class Channel(FrameProtocol):
    """Usable as soon as it is made. `accepts` is the union of Message types that `handler(channel, message)` takes.

    What the handler returns answers a call, and a Refusal that it raises is raised again in the caller. Fields of
    type `memoryview` are decoded without a copy. Closing does not cancel handlers that are under way.
    """

    def __init__(
        self, link: Link, accepts: Any = None, handler: Handler | None = None, *, silence_s: float | None = None
    ) -> None:
        super().__init__(link, _MAX_PLAIN_BYTES)  # if the socket cannot be attached, `_tick` closes the channel
        self.closed: asyncio.Future[str] = self._loop.create_future()  # its result says why
        self._accepts, self._handler = accepts, handler
        self._writable = asyncio.Event()
        self._numbers = itertools.count(1)
        self._calls: dict[int, asyncio.Future[Envelope]] = {}
        self._handling: set[asyncio.Task[None]] = set()
        self._handled_bytes = 0
        self._tick_s = (silence_s or link.silence_s) / _TICKS_OF_SILENCE
        self._silent_ticks, self._spoke = 0, False
        self._timer = self._loop.call_later(self._tick_s, self._tick)
        self._has_heard = self._peer_is_prompt = False
        self._pong_due_s = math.inf
        again = link.dial_again
        self._watching = watched(self._loop.create_task(self._leave_if_hung(again))) if again else None

    @property
    def is_open(self) -> bool:
        return not self.closed.done()

    def send(self, message: Message) -> None:
        """Never waits, and does nothing once the channel is closed."""
        self._write("note", 0, message)

    @overload
    async def call(self, request: Message, reply: type[R], timeout_s: float | None = None) -> R: ...
    @overload
    async def call(self, request: Message, reply: Any = None, timeout_s: float | None = None) -> Any: ...
    async def call(self, request: Message, reply: Any = None, timeout_s: float | None = None) -> Any:
        """Raises the peer's Refusal, or OSError if the channel closes or the time runs out."""
        number = next(self._numbers)
        async with asyncio.timeout(timeout_s):
            await self.drain()
            answer = self._calls[number] = self._loop.create_future()
            try:
                self._write("call", number, request)
                envelope = await answer
            finally:
                del self._calls[number]
        try:
            if envelope.kind == "refusal":
                raise Refusal(*decoder_of(tuple[str, str]).decode(envelope.body))
            return decoder_of(reply).decode(envelope.body)
        except UNDECODABLE as error:
            raise ConnectionError(f"{self.peer} sent a malformed reply: {error}") from None

    async def drain(self) -> None:
        """Waits until little is left unsent."""
        while self.is_open and not self._writable.is_set():
            await self._writable.wait()
        if not self.is_open:
            raise self._lost()

    async def wait_closed(self) -> str:
        """Returns the reason. Cancelling this closes the channel, so a listener's `on_link` can end with it."""
        try:
            return await asyncio.shield(self.closed)
        finally:
            self.close()

    def close(self, reason: str = "closed here") -> None:
        """What was sent before still leaves, if the peer takes it soon."""
        if not self._timer.cancelled():
            self._timer.cancel()
            if self._watching:
                self._watching.cancel()
            if self.is_open:
                self.closed.set_result(reason)
            self._writable.set()
            for answer in self._calls.values():
                if not answer.done():
                    answer.set_exception(self._lost())
            self._hang_up(self._tick_s)

    def _lost(self) -> ConnectionError:
        reason = "closed here" if self.closed.cancelled() else self.closed.result()
        return ConnectionError(f"the connection to {self.peer} ended: {reason}")

    def _tick(self) -> None:
        """Counts ticks rather than time, so that a pause of this process is not blamed on the peer."""
        self._timer = self._loop.call_later(self._tick_s, self._tick)
        if self._handled_bytes <= _MAX_HANDLED_BYTES:
            self._silent_ticks += 1
        if self._silent_ticks > _TICKS_OF_SILENCE or not self.is_open:
            self.close("it fell silent")
        elif self._silent_ticks > 1 or not self._spoke:
            self._write("ping" if self._silent_ticks > 1 else "pong", 0, None)
        self._spoke = False

    async def _leave_if_hung(self, dial_again: Callable[[], Awaitable[Link]]) -> None:
        def is_silent() -> bool:
            return self._peer_is_prompt and not self._has_heard and self._handled_bytes <= _MAX_HANDLED_BYTES

        while self.is_open:
            self._has_heard = False
            self._write("ping", _PROMPT, None)
            await asyncio.sleep(_PING_EVERY_S)
            if not is_silent():
                continue
            try:
                (await dial_again()).close()
            except OSError:
                continue
            await asyncio.sleep(_PROMPT_S)  # a peer that was only busy has answered both by then
            if is_silent():
                log.warning("%s answers a new connection, but not this one", self.peer)
                self.close("a gateway on its way hangs")

    def _write(self, kind: Kind, number: int, body: object) -> None:
        if not self.is_open:
            return
        plain = _encode((kind, number, body))
        if len(plain) > _MAX_PLAIN_BYTES:
            raise Refusal(f"a message of {len(plain)} bytes is over the limit of {_MAX_PLAIN_BYTES}", "too_large")
        self._spoke = True
        if self._unwritten_bytes() > _MAX_UNSENT_BYTES:
            self.close("it does not read what it is sent")
        else:
            self._send_frame(plain)

    def _pong(self, number: int) -> None:
        self._write("pong", number, None)
        if number == _PROMPT:
            self._pong_due_s = self._loop.time() + _PROMPT_S

    def _receive(self, plain: bytes) -> None:
        envelope: Envelope = decoder_of(Envelope).decode(plain)
        if envelope.kind in ("reply", "refusal"):
            if (answer := self._calls.get(envelope.number)) and not answer.done():
                answer.set_result(envelope)
        elif envelope.kind == "ping":
            self._pong(envelope.number)
        elif envelope.kind == "pong":
            self._peer_is_prompt |= envelope.number == _PROMPT
        else:
            if self._handler is None:
                raise ConnectionError("it sent a request where none is taken")
            message = decoder_of(self._accepts).decode(envelope.body)
            try:
                result = self._handler(self, message)
                if inspect.isawaitable(result):
                    self._hold(len(plain) + _HANDLER_WEIGHT_BYTES)
                    task = self._loop.create_task(self._finish(envelope, result, len(plain) + _HANDLER_WEIGHT_BYTES))
                    self._handling.add(task)
                    task.add_done_callback(self._handling.discard)
                elif envelope.kind == "call":
                    self._write("reply", envelope.number, result)
            except Exception as error:
                self._refuse(envelope, error)

    async def _finish(self, envelope: Envelope, pending: Awaitable[object], weight_bytes: int) -> None:
        try:
            result = await pending
            if envelope.kind == "call":
                while not self._writable.is_set():
                    await self._writable.wait()
                self._write("reply", envelope.number, result)
        except Exception as error:
            self._refuse(envelope, error)
        except asyncio.CancelledError:
            self.close("a request was abandoned")  # or the caller would wait for ever
            raise
        finally:
            self._hold(-weight_bytes)

    def _refuse(self, envelope: Envelope, error: Exception) -> None:
        if not isinstance(error, Refusal):
            log.error("a request from %s failed", self.peer, exc_info=error)
            error = Refusal(f"internal error: {error!r}", "internal")
        if envelope.kind == "call":
            self._write("refusal", envelope.number, (str(error), error.code))
        else:
            log.warning("a message from %s was refused: %s", self.peer, error)

    def _hold(self, change_bytes: int) -> None:
        was_full = self._handled_bytes > _MAX_HANDLED_BYTES
        self._handled_bytes += change_bytes
        if self.is_open and self._transport and was_full != (self._handled_bytes > _MAX_HANDLED_BYTES):
            (self._transport.resume_reading if was_full else self._transport.pause_reading)()

    # The rest is what the event loop calls.

    def pause_writing(self) -> None:
        if self.is_open:
            self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def buffer_updated(self, nbytes: int) -> None:
        self._silent_ticks, self._has_heard = 0, True
        super().buffer_updated(nbytes)
        if self._loop.time() > self._pong_due_s:
            self._pong(_PROMPT)
