"""The router's receiving half: puts packets in order, and their records in the ranks' rings."""

import contextlib
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from time import monotonic

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.node_file import NodeFile, memory_fence, pack_record
from towline.pilot.fabric.router.ordered_stream import Receiver
from towline.pilot.fabric.router.packets import NUMBER, records_in
from towline.pilot.fabric.router.wire import Wire
from towline.protocol.spawned import root_rank_of

# An acknowledgement costs each gateway as much as 64 KB do, so a burst gets a single, delayed one.
# Those for another site are always delayed, so that they do not hold up the ranks' reply.
_BURST_BYTES, _ACKNOWLEDGE_AFTER_S = 192 << 10, 0.003


class Deliveries:
    """Writes records into the ranks' rings. What does not fit waits here, bounded by the receivers' credits."""

    def __init__(self, file: NodeFile, node_of: Sequence[int], plane: int) -> None:
        self._plane = plane
        self._file, self._mailboxes = file, file.mailboxes
        self._node_of = node_of
        self._overflow: dict[int, deque[tuple[int, memoryview]]] = {}
        self._served: set[int] = set()

    def deliver(self, node: int, contents: memoryview) -> None:
        """Raises ValueError for records that `node` cannot have sent."""
        self.follow_spawned()
        for sender, receiver, data in records_in(contents):
            home = root_rank_of(sender)
            if root_rank_of(receiver) not in self._mailboxes or node not in self._node_of[home : home + 1]:
                raise ValueError(f"node {node} sent a record from rank {sender} to rank {receiver}")
            if receiver not in self._mailboxes:  # a spawned process that has ended
                continue
            if receiver not in self._overflow:
                data = data[self._mailboxes[receiver].from_router[self._plane].write(sender, data) :]
                self._served.add(receiver)
            if data:
                self._overflow.setdefault(receiver, deque()).append((sender, memoryview(bytes(data))))

    def follow_spawned(self) -> None:
        if self._file.refresh():
            self._overflow = {rank: waiting for rank, waiting in self._overflow.items() if rank in self._mailboxes}
            self._served &= self._mailboxes.keys()

    def refill(self) -> None:
        """Moves overflow into rings that have room again."""
        for receiver, waiting in list(self._overflow.items()):
            mailbox = self._mailboxes[receiver]
            mailbox.ask_for_room(self._plane)
            memory_fence()
            while waiting:
                sender, data = waiting[0]
                if written := mailbox.from_router[self._plane].write(sender, data):
                    self._served.add(receiver)
                if written < len(data):
                    waiting[0] = sender, data[written:]
                    break
                waiting.popleft()
            else:
                del self._overflow[receiver]

    def sleepers(self) -> list[int]:
        """The ranks that have something new, and must be woken for it."""
        if not self._served:
            return []
        memory_fence()
        served, self._served = self._served, set()
        return [rank for rank in served if self._mailboxes[rank].claim_wake_up()]

    def unread(self, rank: int) -> Iterator[tuple[int, memoryview]]:
        yield from self._mailboxes[rank].from_router[self._plane].records(consume=False)
        yield from self._overflow.get(rank, ())


class Inbound(Loop[control.ToInbound]):
    def __init__(self, proxy: control.Control[control.ToInbound], routes: control.Routes, plane: int) -> None:
        super().__init__(proxy, f"bell.inbound.{plane}")
        self._plane, self._far = plane, set(routes.far)
        file = NodeFile(Path())
        self._mailboxes = file.mailboxes
        self._deliveries = Deliveries(file, routes.node_of, plane)
        self._receivers: dict[int, Receiver] = defaultdict(Receiver)
        self._node_at: dict[Wire, int] = {}
        self._counts: dict[Wire, int] = {}
        self._owed_at_s: dict[Wire, float] = {}  # when each acknowledgement must leave, soonest first

    def run(self) -> None:
        while True:
            due_s = next(iter(self._owed_at_s.values()), None)
            self._handle(self._wait(-1 if due_s is None else max(0.0, due_s - monotonic())))
            now_s = monotonic()
            for wire in [wire for wire, due_s in self._owed_at_s.items() if due_s <= now_s]:
                self._acknowledge(wire)
            self._serve_ranks()

    def _serve_ranks(self) -> None:
        self._deliveries.refill()
        for rank in self._deliveries.sleepers():
            with contextlib.suppress(OSError):  # it has exited, or its doorbell is ringing already
                self._doorbell.sendto(b"", f"bell.{rank}")
        self._flush()

    def _obey(self, order: control.ToInbound, fds: list[int]) -> None:
        if isinstance(order, control.NewLane):
            wire = self._open(order, fds[0])
            self._node_at[wire], self._counts[wire] = order.node, 0
            return
        self._deliveries.follow_spawned()
        for rank in self._mailboxes:
            with open(f"held.{self._plane}.{rank}", "wb") as file:
                file.writelines(pack_record(*record) for record in self._deliveries.unread(rank))
        self._proxy.send(control.Done(ticket=order.ticket))

    def _read(self, wire: Wire) -> None:
        node, size_bytes = self._node_at[wire], 0
        for packet in wire.read():
            size_bytes += len(packet)
            for contents in self._receivers[node].accept(packet):
                self._deliveries.deliver(node, contents)
            self._counts[wire] += 1
        if size_bytes >= _BURST_BYTES or (size_bytes and node in self._far):
            self._owed_at_s.setdefault(wire, monotonic() + _ACKNOWLEDGE_AFTER_S)
        elif size_bytes:
            self._acknowledge(wire)

    def _acknowledge(self, wire: Wire) -> None:
        self._owed_at_s.pop(wire, None)
        self._queue(wire, NUMBER.pack(self._counts[wire]))

    def _forget(self, wire: Wire) -> None:
        del self._node_at[wire], self._counts[wire]
        self._owed_at_s.pop(wire, None)
