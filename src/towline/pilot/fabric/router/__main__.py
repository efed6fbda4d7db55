"""Started by a proxy in an incarnation's run directory. The arguments are descriptors of control sockets: for each
plane, that of its sending half and that of its receiving half. In a wide job, two more are the switch's.

Planes and halves share nothing, so each half gets a process, and with it a core. So does the switch.
"""

import contextlib
import gc
import os
import signal
import socket
import sys
from pathlib import Path
from typing import Any

import msgspec
from msgspec.msgpack import Decoder

from towline.pilot.fabric.router import control
from towline.pilot.fabric.router.congestion import Congestion
from towline.pilot.fabric.router.inbound import Inbound
from towline.pilot.fabric.router.outbound import Outbound, TrunkedOutbound
from towline.pilot.fabric.router.switch import Switch
from towline.pilot.run_directory import RunPath

_SWITCH_BUFFER_BYTES = 1 << 20


def _proxy(fd: int, orders: Any) -> control.Control[Any]:
    return control.Control(socket.socket(fileno=fd), Decoder(orders))


def _joined_ends() -> list[int]:
    ends = socket.socketpair()
    for end in ends:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SWITCH_BUFFER_BYTES)
    return [end.detach() for end in ends]


def _make(index: int, routes: control.Routes, congestion: Congestion, fds: list[int]) -> Inbound | Outbound | Switch:
    plane, receives = divmod(index, 2)
    if plane == routes.planes:
        return Switch(_proxy(fds[0], control.NewLane), _proxy(fds[1], control.NewLane), routes, congestion, fds[2:])
    if receives:
        return Inbound(_proxy(fds[0], control.ToInbound), routes, plane, *fds[1:])
    proxy = _proxy(fds[0], control.ToOutbound)
    if routes.trunks:
        return TrunkedOutbound(proxy, routes, congestion, plane, fds[1])
    return Outbound(proxy, routes, congestion, plane)


def main() -> None:
    # A queue signals every process of a pilot, and the last checkpoint still needs the router.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    routes = msgspec.msgpack.decode((RunPath(Path()) / control.ROUTES).read_bytes(), type=control.Routes)
    controls = [int(fd) for fd in sys.argv[1:]]
    fds = [[fd] for fd in controls[: 2 * routes.planes]]  # by process
    if of_switch := controls[len(fds) :]:
        for of_half in fds:
            one, other = _joined_ends()
            of_half.append(one)
            of_switch.append(other)
        fds.append(of_switch)
    congestion = Congestion(routes.sites)
    gc.freeze()
    index = next((index for index in range(1, len(fds)) if not os.fork()), 0)
    own = fds.pop(index)
    for fd in (fd for others in fds for fd in others):
        os.close(fd)
    with contextlib.suppress(EOFError, ConnectionError):  # the proxy has hung up
        _make(index, routes, congestion, own).run()
    for _ in () if index else fds:
        os.wait()
    os._exit(0)


main()
