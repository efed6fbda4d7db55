"""Started by a proxy in an incarnation's run directory. The arguments are descriptors of control sockets: for each
plane, that of its sending half and that of its receiving half.

Planes and halves share nothing, so each half gets a process, and with it a core.
"""

import contextlib
import gc
import os
import signal
import socket
import sys
from pathlib import Path

import msgspec
from msgspec.msgpack import Decoder

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.inbound import Inbound
from towline.pilot.fabric.router.outbound import Outbound


def main() -> None:
    # A queue signals every process of a pilot, and the last checkpoint still needs the router.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    routes = msgspec.msgpack.decode(Path(control.ROUTES).read_bytes(), type=control.Routes)
    fds = [int(fd) for fd in sys.argv[1:]]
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
