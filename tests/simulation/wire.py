"""Stands in for `store/wire.py`, which blocks in threads. Messages are encoded as there, but not sealed."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar, cast

import msgspec

from tests.simulation.links import Socket
from towline.net.link import Link
from towline.protocol.store import Roster
from towline.store.api import Data, ErrorCode, StoreError, digest_of
from towline.store.wire import WIRE_VERSION, Allowance, Chunks, DiskState, Header, Take

T = TypeVar("T")


class Wire:
    def __init__(self, link: Link, max_header_bytes: int = 0, disk_state: DiskState = lambda: (0.0, 0.0)) -> None:
        self.peer, self.silence_s = link.peer, link.silence_s
        self._sock = cast(Socket, link.sock)
        self._chunks: Sequence[bytes] = ()
        self.roster: Roster | None = None
        self._disk_state = disk_state
        self.is_closed = False
        self.working_at_s = -math.inf
        self.silent_since_s = math.inf  # it sends nothing while it works, so its silence tells nothing

    def keep_senders_back(self) -> None:
        pass

    yield_on_loss = keep_senders_back

    def received_bytes(self) -> int:
        return 0

    def waits_for_card(self) -> bool:
        return False

    def close(self) -> None:
        self.is_closed = True
        self._sock.close()

    leave = close

    async def call(self, request: object, chunks: Sequence[Data], take: Take, ticket: str | None = None) -> Header:
        await self._take_time(chunks)
        self._send(request, chunks, ticket=ticket)
        while True:
            if (header := await self.next_request(0.0)).sizes:
                take(await self.read_chunks(header))
            if not header.is_part:
                return header

    async def next_request(self, idle_s: float) -> Header:
        if (message := await self._sock.receive()) is None:
            raise ConnectionError(f"{self.peer} hung up")
        header: Header = message[0]
        self._chunks = message[1]
        return header

    async def read_chunks(self, header: Header, allowance: Allowance | None = None) -> Chunks:
        return {digest_of(chunk): chunk for chunk in self._chunks}

    async def reply(self, body: object, chunks: Sequence[Data] = (), bytes_s: float | None = None) -> None:
        await self._take_time(chunks)
        self._send(body, chunks)

    async def send_parts(self, reads: Sequence[Callable[[], Sequence[Data]]], bytes_s: float | None) -> None:
        for read in reads:
            await self._take_time(chunks := await asyncio.to_thread(read))
            self._send(None, chunks, is_part=True)

    async def refuse(self, error: StoreError) -> None:
        self._send(str(error), (), error.code)

    async def while_working(self, work: Awaitable[T]) -> T:
        work = asyncio.ensure_future(work)
        self._sock.on_close = work.cancel
        with contextlib.suppress(asyncio.CancelledError):
            return await work
        raise ConnectionError(f"{self.peer} hung up")

    async def _take_time(self, chunks: Sequence[Data]) -> None:
        if rates := self._sock.host.kernel.rates:
            await rates.carry(self._sock.host, self._sock.peer.host, sum(map(len, chunks)))

    def _send(
        self,
        body: object,
        chunks: Sequence[Data],
        error: ErrorCode | None = None,
        *,
        is_part: bool = False,
        ticket: str | None = None,
    ) -> None:
        header = Header(WIRE_VERSION, msgspec.Raw(msgspec.msgpack.encode(body)), [len(each) for each in chunks], error)
        header.is_part, header.roster, header.hung_s, header.ticket = (
            is_part,
            self.roster,
            self._disk_state()[1],
            ticket,
        )
        self._sock.send((header, [bytes(chunk) for chunk in chunks]))
