"""What travels on trunks, and between a node's switch and its planes: batches of envelopes.

An envelope is a LABEL and then one packet of a stream. The label holds the node that sent it, the node that it is for,
their plane, the number of the sender's lane, the count of that lane's packets with this one, and the packet's length.
An envelope with no packet goes the other way, and acknowledges the one that had the same lane and count.
"""

import struct
from collections.abc import Callable, Iterator

from towline.pilot.fabric.router.packets import SEND_AT_BYTES

LABEL = struct.Struct("<IIBQQI")
Label = tuple[int, int, int, int, int, int]


def envelopes_in(batch: memoryview) -> Iterator[tuple[Label, memoryview]]:
    """Each label, with its whole envelope. Raises ValueError if one is cut short."""
    at = 0
    while at < len(batch):
        if at + LABEL.size > len(batch):
            raise ValueError("an envelope's label is cut short")
        label = LABEL.unpack_from(batch, at)
        start, at = at, at + LABEL.size + label[-1]
        if at > len(batch):
            raise ValueError("an envelope is cut short")
        yield label, batch[start:at]


class Batch:
    """Gathers the envelopes that go the same way. Each batch begins with `room_bytes` for its carrier's use."""

    def __init__(self, send: Callable[[bytearray], None], room_bytes: int = 0) -> None:
        self._send, self._room_bytes = send, room_bytes
        self._gathered = bytearray(room_bytes)

    def add(self, start: bytes | memoryview, rest: bytes | bytearray = b"") -> None:
        """One envelope, whole or in two pieces."""
        if len(self._gathered) + len(start) + len(rest) > SEND_AT_BYTES:
            self.send()
        self._gathered += start
        self._gathered += rest

    def send(self) -> None:
        if len(self._gathered) > self._room_bytes:
            gathered, self._gathered = self._gathered, bytearray(self._room_bytes)
            self._send(gathered)
