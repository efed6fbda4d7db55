"""`python -m` this with PROVIDER DIRECTORY: two processes open ports as ranks would, and send each other data.

It exits with 0 if all of that arrives intact. Otherwise its first line says what went wrong.
"""

import os
import random
import signal
import socket
import sys
import time
import uuid
from pathlib import Path

from towline.pilot.fabric.network.idle_libraries import copy_idle_libraries
from towline.pilot.fabric.network.port import NAME_BYTES, Port, PortError
from towline.pilot.fabric.network.providers import Provider, port_command, provider_named

_SILENCE_S = 10.0


def _packets(provider: Provider, side: int) -> list[bytes]:
    """More than there are slots, from one byte to the largest."""
    chance = random.Random(side)
    return [chance.randbytes(size) for size in (1, 100, 3000, provider.packet_bytes) * (provider.slots + 1)]


def _exchange(provider: Provider, port: Port, side: int, line: socket.socket) -> None:
    line.send(port.name)
    if not (name := line.recv(NAME_BYTES)):
        raise PortError("a second process could not open it")
    address, unsent, awaited = port.meet(name), _packets(provider, side), _packets(provider, 1 - side)
    line.setblocking(False)
    give_up_s = time.monotonic() + _SILENCE_S
    while time.monotonic() < give_up_s:
        while unsent and port.send(address, unsent[-1]):
            unsent.pop()
        for packet in (arrived := port.poll()):
            if packet not in awaited:
                raise PortError("it delivers other bytes than were sent")
            awaited.remove(packet)
            give_up_s = time.monotonic() + _SILENCE_S
        if arrived and not awaited:
            line.send(b"all here")
        if not awaited and _has_ended(line):
            return
        time.sleep(0 if arrived else 0.001)
    raise PortError(f"nothing arrives for {_SILENCE_S:.0f} s" + (port.problem and f" ({port.problem})"))


def _has_ended(line: socket.socket) -> bool:
    try:
        return line.recv(64) is not None
    except BlockingIOError:
        return False


def main(name: str, directory: str) -> int:
    provider, world, lines = provider_named(name), uuid.uuid4(), socket.socketpair(type=socket.SOCK_SEQPACKET)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.environ.update(provider.for_check)
    copy_idle_libraries(provider, Path(directory))
    side = int(bool(child := os.fork()))
    lines[1 - side].close()
    try:
        port = Port(port_command(provider, Path(directory), world, side, 2, Path(directory)))
        _exchange(provider, port, side, lines[side])
        port.close()
    except (PortError, OSError) as error:
        os.write(1, f"{error}\n".encode())  # in one piece, since both processes may fail at once
        return 1
    return bool(child and os.waitpid(child, 0)[1])


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
