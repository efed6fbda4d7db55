"""The lanes that need no connection of their own: their packets go through the switch, in envelopes.

Each has a window, so a node that is slow holds only so much in the switches before it. A stream that is stuck gets a
second such lane, whose way passes other nodes. The lanes of a stream end when all that they carried has arrived.
"""

import itertools
from collections import deque
from collections.abc import Mapping
from time import monotonic

from towline.pilot.fabric.router.control import Routes
from towline.pilot.fabric.router.envelopes import LABEL, Batch, envelopes_in
from towline.pilot.fabric.router.ordered_stream import Lane, Sender

_ALL_WINDOWS_BYTES, _LEAST_WINDOW_BYTES = 32 << 20, 128 << 10


def is_detour(lane_number: int) -> bool:
    return bool(lane_number % 2)


class _TrunkLane:
    __slots__ = "_address", "_batch", "_posted", "_waiting", "_waiting_bytes", "_window_bytes", "lane"

    def __init__(self, batch: Batch, address: tuple[int, int, int, int], window_bytes: int) -> None:
        """`address` is the start of its labels."""
        self._batch, self._address, self._window_bytes = batch, address, window_bytes
        self.lane = Lane(self._transmit)
        self._waiting: deque[bytearray] = deque()
        self._posted = self._waiting_bytes = 0

    def _transmit(self, packet: bytearray) -> None:
        self._waiting.append(packet)
        self._waiting_bytes += len(packet)
        self.post()

    def post(self) -> None:
        """As much as the window allows."""
        while self._waiting and self.lane.load_bytes - self._waiting_bytes < self._window_bytes:
            packet = self._waiting.popleft()
            self._waiting_bytes -= len(packet)
            self._posted += 1
            self._batch.add(LABEL.pack(*self._address, self._posted, len(packet)), packet)


class TrunkLanes:
    def __init__(self, batch: Batch, senders: Mapping[int, Sender], routes: Routes, plane: int) -> None:
        """`batch` goes to the switch."""
        self._batch, self._senders, self._node, self._plane = batch, senders, routes.node, plane
        self._window_bytes = max(_LEAST_WINDOW_BYTES, _ALL_WINDOWS_BYTES // sum(map(len, routes.sites)))
        self._lanes: dict[int, dict[int, _TrunkLane]] = {}  # by node, and then by number
        self._even_numbers = itertools.count(step=2)

    def open(self, node: int, now_s: float, *, detour: bool = False) -> None:
        """Unless the stream has a lane that takes this way."""
        lanes = self._lanes.setdefault(node, {})
        if detour not in map(is_detour, lanes):
            number = next(self._even_numbers) + detour
            lanes[number] = _TrunkLane(self._batch, (self._node, node, self._plane, number), self._window_bytes)
            self._senders[node].add(lanes[number].lane, now_s)

    def close(self, node: int, now_s: float) -> None:
        """What they still carry goes again, on the stream's other lanes."""
        for each in self._lanes.pop(node, {}).values():
            self._senders[node].remove(each.lane, now_s)
            del each.lane  # or the two would keep each other, and their packets, until a garbage collection

    def acknowledge(self, batch: memoryview) -> None:
        now_s = monotonic()
        for (node, _, _, number, count, _), _ in envelopes_in(batch):
            if acknowledged := (lanes := self._lanes.get(node, {})).get(number):
                self._senders[node].acknowledge(acknowledged.lane, count, now_s)
                acknowledged.post()
                if not any(each.lane.flight for each in lanes.values()):
                    self.close(node, now_s)
