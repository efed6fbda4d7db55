"""What a proxy and the processes of its router say to each other, one message to a packet of a Unix socket."""

import socket
from collections.abc import Sequence
from typing import Generic, TypeVar

import msgspec

from towline.protocol.base import Message, Record

_MAX_BYTES = 64 << 10
ROUTES = "fabric.routes"  # a file in the run directory, which holds `Routes`


class Routes(Record):
    node_of: list[int]  # by rank
    far: list[int]  # the nodes at other sites
    gateways: int
    planes: int  # the same on every node
    early_nodes: list[int] = []  # to which each of the first `early_planes` dials a lane at once
    early_planes: int = 0


class NewLane(Message):
    """Comes with the socket, on which the node that dialled sends. No keys: inside the site."""

    node: int
    via: int  # as in the Dial that asked for it
    keys: tuple[bytes, bytes] | None  # to send, and to receive
    silence_s: float


class Settle(Message):
    """Answered once other nodes have acknowledged all that this node's ranks have sent."""

    ticket: int


class CopyHeld(Message):
    """Answered once the records that wait for each rank have been copied to `held.PLANE.RANK`."""

    ticket: int


class Done(Message):
    ticket: int


class Dial(Message):
    """Answered with a NewLane, however many attempts that takes."""

    node: int
    via: int


class Unreachable(Message):
    nodes: list[int]


ToOutbound = NewLane | Settle
ToInbound = NewLane | CopyHeld
ToProxy = Done | Dial | Unreachable
Incoming = TypeVar("Incoming")


class Control(Generic[Incoming]):
    def __init__(self, sock: socket.socket, decoder: "msgspec.msgpack.Decoder[Incoming]") -> None:
        self.sock = sock
        self._decoder = decoder

    def send(self, message: Message, fds: Sequence[int] = ()) -> None:
        socket.send_fds(self.sock, [msgspec.msgpack.encode(message)], fds)

    def receive(self) -> tuple[Incoming, list[int]]:
        data, fds, _, _ = socket.recv_fds(self.sock, _MAX_BYTES, 1)
        if not data:
            raise EOFError
        return self._decoder.decode(data), fds
