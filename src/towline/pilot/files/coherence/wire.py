"""An ordered stream of notes between a node and the hub, which outlives any one connection."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable

from towline.host.backoff import growing_waits
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import Peers
from towline.pilot.files.coherence.hub import Note
from towline.protocol.base import Message


class Numbered(Message):
    number: int
    received: int
    note: Note


class Wire:
    """Keeps each note until the other end acknowledges it. Every note gets an answer, so few are kept."""

    def __init__(self, deliver: Callable[[Note], None]) -> None:
        self._deliver = deliver
        self._kept: deque[Note] = deque()
        self._acknowledged = self._received = 0
        self._more = asyncio.Event()
        self._channel: Channel | None = None

    def send(self, note: Note) -> None:
        self._kept.append(note)
        self._more.set()

    async def carry(self, link: Link) -> None:
        """Uses this connection until it ends, or until a newer one comes."""
        self.close()
        channel = self._channel = Channel(link, Numbered, self._receive)
        self._more = asyncio.Event()
        sending = asyncio.create_task(self._send_on(channel, self._more))
        try:
            await channel.wait_closed()
        finally:
            sending.cancel()

    async def _send_on(self, channel: Channel, more: asyncio.Event) -> None:
        sent = 0
        with contextlib.suppress(OSError):
            while True:
                await channel.drain()
                sent = max(sent, self._acknowledged)
                if sent - self._acknowledged == len(self._kept):
                    more.clear()
                    await more.wait()
                else:
                    note, sent = self._kept[sent - self._acknowledged], sent + 1
                    channel.send(Numbered(number=sent, received=self._received, note=note))

    def close(self) -> None:
        if self._channel:
            self._channel.close()

    def _receive(self, _: Channel, message: Numbered) -> None:
        while self._kept and self._acknowledged < message.received:
            self._kept.popleft()
            self._acknowledged += 1
        if message.number == self._received + 1:
            self._received += 1
            self._deliver(message.note)


async def dial(peers: Peers, node: int, purpose: str, via: int | None = None) -> Link:
    """Tries each gateway in turn, for as long as it takes: the coordinator decides when a node is lost."""
    for attempt, wait_s in enumerate(growing_waits()):
        try:
            return await peers.dial(node, purpose, via=(attempt or None) if via is None else via + attempt)
        except OSError:
            await asyncio.sleep(wait_s)
    raise AssertionError
