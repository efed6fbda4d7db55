"""An ordered stream of notes between a node and its parent, which outlives any one connection."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable

from towline.host.backoff import growing_waits
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import Peers
from towline.pilot.files.coherence.hub import Batch, Note
from towline.pilot.files.coherence.relay import Routed
from towline.protocol.base import Message

_MOST_NOTES, _ENOUGH_BYTES = 1024, 1 << 20  # for one message


class Numbered(Message):
    earlier: int  # the count of the notes before these
    received: int
    notes: list[Routed]


class Wire:
    """Keeps each note until the other end acknowledges it. Every note gets an answer, so few are kept."""

    def __init__(self, deliver: Callable[[int, Note], None]) -> None:
        self._deliver = deliver
        self._kept: deque[Routed] = deque()
        self._acknowledged = self._received = 0
        self._more = asyncio.Event()
        self._channel: Channel | None = None

    def send(self, note: Routed) -> None:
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
                    notes = self._next_after(sent)
                    channel.send(Numbered(earlier=sent, received=self._received, notes=notes))
                    sent += len(notes)

    def _next_after(self, sent: int) -> list[Routed]:
        notes, size_bytes, start = [], 0, sent - self._acknowledged
        for at in range(start, min(start + _MOST_NOTES, len(self._kept))):
            notes.append(routed := self._kept[at])
            if isinstance(batch := routed[1], Batch):
                size_bytes += len(batch.changes) + 8 * len(batch.dropped)
            if size_bytes >= _ENOUGH_BYTES:
                break
        return notes

    def close(self) -> None:
        if self._channel:
            self._channel.close()

    def _receive(self, _: Channel, message: Numbered) -> None:
        while self._kept and self._acknowledged < message.received:
            self._kept.popleft()
            self._acknowledged += 1
        for earlier, routed in enumerate(message.notes, message.earlier):
            if earlier == self._received:
                self._received += 1
                self._deliver(*routed)


async def dial(peers: Peers, node: int, purpose: str, via: int | None = None) -> Link:
    """Tries each gateway in turn, for as long as it takes: the coordinator decides when a node is lost."""
    for attempt, wait_s in enumerate(growing_waits()):
        try:
            return await peers.dial(node, purpose, via=(attempt or None) if via is None else via + attempt)
        except OSError:
            await asyncio.sleep(wait_s)
    raise AssertionError
