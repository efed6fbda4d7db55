"""Chooses the address at which a node takes calls: the one on its fastest network that the site's hosts can reach.

The route to a login node often leads over a management network, while the nodes also share a much faster one.
If the site's hosts are not on the faster network, a node takes calls at both, and other nodes try the faster one first.
"""

import contextlib
import fcntl
import socket
import struct
from collections.abc import Sequence
from pathlib import Path

from towline.net.sockets import split_address

DEVICES = Path("/sys/class/net")
_GET_ADDRESS = 0x8915  # SIOCGIFADDR
_ANSWER_WITHIN_S = 1.0


def fastest_address(hosts: Sequence[str]) -> str:
    """`hosts` are the daemons that must be able to call back. The first is the agent."""
    family, kind, _, _, target = socket.getaddrinfo(*split_address(hosts[0]), type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as probe:
        probe.connect(target)  # only chooses a route; nothing is sent
        routed = str(probe.getsockname()[0])
    speeds = _speeds()
    faster = [address for address, speed in speeds.items() if speed > speeds.get(routed, 0)]
    for address in sorted(faster, key=speeds.__getitem__, reverse=True):
        if all(_answers(host, address) for host in hosts):
            return address
    return routed


def address_faster_than(host: str) -> str | None:
    """This node's address on its fastest network, if that is faster than the network of its address `host`."""
    speeds = _speeds()
    fastest = max(speeds, key=speeds.__getitem__, default=None)
    return fastest if fastest and speeds[fastest] > speeds.get(host, 0) else None


def _speeds() -> dict[str, int]:
    """Each interface's speed in Mbit/s, by IPv4 address.

    Only hardware counts, or a bond or VLAN over it, since the speed that a bridge reports means nothing.
    """
    speeds = {}
    for _, name in socket.if_nameindex():
        device = DEVICES / name
        if (device / "device").exists() or any((lower / "device").exists() for lower in device.glob("lower_*")):
            with contextlib.suppress(OSError, ValueError), socket.socket() as sock:
                answer = fcntl.ioctl(sock, _GET_ADDRESS, struct.pack("40s", name.encode()))
                speeds[socket.inet_ntoa(answer[20:24])] = int((device / "speed").read_text())
    return speeds


def _answers(host: str, source: str) -> bool:
    """Even a refusal shows that the host has a way back to the address."""
    try:
        socket.create_connection(split_address(host), _ANSWER_WITHIN_S, (source, 0)).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return True
