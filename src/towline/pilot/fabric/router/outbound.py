"""A plane's sending half: gathers the ranks' records into packets, and sees them across."""

import functools
from collections import defaultdict
from pathlib import Path
from time import monotonic

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.busy_streams import BusyStreams
from towline.pilot.fabric.router.congestion import Congestion
from towline.pilot.fabric.router.envelopes import Batch
from towline.pilot.fabric.router.lanes_out import TICK_S, LanesOut
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.node_file import NodeFile, Ring, memory_fence
from towline.pilot.fabric.router.packets import ADDRESS, NUMBER, SEND_AT_BYTES
from towline.pilot.fabric.router.trunk_lanes import TrunkLanes
from towline.pilot.fabric.router.warm_ups import WarmUps
from towline.pilot.fabric.router.wire import Wire
from towline.pilot.run_directory import RunPath
from towline.protocol.spawned import root_rank_of

_Proxy = control.Control[control.ToOutbound]


class Outbound:
    """Of a narrow job, in which every stream has lanes of its own."""

    def __init__(self, proxy: _Proxy, routes: control.Routes, congestion: Congestion, plane: int) -> None:
        self._proxy, self._plane, self._loop = proxy, plane, Loop()
        self._loop.make_doorbell(f"bell.outbound.{plane}")
        self._loop.watch(proxy.sock, lambda _: self._obey(*proxy.receive()))
        self._node_of, self._far = routes.node_of, routes.far()
        self._file = NodeFile(RunPath(Path()))
        self._known_rings: list[tuple[int, Ring]] = []
        self._lanes = LanesOut(self._loop, proxy.send, routes, congestion)
        self._senders = self._lanes.senders
        self._warm_ups = WarmUps()
        self._last_pairs: dict[int, tuple[int, int]] = {}  # of ranks, by node
        self._settling: int | None = None
        self._unreachable: list[int] = []
        for node in sorted(set(routes.node_of) - {routes.node}) if plane < routes.early_planes else ():
            self._lanes.spread(node)

    def run(self) -> None:
        events: list[tuple[int, int]] = []
        while True:
            self._collect()  # first, since ranks wait for their records to leave and not for the events
            self._loop.handle(events)
            if self._settling is not None:
                self._collect()  # the ranks may have written between the last look and their parking
            now_s = monotonic()
            for node in self._warm_ups.take_due(now_s):
                if self._settling is None:
                    self._send(node, bytearray(NUMBER.size) + ADDRESS.pack(*self._last_pairs[node], 0), warms_up=True)
            if self._lanes.is_tick_due(now_s):
                self._tick(now_s)
            self._flush()
            if self._settling is not None and not any(sender.pending for sender in self._senders.values()):
                self._proxy.send(control.Done(ticket=self._settling))
                self._settling = None
            self._file.set_router_sleeps(self._plane, True)
            memory_fence()
            has_work = any(ring.has_records for _, ring in self._rings())
            events = self._loop.wait(0 if has_work else self._idle_s())
            self._file.set_router_sleeps(self._plane, False)

    def _idle_s(self) -> float:
        """How long the router may wait for events. Negative: for ever."""
        if (warm_up_at_s := self._warm_ups.next_at_s) is not None:
            return min(max(0.0, warm_up_at_s - monotonic()), TICK_S)
        return TICK_S if self._lanes.busy else -1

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
                if len(packet) >= SEND_AT_BYTES:
                    self._send(node, packets.pop(node))
        for node, packet in packets.items():
            self._send(node, packet)

    def _send(self, node: int, packet: bytearray, *, warms_up: bool = False) -> None:
        sender, now_s = self._senders[node], monotonic()
        sender.send(packet, now_s, warms_up=warms_up)
        self._loop.flush()
        if node in self._far and not warms_up:
            self._warm_ups.note_packet(node, now_s, min((lane.delay_s for lane in sender.lanes), default=0))
        self._lanes.busy.add(node)
        self._lanes.spread(node)

    def _flush(self) -> None:
        self._loop.flush()

    def _tick(self, now_s: float) -> None:
        if (stuck := self._lanes.tick(now_s)) != self._unreachable:
            self._unreachable = stuck
            self._proxy.send(control.Unreachable(nodes=stuck))

    def _obey(self, order: control.ToOutbound, fds: list[int]) -> None:
        if isinstance(order, control.Settle):
            self._settling = order.ticket
        else:
            self._add_lane(order, fds[0])

    def _add_lane(self, lane: control.NewLane, fd: int) -> None:
        self._lanes.add(lane, fd)


class TrunkedOutbound(Outbound):
    """Of a wide job. Only busy streams get lanes of their own, and a stream that has none takes the trunks."""

    def __init__(
        self, proxy: _Proxy, routes: control.Routes, congestion: Congestion, plane: int, switch_fd: int
    ) -> None:
        super().__init__(proxy, routes, congestion, plane)
        switch = self._loop.open(switch_fd, None, self._read_switch)
        self._to_switch = Batch(functools.partial(self._loop.queue, switch))
        self._trunks = TrunkLanes(self._to_switch, self._senders, routes, plane)
        self._busy_streams = BusyStreams(self._far)

    def _send(self, node: int, packet: bytearray, *, warms_up: bool = False) -> None:
        sender, now_s = self._senders[node], monotonic()
        if not sender.lanes:
            self._trunks.open(node, now_s)
        if node in self._busy_streams.nodes:
            super()._send(node, packet, warms_up=warms_up)
        else:
            sender.send(packet, now_s)
            self._lanes.busy.add(node)
        if not warms_up and (replaced := self._busy_streams.note_packet(node, len(packet), now_s)) is not None:
            self._lanes.give_up(replaced)

    def _flush(self) -> None:
        super()._flush()  # first, since the packets of a lane that fails here may go to the switch
        self._to_switch.send()
        super()._flush()

    def _tick(self, now_s: float) -> None:
        super()._tick(now_s)
        for node in self._lanes.busy:
            if not self._senders[node].lanes:
                self._trunks.open(node, now_s)
        for node in self._unreachable:
            self._trunks.open(node, now_s)
            self._trunks.open(node, now_s, detour=True)

    def _add_lane(self, lane: control.NewLane, fd: int) -> None:
        if self._lanes.add(lane, fd):
            self._trunks.close(lane.node, monotonic())

    def _read_switch(self, wire: Wire) -> None:
        for batch in wire.read():
            self._trunks.acknowledge(batch)
