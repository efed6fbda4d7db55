"""Many small calls at a time on one kept connection to a store server. This is what both ends share, and the caller's.

- A frame (net/frames.py) holds all that its sender has had to say in one turn of its event loop.
- Calls have numbers. Each gets one answer, in any order, unless its caller cancels it.
- Nothing large is ever sent, so no call holds up another. A large request takes a stream (`wire.py`) instead, and so
  does one that would exceed the limits below. For a large reply the server sends a ticket, which the caller shows on a
  stream.
- While a server works on any call it speaks at least twice a second, and says how its disk is. An idle connection is
  silent, and is kept for KEPT_S.

`server/shared_connection.py` is the other end.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated, Literal, TypeVar

import msgspec

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.net.frame_protocol import FrameProtocol
from towline.net.link import Link
from towline.protocol.store import BULK_BYTES, Roster
from towline.store.api import Data, ErrorCode, digest_of
from towline.store.connections import KEPT_S
from towline.store.wire import MAX_CHUNKS, WIRE_VERSION, DiskState, Header, Take

MAX_CALLS, MAX_REQUEST_BYTES = 1024, 8 << 20  # that one connection has under way
_MAX_BODY_BYTES = 512 << 10  # a request with MAX_DIGESTS digests fits
_FULL_FRAME_BYTES, _MAX_FRAME_BYTES = 128 << 10, 2 << 20
_TICK_S = 0.4
_DIAL_AGAIN_S = 2.0

T = TypeVar("T")
# From the caller: "call" and "cancel". The body of a "ticket" is the ticket, and "broken" has none.
Kind = Literal["call", "cancel", "reply", "ticket", "broken"]
NO_BODY = msgspec.Raw(msgspec.msgpack.encode(None))


class Note(msgspec.Struct, array_like=True, gc=False):
    kind: Kind
    number: int
    body: msgspec.Raw = NO_BODY
    chunks: Annotated[list[bytes], msgspec.Meta(max_length=MAX_CHUNKS)] = []
    error: ErrorCode | None = None  # the body is then its text
    roster: Roster | None = None  # None: as in the last reply


class Frame(msgspec.Struct, array_like=True, gc=False):
    notes: list[Note]
    lag_s: float  # these two are as in `wire.Header`
    hung_s: float


encode = msgspec.msgpack.Encoder().encode
_decode_frame = msgspec.msgpack.Decoder(Frame).decode


def small_size(body: bytes | msgspec.Raw, chunks: Sequence[Data]) -> int | None:
    """The bytes of a request or a reply, or None if it is too large for a shared connection."""
    chunk_bytes = sum(map(len, chunks))
    is_small = len(body) <= _MAX_BODY_BYTES and chunk_bytes < BULK_BYTES and len(chunks) <= MAX_CHUNKS
    return len(body) + chunk_bytes if is_small else None


class SharedEnd(FrameProtocol):
    """Either end. Silence is counted in ticks, so that a pause of this process is not blamed on the peer."""

    def __init__(self, link: Link, disk_state: DiskState = lambda: (0.0, 0.0)) -> None:
        super().__init__(link, _MAX_FRAME_BYTES)
        self._disk_state = disk_state
        self.is_closed = False
        self._tick_s = min(_TICK_S, link.silence_s / 4)
        self._most_silent_ticks = math.ceil(link.silence_s / self._tick_s)
        self._ticker: asyncio.TimerHandle | None = None
        self._unsent: list[msgspec.Raw] = []
        self._unsent_bytes = 0

    def say(self, *note: object) -> None:
        """Takes the fields of a Note."""
        if not self._unsent:
            self._loop.call_soon(self._flush_if_any)
        self._unsent.append(encoded := msgspec.Raw(encode(note)))
        self._unsent_bytes += len(encoded)
        if self._unsent_bytes >= _FULL_FRAME_BYTES:
            self._flush()

    def _flush_if_any(self) -> None:
        if self._unsent:
            self._flush()

    def _flush(self) -> None:
        notes, self._unsent, self._unsent_bytes = self._unsent, [], 0
        if not self.is_closed:
            self._send_frame(encode((notes, *self._disk_state())))

    def _receive(self, plain: bytes) -> None:
        self._hear(_decode_frame(plain))

    def _hear(self, frame: Frame) -> None:
        raise NotImplementedError

    def _keep_ticking(self) -> None:
        if not (self._ticker or self.is_closed):
            self._ticker = self._loop.call_later(self._tick_s, self._on_tick)

    def _on_tick(self) -> None:
        self._ticker = None
        if self._tick():
            self._keep_ticking()

    def _tick(self) -> bool:
        """Returns whether another is needed."""
        raise NotImplementedError

    @property
    def is_open(self) -> bool:
        return not self.is_closed

    def close(self, reason: str = "it was closed here") -> None:
        self.is_closed = True
        if self._ticker:
            self._ticker.cancel()
        self._hang_up(0.0)


class SharedConnection(SharedEnd):
    """The caller's end."""

    def __init__(self, link: Link, on_heard: Callable[[float, float], None]) -> None:
        """`on_heard` gets the `lag_s` and `hung_s` of each frame."""
        super().__init__(link)
        self._on_heard = on_heard
        self.silent_since_s = math.inf  # while any call waits for its answer
        self.was_closed_here = False
        self._numbers = itertools.count()
        self._calls: dict[int, asyncio.Future[tuple[Note, Header]]] = {}
        self._request_bytes = self._silent_ticks = self._unanswered = 0
        self._roster: Roster | None = None
        self._used_at_s = now_s()
        self._is_retired = False

    def is_usable(self) -> bool:
        if now_s() > self._used_at_s + KEPT_S and not self._calls:
            self.retire()
        return not (self.is_closed or self._is_retired)

    def has_room(self, size_bytes: int) -> bool:
        held_bytes = max(self._request_bytes, self._unwritten_bytes())
        return len(self._calls) < MAX_CALLS and held_bytes + size_bytes <= MAX_REQUEST_BYTES

    def retire(self) -> None:
        """Closes it once the calls that are under way have ended."""
        self._is_retired = True
        if not self._calls:
            self.close()

    async def call(
        self, body: bytes, chunks: Sequence[Data], take: Take, collect: Callable[[str], Awaitable[Header]]
    ) -> Header:
        """Raises OSError. `collect` is given the ticket of a large reply. Ask `has_room` first."""
        if self.is_closed:
            raise ConnectionError(f"the connection to {self.peer} has ended")
        number, size_bytes = next(self._numbers), len(body) + sum(map(len, chunks))
        self.say("call", number, msgspec.Raw(body), chunks)
        answer: asyncio.Future[tuple[Note, Header]] = self._loop.create_future()
        self._calls[number] = answer
        self._request_bytes += size_bytes
        is_over = False
        try:
            note, header = await self._while_expecting(answer)
            if header.ticket:
                return await collect(header.ticket)
            is_over = True
        finally:
            del self._calls[number]
            self._request_bytes -= size_bytes
            if not is_over:
                self.say("cancel", number)
            if not self._calls:
                self._used_at_s = now_s()
                if self._is_retired:
                    self.close()
        if note.kind != "reply":
            raise ConnectionError(f"{self.peer} broke the request off")
        if note.chunks:
            take({digest_of(chunk): chunk for chunk in note.chunks})
        return header

    async def _while_expecting(self, answer: Awaitable[T]) -> T:
        """Only then does silence count. A server has no more to say of a call once it has sent a ticket."""
        if not self._unanswered:
            self._silent_ticks, self.silent_since_s = 0, now_s()
            self._keep_ticking()
        self._unanswered += 1
        try:
            return await answer
        finally:
            self._unanswered -= 1
            if not self._unanswered:
                self.silent_since_s = math.inf

    def _hear(self, frame: Frame) -> None:
        self._on_heard(frame.lag_s, frame.hung_s)
        for note in frame.notes:
            self._roster = note.roster or self._roster
            if (answer := self._calls.get(note.number)) and not answer.done():
                sizes = [len(chunk) for chunk in note.chunks]
                header = Header(
                    WIRE_VERSION, note.body, sizes, note.error, frame.lag_s, False, self._roster, frame.hung_s
                )
                if note.kind == "ticket":
                    header.ticket = msgspec.msgpack.decode(note.body, type=str)
                answer.set_result((note, header))

    def _note_life(self) -> None:
        self._silent_ticks = 0
        if self._unanswered:
            self.silent_since_s = now_s()

    def _tick(self) -> bool:
        self._silent_ticks += 1
        if self._unanswered and self._silent_ticks > self._most_silent_ticks:
            self._fail(TimeoutError, f"{self.peer} fell silent")
        return bool(self._unanswered)

    def leave(self) -> None:
        """For one that leads through a gateway which hangs."""
        self.was_closed_here = True
        self.close("a gateway on its way hangs")

    def close(self, reason: str = "it was closed here") -> None:
        self._fail(ConnectionError, f"the connection to {self.peer} ended: {reason}")

    def _fail(self, kind: type[OSError], text: str) -> None:
        super().close()
        for answer in self._calls.values():
            if not answer.done():
                answer.set_exception(kind(text))


