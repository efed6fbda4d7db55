"""Started by a proxy in an incarnation's run directory, with the control socket as its stdin."""

import contextlib
import gc
import signal
import socket
from pathlib import Path

import msgspec

from towline.pilot.router import control
from towline.pilot.router.loop import Router


def main() -> None:
    # A queue signals every process of a pilot, and the last checkpoint still needs the router.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    routes = msgspec.msgpack.decode(Path(control.ROUTES).read_bytes(), type=control.Routes)
    router = Router(control.Control(socket.socket(fileno=0), msgspec.msgpack.Decoder(control.ToRouter)), routes)
    gc.freeze()
    with contextlib.suppress(EOFError, ConnectionError):
        router.run()


main()
