"""The abstract names of a job's TCP sockets, and the file from which its processes learn of their hosts."""

import ctypes
import errno
import secrets
import socket
import struct

from towline.host.layouts.tcp import SEND_BUFFER_BYTES, HostsHeader, SlotHost, TcpName
from towline.pilot.contracts import NodeContext
from towline.protocol.cells import cells_of
from towline.protocol.queue_nodes import nodes_of

_FAMILY = struct.pack("H", socket.AF_UNIX)
_MARK = b"\0towl."
_MOST_COPIES = 256

Name = bytes  # a `struct tcp_name` without its token and copy, which is the same on every node and after every move


def fields_of(name: Name) -> TcpName:
    return TcpName.from_buffer_copy(name)


def plain(name: TcpName) -> Name:
    name = TcpName.from_buffer_copy(bytes(name))
    name.unix_family, name.mark[:], name.token, name.copy = socket.AF_UNIX, _MARK, 0, 0
    return bytes(name)


def name_at(address: object) -> Name | None:
    """From what `getsockname` or `getpeername` gives. None for any other socket."""
    if isinstance(address, bytes) and address.startswith(_MARK) and len(_FAMILY + address) == ctypes.sizeof(TcpName):
        return plain(fields_of(_FAMILY + address))
    return None


def new_socket() -> socket.socket:
    return widened(socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK))


def widened(sock: socket.socket) -> socket.socket:
    sock.setblocking(False)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES // 2)
    return sock


class Names:
    """Those of one incarnation on one node."""

    def __init__(self) -> None:
        self._token = secrets.randbits(64)

    def write_hosts(self, context: NodeContext) -> None:
        spec, here = context.launch.spec, set(context.launch.nodes[context.node].ranks)
        header = HostsHeader(self._token, not spec.batch or len(nodes_of(spec)) == 1)
        cells = (cell.slots for cell in cells_of(spec))
        hosts = (bytes(SlotHost(slots.start, slots.stop, slots.start in here)) * len(slots) for slots in cells)
        (context.run_dir / "hosts").write_bytes(bytes(header) + b"".join(hosts))

    def address(self, name: Name, copy: int = 0) -> bytes:
        fields = fields_of(name)
        fields.token, fields.copy = self._token, copy
        return bytes(fields)[len(_FAMILY) :]

    def bound(self, name: Name, *, may_be_copy: bool = False, is_copy: bool = False) -> socket.socket:
        """A copy shows the program the same, and does not keep another socket from having the name."""
        sock = new_socket()
        for copy in range(is_copy, _MOST_COPIES if may_be_copy else 1):
            try:
                sock.bind(self.address(name, copy))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    sock.close()
                    raise
            else:
                return sock
        sock.close()
        raise OSError(errno.EADDRINUSE, f"port {fields_of(name).own.port} of the job is taken")
