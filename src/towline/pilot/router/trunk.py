"""Exactly-once, ordered packets from one node to another, over lanes that may stall or die. No sockets and no clock.

The sender numbers each packet, and keeps it until a lane that carried it reports its arrival. A lane is first in,
first out, so its report is just a count. Packets go to the lane that should deliver them soonest; those on a lane that
dies or falls behind go again on another. The receiver puts them in order and drops copies. Neither end needs a limit
of its own: the ranks' credits bound what can be in flight.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from towline.pilot.router.packets import NUMBER

_NOMINAL_LANE_BYTES_S = 200e6  # weighs a lane's load against its delay
_OVERDUE_FACTOR, _OVERDUE_MARGIN_S = 2.0, 0.010
_REMEASURE_S = 0.25
_UNMEASURED_S = 0.1


@dataclass(slots=True)
class _Packet:
    body: bytearray
    copy_after_s: float = 0.0
    arrived: bool = False


@dataclass(slots=True, eq=False)
class Lane:
    transmit: Callable[[bytearray], None]
    delay_s: float = 0.0  # from sending to acknowledgement
    active_at_s: float = 0.0  # its last acknowledgement, or the sending that ended an idle time
    load_bytes: int = 0
    acknowledged: int = 0
    flight: deque[tuple[_Packet, float]] = field(default_factory=deque)

    def expected_s(self) -> float:
        return self.delay_s + self.load_bytes / _NOMINAL_LANE_BYTES_S

    def carry(self, packet: _Packet, now_s: float) -> None:
        if not self.flight:
            self.active_at_s = now_s
        self.flight.append((packet, now_s))
        self.load_bytes += len(packet.body)
        self.transmit(packet.body)


class Sender:
    def __init__(self) -> None:
        self.lanes: list[Lane] = []
        self.sent = 0
        self.pending = 0  # packets that have not arrived
        self.pending_bytes = 0
        self.progress_at_s = 0.0
        self._unassigned: list[_Packet] = []

    def send(self, body: bytearray, now_s: float) -> None:
        """`body` begins with room for its NUMBER, and is the sender's from now on."""
        NUMBER.pack_into(body, 0, self.sent)
        if not self.pending:
            self.progress_at_s = now_s
        self.sent += 1
        self.pending += 1
        self.pending_bytes += len(body)
        packet = _Packet(body)
        self._assign(packet, now_s)
        for lane in self.lanes:  # a shunned lane can only clear its name with a real packet, so it gets a copy
            if not lane.flight and now_s - lane.active_at_s > _REMEASURE_S:
                lane.carry(packet, now_s)
                break

    def _assign(self, packet: _Packet, now_s: float) -> None:
        if self.lanes:
            min(self.lanes, key=Lane.expected_s).carry(packet, now_s)
        else:
            self._unassigned.append(packet)

    def add(self, lane: Lane, now_s: float) -> None:
        lane.delay_s = min((other.delay_s for other in self.lanes), default=0.0)
        self.lanes.append(lane)
        waiting, self._unassigned = self._unassigned, []
        for packet in waiting:
            self._assign(packet, now_s)

    def remove(self, lane: Lane, now_s: float) -> None:
        self.lanes.remove(lane)
        for packet, _ in lane.flight:
            if not packet.arrived:
                self._assign(packet, now_s)

    def acknowledge(self, lane: Lane, count: int, now_s: float) -> None:
        """`count` packets have come out of `lane` since it was opened."""
        if not 0 < count - lane.acknowledged <= len(lane.flight):
            raise ConnectionError("an acknowledgement for packets that were not sent")
        while lane.acknowledged < count:
            packet, sent_at_s = lane.flight.popleft()
            lane.acknowledged += 1
            lane.load_bytes -= len(packet.body)
            if not packet.arrived:
                packet.arrived = True
                self.pending -= 1
                self.pending_bytes -= len(packet.body)
                self.progress_at_s = now_s
        sample_s = now_s - sent_at_s
        lane.delay_s = sample_s if sample_s < lane.delay_s or not lane.delay_s else (lane.delay_s + sample_s) / 2
        lane.active_at_s = now_s

    def reroute_overdue(self, now_s: float) -> None:
        """Call every few milliseconds while packets are pending."""
        best_s = min((lane.delay_s for lane in self.lanes if lane.delay_s), default=_UNMEASURED_S)
        overdue_s = _OVERDUE_FACTOR * best_s + _OVERDUE_MARGIN_S
        late = [lane for lane in self.lanes if lane.flight and now_s - lane.flight[0][1] > overdue_s]
        timely = [lane for lane in self.lanes if lane not in late]
        for lane in late:
            age_s = now_s - lane.flight[0][1]
            lane.delay_s = max(lane.delay_s, age_s)
            for packet, _ in lane.flight if timely else ():
                if not packet.arrived and now_s >= packet.copy_after_s:
                    packet.copy_after_s = now_s + 2 * age_s  # if the receiver is what is slow, copies do not help
                    min(timely, key=Lane.expected_s).carry(packet, now_s)


class Receiver:
    def __init__(self) -> None:
        self._expected = 0
        self._early: dict[int, bytes] = {}

    def accept(self, packet: memoryview) -> Iterator[memoryview]:
        """Yields the contents of the packets that are now in order. `packet` may be overwritten afterwards."""
        if len(packet) < NUMBER.size:
            raise ConnectionError("a packet without a number")
        (number,) = NUMBER.unpack_from(packet)
        if number > self._expected:
            self._early[number] = bytes(packet)
        elif number == self._expected:
            while True:
                self._expected += 1
                yield packet[NUMBER.size :]
                if self._expected not in self._early:
                    return
                packet = memoryview(self._early.pop(self._expected))
