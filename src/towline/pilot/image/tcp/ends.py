"""Saves each of a job's TCP sockets by itself. Blocking, and for while the relay stands still.

rejoining.py is the way back.
"""

import asyncio
import contextlib
import select
import socket

from towline.host.layouts.tcp import IS_CLIENT
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.image.records import TcpEnd
from towline.pilot.image.refusals import Unsupported
from towline.pilot.image.sockets import options_of, waiting_in
from towline.pilot.image.tcp.names import Name, fields_of, name_at, widened
from towline.pilot.image.tcp.relay import Half, Key, Relay, events_of

_TCP_CLOSE = 7
_KEPT = (socket.SO_KEEPALIVE, socket.SO_REUSEADDR, socket.SO_LINGER, socket.SO_PRIORITY)
_KEPT_WHILE_FRESH = (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO, *_KEPT)
_LEAVES = "holds a socket whose other end no checkpoint can save: {}. Close it, or use TCP within the job"


def _describe_outside(sock: socket.socket) -> str:
    with contextlib.suppress(OSError):
        return _LEAVES.format("it leads to {}, port {}".format(*sock.getpeername()[:2]))
    return _LEAVES.format("it is at {}, port {}, of the node".format(*sock.getsockname()[:2]))


def _is_fresh(sock: socket.socket) -> bool:
    """A TCP socket that nothing has been done with, or whose tries to connect were all refused."""
    if sock.getsockopt(socket.SOL_SOCKET, socket.SO_PROTOCOL) != socket.IPPROTO_TCP:
        return False
    is_closed = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_CLOSE
    return is_closed and not (events_of(sock) & (select.POLLRDHUP | select.POLLERR) or _holds_port(sock))


def _holds_port(sock: socket.socket) -> bool:
    """After a refusal, the kernel still shows a port that the socket has given up."""
    with socket.socket(sock.family) as probe:
        try:
            probe.bind(sock.getsockname())
        except OSError:
            return True
    return False


def _take_all(sock: socket.socket) -> bytes:
    pieces = []
    with contextlib.suppress(BlockingIOError, ConnectionResetError):
        while piece := sock.recv(1 << 20):
            pieces.append(piece)
    return b"".join(pieces)


def _turn_away_waiting(listener: socket.socket) -> list[TcpEnd]:
    """TCP does that when a listener is shut down. It changes their clients, which may have been saved already."""
    count = 0
    with contextlib.suppress(OSError):  # a listener that is shut down does not wait
        while True:
            listener.accept()[0].close()
            count += 1
    if count:
        raise CannotCut("connections were waiting at a listener that has been shut down. Try again")
    return []


class Ends:
    def __init__(self, context: NodeContext, relay: Relay) -> None:
        self._relay, self._node = relay, context.node
        self._loop, self._break_off = asyncio.get_running_loop(), context.break_off
        self._joined_by_kernel: set[Key] = set()  # at this cut

    def save(self, sock: socket.socket) -> TcpEnd | None:
        """For a copy of a process's descriptor. None if it is a socket of another kind."""
        if sock.family in (socket.AF_INET, socket.AF_INET6):
            if not _is_fresh(sock):
                raise Unsupported(_describe_outside(sock))
            options = {option: sock.getsockopt(socket.SOL_SOCKET, option, 16) for option in _KEPT_WHILE_FRESH}
            end = TcpEnd(state="fresh", family=sock.family.value, options=options)
            if sock.family == socket.AF_INET6:
                end.is_only_ipv6 = bool(sock.getsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY))
            return end
        if sock.family != socket.AF_UNIX or not (name := name_at(sock.getsockname())):
            return None
        end = TcpEnd(state="bound", name=name, options=options_of(sock, _KEPT))
        del end.options[socket.SO_SNDBUF]  # it is as large as each node allows
        if sock.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            end.state, end.at_end = "listening", bool(events_of(sock) & select.POLLRDHUP)
            end.waiting = _turn_away_waiting(sock) if end.at_end else self._save_waiting(sock, name)
        elif fields_of(name).kind == IS_CLIENT:
            self._save_connected(sock, end, (name, True))
        else:
            with contextlib.suppress(OSError):  # it has no peer
                end.client = _client_of(sock)
            if end.client:
                self._save_connected(sock, end, (end.client, False))
        return end

    def _save_connected(self, sock: socket.socket, end: TcpEnd, key: Key) -> None:
        events = events_of(sock)
        end.state, end.data = "connected", waiting_in(sock)
        end.at_end, end.is_alone = bool(events & select.POLLRDHUP), bool(events & select.POLLHUP)
        if end.is_alone:
            return
        if half := self._relay.half_of(key, sock):
            self._add_held(end, half)
            end.unsent = b"" if end.is_alone else waiting_in(half.sock)
        else:
            self._joined_by_kernel.add(key)

    def _add_held(self, end: TcpEnd, half: Half) -> None:
        if half.is_outside:
            raise Unsupported(_came_in(half.key[0]))
        end.data += half.inbox
        end.at_end, end.is_alone = end.at_end or half.other_has_ended, half.other_is_closed

    def _save_waiting(self, listener: socket.socket, name: Name) -> list[TcpEnd]:
        """Only accepting a connection shows its bytes, and none can be put back. So the relay takes it over."""
        taken: list[socket.socket] = []
        why_not = None
        try:
            while events_of(listener) & select.POLLIN and not (why_not := self._relay.draw_for_cut(2 * len(taken) + 2)):
                taken.append(widened(listener.accept()[0]))
            halves = [self._put_back(sock, _client_of(sock), name) for sock in taken]
        except (OSError, Unsupported) as error:
            if taken:
                self._loop.call_soon_threadsafe(
                    self._break_off, f"a connection was lost before it was accepted: {error}"
                )
            raise
        if why_not:
            raise CannotCut(why_not)
        ends = [TcpEnd(state="connected", name=name, client=half.key[0]) for half in halves]
        for end, half in zip(ends, halves, strict=True):
            self._add_held(end, half)
        return ends

    def _put_back(self, sock: socket.socket, client: Name, listener: Name) -> Half:
        relay, data, events = self._relay, _take_all(sock), events_of(sock)
        has_ended, is_closed = bool(events & select.POLLRDHUP), bool(events & select.POLLHUP)
        if not is_closed and (half := relay.half_of((client, False), sock)):
            half.sock.close()
            sock.close()
            half.sock, half.inbox[:0] = relay.stand_in(client, [listener]), data
            return half
        half = Half((client, False), relay.stand_in(client, [listener]), self._node, inbox=bytearray(data))
        half.other_has_ended, half.other_is_closed = has_ended, is_closed
        relay.add(half)
        if is_closed:
            sock.close()
        else:
            relay.add(Half((client, True), sock, self._node, has_ended=has_ended, told=(has_ended, False)))
            self._joined_by_kernel.discard((client, True))
        return half

    def begin_cut(self) -> None:
        self._joined_by_kernel.clear()

    def check_all_are_described(self) -> None:
        """Call it once all of the node's ranks are. A process of another job could hold the other end."""
        for client, is_client in self._joined_by_kernel:
            if (client, not is_client) not in self._joined_by_kernel:
                raise CannotCut(f"a process {_came_in(client)}")


def _came_in(client: Name) -> str:
    return _LEAVES.format(f"it came from outside the job to port {fields_of(client).peer.port}")


def _client_of(accepted: socket.socket) -> Name:
    if client := name_at(accepted.getpeername()):
        return client
    raise Unsupported(_LEAVES.format("it came from a process outside the job"))
