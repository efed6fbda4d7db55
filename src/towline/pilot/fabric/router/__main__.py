"""Started by a proxy in an incarnation's run directory. The arguments are descriptors of control sockets: for each
plane, that of its sending half and that of its receiving half.

Planes and halves share nothing, so each half gets a process, and with it a core.
"""

import contextlib
import ctypes
import gc
import os
import signal
import socket
import struct
import sys
from pathlib import Path

import msgspec
from msgspec.msgpack import Decoder

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.inbound import Inbound
from towline.pilot.fabric.router.outbound import Outbound

_SYS_SCHED_SETATTR, _KEEP_POLICY, _TURN_NS = 314, 8, 100_000
_SCHED_ATTR = struct.Struct("<IIQiIQQQ")


def _ask_for_short_turns() -> None:
    """From Linux 6.12 on, a process with short turns gets a core sooner when it wakes on a node full of ranks.

    Its share of the time stays the same. Older kernels ignore or refuse the request.
    """
    attributes = _SCHED_ATTR.pack(_SCHED_ATTR.size, 0, _KEEP_POLICY, os.nice(0), 0, _TURN_NS, 0, 0)
    ctypes.CDLL(None).syscall(_SYS_SCHED_SETATTR, 0, attributes, 0)


def main() -> None:
    # A queue signals every process of a pilot, and the last checkpoint still needs the router.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    routes = msgspec.msgpack.decode(Path(control.ROUTES).read_bytes(), type=control.Routes)
    fds = [int(fd) for fd in sys.argv[1:]]
    if routes.far:
        _ask_for_short_turns()
    gc.freeze()
    index = next((index for index in range(1, len(fds)) if not os.fork()), 0)
    sock = socket.socket(fileno=fds.pop(index))
    for fd in fds:
        os.close(fd)
    plane, receives = divmod(index, 2)
    with contextlib.suppress(EOFError, ConnectionError):  # the proxy has hung up
        if receives:
            Inbound(control.Control(sock, Decoder(control.ToInbound)), routes, plane).run()
        else:
            Outbound(control.Control(sock, Decoder(control.ToOutbound)), routes, plane).run()
    for _ in () if index else fds:
        os.wait()
    os._exit(0)


main()
