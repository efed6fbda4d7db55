"""Times the path between sites on loopback: sealed frames through two gateways, beside a direct connection.

.venv/bin/python benchmarks/gateway.py [--streams 4] [--seconds 3] [--copy] [--mb-s 400]
"""

import argparse
import asyncio
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from towline.embedded import describe_local
from towline.host.home import Home
from towline.host.services import services
from towline.net.link import TAG_BYTES, Cipher
from towline.net.network import Network
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity
from towline.protocol.transfers import Bulk, Urgency

FRAME_BYTES = 128 << 10
PINGS = 500
SO_MAX_PACING_RATE = 47


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as sock:
        return f"127.0.0.1:{sock.getsockname()[1]}"


def link_for(home, site, address, listening, bulk=None):
    """A blocking link, from one end or the other."""

    async def get():
        network = Network(Home(home), Identity("proxy", "node", site))
        if listening:
            arrived = asyncio.Queue()
            with await network.listen(address, arrived.put_nowait):
                return await arrived.get()
        while True:
            try:
                return await network.dial(Endpoint("far", address), bulk=bulk)
            except OSError:
                await asyncio.sleep(0.05)

    link = uvloop.run(get())
    link.sock.setblocking(True)
    return link


def receive(home, address):
    link = link_for(home, "far", address, listening=True)
    while (ping := link.sock.recv(8, socket.MSG_WAITALL)) == b"pingping":
        link.sock.sendall(ping)
    cipher, sealed, plain = Cipher(link.receive_key), bytearray(FRAME_BYTES + TAG_BYTES), bytearray(FRAME_BYTES)
    while link.sock.recv_into(sealed, 0, socket.MSG_WAITALL):
        cipher.open_into(sealed, plain)  # raises unless every byte is right
    link.sock.sendall(b"ok")


def send(home, site, address, args, turn, together, results):
    bulk, trips_s = Bulk(Urgency.MOVE, is_paced=False) if args.copy else None, []
    link = link_for(home, site, address, listening=False, bulk=bulk)
    together.wait()
    with turn:
        for _ in range(PINGS):
            start_s = time.perf_counter()
            link.sock.sendall(b"pingping")
            link.sock.recv(8, socket.MSG_WAITALL)
            trips_s.append(time.perf_counter() - start_s)
    link.sock.sendall(b"bulkbulk")
    if args.mb_s:
        link.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, round(args.mb_s * 1e6 / args.streams))
    cipher, sealed, plain = Cipher(link.send_key), bytearray(FRAME_BYTES + TAG_BYTES), os.urandom(FRAME_BYTES)
    together.wait()
    start_s, frames = time.perf_counter(), 0
    while time.perf_counter() - start_s < args.seconds:
        cipher.seal_into(plain, sealed)
        link.sock.sendall(sealed)
        frames += 1
    link.sock.shutdown(socket.SHUT_WR)
    assert link.sock.recv(2) == b"ok"
    results.put((statistics.median(trips_s), frames * FRAME_BYTES / (time.perf_counter() - start_s)))


def measure(home, site, args, gateways):
    streams = args.streams
    results, turn, together = multiprocessing.Queue(), multiprocessing.Lock(), multiprocessing.Barrier(streams + 1)
    for address in [free_address() for _ in range(streams)]:
        multiprocessing.Process(target=receive, args=(home, address), daemon=True).start()
        arguments = (home, site, address, args, turn, together, results)
        multiprocessing.Process(target=send, args=arguments, daemon=True).start()
    for _ in range(2):  # the senders have connected, and then have ended their pings
        together.wait(120)
    before_s = cpu_s(gateways)
    trips_s, rates = zip(*(results.get(timeout=120) for _ in range(streams)), strict=True)
    return statistics.median(trips_s), sum(rates), cpu_s(gateways) - before_s


def cpu_s(gateways):
    return statistics.mean(sum(psutil.Process(gateway.pid).cpu_times()[:2]) for gateway in gateways)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=3.0)
    parser.add_argument("--copy", action="store_true", help="mark the streams as a copy between stores")
    parser.add_argument("--mb-s", type=float, help="of all streams together; by default, as fast as they can")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        home = describe_local(Path(directory), ["near", "far"], gateways=1)
        for site in home.deployment.sites.values():
            site.gateways[0].address = site.gateways[0].public = free_address()
        home.save(home.deployment)
        gateways = [service.start(home) for service in services(home.deployment) if service.kind == "gateway"]
        try:
            for label, site in (("direct", "far"), ("through two gateways", "near")):
                trip_s, bytes_s, spent_s = measure(home.path, site, args, gateways)
                print(f"{label}: round trip {trip_s * 1e6:.0f} us, {bytes_s / 1e9:.2f} GB/s")
            print(f"each gateway used {spent_s / args.seconds / (bytes_s / 1e9):.2f} cores per GB/s")
        finally:
            for gateway in gateways:
                gateway.terminate()
                gateway.wait()


if __name__ == "__main__":
    main()
