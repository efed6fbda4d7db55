"""Makes the TCP sockets of a node's restored ranks, and joins them again. Blocking, and for while the relay is held."""

import fcntl
import os
import socket
from collections.abc import Iterable, Mapping

from towline.host.layouts.tcp import LEAST_DIRECT_BYTES
from towline.pilot.image.records import RankImage, TcpEnd
from towline.pilot.image.tcp.names import Name, Names, widened
from towline.pilot.image.tcp.relay import Half, Key, Relay

_MOST_WAITING = 4096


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
    def __init__(self, names: Names, relay: Relay, images: Mapping[int, RankImage]) -> None:
        self._names, self._relay = names, relay
        self._live = {_key_of(end): end for end in _ends_of(images.values()) if _is_live(end)}
        self._joined: dict[Key, socket.socket] = {}  # those that were made together with their other end
        self._tried: set[Name] = set()  # the connections that the kernel was to join, by their clients
        self.listeners: list[tuple[Name, int]] = []  # each with its inode

    def open(self, end: TcpEnd, flags: int) -> int:
        with self._connected(end) if end.state == "connected" else self._unconnected(end) as sock:
            for option, value in end.options.items():
                sock.setsockopt(socket.SOL_SOCKET, option, value)
            fcntl.fcntl(sock, fcntl.F_SETFL, flags)
            if end.state == "listening":
                self.listeners.append((end.name, os.fstat(sock.fileno()).st_ino))
            return sock.detach()

    def close(self) -> None:
        while self._joined:
            self._joined.popitem()[1].close()

    def _unconnected(self, end: TcpEnd) -> socket.socket:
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
            self._give_to_relay(waiting, self._relay.stand_in(waiting.client, [end.name], is_copy=is_copy))
        return sock

    def _connected(self, end: TcpEnd) -> socket.socket:
        name, is_client = key = _key_of(end)
        if _is_live(end) and (name, not is_client) in self._live and name not in self._tried:
            self._tried.add(name)
            self._join(self._live[name, True], self._live[name, False])
        if _is_live(end) and key in self._joined:
            return self._joined.pop(key)
        # A live client gets its own name, and whatever else shows that name gets a copy.
        is_copy = (name, True) in self._live and not (is_client and _is_live(end))
        client, server = self._pair(name, end.name, is_copy=is_copy)
        self._give_to_relay(end, server if is_client else client)
        return client if is_client else server

    def _join(self, client_end: TcpEnd, server_end: TcpEnd) -> None:
        """Unless the kernel's buffers cannot hold their bytes."""
        client, server = self._pair(client_end.name, server_end.name, is_copy=False)
        if _fill(client, server, client_end) and _fill(server, client, server_end):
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

    def _give_to_relay(self, end: TcpEnd, sock: socket.socket) -> None:
        half = Half(_key_of(end), sock, None, inbox=bytearray(end.data))
        half.other_has_ended, half.other_is_closed = end.at_end or end.is_alone, end.is_alone
        if not end.client:
            half.node, half.told = self._relay.node_of(end.name), None
        del half.inbox[: sock.send(half.inbox)]  # so that the program finds it as ready as it was
        if half.other_has_ended and not half.inbox:
            sock.shutdown(socket.SHUT_RDWR if end.is_alone else socket.SHUT_WR)
        self._relay.add(half)


def _fill(reader: socket.socket, writer: socket.socket, end: TcpEnd) -> bool:
    if writer.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < LEAST_DIRECT_BYTES:
        return False
    if writer.send(end.data) < len(end.data):
        return False
    if end.at_end:
        reader.shutdown(socket.SHUT_RD)
    return True
