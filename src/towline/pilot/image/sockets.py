"""The sockets that an image can hold: Unix sockets within one rank, and connections to the host's own services."""

import array
import contextlib
import errno
import fcntl
import os
import re
import select
import socket
import termios
from collections.abc import Callable, Iterable, Sequence
from typing import BinaryIO

from towline.pilot.image.records import SocketEnd
from towline.pilot.image.refusals import Unsupported
from towline.pilot.image.unread import with_bytes

# libc keeps these open after looking up a user or logging a line, and connects again when it finds one closed.
HOST_SERVICES = ("/var/lib/sss/", "/run/nscd/", "/var/run/nscd/", "/var/run/nslcd/", "/run/systemd/", "/dev/log")
_OPTIONS = (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO, socket.SO_RCVLOWAT, socket.SO_PASSCRED)
_FOREIGN = "holds a socket whose other end no checkpoint can save. Communicate through MPI or files"
_SO_PEEK_OFF = 42
_MOST_MESSAGE_BYTES = 8 << 20
_MESSAGE_OVERHEAD_BYTES = 1024  # what a message takes of its sender's buffer, beyond its own size
_with_empty_message: set[int] = set()  # by inode


class Sockets:
    """The sockets of one rank's parked processes."""

    def __init__(self) -> None:
        self.ends: list[SocketEnd] = []
        self._unmatched: dict[int, Callable[[], socket.socket]] = {}

    def add(self, copy: socket.socket, copy_again: Callable[[], socket.socket]) -> int:
        """For a copy of a process's descriptor, which is not kept. Returns the socket's number."""
        number = len(self.ends)
        if copy.family != socket.AF_UNIX:
            raise Unsupported(_FOREIGN)
        end = SocketEnd(type=copy.type.value, options=options_of(copy))
        if copy.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            if _events(copy, select.POLLIN):
                raise Unsupported(_FOREIGN)
            end.listens_at = os.fsencode(copy.getsockname())
            self.ends.append(end)
            return number
        try:
            peer = copy.getpeername()
        except OSError:
            raise Unsupported(_FOREIGN) from None
        if isinstance(peer, str) and peer.startswith(HOST_SERVICES):
            self.ends.append(SocketEnd())
            return number
        if copy.type == socket.SOCK_DGRAM and not _is_anonymous(copy.getsockname(), peer):
            raise Unsupported(_FOREIGN)  # others could send to it by its name
        # Nothing in /proc links the ends of a pair. Given a name of the kernel's choosing, each is known to the other.
        if not copy.getsockname():
            copy.bind("")
        self._unmatched[number] = copy_again
        end.at_end = bool(_events(copy, select.POLLRDHUP) & select.POLLRDHUP)
        if copy.type == socket.SOCK_STREAM:
            end.data = waiting_in(copy)
        else:
            end.messages = _peek_messages(copy)
        self.ends.append(end)
        return number

    def match(self) -> None:
        """Call it once all of the rank's descriptors have been added."""
        found = {}  # a listener shares its name with all that it has accepted, so it takes both names to tell an end
        for number, copy_again in self._unmatched.items():
            with copy_again() as copy:
                found[number] = copy.getsockname(), copy.getpeername(), _has_lost_peer(copy)
        numbers = {(own, peer): number for number, (own, peer, _) in found.items()}
        for number, (own, peer, has_lost_peer) in found.items():
            self.ends[number].peer = numbers.get((peer, own))
            if self.ends[number].peer is None and not has_lost_peer:
                raise Unsupported(_FOREIGN)


def waiting_in(stream: socket.socket) -> bytes:
    return _peek(stream, size_bytes) if (size_bytes := _waiting_bytes(stream)) else b""


