"""Exactly-once, ordered packets from one node to another, over lanes that may stall or die. No sockets and no clock.

The sender numbers each packet, and keeps it until a lane that carried it reports its arrival. A lane is first in,
first out, so its report is just a count. Packets go to the lane that should deliver them soonest; those on a lane that
dies or falls behind go again on another. The receiver puts them in order and drops copies. Neither end needs a limit
of its own: the ranks' credits bound what can be in flight.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from towline.pilot.fabric.router.packets import NUMBER

# A lane's TCP window lives in a gateway, out of sight. Our estimate likewise grows with use, and resets when idle.
_COLD_WINDOW_BYTES, _WARM_WINDOW_BYTES, _COOLS_AFTER_S = 128 << 10, 3 << 20, 0.2
_LEAST_DELAY_S, _TIE_BYTES = 0.001, 12 << 20
_OVERDUE_FACTOR, _OVERDUE_MARGIN_S = 2.0, 0.010
_REMEASURE_S = 0.25
_UNMEASURED_S = 0.1
_WARM_S = 0.005
# When everything is slow, copies only add to the load. So they are rationed, except from a lane that has fallen silent.
_COPY_SHARE, _MOST_COPY_BYTES, _SILENT_S = 0.05, 8 << 20, 0.25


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
    window_bytes: int = _COLD_WINDOW_BYTES
    flight: deque[tuple[_Packet, float]] = field(default_factory=deque)

    def expected_s(self) -> float:
        """What does not fit the window waits for further round trips. The load that fits only breaks ties."""
        extra_trips = max(0, self.load_bytes - self.window_bytes) / self.window_bytes
        return (self.delay_s + _LEAST_DELAY_S) * (1 + self.load_bytes / _TIE_BYTES + extra_trips)

    def carry(self, packet: _Packet, now_s: float) -> None:
        if not self.flight:
            if now_s - self.active_at_s > _COOLS_AFTER_S:
                self.window_bytes = _COLD_WINDOW_BYTES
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
        self._longest_delay_s = 0.0
        self._unassigned: list[_Packet] = []
        self._warm_lane: Lane | None = None
        self._warm_until_s = 0.0
        self._copy_bytes: float = _MOST_COPY_BYTES

    def send(self, body: bytearray, now_s: float, *, warms_up: bool = False) -> None:
        """`body` begins with room for its NUMBER, and is the sender's from now on.

        With `warms_up`, the next packet takes the same lane as this one.
        """
        NUMBER.pack_into(body, 0, self.sent)
        if not self.pending:
            self.progress_at_s = now_s
        self.sent += 1
        self.pending += 1
        self.pending_bytes += len(body)
        self._copy_bytes = min(self._copy_bytes + _COPY_SHARE * len(body), _MOST_COPY_BYTES)
        packet = _Packet(body)
        lane = self._assign(packet, now_s, self._warm_lane if now_s < self._warm_until_s else None)
        self._warm_lane, self._warm_until_s = lane, now_s + _WARM_S if warms_up else 0.0
        # A lane that was found slow gets no packets, and would never be measured again. So it gets a spare copy.
        for lane in self.lanes:
            if not lane.flight and now_s - lane.active_at_s > _REMEASURE_S:
                lane.carry(packet, now_s)
                break

    def _assign(self, packet: _Packet, now_s: float, preferred: Lane | None = None) -> Lane | None:
        lane = preferred if preferred in self.lanes else min(self.lanes, key=Lane.expected_s, default=None)
        if lane:
            lane.carry(packet, now_s)
        else:
            self._unassigned.append(packet)
        return lane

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
            if 2 * lane.load_bytes > lane.window_bytes:
                lane.window_bytes = min(lane.window_bytes + len(packet.body), _WARM_WINDOW_BYTES)
            lane.load_bytes -= len(packet.body)
            if not packet.arrived:
                packet.arrived = True
                self.pending -= 1
                self.pending_bytes -= len(packet.body)
                self.progress_at_s = now_s
        sample_s = now_s - sent_at_s
        lane.delay_s = sample_s if sample_s < lane.delay_s or not lane.delay_s else (lane.delay_s + sample_s) / 2
        lane.active_at_s = now_s
        self._longest_delay_s = max(self._longest_delay_s, sample_s)

    def take_longest_delay_s(self) -> float:
        """Of the acknowledgements that have come since the last call."""
        delay_s, self._longest_delay_s = self._longest_delay_s, 0.0
        return delay_s

    def reroute_overdue(self, now_s: float, *, is_link_full: bool = False) -> None:
        """Call often while packets are pending. On a full link, sound lanes fall silent too."""
        delays_s = sorted(lane.delay_s for lane in self.lanes if lane.delay_s) or [_UNMEASURED_S]
        overdue_s = _OVERDUE_FACTOR * delays_s[(len(delays_s) - 1) // 3] + _OVERDUE_MARGIN_S
        late = [lane for lane in self.lanes if lane.flight and now_s - lane.flight[0][1] > overdue_s]
        timely = [lane for lane in self.lanes if lane not in late]
        for lane in late:
            age_s = now_s - lane.flight[0][1]
            lane.delay_s = max(lane.delay_s, age_s)
            silent = not is_link_full and now_s - lane.active_at_s > _SILENT_S
            for packet, _ in lane.flight if timely else ():
                if self._copy_bytes <= 0 and not silent:
                    break
                if not packet.arrived and now_s >= packet.copy_after_s:
                    packet.copy_after_s = now_s + 2 * age_s  # if the receiver is what is slow, copies do not help
                    self._copy_bytes = max(0, self._copy_bytes - len(packet.body))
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
