"""Carries Ethernet frames between pairs of devices, late. It stands in for netem, which many kernels lack.

A script of its own, so that it starts at once and stays small. Its argument is JSON: a list of lines, each
`[from_device, to_device, delay_s, jitter_s, drops_syn]`. Several copies share the traffic, each flow keeping to one.
Frames stay in the kernel's 64 KB offload units, which is what lets Python carry gigabytes a second.
"""

import collections
import contextlib
import ctypes
import json
import os
import random
import select
import socket
import sys
import time

_SOL_PACKET, _PACKET_VNET_HDR, _PACKET_FANOUT = 263, 15, 18
_FANOUT_BY_FLOW_IGNORING_OUTGOING = 0x4000 << 16
_SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 32, 33
_IPV4 = 0x0800
_MAX_FRAME_BYTES = 66_000
_MAX_FRAMES_HELD = 50_000
_BUFFER_BYTES = 64 << 20
_IP_AT = 10 + 14  # after the offload header and Ethernet's


class Line:
    def __init__(self, sink: int, delay_s: float, jitter_s: float, drops_syn: bool) -> None:
        self.sink, self.delay_s, self.jitter_s, self.drops_syn = sink, delay_s, jitter_s, drops_syn
        self.held: collections.deque[tuple[float, bytes]] = collections.deque()

    def take(self, source: int) -> None:
        delay_s = self.delay_s + self.jitter_s * random.random()
        try:
            for _ in range(16):
                frame = os.read(source, _MAX_FRAME_BYTES)
                if len(self.held) < _MAX_FRAMES_HELD and not (self.drops_syn and opens_connection(frame)):
                    self.held.append((time.monotonic() + delay_s, frame))
        except OSError:
            pass

    def deliver(self, now_s: float) -> None:
        """In order of arrival, so jitter never reorders."""
        held = self.held
        while held and held[0][0] <= now_s:
            try:  # noqa: SIM105 - this is the hot loop
                os.write(self.sink, held.popleft()[1])
            except OSError:
                pass


def opens_connection(frame: bytes) -> bool:
    if len(frame) < _IP_AT + 40 or frame[_IP_AT + 9] != socket.IPPROTO_TCP:
        return False
    flags_at = _IP_AT + 4 * (frame[_IP_AT] & 15) + 13
    return flags_at < len(frame) and frame[flags_at] & 0x12 == 0x02  # SYN without ACK


def open_device(name: str) -> int:
    sock = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, 0)
    sock.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF, _SO_RCVBUFFORCE, _SO_SNDBUFFORCE):
        with contextlib.suppress(PermissionError):  # only the real root may pass the system's limit
            sock.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    sock.bind((name, _IPV4))
    sock.setsockopt(_SOL_PACKET, _PACKET_FANOUT, socket.if_nametoindex(name) | _FANOUT_BY_FLOW_IGNORING_OUTGOING)
    return sock.detach()


def main() -> None:
    libc = ctypes.CDLL(None)
    libc.prctl(29, ctypes.c_ulong(1000), 0, 0, 0)  # PR_SET_TIMERSLACK: a microsecond
    libc.mallopt(-1, 1 << 30)  # M_TRIM_THRESHOLD: giving frames' memory back costs more than carrying them
    with contextlib.suppress(PermissionError):  # a wire does not slow down when the ranks are busy
        os.nice(-10)
    described = json.loads(sys.argv[1])
    devices = {source: open_device(source) for source, *_ in described}
    lines = {devices[source]: Line(devices[sink], *rest) for source, sink, *rest in described}
    sources = list(lines)
    os.close(1)  # tells the lab that it is ready
    while True:
        due_s = min((line.held[0][0] for line in lines.values() if line.held), default=None)
        wait_s = None if due_s is None else max(0.0, due_s - time.monotonic())
        for source in select.select(sources, [], [], wait_s)[0]:
            lines[source].take(source)
        now_s = time.monotonic()
        for line in lines.values():
            line.deliver(now_s)


if __name__ == "__main__":
    main()
