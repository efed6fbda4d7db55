"""The router's one thread: joins the ranks' rings, the trunks and their sockets."""

import functools
import select
import socket
import struct
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic

from towline.pilot.router import control
from towline.pilot.router.post import Post
from towline.pilot.router.trunk import Lane, Receiver, Sender
from towline.pilot.router.wire import Wire

_COUNT = struct.Struct("<Q")  # an acknowledgement: how many packets have come out of this lane
_TICK_S = 0.005
_UNREACHABLE_S = 1.0
_SPREAD_AFTER_PACKETS = 32  # a trunk that is used this much gets a lane through every gateway
_BYTES_PER_LANE = 512 << 10  # in flight; one TCP stream carries little more than its buffer per round trip
_MAX_LANES = 16


@dataclass(slots=True, eq=False)
class _Connection:
    wire: Wire
    node: int
    via: int | None
    silence_s: float
    lane: Lane | None = None  # only on those that this node dialled, and sends on
    received: int = 0
    blocked: bool = False


class Router:
    def __init__(self, proxy: control.Control[control.ToRouter], routes: control.Routes) -> None:
        self._proxy = proxy
        self._far = set(routes.far)
        self._gateways = routes.gateways
        self._post = Post(routes.node_of)
        self._senders: dict[int, Sender] = defaultdict(Sender)
        self._receivers: dict[int, Receiver] = defaultdict(Receiver)
        self._lane_counts: dict[int, int] = defaultdict(int)  # open or being dialled
        self._dialled: set[_Connection] = set()
        self._to_flush: set[_Connection] = set()
        self._busy: set[int] = set()  # nodes to which packets were pending at the last tick, or have been sent since
        self._settling: int | None = None
        self._unreachable: list[int] = []
        self._poll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._watch(proxy.sock, lambda _: self._obey())
        self._watch(self._post.bell, lambda _: self._post.hear_bell())

    def run(self) -> None:
        """Raises EOFError when the proxy has gone."""
        tick_at_s = 0.0
        while True:
            self._post.collect(self._send)
            self._post.flush()
            self._flush_wires()
            if self._busy and (now_s := monotonic()) >= tick_at_s:
                tick_at_s = now_s + _TICK_S
                self._tick(now_s)
            if self._settling is not None and not any(sender.pending for sender in self._senders.values()):
                self._proxy.send(control.Done(ticket=self._settling))
                self._settling = None
            events = self._poll.poll((_TICK_S if self._busy else -1) if self._post.may_sleep() else 0)
            self._post.stay_awake()
            for fd, mask in events:
                if handler := self._handlers.get(fd):
                    handler(mask)

    def _watch(self, sock: socket.socket, handler: Callable[[int], None]) -> None:
        self._handlers[sock.fileno()] = handler
        self._poll.register(sock, select.EPOLLIN)

    def _obey(self) -> None:
        message, fds = self._proxy.receive()
        match message:
            case control.NewLane():
                self._open(message, socket.socket(fileno=fds[0]))
            case control.Settle():
                self._settling = message.ticket
            case control.CopyHeld():
                self._post.copy_held()
                self._proxy.send(control.Done(ticket=message.ticket))

    def _open(self, new: control.NewLane, sock: socket.socket) -> None:
        sock.setblocking(False)
        connection = _Connection(Wire(sock, new.keys), new.node, new.via, new.silence_s)
        self._watch(sock, functools.partial(self._serve, connection))
        if new.via is not None:
            connection.lane = Lane(functools.partial(self._queue, connection))
            self._dialled.add(connection)
            self._senders[new.node].add(connection.lane, monotonic())

    def _close(self, connection: _Connection) -> None:
        sock = connection.wire.sock
        del self._handlers[sock.fileno()]
        self._poll.unregister(sock)
        sock.close()
        self._to_flush.discard(connection)
        if connection.lane and connection.via is not None:
            self._dialled.remove(connection)
            self._senders[connection.node].remove(connection.lane, monotonic())
            self._proxy.send(control.Dial(node=connection.node, via=connection.via))

    def _send(self, node: int, packet: bytearray) -> None:
        sender = self._senders[node]
        sender.send(packet, monotonic())
        self._flush_wires()
        self._busy.add(node)
        spread = self._gateways if sender.sent > _SPREAD_AFTER_PACKETS else 1
        self._widen(node, max(spread, sender.pending_bytes // _BYTES_PER_LANE))

    def _widen(self, node: int, lanes: int) -> None:
        while self._lane_counts[node] < min(lanes, _MAX_LANES if node in self._far else 1):
            self._proxy.send(control.Dial(node=node, via=self._lane_counts[node]))
            self._lane_counts[node] += 1

    def _queue(self, connection: _Connection, frame: bytes | bytearray) -> None:
        connection.wire.queue(frame)
        if not connection.blocked:
            self._to_flush.add(connection)

    def _flush_wires(self) -> None:
        while self._to_flush:
            connection = self._to_flush.pop()
            try:
                blocked = not connection.wire.flush()
            except OSError:
                self._close(connection)
                continue
            if blocked != connection.blocked:
                connection.blocked = blocked
                self._poll.modify(connection.wire.sock, select.EPOLLIN | (select.EPOLLOUT if blocked else 0))

    def _serve(self, connection: _Connection, mask: int) -> None:
        if mask & select.EPOLLOUT:
            self._to_flush.add(connection)
        if mask == select.EPOLLOUT:
            return
        try:
            if connection.lane:
                self._read_acknowledgements(connection, connection.lane)
            else:
                self._read_packets(connection)
        except OSError:
            self._close(connection)

    def _read_acknowledgements(self, connection: _Connection, lane: Lane) -> None:
        for frame in connection.wire.read():
            self._senders[connection.node].acknowledge(lane, int.from_bytes(frame[:8], "little"), monotonic())

    def _read_packets(self, connection: _Connection) -> None:
        before = connection.received
        for packet in connection.wire.read():
            for records in self._receivers[connection.node].accept(packet):
                self._post.deliver(connection.node, records)
            connection.received += 1
        if connection.received > before:
            self._queue(connection, _COUNT.pack(connection.received))

    def _tick(self, now_s: float) -> None:
        self._busy = {node for node in self._busy if self._senders[node].pending}
        for connection in list(self._dialled):
            lane = connection.lane
            if lane and lane.flight and now_s - lane.active_at_s > connection.silence_s:
                self._close(connection)
        for node in self._busy:
            self._senders[node].reroute_overdue(now_s)
        self._flush_wires()
        stuck = sorted(node for node in self._busy if now_s - self._senders[node].progress_at_s > _UNREACHABLE_S)
        for node in stuck:
            self._widen(node, min(2, self._gateways))
        if stuck != self._unreachable:
            self._unreachable = stuck
            self._proxy.send(control.Unreachable(nodes=stuck))