def options_of(copy: socket.socket, more: Iterable[int] = ()) -> dict[int, bytes]:
    options = {option: copy.getsockopt(socket.SOL_SOCKET, option, 16) for option in (*_OPTIONS, *more)}
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):  # the kernel doubles what it is given
        options[option] = (copy.getsockopt(socket.SOL_SOCKET, option) // 2).to_bytes(4, "little")
    return options


def _events(copy: socket.socket, wanted: int) -> int:
    poll = select.poll()
    poll.register(copy, wanted)
    return sum(events for _, events in poll.poll(0))


def _is_anonymous(*names: str | bytes) -> bool:
    """Whether all of these addresses are empty or were chosen by the kernel."""
    return all(re.fullmatch(rb"(\0[0-9a-f]{5})?", os.fsencode(name)) for name in names)


def _has_lost_peer(copy: socket.socket) -> bool:
    """Whether the socket's other end has closed. A datagram socket gets no hang-up, so its peer's name is probed."""
    if copy.type != socket.SOCK_DGRAM:
        return bool(_events(copy, select.POLLHUP))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
        return not copy.getpeername() or probe.connect_ex(copy.getpeername()) == errno.ECONNREFUSED


def _waiting_bytes(copy: socket.socket) -> int:
    waiting = array.array("i", [0])
    fcntl.ioctl(copy, termios.FIONREAD, waiting)
    return waiting[0]


def _peek(copy: socket.socket, most_bytes: int) -> bytes:
    data, _, flags, _ = copy.recvmsg(most_bytes, 0, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    if (copy.type == socket.SOCK_STREAM and len(data) != most_bytes) or flags & socket.MSG_CTRUNC:
        raise Unsupported("is passing a descriptor through a socket. Let the receiver take it")
    if flags & socket.MSG_TRUNC:
        raise Unsupported(f"has a message of more than {most_bytes >> 20} MiB in a socket. Let the receiver take it")
    return data


def _peek_messages(copy: socket.socket) -> list[bytes]:
    """Linux hides an empty message from a second walk through the queue, so sockets that had one are remembered."""
    messages: list[bytes] = []
    inode = os.fstat(copy.fileno()).st_ino
    if not _events(copy, select.POLLIN):
        _with_empty_message.discard(inode)
        return messages
    before = copy.getsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF)
    copy.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, 0)
    try:
        with contextlib.suppress(BlockingIOError):
            while message := _peek(copy, _MOST_MESSAGE_BYTES):
                messages.append(message)
            is_the_end = copy.type == socket.SOCK_SEQPACKET and _events(copy, select.POLLRDHUP) & select.POLLRDHUP
            if not (is_the_end and sum(map(len, messages)) == _waiting_bytes(copy)):
                _with_empty_message.add(inode)
    finally:
        copy.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, before)
    if inode in _with_empty_message:
        raise Unsupported("has an empty message waiting in a socket. Let the receiver take it")
    return messages


def reconnect(ends: Sequence[SocketEnd], number: int, unread: BinaryIO | None) -> dict[int, socket.socket]:
    """That socket and its peer, by their numbers, filled as they were. A listener has yet to be bound."""
    end = ends[number]
    if end.listens_at is not None:
        made = {number: socket.socket(socket.AF_UNIX, end.type)}
    else:
        sock, other = socket.socketpair(type=end.type)
        made = {number: sock} if end.peer is None else {number: sock, end.peer: other}
        for each, sender in zip(made, (other, sock), strict=False):
            _fill(sender, [data] if (data := with_bytes(ends[each], unread).data) else ends[each].messages)
        for each in (each for each in made if ends[each].at_end):
            made[each].shutdown(socket.SHUT_RD)
        if end.peer is None:
            other.close()
    for each, sock in made.items():
        for option, value in ends[each].options.items():
            sock.setsockopt(socket.SOL_SOCKET, option, value)
    return made


def _fill(sender: socket.socket, messages: list[bytes]) -> None:
    size_bytes = sum(len(message) + _MESSAGE_OVERHEAD_BYTES for message in messages)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, max(size_bytes, 1 << 17))
    with contextlib.suppress(BlockingIOError):
        if all(sender.send(message, socket.MSG_DONTWAIT) == len(message) for message in messages):
            return
    raise OSError("a socket's contents do not fit this node's limit, net.core.wmem_max")
