"""Started by a proxy in an incarnation's run directory, with the descriptors of two control sockets as arguments.

Sending and receiving share nothing, so each gets a process, and with it a core.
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

from towline.pilot.router import control
from towline.pilot.router.inbound import Inbound
from towline.pilot.router.outbound import Outbound


def main() -> None:
    # A queue signals every process of a pilot, and the last checkpoint still needs the router.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    routes = msgspec.msgpack.decode(Path(control.ROUTES).read_bytes(), type=control.Routes)
    outbound, inbound = (socket.socket(fileno=int(fd)) for fd in sys.argv[1:])
    gc.freeze()
    child = os.fork()
    (inbound if child else outbound).close()
    with contextlib.suppress(EOFError, ConnectionError):  # the proxy has hung up
        if child:
            Outbound(control.Control(outbound, Decoder(control.ToOutbound)), routes).run()
        else:
            Inbound(control.Control(inbound, Decoder(control.ToInbound)), routes).run()
    if child:
        os.waitpid(child, 0)
    os._exit(0)


main()
