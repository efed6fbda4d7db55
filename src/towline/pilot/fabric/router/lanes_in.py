"""The lanes that other nodes have dialled to this process: puts their packets in order, and acknowledges them."""

from collections import defaultdict
from collections.abc import Callable, Container
from time import monotonic

from towline.pilot.fabric.router.control import NewLane
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.ordered_stream import Receiver
from towline.pilot.fabric.router.packets import NUMBER
from towline.pilot.fabric.router.wire import Wire

# An acknowledgement costs each gateway as much as 64 KB do, so a burst gets a single, delayed one.
_BURST_BYTES, _ACKNOWLEDGE_AFTER_S = 192 << 10, 0.003


class LanesIn:
    def __init__(self, loop: Loop, deliver: Callable[[int, memoryview], None], patient: Container[int]) -> None:
        """The nodes in `patient` get only delayed acknowledgements."""
        self._loop, self._deliver, self._patient = loop, deliver, patient
        self._receivers: dict[int, Receiver] = defaultdict(Receiver)
        self._node_at: dict[Wire, int] = {}
        self._counts: dict[Wire, int] = {}
        self._owed_at_s: dict[Wire, float] = {}  # when each acknowledgement must leave, soonest first

    def add(self, lane: NewLane, fd: int) -> None:
        wire = self._loop.open(fd, lane.keys, self._read, self._forget)
        self._node_at[wire], self._counts[wire] = lane.node, 0

    def accept(self, node: int, packet: memoryview) -> None:
        for contents in self._receivers[node].accept(packet):
            self._deliver(node, contents)

    def idle_s(self) -> float:
        """Until an acknowledgement is due. Negative: none is owed."""
        due_s = next(iter(self._owed_at_s.values()), None)
        return -1 if due_s is None else max(0.0, due_s - monotonic())

    def acknowledge_due(self) -> None:
        now_s = monotonic()
        for wire in [wire for wire, due_s in self._owed_at_s.items() if due_s <= now_s]:
            self._acknowledge(wire)

    def _read(self, wire: Wire) -> None:
        node, size_bytes = self._node_at[wire], 0
        for packet in wire.read():
            size_bytes += len(packet)
            self.accept(node, packet)
            self._counts[wire] += 1
        if size_bytes >= _BURST_BYTES or (size_bytes and node in self._patient):
            self._owed_at_s.setdefault(wire, monotonic() + _ACKNOWLEDGE_AFTER_S)
        elif size_bytes:
            self._acknowledge(wire)

    def _acknowledge(self, wire: Wire) -> None:
        self._owed_at_s.pop(wire, None)
        self._loop.queue(wire, NUMBER.pack(self._counts[wire]))

    def _forget(self, wire: Wire) -> None:
        del self._node_at[wire], self._counts[wire]
        self._owed_at_s.pop(wire, None)
