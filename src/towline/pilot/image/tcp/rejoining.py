"""Makes the TCP sockets of a node's restored ranks, and joins them again. Blocking, and for while the relay is held."""

import fcntl
import os
import socket
from collections.abc import Iterable, Mapping
from typing import BinaryIO

from towline.host.layouts.tcp import LEAST_DIRECT_BYTES
from towline.pilot.image.records import RankImage, TcpEnd
from towline.pilot.image.tcp.names import Name, Names, widened
from towline.pilot.image.tcp.relay import Half, Key, Relay
from towline.pilot.image.unread import with_bytes

_MOST_WAITING = 4096
_TAKEN_AT_ONCE_BYTES = 16 << 10


def _ends_of(images: Iterable[RankImage]) -> list[TcpEnd]:
    return [file.tcp for image in images for file in image.files if file.tcp]


def _key_of(end: TcpEnd) -> Key:
    return end.client or end.name, not end.client


def _is_live(end: TcpEnd) -> bool:
    return end.state == "connected" and not end.is_alone


def descriptors_to_rejoin(images: Iterable[RankImage]) -> int:
    """The most that the proxy needs for the sockets of ranks that stay together, wherever the job's others come back.

    That is one for each end whose other end they do not hold, and one for each connection between them.
    """
    ends = _ends_of(images)
    live = {_key_of(end)[0] for end in ends if _is_live(end)}
    return len(live) + sum(len(end.waiting) + (end.state == "connected" and end.is_alone) for end in ends)


class Rejoining:
    def __init__(
        self, names: Names, relay: Relay, images: Mapping[int, RankImage], unread: Mapping[int, BinaryIO]
    ) -> None:
        self._names, self._relay, self._unread = names, relay, unread
        ends = ((rank, end) for rank, image in images.items() for end in _ends_of([image]))
        self._live = {_key_of(end): (rank, end) for rank, end in ends if _is_live(end)}
        self._joined: dict[Key, socket.socket] = {}  # those that were made together with their other end
        self._tried: set[Name] = set()  # the connections that the kernel was to join, by their clients
        self.listeners: list[tuple[Name, int]] = []  # each with its inode

    def open(self, rank: int, end: TcpEnd, flags: int) -> int:
        with self._connected(rank, end) if end.state == "connected" else self._unconnected(rank, end) as sock:
            for option, value in end.options.items():
                sock.setsockopt(socket.SOL_SOCKET, option, value)
            fcntl.fcntl(sock, fcntl.F_SETFL, flags)
            if end.state == "listening" and not end.at_end:
                self.listeners.append((end.name, os.fstat(sock.fileno()).st_ino))
            return sock.detach()

    def close(self) -> None:
        while self._joined:
            self._joined.popitem()[1].close()

    def _whole(self, rank: int, end: TcpEnd) -> TcpEnd:
        return with_bytes(end, self._unread.get(rank))

    def _unconnected(self, rank: int, end: TcpEnd) -> socket.socket:
        if end.state == "fresh":
            sock = socket.socket(end.family)
            if end.family == socket.AF_INET6:
                sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, end.is_only_ipv6)
            return sock
        sock = self._names.bound(end.name)
        if end.state == "listening":
            sock.listen(_MOST_WAITING)
        for waiting in end.waiting:
            is_copy = (waiting.client, True) in self._live
            stand_in = self._relay.stand_in(waiting.client, [end.name], is_copy=is_copy)
            self._give_to_relay(self._whole(rank, waiting), stand_in)
        if end.at_end:
            sock.shutdown(socket.SHUT_RDWR)
        return sock

    def _connected(self, rank: int, end: TcpEnd) -> socket.socket:
        name, is_client = key = _key_of(end)
        if _is_live(end) and (name, not is_client) in self._live and name not in self._tried:
            self._tried.add(name)
            self._join(self._whole(*self._live[name, True]), self._whole(*self._live[name, False]))
        if _is_live(end) and key in self._joined:
            return self._joined.pop(key)
        # A live client gets its own name, and whatever else shows that name gets a copy.
        is_copy = (name, True) in self._live and not (is_client and _is_live(end))
        client, server = self._pair(name, end.name, is_copy=is_copy)
        sock, relays = (client, server) if is_client else (server, client)
        end = self._whole(rank, end)
        outbox = _put_back(end.unsent, sock, relays)
        self._give_to_relay(end, relays, outbox)
        return sock

    def _join(self, client_end: TcpEnd, server_end: TcpEnd) -> None:
        """Unless the kernel's buffers cannot hold their bytes."""
        client, server = self._pair(client_end.name, server_end.name, is_copy=False)
        if _fill(client, server, client_end, server_end) and _fill(server, client, server_end, client_end):
            self._joined |= {_key_of(client_end): client, _key_of(server_end): server}
        else:
            client.close()
            server.close()

    def _pair(self, client: Name, server: Name, *, is_copy: bool) -> tuple[socket.socket, socket.socket]:
        with self._names.bound(server, may_be_copy=True, is_copy=True) as listener:
            listener.listen()
            sock = self._names.bound(client, may_be_copy=True, is_copy=is_copy)
            sock.connect(listener.getsockname())
            return sock, widened(listener.accept()[0])

    def _give_to_relay(self, end: TcpEnd, sock: socket.socket, outbox: bytes = b"") -> None:
        half = Half(_key_of(end), sock, None, inbox=bytearray(end.data), outbox=outbox, told=None)
        half.other_has_ended, half.other_is_closed = end.at_end or end.is_alone, end.is_alone
        if not end.client:
            half.node = self._relay.node_of(end.name)
        del half.inbox[: sock.send(half.inbox)]  # so that the program finds it as ready as it was
        if half.other_has_ended and not half.inbox:
            sock.shutdown(socket.SHUT_RDWR if end.is_alone else socket.SHUT_WR)
        self._relay.add(half)


def _put_back(unsent: bytes, writer: socket.socket, relays: socket.socket) -> bytes:
    """So that a move gives the writer no room. Returns the first of the bytes, if its buffer cannot hold them all."""
    taken, rest = bytearray(), memoryview(unsent)
    while rest:
        try:
            rest = rest[writer.send(rest) :]
        except BlockingIOError:
            taken += relays.recv(_TAKEN_AT_ONCE_BYTES)
    return bytes(taken)


def _fill(reader: socket.socket, writer: socket.socket, end: TcpEnd, writers_end: TcpEnd) -> bool:
    if writer.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < LEAST_DIRECT_BYTES:
        return False
    if writer.send(data := end.data + writers_end.unsent) < len(data):
        return False
    if end.at_end:
        reader.shutdown(socket.SHUT_RD)
    return True
