"""Moves bytes between pairs of sockets with `splice`, so that they seldom enter Python.

A pump has one pipe, which it always leaves empty: what a socket will not take yet is copied out. An account's pipes
have an allowance, commonly 64 MB, past which each new one, a rank's stdout included, gets two pages. A pump
that is refused a large pipe copies the bytes instead, which is far cheaper than splicing two pages at a time.
"""

import contextlib
import fcntl
import logging
import mmap
import os
import queue
import select
import socket
import threading
from collections.abc import Mapping

from towline.host.clock import now_s
from towline.net.sockets import favour_bursts, favour_throughput
from towline.site.gateway.gathering import Gathering
from towline.site.gateway.outflow import Flow

_PIPE_BYTES = 512 << 10
_RETRY_S = 0.001
_FLAGS = os.SPLICE_F_MOVE | os.SPLICE_F_NONBLOCK
_NOTHING = memoryview(b"")

log = logging.getLogger(__name__)


class _End:
    """One socket of a pair, and the bytes that have been read from it but not yet written to the other."""

    def __init__(self, sock: socket.socket, flow: Flow | None, is_copy: bool) -> None:
        self.sock, self.fd = sock, sock.fileno()
        self.flow = flow  # if what is read from it is a copy on its way to another site
        self.gathering = Gathering(sock) if is_copy and not (flow and flow.is_paced) else None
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
        self._is_pipe_large = False
        self._buffer = memoryview(mmap.mmap(-1, _PIPE_BYTES, mmap.MAP_PRIVATE))  # it takes no memory until it is used
        self._arrivals: queue.SimpleQueue[tuple[_End, _End]] = queue.SimpleQueue()
        self._held: dict[_End, None] = {}  # they have bytes that their flows may not write yet
        self._retry_at_s = 0.0
        self._gathering: set[Gathering] = set()
        self._doorbell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE)
        self._epoll.register(self._doorbell, select.EPOLLIN)
        threading.Thread(target=self._run_or_exit, name="pump", daemon=True).start()

    def join(self, first: socket.socket, second: socket.socket, flows: Mapping[socket.socket, Flow] = {}) -> None:
        """Takes both sockets over, and closes them when they are done. A copy has `flows`, which limit its writes."""
        for sock in (first, second):
            (favour_throughput if sock in flows and not flows[sock].is_paced else favour_bursts)(sock)
        with contextlib.suppress(PermissionError):  # past the account's allowance; the next pair tries again
            fcntl.fcntl(self._inlet, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
            self._is_pipe_large = True
        self._arrivals.put((_End(first, flows.get(second), bool(flows)), _End(second, flows.get(first), bool(flows))))
        os.eventfd_write(self._doorbell, 1)

    def _run_or_exit(self) -> None:
        """A gateway whose pump has died would accept pairs and move nothing. A gateway that exits is restarted."""
        try:
            self._run()
        except BaseException:
            log.exception("a pump has failed")
            os._exit(1)

    def _run(self) -> None:
        while True:
            wait_s = self._stop_late_gatherings() if self._gathering else None
            for fd, events in self._epoll.poll(_RETRY_S if self._held else wait_s):
                if end := self._ends.get(fd):
                    self._serve(end, events)
                elif fd == self._doorbell:
                    os.eventfd_read(self._doorbell)
                    first, second = self._arrivals.get()
                    first.other, second.other = second, first
                    self._ends.update({first.fd: first, second.fd: second})
                    self._watch(first)
            if self._held and now_s() >= self._retry_at_s:
                self._retry_held()

    def _stop_late_gatherings(self) -> float | None:
        """Returns the time until the next is late."""
        now = now_s()
        for gathering in [each for each in self._gathering if each.until_s <= now]:
            self._gathering.remove(gathering)
            gathering.stop()
        return min((each.until_s - now for each in self._gathering), default=None)

    def _retry_held(self) -> None:
        """The end that has been held longest goes first, and writes for as long as its flow allows."""
        self._retry_at_s = now_s() + _RETRY_S / 2
        for end in list(self._held):
            try:
                while not (end.pending or end.finished) and self._pass_on(end):
                    pass
                is_held = not (end.pending or end.finished)
            except BlockingIOError:
                is_held = False
            except OSError:
                is_held, end.finished, end.other.finished = False, True, True
            if not is_held and end in self._held:
                del self._held[end]
                self._watch(end)

    def _serve(self, end: _End, events: int) -> None:
        try:
            if events != select.EPOLLIN and (pending := end.other.pending):
                end.other.pending = pending[end.sock.send(pending) :] or _NOTHING
            if events != select.EPOLLOUT and end.mask & select.EPOLLIN and not self._pass_on(end):
                self._held[end] = None
        except BlockingIOError:
            pass
        except OSError:
            end.finished = end.other.finished = True
        if events != select.EPOLLIN or end.pending or end.finished or end in self._held:
            self._watch(end)

    def _pass_on(self, end: _End) -> bool:
        """Moves what has arrived at this end. Returns False if the end's flow may write nothing now."""
        if not (most_bytes := min(end.flow.outflow.allowance(end.flow), _PIPE_BYTES) if end.flow else _PIPE_BYTES):
            return False
        if self._is_pipe_large:
            size_bytes = os.splice(end.fd, self._inlet, most_bytes, flags=_FLAGS)
            pass_on = self._empty_pipe
        else:
            size_bytes = end.sock.recv_into(self._buffer, most_bytes)
            pass_on = self._empty_buffer
        if not size_bytes:
            end.finished = True
            end.other.sock.shutdown(socket.SHUT_WR)
            return True
        if end.flow:
            end.flow.outflow.note_written(end.flow, size_bytes)
        try:
            pass_on(end, size_bytes)
        finally:
            if end.gathering and end.gathering.note_passed(size_bytes, now_s()):
                self._gathering.add(end.gathering)
            elif end.gathering:
                self._gathering.discard(end.gathering)
        return True

    def _empty_pipe(self, end: _End, size_bytes: int) -> None:
        try:
            while size_bytes:
                size_bytes -= os.splice(self._outlet, end.other.fd, size_bytes, flags=_FLAGS)
        finally:
            if size_bytes:
                end.pending = memoryview(os.read(self._outlet, size_bytes))

    def _empty_buffer(self, end: _End, size_bytes: int) -> None:
        unsent = self._buffer[:size_bytes]
        try:
            unsent = unsent[end.other.sock.send(unsent) :]
        finally:
            if unsent:
                end.pending = memoryview(bytes(unsent))

    def _watch(self, one: _End) -> None:
        done = one.finished and one.other.finished
        for end in (one, one.other):
            mask = 0 if end.finished or end.pending or end in self._held else select.EPOLLIN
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
                self._held.pop(end, None)
                end.sock.close()
