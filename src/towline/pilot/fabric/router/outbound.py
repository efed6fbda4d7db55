"""The router's sending half: gathers the ranks' records into packets, and sees them across."""

import functools
from collections import defaultdict
from pathlib import Path
from time import monotonic

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.node_file import NodeFile, Ring, memory_fence
from towline.pilot.fabric.router.ordered_stream import Lane, Sender
from towline.pilot.fabric.router.packets import ADDRESS, NUMBER
from towline.pilot.fabric.router.warm_ups import WarmUps
from towline.pilot.fabric.router.wire import Wire
from towline.protocol.spawned import root_rank_of

_SEND_AT_BYTES = 64 << 10
_TICK_S = 0.02
_UNREACHABLE_S = 1.0
_RENEW_EVERY_S = 5.0  # at most, since the lane's packets go twice
_SPREAD_AFTER_PACKETS = 32  # a stream that is used this much gets a lane through a second gateway...
_SPREAD_FULLY_BYTES = 2 << 20  # ...and one with this much in flight through all, so that it can avoid a slow one
_BYTES_PER_LANE = 4 << 20  # in flight: a TCP stream's largest buffer. More lanes than needed would idle and go cold
_MAX_LANES = 16


class Outbound(Loop[control.ToOutbound]):
    def __init__(self, proxy: control.Control[control.ToOutbound], routes: control.Routes, plane: int) -> None:
        super().__init__(proxy, f"bell.outbound.{plane}")
        self._plane = plane
        self._node_of, self._far, self._gateways = routes.node_of, set(routes.far), routes.gateways
        self._file = NodeFile(Path())
        self._known_rings: list[tuple[int, Ring]] = []
        self._senders: dict[int, Sender] = defaultdict(Sender)
        self._lanes: dict[Wire, tuple[Lane, control.NewLane]] = {}
        self._lane_counts: dict[int, int] = defaultdict(int)  # open or being dialled
        self._busy: set[int] = set()  # nodes to which packets were pending at the last tick, or have been sent since
        self._warm_ups = WarmUps()
        self._last_pairs: dict[int, tuple[int, int]] = {}  # of ranks, by node
        self._settling: int | None = None
        self._unreachable: list[int] = []
        self._renews_after_s: dict[int, float] = {}  # by node
        for node in routes.early_nodes if plane < routes.early_planes else ():
            self._widen(node, 1)

    def run(self) -> None:
        tick_at_s = 0.0
        events: list[tuple[int, int]] = []
        while True:
            self._collect()  # first, since ranks wait for their records to leave and not for the events
            self._handle(events)
            if self._settling is not None:
                self._collect()  # the ranks may have written between the last look and their parking
            now_s = monotonic()
            for node in self._warm_ups.take_due(now_s):
                if self._settling is None:
                    self._send(node, bytearray(NUMBER.size) + ADDRESS.pack(*self._last_pairs[node], 0), warms_up=True)
            if self._busy and now_s >= tick_at_s:
                tick_at_s = now_s + _TICK_S
                self._tick(now_s)
            self._flush()
            if self._settling is not None and not any(sender.pending for sender in self._senders.values()):
                self._proxy.send(control.Done(ticket=self._settling))
                self._settling = None
            self._file.set_router_sleeps(self._plane, True)
            memory_fence()
            has_work = any(ring.has_records for _, ring in self._rings())
            events = self._wait(0 if has_work else self._idle_s())
            self._file.set_router_sleeps(self._plane, False)

    def _idle_s(self) -> float:
        """How long the router may wait for events. Negative: for ever."""
        if (warm_up_at_s := self._warm_ups.next_at_s) is not None:
            return min(max(0.0, warm_up_at_s - monotonic()), _TICK_S)
        return _TICK_S if self._busy else -1

    def _rings(self) -> list[tuple[int, Ring]]:
        if self._file.refresh() or not self._known_rings:
            boxes = self._file.mailboxes.items()
            self._known_rings = [(rank, box.to_router) for rank, box in boxes if box.plane == self._plane]
        return self._known_rings

    def _collect(self) -> None:
        """Empties the ranks' rings. Small records for one node share a packet."""
        packets: dict[int, bytearray] = defaultdict(lambda: bytearray(NUMBER.size))
        for rank, ring in self._rings():
            for peer, data in ring.records(consume=True) if ring.has_records else ():
                node = self._node_of[root_rank_of(peer)]
                self._last_pairs[node] = rank, peer
                packet = packets[node]
                packet += ADDRESS.pack(rank, peer, len(data))
                packet += data
                if len(packet) >= _SEND_AT_BYTES:
                    self._send(node, packets.pop(node))
        for node, packet in packets.items():
            self._send(node, packet)

    def _send(self, node: int, packet: bytearray, *, warms_up: bool = False) -> None:
        sender, now_s = self._senders[node], monotonic()
        sender.send(packet, now_s, warms_up=warms_up)
        self._flush()
        if node in self._far and not warms_up:
            self._warm_ups.note_packet(node, now_s, min((lane.delay_s for lane in sender.lanes), default=0))
        self._busy.add(node)
        spread = min(2, self._gateways) if sender.sent > _SPREAD_AFTER_PACKETS else 1
        if sender.pending_bytes > _SPREAD_FULLY_BYTES:
            spread = self._gateways
        self._widen(node, max(spread, sender.pending_bytes // _BYTES_PER_LANE))

    def _widen(self, node: int, lanes: int) -> None:
        while self._lane_counts[node] < min(lanes, _MAX_LANES if node in self._far else 1):
            self._proxy.send(control.Dial(node=node, via=self._lane_counts[node]))
            self._lane_counts[node] += 1

    def _tick(self, now_s: float) -> None:
        self._busy = {node for node in self._busy if self._senders[node].pending}
        for wire, (lane, opened) in list(self._lanes.items()):
            if lane.flight and now_s - lane.active_at_s > opened.silence_s:
                self._close(wire)
        for node in self._busy:
            if len((sender := self._senders[node]).lanes) > 1:
                sender.reroute_overdue(now_s)
        stuck = sorted(node for node in self._busy if now_s - self._senders[node].progress_at_s > _UNREACHABLE_S)
        for node in stuck:
            self._widen(node, min(2, self._gateways))
            self._renew_a_lane(node, now_s)
        if stuck != self._unreachable:
            self._unreachable = stuck
            self._proxy.send(control.Unreachable(nodes=stuck))

    def _renew_a_lane(self, node: int, now_s: float) -> None:
        """A dial avoids a gateway that is away, so all lanes can come to share another. If that hangs, one must go."""
        wires = [wire for wire, (_, opened) in self._lanes.items() if opened.node == node]
        if len(wires) == self._lane_counts[node] > 1 and now_s >= self._renews_after_s.get(node, 0.0):
            wire = min(wires, key=lambda wire: self._lanes[wire][0].load_bytes)
            self._renews_after_s[node] = now_s + _RENEW_EVERY_S
            self._close(wire)

    def _obey(self, order: control.ToOutbound, fds: list[int]) -> None:
        if isinstance(order, control.Settle):
            self._settling = order.ticket
            return
        wire = self._open(order, fds[0])
        lane = Lane(functools.partial(self._queue, wire))
        self._lanes[wire] = lane, order
        self._senders[order.node].add(lane, monotonic())

    def _read(self, wire: Wire) -> None:
        lane, opened = self._lanes[wire]
        for frame in wire.read():
            self._senders[opened.node].acknowledge(lane, int.from_bytes(frame[: NUMBER.size], "little"), monotonic())

    def _forget(self, wire: Wire) -> None:
        lane, opened = self._lanes.pop(wire)
        self._senders[opened.node].remove(lane, monotonic())
        self._proxy.send(control.Dial(node=opened.node, via=opened.via))
