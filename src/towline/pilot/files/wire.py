"""An ordered stream of notes between a node and the hub, which outlives any one connection."""

import asyncio
import itertools
from collections import deque
from collections.abc import Callable

from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.files.hub import Note
from towline.pilot.parts import Peers
from towline.protocol.base import Message

_LONGEST_RETRY_S = 1.0


class Numbered(Message):
    number: int
    received: int
    note: Note


class Wire:
    """Notes are kept until one comes back that counts them. Each kind draws an answer, which bounds what is kept."""

    def __init__(self, deliver: Callable[[Note], None]) -> None:
        self._deliver = deliver
        self._kept: deque[tuple[int, Note]] = deque()
        self._sent = self._received = 0
        self._channel: Channel | None = None

    def send(self, note: Note) -> None:
        self._sent += 1
        self._kept.append((self._sent, note))
        if self._channel:
            self._channel.send(Numbered(number=self._sent, received=self._received, note=note))

    async def carry(self, link: Link) -> None:
        """Uses this connection until it ends, or until a newer one comes."""
        self.close()
        channel = self._channel = Channel(link, Numbered, self._receive)
        for number, note in self._kept:
            channel.send(Numbered(number=number, received=self._received, note=note))
        await channel.wait_closed()

    def close(self) -> None:
        if self._channel:
            self._channel.close()

    def _receive(self, _: Channel, message: Numbered) -> None:
        while self._kept and self._kept[0][0] <= message.received:
            self._kept.popleft()
        if message.number == self._received + 1:
            self._received += 1
            self._deliver(message.note)


async def dial(peers: Peers, node: int, purpose: str) -> Link:
    """Tries each gateway in turn, for as long as it takes: whether a node is lost is not for this part to say."""
    for attempt in itertools.count():
        try:
            return await peers.dial(node, purpose, via=attempt or None)
        except OSError:
            await asyncio.sleep(min(0.02 * (attempt + 1), _LONGEST_RETRY_S))
    raise AssertionError
