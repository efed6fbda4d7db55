"""The server's end of a connection that many small calls share. `store/shared_connection.py` has the rules."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from towline.host.clock import now_s
from towline.net.link import Link
from towline.protocol.identity import Identity
from towline.protocol.store import Roster
from towline.store.api import Data, ErrorCode, StoreError, digest_of
from towline.store.connections import KEPT_S
from towline.store.shared_connection import (
    MAX_CALLS,
    MAX_REQUEST_BYTES,
    Frame,
    Note,
    SharedEnd,
    encode,
    small_size,
)
from towline.store.wire import WIRE_VERSION, Allowance, Chunks, DiskState, Exchange, Header, Wire

_MAX_ERROR_CHARACTERS = 100_000

T = TypeVar("T")
log = logging.getLogger(__name__)


@dataclass
class _LargeReply:
    peer: Identity
    roster: Roster | None
    body: msgspec.Raw
    chunks: Sequence[Data]
    bytes_s: float | None
    is_sent: asyncio.Event


class LargeReplies:
    """Each waits here until its caller asks for it on a stream. Its request keeps its place at the server meanwhile."""

    def __init__(self) -> None:
        self._waiting: dict[str, _LargeReply] = {}

    async def hand_out(self, reply: _LargeReply, tell: Callable[[str], None], limit_s: float) -> None:
        self._waiting[ticket := secrets.token_hex(16)] = reply
        try:
            tell(ticket)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(limit_s):
                    await reply.is_sent.wait()
            if ticket not in self._waiting:  # it is on its way, and a stream has its own time limit
                await reply.is_sent.wait()
        finally:
            self._waiting.pop(ticket, None)

    async def send(self, header: Header, wire: Wire) -> bool:
        """False if no such reply waits any more. The request that came with the ticket is then answered afresh."""
        if (ticket := header.ticket) not in self._waiting or self._waiting[ticket].peer != wire.peer:
            return False
        reply = self._waiting.pop(ticket)
        try:
            await wire.read_chunks(header)
            wire.roster = reply.roster
            await wire.reply(reply.body, reply.chunks, reply.bytes_s)
        finally:
            reply.is_sent.set()
        return True


class _Call:
    """One call, as an `Exchange`."""

    __slots__ = ("_end", "_note", "is_answered", "peer", "roster", "size_bytes", "task")
    task: asyncio.Task[None]

    def __init__(self, end: "AnsweringEnd", note: Note, size_bytes: int) -> None:
        self._end, self._note, self.size_bytes = end, note, size_bytes
        self.peer = end.peer
        self.roster: Roster | None = None
        self.is_answered = False

    def received_bytes(self) -> int:
        return 0

    async def read_chunks(self, header: Header, allowance: Allowance | None = None) -> Chunks:
        return {digest_of(chunk): chunk for chunk in self._note.chunks}

    async def while_working(self, work: Awaitable[T]) -> T:
        return await work

    async def send_parts(self, reads: Sequence[Callable[[], Sequence[Data]]], bytes_s: float | None) -> None:
        raise StoreError("a reply in parts needs a stream", "invalid")

    async def refuse(self, error: StoreError) -> None:
        self._answer(msgspec.Raw(encode(str(error)[:_MAX_ERROR_CHARACTERS])), (), error.code)

    async def reply(self, body: object, chunks: Sequence[Data] = (), bytes_s: float | None = None) -> None:
        encoded = msgspec.Raw(encode(body))
        if small_size(encoded, chunks) is not None:
            return self._answer(encoded, chunks, None)
        reply = _LargeReply(self.peer, self.roster, encoded, chunks, bytes_s, asyncio.Event())
        await self._end.large_replies.hand_out(reply, self._give_ticket, self._end.link.silence_s)

    def _give_ticket(self, ticket: str) -> None:
        self.is_answered = True
        self._end.say("ticket", self._note.number, ticket)

    def _answer(self, body: msgspec.Raw, chunks: Sequence[Data], error: ErrorCode | None) -> None:
        self.is_answered = True
        self._end.forget(self._note.number)
        self._end.say("reply", self._note.number, body, chunks, error, self._end.if_news(self.roster))


class AnsweringEnd(SharedEnd):
    def __init__(
        self,
        link: Link,
        serve: Callable[[Exchange, Header], Awaitable[None]],
        disk_state: DiskState,
        large_replies: LargeReplies,
    ) -> None:
        super().__init__(link, disk_state)
        self._serve, self.large_replies = serve, large_replies
        self._calls: dict[int, _Call] = {}
        self._request_bytes = 0
        self._roster: Roster | None = None
        self._heard_at_s = now_s()
        self._is_blocked, self._blocked_ticks, self._blocked_bytes = False, 0, 0
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Returns once the connection has ended. The calls that are under way are then cancelled."""
        try:
            while self.is_open and (self._calls or now_s() < self._heard_at_s + 2 * KEPT_S):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(KEPT_S):
                        await self._ended.wait()
        finally:
            self.close()

    def close(self, reason: str = "") -> None:
        super().close()
        self._ended.set()
        for number in list(self._calls):
            self._cancel(number)

    def if_news(self, roster: Roster | None) -> Roster | None:
        is_news, self._roster = roster != self._roster, roster
        return roster if is_news else None

    def forget(self, number: int) -> _Call | None:
        if call := self._calls.pop(number, None):
            self._request_bytes -= call.size_bytes
        return call

    def _cancel(self, number: int) -> None:
        if call := self.forget(number):
            call.task.cancel()

    def _note_life(self) -> None:
        self._heard_at_s = now_s()
        self._keep_ticking()

    def _hear(self, frame: Frame) -> None:
        for note in frame.notes:
            if note.kind == "cancel":
                self._cancel(note.number)
                continue
            size_bytes = small_size(note.body, note.chunks)
            if note.kind != "call" or size_bytes is None or note.number in self._calls:
                raise ConnectionError("it sent what is no small call")
            if len(self._calls) >= MAX_CALLS or self._request_bytes + size_bytes > MAX_REQUEST_BYTES:
                raise ConnectionError("it has too many calls under way")
            call = self._calls[note.number] = _Call(self, note, size_bytes)
            self._request_bytes += size_bytes
            call.task = self._loop.create_task(self._answer(call, note))

    async def _answer(self, call: _Call, note: Note) -> None:
        try:
            await self._serve(call, Header(WIRE_VERSION, note.body, [len(chunk) for chunk in note.chunks], None))
        except OSError as error:
            log.debug("a request from %s was broken off: %r", self.peer, error)
        except Exception:
            log.exception("a request from %s failed", self.peer)
        finally:
            if self.forget(note.number) and not call.is_answered:
                self.say("broken", note.number)

    def _tick(self) -> bool:
        if self._is_blocked:
            has_moved, self._blocked_bytes = self._unwritten_bytes() < self._blocked_bytes, self._unwritten_bytes()
            self._blocked_ticks = 0 if has_moved else self._blocked_ticks + 1
            if self._blocked_ticks > self._most_silent_ticks:
                self.close()
        elif self._calls or self._filled:  # a request may take long to arrive, too
            self._flush()
        return bool(self._is_blocked or self._calls or (self._filled and now_s() < self._heard_at_s + KEPT_S))

    def pause_writing(self) -> None:
        """A caller that does not read its replies gets no more requests in, and is soon cut off."""
        self._is_blocked, self._blocked_ticks = True, 0
        self._keep_ticking()
        if self._transport and self.is_open:
            self._transport.pause_reading()

    def resume_writing(self) -> None:
        if self._is_blocked and self._transport and self.is_open:
            self._transport.resume_reading()
        self._is_blocked = False
