"""The router's process for trunks: passes envelopes on, between this node's planes and other nodes' switches.

A trunk is a stream like any other, with lanes that may be lost, slow or hung. So no envelope is lost or repeated, and
those that take one way keep their order. A switch always reads: the senders' windows bound what can wait in it.
"""

import functools
from collections.abc import Sequence
from time import monotonic

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.congestion import Congestion
from towline.pilot.fabric.router.envelopes import Batch, envelopes_in
from towline.pilot.fabric.router.lanes_in import LanesIn
from towline.pilot.fabric.router.lanes_out import TICK_S, LanesOut
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.packets import NUMBER
from towline.pilot.fabric.router.trunk_lanes import is_detour
from towline.pilot.fabric.router.trunk_map import TrunkMap
from towline.pilot.fabric.router.wire import Wire

_Proxy = control.Control[control.NewLane]


class Switch:
    def __init__(
        self, dials: _Proxy, calls: _Proxy, routes: control.Routes, congestion: Congestion, half_fds: Sequence[int]
    ) -> None:
        """The proxy hands over the lanes that it has dialled on `dials`, and those that others have on `calls`.

        `half_fds` lead to the planes: for each, to its sending half and then to its receiving half.
        """
        self._node, loop = routes.node, Loop()
        self._loop, trunk_map = loop, TrunkMap(routes.sites, routes.trunks)
        self._next_hop = functools.cache(functools.partial(trunk_map.next_hop, routes.node))
        self._detour = functools.cache(functools.partial(trunk_map.detour, routes.node))
        self._out = LanesOut(loop, dials.send, routes, congestion)
        self._in = LanesIn(loop, self._pass_on, patient=set(routes.node_of))
        wires = [loop.open(fd, None, self._read_half) for fd in half_fds]
        self._halves = [Batch(functools.partial(loop.queue, wire)) for wire in wires]
        self._trunks = {
            node: Batch(functools.partial(self._send, node), NUMBER.size) for node in trunk_map.neighbours(routes.node)
        }
        self._begun: set[Batch] = set()
        loop.watch(dials.sock, lambda _: self._adopt(dials, self._out))
        loop.watch(calls.sock, lambda _: self._adopt(calls, self._in))
        for node in self._trunks:
            self._out.spread(node)

    def run(self) -> None:
        while True:
            idle_s = self._in.idle_s()  # less than a tick, unless it is for ever
            self._loop.handle(self._loop.wait(TICK_S if idle_s < 0 and self._out.busy else idle_s))
            while self._begun:
                self._begun.pop().send()
            self._in.acknowledge_due()
            if self._out.is_tick_due(now_s := monotonic()):
                self._out.tick(now_s)
            self._loop.flush()

    def _adopt(self, proxy: _Proxy, lanes: LanesIn | LanesOut) -> None:
        lane, fds = proxy.receive()
        lanes.add(lane, fds[0])

    def _read_half(self, wire: Wire) -> None:
        for batch in wire.read():
            self._pass_on(self._node, batch)

    def _pass_on(self, last_hop: int, batch: memoryview) -> None:
        for (_, target, plane, lane, _, length), envelope in envelopes_in(batch):
            if target == self._node:
                onward = self._halves[2 * plane + bool(length)]
            elif last_hop == self._node and is_detour(lane):
                onward = self._trunks[self._detour(target)]
            else:
                onward = self._trunks[self._next_hop(target)]
            onward.add(envelope)
            self._begun.add(onward)

    def _send(self, node: int, packet: bytearray) -> None:
        self._out.senders[node].send(packet, monotonic())
        self._out.busy.add(node)
        self._out.spread(node)
