"""The streams from this process to other nodes, and the lanes that it has the proxy dial for them."""

import functools
import os
from collections import defaultdict
from collections.abc import Callable
from time import monotonic

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.congestion import Congestion
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.ordered_stream import Lane, Sender
from towline.pilot.fabric.router.packets import NUMBER
from towline.pilot.fabric.router.wire import Wire

TICK_S = 0.02
_STUCK_S = 1.0
_LONGEST_QUEUE_S = 30.0
_RENEW_EVERY_S = 5.0  # at most, since the lane's packets go twice
_SPREAD_AFTER_PACKETS = 32  # a stream that is used this much gets a lane through a second gateway...
_SPREAD_FULLY_BYTES = 2 << 20  # ...and one with this much in flight through all, so that it can avoid a slow one
_BYTES_PER_LANE = 4 << 20  # in flight: a TCP stream's largest buffer. More lanes than needed would idle and go cold
_MAX_LANES = 16


class LanesOut:
    def __init__(
        self, loop: Loop, dial: Callable[[control.Dial], None], routes: control.Routes, congestion: Congestion
    ) -> None:
        self._loop, self._ask_proxy, self._congestion = loop, dial, congestion
        self._far, self._gateways = routes.far(), routes.gateways
        self.senders: dict[int, Sender] = defaultdict(Sender)
        self.busy: set[int] = set()  # nodes to which packets were pending at the last tick, or have been sent since
        self._lanes: dict[Wire, tuple[Lane, control.NewLane]] = {}
        self._lane_counts: dict[int, int] = {}  # open or being dialled
        self._dialling: set[tuple[int, int]] = set()  # a node, and the `via` of its lane
        self._renews_after_s: dict[int, float] = {}  # by node
        self._tick_at_s = 0.0

    def spread(self, node: int) -> None:
        """Gives the stream as many lanes as its load calls for."""
        sender = self.senders[node]
        spread = min(2, self._gateways) if sender.sent > _SPREAD_AFTER_PACKETS else 1
        if sender.pending_bytes > _SPREAD_FULLY_BYTES:
            spread = self._gateways
        self._widen(node, max(spread, sender.pending_bytes // _BYTES_PER_LANE))

    def _widen(self, node: int, lanes: int) -> None:
        for via in range(self._lane_counts.get(node, 0), min(lanes, _MAX_LANES if node in self._far else 1)):
            self._lane_counts[node] = via + 1
            self._dial(node, via)

    def _dial(self, node: int, via: int) -> None:
        if (node, via) not in self._dialling:
            self._dialling.add((node, via))
            self._ask_proxy(control.Dial(node=node, via=via))

    def _is_wanted(self, opened: control.NewLane) -> bool:
        return opened.via < self._lane_counts.get(opened.node, 0)

    def add(self, opened: control.NewLane, fd: int) -> bool:
        """False if the stream has given its lanes up since this one was asked for."""
        self._dialling.remove((opened.node, opened.via))
        if not self._is_wanted(opened):
            os.close(fd)
            return False
        wire = self._loop.open(fd, opened.keys, self._read, self._forget)
        lane = Lane(functools.partial(self._loop.queue, wire))
        self._lanes[wire] = lane, opened
        self.senders[opened.node].add(lane, monotonic())
        return True

    def give_up(self, node: int) -> None:
        """Closes the stream's lanes. Its packets stay pending."""
        self._lane_counts.pop(node, None)
        for wire in self._wires_to(node):
            self._loop.close(wire)

    def _wires_to(self, node: int) -> list[Wire]:
        return [wire for wire, (_, opened) in self._lanes.items() if opened.node == node]

    def is_tick_due(self, now_s: float) -> bool:
        return bool(self.busy) and now_s >= self._tick_at_s

    def tick(self, now_s: float) -> list[int]:
        """Goes round slow and silent lanes. Returns the nodes that have acknowledged nothing for too long."""
        self._tick_at_s = now_s + TICK_S
        for node in self.busy:
            self._congestion.note_acknowledgement(node, self.senders[node].take_longest_delay_s(), now_s)
        self.busy = {node for node in self.busy if self.senders[node].pending}
        for wire, (lane, opened) in list(self._lanes.items()):
            if lane.flight and self._has_waited(opened.node, lane.active_at_s, opened.silence_s, now_s):
                self._loop.close(wire)
        for node in self.busy:
            if len((sender := self.senders[node]).lanes) > 1:
                sender.reroute_overdue(now_s, is_link_full=self._congestion.is_full(node, now_s))
        stuck = sorted(node for node in self.busy if self._is_stuck(node, now_s))
        for node in self._lane_counts.keys() & stuck:
            self._widen(node, min(2, self._gateways))
            self._renew_a_lane(node, now_s)
        return stuck

    def _is_stuck(self, node: int, now_s: float) -> bool:
        return self._has_waited(node, self.senders[node].progress_at_s, _STUCK_S, now_s)

    def _has_waited(self, node: int, since_s: float, limit_s: float, now_s: float) -> bool:
        """Whether for longer than `limit_s`, and than a full link can explain."""
        return now_s - since_s > max(limit_s, _LONGEST_QUEUE_S if self._congestion.is_full(node, now_s) else 0.0)

    def _renew_a_lane(self, node: int, now_s: float) -> None:
        """A dial avoids a gateway that is away, so all lanes can come to share another. If that hangs, one must go."""
        wires = self._wires_to(node)
        if len(wires) == self._lane_counts[node] > 1 and now_s >= self._renews_after_s.get(node, 0.0):
            wire = min(wires, key=lambda wire: self._lanes[wire][0].load_bytes)
            self._renews_after_s[node] = now_s + _RENEW_EVERY_S
            self._loop.close(wire)

    def _read(self, wire: Wire) -> None:
        lane, opened = self._lanes[wire]
        for frame in wire.read():
            self.senders[opened.node].acknowledge(lane, int.from_bytes(frame[: NUMBER.size], "little"), monotonic())

    def _forget(self, wire: Wire) -> None:
        lane, opened = self._lanes.pop(wire)
        self.senders[opened.node].remove(lane, monotonic())
        if self._is_wanted(opened):
            self._dial(opened.node, opened.via)
