"""The router's side of the ranks' rings: collecting records into packets, and handing out those that arrive.

After its number a packet holds records: sender, receiver and length, 32 bits each, and then the bytes.
"""

import contextlib
import socket
import struct
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from pathlib import Path

from towline.pilot.router.node_file import NodeFile, memory_fence, pack_record
from towline.pilot.router.trunk import NUMBER

_ADDRESS = struct.Struct("<III")
_SEND_AT_BYTES = 64 << 10


class Post:
    """The working directory must be the run directory, which keeps the bells' paths short."""

    def __init__(self, node_of: Sequence[int]) -> None:
        self._node_of = node_of
        self._file = NodeFile(Path())
        self._mailboxes = self._file.mailboxes
        self._outgoing = [(rank, mailbox.to_router) for rank, mailbox in self._mailboxes.items()]
        self._overflow: dict[int, deque[tuple[int, memoryview]]] = {}  # by receiver, while its ring is full
        self._to_wake: set[int] = set()
        self.bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.bell.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        self.bell.bind("bell.router")

    def collect(self, send: Callable[[int, bytearray], None]) -> None:
        """Empties the ranks' rings. Small records for one node share a packet."""
        packets: dict[int, bytearray] = defaultdict(lambda: bytearray(NUMBER.size))
        for rank, ring in self._outgoing:
            if not ring.has_records:
                continue
            for peer, data in ring.records(consume=True):
                node = self._node_of[peer]
                packet = packets[node]
                packet += _ADDRESS.pack(rank, peer, len(data))
                packet += data
                if len(packet) >= _SEND_AT_BYTES:
                    send(node, packets.pop(node))
        for node, packet in packets.items():
            send(node, packet)

    def deliver(self, node: int, records: memoryview) -> None:
        """Raises ValueError for records that `node` cannot have sent."""
        at = 0
        while at < len(records):
            if at + _ADDRESS.size > len(records):
                raise ValueError("a record is cut short")
            sender, receiver, length = _ADDRESS.unpack_from(records, at)
            at += _ADDRESS.size + length
            if at > len(records) or receiver not in self._mailboxes or node not in self._node_of[sender : sender + 1]:
                raise ValueError(f"node {node} sent {length} bytes from rank {sender} to rank {receiver}")
            data = records[at - length : at]
            if receiver not in self._overflow:
                data = data[self._mailboxes[receiver].from_router.write(sender, data) :]
                self._to_wake.add(receiver)
            if data:
                self._overflow.setdefault(receiver, deque()).append((sender, memoryview(bytes(data))))

    def flush(self) -> None:
        """Moves overflow into rings that have room again, and wakes the ranks that have something new."""
        for receiver, waiting in list(self._overflow.items()):
            mailbox = self._mailboxes[receiver]
            mailbox.ask_for_room()
            memory_fence()
            while waiting:
                sender, data = waiting[0]
                if written := mailbox.from_router.write(sender, data):
                    self._to_wake.add(receiver)
                if written < len(data):
                    waiting[0] = sender, data[written:]
                    break
                waiting.popleft()
            else:
                del self._overflow[receiver]
        if self._to_wake:
            memory_fence()
            for rank in self._to_wake:
                if self._mailboxes[rank].claim_wake_up():
                    with contextlib.suppress(OSError):  # it has exited, or its bell is ringing already
                        self.bell.sendto(b"", f"bell.{rank}")
            self._to_wake.clear()

    def may_sleep(self) -> bool:
        """If so, the next rank to write will ring the bell."""
        self._file.set_router_sleeps(True)
        memory_fence()
        return not any(ring.has_records for _, ring in self._outgoing)

    def stay_awake(self) -> None:
        self._file.set_router_sleeps(False)

    def hear_bell(self) -> None:
        self.bell.recv(1)

    def copy_held(self) -> None:
        for rank, mailbox in self._mailboxes.items():
            with open(f"held.{rank}", "wb") as file:
                for sender, data in (*mailbox.from_router.records(consume=False), *self._overflow.get(rank, ())):
                    file.write(pack_record(sender, data))
