"""What the router's processes share: one thread that waits on control sockets, a doorbell and many wires."""

import contextlib
import functools
import select
import socket
from collections.abc import Callable

from towline.net import watchdog
from towline.pilot.fabric.router.wire import Wire


def _end_the_process(_: Wire) -> None:
    raise EOFError


class Loop:
    """The working directory must be the run directory, which keeps the doorbells' paths short."""

    def __init__(self) -> None:
        self._poll = select.epoll()
        self._handlers: dict[int, Callable[[int], object]] = {}
        self._on_close: dict[Wire, Callable[[Wire], None]] = {}
        self._to_flush: set[Wire] = set()
        self._blocked: set[Wire] = set()

    def wait(self, timeout_s: float) -> list[tuple[int, int]]:
        """A negative time-out is none."""
        return self._poll.poll(timeout_s)

    def handle(self, events: list[tuple[int, int]]) -> None:
        """Raises EOFError when the proxy, or another of the router's processes, has gone."""
        for fd, mask in events:
            if handler := self._handlers.get(fd):
                handler(mask)

    def watch(self, sock: socket.socket, handler: Callable[[int], object]) -> None:
        self._handlers[sock.fileno()] = handler
        self._poll.register(sock, select.EPOLLIN)

    def make_doorbell(self, name: str) -> socket.socket:
        doorbell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        doorbell.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)  # unheard rings count against it
        doorbell.bind(name)
        self.watch(doorbell, lambda _: doorbell.recv(1))
        return doorbell

    def open(
        self,
        fd: int,
        keys: tuple[bytes, bytes] | None,
        read: Callable[[Wire], None],
        on_close: Callable[[Wire], None] = _end_the_process,
    ) -> Wire:
        """An OSError from `read` closes the wire."""
        sock = socket.socket(fileno=fd)
        sock.setblocking(False)
        if keys and sock.family != socket.AF_UNIX:
            with contextlib.suppress(OSError):  # it has ended already, as its first read will show
                watchdog.watch(sock.getpeername()[0], sock)
        wire = Wire(sock, keys)
        self._on_close[wire] = on_close
        self.watch(sock, functools.partial(self._serve, wire, read))
        return wire

    def close(self, wire: Wire) -> None:
        del self._handlers[wire.sock.fileno()]
        self._poll.unregister(wire.sock)
        wire.sock.close()
        self._to_flush.discard(wire)
        self._blocked.discard(wire)
        self._on_close.pop(wire)(wire)

    def _serve(self, wire: Wire, read: Callable[[Wire], None], mask: int) -> None:
        if mask & select.EPOLLOUT:
            self._to_flush.add(wire)
        if mask != select.EPOLLOUT:
            try:
                read(wire)
            except OSError:
                self.close(wire)

    def queue(self, wire: Wire, frame: bytes | bytearray) -> None:
        wire.queue(frame)
        if wire not in self._blocked:
            self._to_flush.add(wire)

    def flush(self) -> None:
        while self._to_flush:
            wire = self._to_flush.pop()
            try:
                emptied = wire.flush()
            except OSError:
                self.close(wire)
                continue
            if emptied == (wire in self._blocked):
                self._blocked ^= {wire}
                self._poll.modify(wire.sock, select.EPOLLIN | (0 if emptied else select.EPOLLOUT))
