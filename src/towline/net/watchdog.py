"""Ends the connections to a gateway whose host has vanished or been cut off, so that their users dial another.

A host that loses power sends no reset, and a connection's own time-out has to be long enough for a busy process. The
gateway's kernel, though, acknowledges at once however busy the gateway is. So a host counts as gone when it has been
asked something, by data or by a keep-alive probe, and none of this process's connections to it has heard a thing.
TCP_USER_TIMEOUT would not do: it also ends a connection whose reader is merely slow.
"""

import contextlib
import logging
import socket
import struct
import threading
import time
import weakref
from collections.abc import Hashable
from typing import NamedTuple

log = logging.getLogger(__name__)

_QUIET_S, _GONE_S = 0.5, 1.5  # seconds of silence before probing, and the least before giving up
_LOOK_S, _UNANSWERED_S = 0.125, 0.75
_PROBED_SOCKETS = 4
_TCP_INFO = struct.Struct("<3xB20xI28xI8xI156xI")


class _State(NamedTuple):
    """The fields of `struct tcp_info` that show whether the other host answers."""

    probes: int
    unacknowledged: int
    silent_ms: int
    rtt_us: int
    window_bytes: int

    @classmethod
    def of(cls, sock: socket.socket) -> "_State":
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return cls(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\xff")))  # Linux gives the window since 5.4

    @property
    def awaits_answer(self) -> bool:
        return bool(self.probes or (self.unacknowledged and self.window_bytes))


class _Host:
    def __init__(self) -> None:
        self.sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self._unanswered_s = 0.0  # counted in looks, so that a pause of this process is not blamed on the host

    def look(self) -> float | None:
        """Returns when to look again, or None if the host is gone."""
        states = {}
        for sock in list(self.sockets):
            try:
                states[sock] = state = _State.of(sock)
            except OSError:  # its user has closed it
                self.sockets.discard(sock)
                continue
            if state.silent_ms < _QUIET_S * 1e3:
                self._unanswered_s = 0.0
                return _QUIET_S
        asking = [state for state in states.values() if state.awaits_answer]
        self._unanswered_s = self._unanswered_s + _LOOK_S if asking else 0.0
        rtt_s = max((state.rtt_us for state in asking), default=0) / 1e6
        silent_s = min((state.silent_ms for state in states.values()), default=0) / 1e3
        if self._unanswered_s >= _UNANSWERED_S + 2 * rtt_s and silent_s >= _GONE_S:
            return None
        for sock in sorted(states, key=lambda sock: -states[sock].silent_ms)[:_PROBED_SOCKETS]:
            with contextlib.suppress(OSError):  # one that has been silent for a second sends a probe at once
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        return _LOOK_S


_hosts: dict[Hashable, _Host] = {}
_lock = threading.Lock()


def watch(gateway: Hashable, sock: socket.socket) -> None:
    """Watches `sock` until it is closed. `gateway` is any name that all sockets to the same gateway share."""
    if sock.family == socket.AF_UNIX:
        return
    with _lock:
        if not _hosts:
            try:
                threading.Thread(target=_keep_watch, name="watchdog", daemon=True).start()
            except RuntimeError:  # no thread can be started now, so this socket has only its ordinary time-outs
                return
        _hosts.setdefault(gateway, _Host()).sockets.add(sock)


def _keep_watch() -> None:
    wait_s = _QUIET_S
    while True:
        time.sleep(wait_s)
        with _lock:
            wait_s = _QUIET_S
            for gateway, host in list(_hosts.items()):
                if (again_s := host.look()) is None:
                    log.warning("the host of gateway %s answers no more", gateway)
                    hang_up(host.sockets)
                wait_s = min(wait_s, again_s or wait_s)
                if not host.sockets:
                    del _hosts[gateway]
            if not _hosts:
                return


def hang_up(sockets: "weakref.WeakSet[socket.socket]") -> None:
    """Shuts the sockets down. Their users see that as a hang-up by the other side, and close them."""
    while sockets:
        with contextlib.suppress(OSError, KeyError):
            sockets.pop().shutdown(socket.SHUT_RDWR)
