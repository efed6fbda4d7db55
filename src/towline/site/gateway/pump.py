"""Moves bytes between pairs of sockets with `splice`, so that they seldom enter Python.

A pump has one pipe, which it always leaves empty: what a socket will not take yet is copied out. An account's pipes
have an allowance, commonly 64 MB, past which each new one, a rank's stdout included, gets two pages.
"""

import contextlib
import fcntl
import logging
import os
import queue
import select
import socket
import threading

from towline.net.sockets import favour_bursts

_PIPE_BYTES = 512 << 10
_FLAGS = os.SPLICE_F_MOVE | os.SPLICE_F_NONBLOCK
_NOTHING = memoryview(b"")

log = logging.getLogger(__name__)


class _End:
    """One socket of a pair, and the bytes that have been read from it but not yet written to the other."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock, self.fd = sock, sock.fileno()
        self.other = self
        self.pending = _NOTHING
        self.finished = False  # nothing more will be read
        self.mask = 0


class Pump:
    """One thread that serves any number of pairs."""

    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._ends: dict[int, _End] = {}
        self._outlet, self._inlet = os.pipe()
        self._arrivals: queue.SimpleQueue[tuple[socket.socket, socket.socket]] = queue.SimpleQueue()
        self._doorbell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE)
        self._epoll.register(self._doorbell, select.EPOLLIN)
        threading.Thread(target=self._run_or_exit, name="pump", daemon=True).start()

    def join(self, first: socket.socket, second: socket.socket) -> None:
        """Takes both sockets over, and closes them when they are done."""
        favour_bursts(first)
        favour_bursts(second)
        with contextlib.suppress(PermissionError):  # past the account's allowance; the next pair tries again
            fcntl.fcntl(self._inlet, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        self._arrivals.put((first, second))
        os.eventfd_write(self._doorbell, 1)

    def _run_or_exit(self) -> None:
        """A gateway whose pump has died would accept pairs and move nothing. One that has exited is restarted."""
        try:
            self._run()
        except BaseException:
            log.exception("a pump has failed")
            os._exit(1)

    def _run(self) -> None:
        while True:
            for fd, events in self._epoll.poll():
                if end := self._ends.get(fd):
                    self._serve(end, events)
                elif fd == self._doorbell:
                    os.eventfd_read(self._doorbell)
                    first, second = map(_End, self._arrivals.get())
                    first.other, second.other = second, first
                    self._ends.update({first.fd: first, second.fd: second})
                    self._watch(first)

    def _serve(self, end: _End, events: int) -> None:
        try:
            if events != select.EPOLLIN and (pending := end.other.pending):
                end.other.pending = pending[end.sock.send(pending) :] or _NOTHING
            if events != select.EPOLLOUT and end.mask & select.EPOLLIN:
                self._pass_on(end)
        except BlockingIOError:
            pass
        except OSError:
            end.finished = end.other.finished = True
        if events != select.EPOLLIN or end.pending or end.finished:
            self._watch(end)

    def _pass_on(self, end: _End) -> None:
        if not (piped_bytes := os.splice(end.fd, self._inlet, _PIPE_BYTES, flags=_FLAGS)):
            end.finished = True
            return end.other.sock.shutdown(socket.SHUT_WR)
        try:
            while piped_bytes:
                piped_bytes -= os.splice(self._outlet, end.other.fd, piped_bytes, flags=_FLAGS)
        finally:
            if piped_bytes:
                end.pending = memoryview(os.read(self._outlet, piped_bytes))

    def _watch(self, one: _End) -> None:
        done = one.finished and one.other.finished
        for end in (one, one.other):
            mask = 0 if end.finished or end.pending else select.EPOLLIN
            mask |= select.EPOLLOUT if end.other.pending and not done else 0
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
