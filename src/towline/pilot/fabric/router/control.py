"""What a proxy and the processes of its router say to each other, one message to a packet of a Unix socket."""

import socket
from collections.abc import Sequence
from typing import Generic, TypeVar

import msgspec

from towline.protocol.base import Message, Record

_MAX_BYTES = 64 << 10
ROUTES = "fabric.routes"  # a file in the run directory, which holds `Routes`


class Routes(Record):
    node: int  # this one
    node_of: list[int]  # by rank
    sites: list[list[int]]  # the nodes that have ranks at each
    gateways: int
    planes: int  # the same on every node
    trunks: int = 0  # from each node to others of its site. 0: the job is narrow, and has no switch
    early_planes: int = 0  # each of the first so many dials a lane to every node at once

    def far(self) -> set[int]:
        """The nodes at other sites."""
        return {node for site in self.sites if self.node not in site for node in site}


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
