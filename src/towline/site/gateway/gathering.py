"""Lets a copy's bytes gather in their socket, so that a pump wakes for half a megabyte and not for each segment.

The kernel is told to report the socket only once that much has arrived. A reply's last bytes would then stay there for
ever, so that mark is taken away when it is not reached in about twice the expected time. Short replies never wait.
"""

import contextlib
import fcntl
import math
import socket
import sys
import termios

GATHERED_BYTES = 512 << 10
_AFTER_BYTES = 2 << 20  # that have passed without a pause
_PAUSE_S = 0.25
_LEAST_WAIT_S, _MOST_WAIT_S = 0.002, 0.025


class Gathering:
    """Of one socket."""

    def __init__(self, sock: socket.socket) -> None:
        self._sock = sock
        self._run_bytes, self._passed_at_s = 0, -math.inf
        self._since_bytes, self._since_s = 0, 0.0  # what has passed since the mark was last set
        self.until_s = math.inf  # when to call `stop`

    def note_passed(self, size_bytes: int, now_s: float) -> bool:
        """Returns whether the next bytes are left to gather. Those that have gathered go first, however many passes."""
        if now_s > self._passed_at_s + _PAUSE_S:
            self._run_bytes, self._since_bytes, self._since_s = 0, 0, now_s
        self._run_bytes, self._since_bytes = self._run_bytes + size_bytes, self._since_bytes + size_bytes
        self._passed_at_s = now_s
        if self._run_bytes < _AFTER_BYTES or self._unread_bytes() > size_bytes // 2:
            self.stop()
            return False
        if self.until_s == math.inf:
            self._set_mark(GATHERED_BYTES)
        expected_s = (now_s - self._since_s) * GATHERED_BYTES / self._since_bytes
        self.until_s = now_s + min(max(2 * expected_s, _LEAST_WAIT_S), _MOST_WAIT_S)
        self._since_bytes, self._since_s = 0, now_s
        return True

    def _unread_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self._sock, termios.FIONREAD, bytes(4)), sys.byteorder)

    def stop(self) -> None:
        if self.until_s < math.inf:
            self.until_s = math.inf
            self._set_mark(1)

    def _set_mark(self, size_bytes: int) -> None:
        with contextlib.suppress(OSError):  # it has been closed
            self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)
