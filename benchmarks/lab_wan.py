"""Measures how well the lab's WAN keeps to a trace: round trip, rate limit and ceiling, with plain TCP.

.venv/bin/python benchmarks/lab_wan.py [--seconds 3] [--streams 32]
"""

import argparse
import multiprocessing
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

PORT, PINGS, WARM_UP_S = 9000, 100, 2.0  # the port is inside the lab


def serve():
    """Echoes single bytes, and swallows everything else."""

    def drain(connection):
        buffer = bytearray(1 << 20)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        echo = connection.recv(1) == b"e"
        while connection.recv_into(buffer):
            if echo:
                connection.sendall(b"x")

    server = socket.create_server(("", PORT))
    print("ready", flush=True)
    while True:
        threading.Thread(target=drain, args=[server.accept()[0]], daemon=True).start()


def flood(address, from_s, until_s):
    """Bytes sent between the two instants, by when the buffers have long been full."""
    data, sent = bytes(1 << 18), 0
    with socket.create_connection((address, PORT)) as sock:
        while (now_s := time.monotonic()) < until_s:
            sock.sendall(data)
            sent += len(data) * (now_s >= from_s)
    return sent


def measure(address, streams, seconds):
    with socket.create_connection((address, PORT)) as sock:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.sendall(b"e")
        time.sleep(0.1)
        trips_ms = []
        for _ in range(PINGS):
            began_s = time.monotonic()
            sock.sendall(b"x")
            sock.recv(1)
            trips_ms.append(1000 * (time.monotonic() - began_s))
    from_s = time.monotonic() + WARM_UP_S
    with multiprocessing.Pool(streams) as pool:
        sent = sum(pool.starmap(flood, [(address, from_s, from_s + seconds)] * streams))
    print(f"round trip median {statistics.median(trips_ms):.2f} ms, max {max(trips_ms):.2f}; ", end="")
    print(f"{sent / seconds / 1e6:.0f} MB/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3.0)
    parser.add_argument("--streams", type=int, default=32)
    parser.add_argument("--serve", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--measure", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.serve:
        return serve()
    if args.measure:
        return measure(args.measure, args.streams, args.seconds)

    from tests.support.lab import running_lab, site, trace

    this = [sys.executable, __file__, f"--seconds={args.seconds}", f"--streams={args.streams}"]
    for rtt_ms, bytes_s in ((20, 100e6), (10, 10e9), (40, 10e9)):
        sites = (site(name, uplink_bytes_s=20e9) for name in "ab")
        with tempfile.TemporaryDirectory() as home:
            with running_lab(Path(home), trace(*sites, rtt_ms=rtt_ms, link_bytes_s=bytes_s), start=[]) as lab:
                server = subprocess.Popen([*lab.prefix("b"), *this, "--serve"], stdout=subprocess.PIPE)
                server.stdout.readline()
                result = lab.run_at("a", [*this, "--measure", lab.address("b")], check=True).stdout
                print(f"asked for {rtt_ms} ms and {bytes_s / 1e6:.0f} MB/s: {result}", end="")
            server.wait()
    with tempfile.TemporaryDirectory() as home:
        began_s = time.monotonic()
        with running_lab(Path(home), coordinators=None, agents=2):
            up_s = time.monotonic()
        print(f"three sites with all daemons: up in {up_s - began_s:.2f} s, down in {time.monotonic() - up_s:.2f} s")


if __name__ == "__main__":
    main()
