"""Moves bytes between pairs of sockets with `splice`, so that they never enter Python.

A direction borrows a pipe only while bytes are on their way: an ordinary account may have few large pipes, and a
gateway has thousands of mostly idle connections.
"""

import contextlib
import fcntl
import os
import queue
import select
import socket
import threading

from towline.net.sockets import favour_bursts

_PIPE_BYTES = 1 << 20
_IDLE_PIPES = 4
_FLAGS = os.SPLICE_F_MOVE | os.SPLICE_F_NONBLOCK


class _End:
    """One socket of a pair, and the bytes that have been read from it but not yet written to the other."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock, self.fd = sock, sock.fileno()
        self.other = self
        self.pipe: tuple[int, int] | None = None
        self.pending_bytes = 0
        self.finished = False  # nothing more will be read
        self.mask = 0


class Pump:
    """One thread that serves any number of pairs."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._ends: dict[int, _End] = {}
        self._pipes: list[tuple[int, int]] = []
        self._arrivals: queue.SimpleQueue[tuple[socket.socket, socket.socket]] = queue.SimpleQueue()
        self._bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE)
        self._epoll.register(self._bell, select.EPOLLIN)
        threading.Thread(target=self._run, name="pump", daemon=True).start()

    def join(self, first: socket.socket, second: socket.socket) -> None:
        """Takes both sockets over, and closes them when they are done."""
        favour_bursts(first)
        favour_bursts(second)
        self._arrivals.put((first, second))
        os.eventfd_write(self._bell, 1)

    def _run(self) -> None:
        while True:
            for fd, events in self._epoll.poll():
                if end := self._ends.get(fd):
                    self._serve(end, events)
                elif fd == self._bell:
                    os.eventfd_read(self._bell)
                    first, second = map(_End, self._arrivals.get())
                    first.other, second.other = second, first
                    self._ends.update({first.fd: first, second.fd: second})
                    self._watch(first)

    def _serve(self, end: _End, events: int) -> None:
        try:
            if end.other.pending_bytes and events & ~select.EPOLLIN:
                self._write_from(end.other)
            if end.mask & select.EPOLLIN and events & ~select.EPOLLOUT:
                self._read_from(end)
        except OSError:
            end.finished = end.other.finished = True
        self._watch(end)

    def _read_from(self, end: _End) -> None:
        end.pipe = self._pipes.pop() if self._pipes else _new_pipe()
        with contextlib.suppress(BlockingIOError):
            end.pending_bytes = os.splice(end.fd, end.pipe[1], _PIPE_BYTES, flags=_FLAGS)
            if not end.pending_bytes:
                end.finished = True
                end.other.sock.shutdown(socket.SHUT_WR)
        self._write_from(end)

    def _write_from(self, end: _End) -> None:
        assert end.pipe
        try:
            while end.pending_bytes:
                end.pending_bytes -= os.splice(end.pipe[0], end.other.fd, end.pending_bytes, flags=_FLAGS)
        except BlockingIOError:
            return
        if len(self._pipes) < _IDLE_PIPES:
            self._pipes.append(end.pipe)
            end.pipe = None
        else:
            _close_pipe(end)

    def _watch(self, one: _End) -> None:
        done = one.finished and one.other.finished
        for end in (one, one.other):
            mask = 0 if end.finished or end.pending_bytes else select.EPOLLIN
            mask |= select.EPOLLOUT if end.other.pending_bytes and not done else 0
            if mask != end.mask:
                # A socket with an empty mask would still report hang-ups, over and over.
                if not mask:
                    self._epoll.unregister(end.fd)
                else:
                    (self._epoll.modify if end.mask else self._epoll.register)(end.fd, mask)
                end.mask = mask
            if done:
                del self._ends[end.fd]
                end.sock.close()
                _close_pipe(end)


def _new_pipe() -> tuple[int, int]:
    pipe = os.pipe()
    with contextlib.suppress(PermissionError):  # past the account's allowance, a small pipe still works
        fcntl.fcntl(pipe[1], fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
    return pipe


def _close_pipe(end: _End) -> None:
    for fd in end.pipe or ():
        os.close(fd)
    end.pipe = None
