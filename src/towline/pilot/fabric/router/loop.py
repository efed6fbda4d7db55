"""What the router's two processes share: one thread that waits on a control socket, a doorbell and many wires."""

import contextlib
import functools
import select
import socket
from collections.abc import Callable
from typing import Generic, TypeVar

from towline.net import watchdog
from towline.pilot.fabric.router.control import Control, NewLane
from towline.pilot.fabric.router.wire import Wire

Order = TypeVar("Order")


class Loop(Generic[Order]):
    """The working directory must be the run directory, which keeps the doorbells' paths short."""

    def __init__(self, proxy: Control[Order], doorbell: str) -> None:
        self._proxy = proxy
        self._doorbell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._doorbell.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)  # unheard rings count against it
        self._doorbell.bind(doorbell)
        self._poll = select.epoll()
        self._handlers: dict[int, Callable[[int], object]] = {}
        self._to_flush: set[Wire] = set()
        self._blocked: set[Wire] = set()
        self._watch(proxy.sock, lambda _: self._obey(*proxy.receive()))
        self._watch(self._doorbell, lambda _: self._doorbell.recv(1))

    def _obey(self, order: Order, fds: list[int]) -> None:
        raise NotImplementedError

    def _read(self, wire: Wire) -> None:
        """An OSError closes the wire."""
        raise NotImplementedError

    def _forget(self, wire: Wire) -> None:
        raise NotImplementedError

    def _wait(self, timeout_s: float) -> list[tuple[int, int]]:
        return self._poll.poll(timeout_s)

    def _handle(self, events: list[tuple[int, int]]) -> None:
        """Raises EOFError when the proxy has gone."""
        for fd, mask in events:
            if handler := self._handlers.get(fd):
                handler(mask)

    def _watch(self, sock: socket.socket, handler: Callable[[int], object]) -> None:
        self._handlers[sock.fileno()] = handler
        self._poll.register(sock, select.EPOLLIN)

    def _open(self, lane: NewLane, fd: int) -> Wire:
        sock = socket.socket(fileno=fd)
        sock.setblocking(False)
        if lane.keys and sock.family != socket.AF_UNIX:
            with contextlib.suppress(OSError):  # it has ended already, as its first read will show
                watchdog.watch(sock.getpeername()[0], sock)
        wire = Wire(sock, lane.keys)
        self._watch(sock, functools.partial(self._serve, wire))
        return wire

    def _close(self, wire: Wire) -> None:
        del self._handlers[wire.sock.fileno()]
        self._poll.unregister(wire.sock)
        wire.sock.close()
        self._to_flush.discard(wire)
        self._blocked.discard(wire)
        self._forget(wire)

    def _serve(self, wire: Wire, mask: int) -> None:
        if mask & select.EPOLLOUT:
            self._to_flush.add(wire)
        if mask != select.EPOLLOUT:
            try:
                self._read(wire)
            except OSError:
                self._close(wire)

    def _queue(self, wire: Wire, frame: bytes | bytearray) -> None:
        wire.queue(frame)
        if wire not in self._blocked:
            self._to_flush.add(wire)

    def _flush(self) -> None:
        while self._to_flush:
            wire = self._to_flush.pop()
            try:
                emptied = wire.flush()
            except OSError:
                self._close(wire)
                continue
            if emptied == (wire in self._blocked):
                self._blocked ^= {wire}
                self._poll.modify(wire.sock, select.EPOLLIN | (0 if emptied else select.EPOLLOUT))
