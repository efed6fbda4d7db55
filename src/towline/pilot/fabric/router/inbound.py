"""A plane's receiving half: puts the records of the packets that come in the ranks' rings."""

import contextlib
import functools
import os
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.envelopes import LABEL, Batch, envelopes_in
from towline.pilot.fabric.router.lanes_in import LanesIn
from towline.pilot.fabric.router.loop import Loop
from towline.pilot.fabric.router.node_file import NodeFile, memory_fence, pack_record
from towline.pilot.fabric.router.packets import records_in
from towline.pilot.fabric.router.wire import Wire
from towline.pilot.run_directory import RunPath
from towline.protocol.spawned import root_rank_of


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


class Inbound:
    def __init__(
        self,
        proxy: control.Control[control.ToInbound],
        routes: control.Routes,
        plane: int,
        switch_fd: int | None = None,
    ) -> None:
        self._proxy, self._plane, self._loop = proxy, plane, Loop()
        self._doorbell = self._loop.make_doorbell(f"bell.inbound.{plane}")
        self._loop.watch(proxy.sock, lambda _: self._obey(*proxy.receive()))
        file = NodeFile(RunPath(Path()))
        self._mailboxes = file.mailboxes
        self._deliveries = Deliveries(file, routes.node_of, plane)
        # An acknowledgement that left for another site at once would hold up the ranks' reply.
        self._lanes = LanesIn(self._loop, self._deliveries.deliver, patient=routes.far())
        if switch_fd is not None:
            self._loop.open(switch_fd, None, self._read_switch)

    def run(self) -> None:
        while True:
            self._loop.handle(self._loop.wait(self._lanes.idle_s()))
            self._lanes.acknowledge_due()
            self._serve_ranks()

    def _serve_ranks(self) -> None:
        self._deliveries.refill()
        for rank in self._deliveries.sleepers():
            with contextlib.suppress(OSError):  # it has exited, or its doorbell is ringing already
                self._doorbell.sendto(b"", f"bell.{rank}")
        self._loop.flush()

    def _obey(self, order: control.ToInbound, fds: list[int]) -> None:
        if isinstance(order, control.NewLane):
            return self._lanes.add(order, fds[0])
        self._deliveries.follow_spawned()
        for rank in self._mailboxes:
            path = RunPath(Path()) / f"held.{self._plane}.{rank}"
            with open(path.open(os.O_WRONLY | os.O_CREAT | os.O_TRUNC), "wb") as file:
                file.writelines(pack_record(*record) for record in self._deliveries.unread(rank))
        self._proxy.send(control.Done(ticket=order.ticket))

    def _read_switch(self, wire: Wire) -> None:
        acknowledgements = Batch(functools.partial(self._loop.queue, wire))
        for batch in wire.read():
            for (source, target, plane, lane, count, _), envelope in envelopes_in(batch):
                self._lanes.accept(source, envelope[LABEL.size :])
                acknowledgements.add(LABEL.pack(target, source, plane, lane, count, 0))
        acknowledgements.send()
