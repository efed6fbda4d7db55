"""The sockets that an image can hold: Unix streams within one rank, and connections to the host's own services."""

import array
import fcntl
import os
import select
import socket
import termios

from towline.pilot.image.records import SocketEnd
from towline.pilot.image.refusals import Unsupported

# libc keeps these open after looking up a user or logging a line, and connects again when it finds one closed.
HOST_SERVICES = ("/var/lib/sss/", "/run/nscd/", "/var/run/nscd/", "/var/run/nslcd/", "/run/systemd/", "/dev/log")
_OPTIONS = (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO, socket.SO_RCVLOWAT, socket.SO_PASSCRED)
_FOREIGN = "holds a socket whose other end no checkpoint can save. Communicate through MPI or files"


class Sockets:
    """Those of one rank's parked processes."""

    def __init__(self) -> None:
        self.ends: list[SocketEnd] = []
        self._numbers: dict[bytes, list[int]] = {}  # by name; a listener shares its own with all that it has accepted
        self._unmatched: dict[int, socket.socket] = {}

    def add(self, fd: int) -> int:
        """Takes over a copy of the process's descriptor, and returns the socket's number."""
        number, copy = len(self.ends), socket.socket(fileno=fd)
        self._unmatched[number] = copy
        is_unix_stream = (copy.family, copy.type) == (socket.AF_UNIX, socket.SOCK_STREAM)
        if is_unix_stream and copy.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            if _events(copy, select.POLLIN):
                raise Unsupported(_FOREIGN)
            self.ends.append(SocketEnd(listens_at=os.fsencode(copy.getsockname()), options=_options(copy)))
            self._unmatched.pop(number).close()
            return number
        try:
            peer = copy.getpeername()
        except OSError:
            raise Unsupported(_FOREIGN) from None
        if copy.family == socket.AF_UNIX and isinstance(peer, str) and peer.startswith(HOST_SERVICES):
            self.ends.append(SocketEnd())
            self._unmatched.pop(number).close()
            return number
        if not is_unix_stream:
            raise Unsupported(_FOREIGN)
        # Nothing in /proc links the ends of a pair. Given a name of the kernel's choosing, each is known to the other.
        if not copy.getsockname():
            copy.bind("")
        self._numbers.setdefault(os.fsencode(copy.getsockname()), []).append(number)
        at_end = bool(_events(copy, select.POLLRDHUP) & select.POLLRDHUP)
        self.ends.append(SocketEnd(data=_peek(copy), at_end=at_end, options=_options(copy)))
        return number

    def match(self) -> None:
        """Call it once all of the rank's descriptors have been added."""
        for number, copy in self._unmatched.items():
            for other in self._numbers.get(os.fsencode(copy.getpeername()), ()):
                if self._unmatched[other].getpeername() == copy.getsockname():
                    self.ends[number].peer = other
            if self.ends[number].peer is None and not _events(copy, select.POLLHUP):
                raise Unsupported(_FOREIGN)
        self.close()

    def close(self) -> None:
        while self._unmatched:
            self._unmatched.popitem()[1].close()


def _options(copy: socket.socket) -> dict[int, bytes]:
    return {option: copy.getsockopt(socket.SOL_SOCKET, option, 16) for option in _OPTIONS}


def _events(copy: socket.socket, wanted: int) -> int:
    poll = select.poll()
    poll.register(copy, wanted)
    return sum(events for _, events in poll.poll(0))


def _peek(copy: socket.socket) -> bytes:
    waiting = array.array("i", [0])
    fcntl.ioctl(copy, termios.FIONREAD, waiting)
    if not waiting[0]:
        return b""
    data, _, flags, _ = copy.recvmsg(waiting[0], 0, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    if len(data) != waiting[0] or flags & socket.MSG_CTRUNC:
        raise Unsupported("is passing a descriptor through a socket. Let the receiver take it")
    return data


def reconnect(ends: list[SocketEnd]) -> list[socket.socket]:
    """New sockets that are paired and filled as `ends` were. A listener has yet to be bound."""
    made: dict[int, socket.socket] = {}
    lone = []
    for number, end in enumerate(ends):
        if end.listens_at is not None:
            made[number] = socket.socket(socket.AF_UNIX)
            continue
        if number not in made:
            made[number], other = socket.socketpair()
            if end.peer is None:
                lone.append(other)
            else:
                made[end.peer] = other
        sender = lone[-1] if end.peer is None else made[end.peer]
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, max(len(end.data), 1 << 17))
        if end.data and sender.send(end.data, socket.MSG_DONTWAIT) != len(end.data):
            raise OSError("a socket's contents do not fit this node's limit, net.core.wmem_max")
        if end.at_end:
            sender.shutdown(socket.SHUT_WR)
    for other in lone:
        other.close()
    for number, end in enumerate(ends):
        for option, value in end.options.items():
            made[number].setsockopt(socket.SOL_SOCKET, option, value)
    return [made[number] for number in range(len(ends))]