class KeptConnection:
    """Keeps one shared connection to a server. Callers that find none share a dial, unless that one seems stuck."""

    def __init__(self, dial: Callable[[], Awaitable[SharedConnection]], background: Tasks) -> None:
        self._dial, self._background = dial, background
        self._current: SharedConnection | None = None
        self._waiting: dict[asyncio.Future[SharedConnection], object] = {}  # each with the dial whose failure it takes
        self._newest_dial: object = None
        self._dialled_at_s = -math.inf

    def if_open(self) -> SharedConnection | None:
        return self._current if self._current and self._current.is_usable() else None

    async def dialled(self) -> SharedConnection:
        """Raises OSError."""
        if not self._newest_dial or now_s() > self._dialled_at_s + _DIAL_AGAIN_S:
            self._newest_dial, self._dialled_at_s = object(), now_s()
            self._background.start(self._connect(self._newest_dial))
        turn: asyncio.Future[SharedConnection] = asyncio.get_running_loop().create_future()
        self._waiting[turn] = self._newest_dial
        try:
            return await turn
        finally:
            del self._waiting[turn]

    def retire(self) -> None:
        if self._current:
            self._current.retire()

    async def _connect(self, dial: object) -> None:
        failure: OSError = ConnectionError("the dial was broken off")
        try:
            new = await self._dial()
            if current := self.if_open():
                new.close()
            self._current = current or new
            for turn in [turn for turn in self._waiting if not turn.done()]:
                turn.set_result(self._current)
        except OSError as error:
            failure = error
        finally:
            if self._newest_dial is dial:
                self._newest_dial = None
            for turn in [turn for turn, its_dial in self._waiting.items() if its_dial is dial and not turn.done()]:
                turn.set_exception(failure)
