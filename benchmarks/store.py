"""Times the store in the lab: a cut until it is durable at two sites, its restore, and a tree of small files.

.venv/bin/python benchmarks/store.py [--megabytes N] [--link-mb-s N] [--rtt-ms N] [--servers N] [--small-files]
"""

import argparse
import asyncio
import contextlib
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from benchmarks.daemon_cost import print_cost, spent
from benchmarks.disk_rate import disk_bytes_s
from towline.host.home import Home
from towline.host.tasks import for_each
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency
from towline.store.admin import StoreAdmin
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.client import StoreClient
from towline.store.tree import get_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_out import write_tree

ECHO_PORT = 7777  # inside the lab


def p99_ms(samples):
    return 1e3 * sorted(samples)[int(0.99 * len(samples))]


async def time_ticks(ticks):
    while True:
        began = time.monotonic()
        await asyncio.sleep(0.001)
        ticks.append(time.monotonic() - began)


def echo_or_probe(args):
    """Small messages over the same link, from processes that do nothing else. Each line is a time and a round trip."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        if args.role == "echo":
            sock.bind(("", ECHO_PORT))
            while True:
                sock.sendto(*sock.recvfrom(64))
        sock.settimeout(0.005)
        while True:
            sock.sendto(str(time.monotonic()).encode(), (args.echo_host, ECHO_PORT))
            with contextlib.suppress(TimeoutError):
                while sent := float(sock.recv(64)):
                    print(sent, time.monotonic() - sent, flush=True)


async def time_cut(args, client, admin):
    state = memoryview(numpy.random.default_rng().integers(0, 1 << 63, args.megabytes << 17)).cast("B")
    pieces = [state[at : at + MAX_CHUNK_BYTES] for at in range(0, len(state), MAX_CHUNK_BYTES)]
    disk = disk_bytes_s(args.home)
    ticks = []
    if args.free_link:  # as a coordinator says
        await asyncio.gather(*(admin.usage(site, spanned=[]) for site in "ab"))
    client.warm_up("a", ["a", "b"], args.urgency)
    await asyncio.sleep(2)
    before = spent(args.home)
    ticker = asyncio.create_task(time_ticks(ticks))
    began, cpu_s = time.monotonic(), time.process_time()
    writer, chunks = client.writer("a", Hold("1", 1, 1), [] if args.no_hints else ["b"], args.urgency), []

    async def put(piece):
        chunks.append(await writer.put(piece))

    await for_each(pieces, put, 4)
    root = await writer.put_manifest(b"", chunks)
    await writer.sync()
    local_s, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
    await asyncio.gather(*(admin.make_durable(root, site, ["a"], urgency=args.urgency) for site in "ab"))
    durable_s = time.monotonic() - began
    ticker.cancel()
    print_cost(before, spent(args.home), len(state))
    trips = numpy.loadtxt((args.home / "trips").read_text().splitlines()[:-1])
    idle, busy = trips[(began - 2 < trips[:, 0]) & (trips[:, 0] < began), 1], trips[trips[:, 0] > began, 1]
    floor_s = len(state) / min(args.link_mb_s * 1e6, disk)
    print(f"disk {disk / 1e6:.0f} MB/s for each site, link {args.link_mb_s:.0f} MB/s")
    print(f"own site {local_s:.2f} s ({len(state) / local_s / 1e6:.0f} MB/s, {cpu_s:.2f} s of the writer's CPU)")
    print(f"small message p99 {p99_ms(busy):.1f} ms, idle {p99_ms(idle):.1f}; 1 ms timer p99 {p99_ms(ticks):.1f} ms")
    return chunks, f"two sites {durable_s:.2f} s, {durable_s / floor_s:.3f} x the floor"


async def time_small_files(client, admin):
    with tempfile.TemporaryDirectory() as name:
        source, copy = Path(name, "in"), Path(name, "out")
        for number in range(20_000):
            (path := source / str(number % 100) / str(number)).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(int(random.paretovariate(1.2) * 400) % 200_000))
        began = time.monotonic()
        writer = client.writer("a", Hold.of_upload("small"), ["b"])
        tree = await TreeUploader(writer).put_directory(source)
        await writer.sync()
        await admin.make_durable(tree, "b", ["a"])
        stored = time.monotonic()
        await write_tree(client.reader(), await get_tree(client.reader(), tree), copy)
        print(f"20,000 files: {stored - began:.2f} s to two sites, {time.monotonic() - stored:.2f} s to write out")
        subprocess.run(["diff", "-rq", source, copy], check=True)


async def measure(args):
    home = Home(args.home)
    client = StoreClient(Network(home, Identity("proxy", "node", "c" if args.role == "restore" else "a")))
    if args.role == "restore":
        chunks, began = (args.home / "chunks").read_text().split(), time.monotonic()
        await for_each(chunks, client.reader(["a", "b"]).get, 16)
        took_s = time.monotonic() - began
        print(f"restore at a third site {took_s:.2f} s ({len(chunks) * MAX_CHUNK_BYTES / took_s / 1e6:.0f} MB/s)")
    else:
        admin = StoreAdmin(Network(home, Identity("coordinator", "0", "a")), 1, lambda: 0)
        if args.small_files:
            await time_small_files(client, admin)
        chunks, result = await time_cut(args, client, admin)
        (args.home / "chunks").write_text(" ".join(chunks))
        print(result)
        await admin.close()
    await client.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1024)
    parser.add_argument("--link-mb-s", type=float, default=125)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--servers", type=int, default=2)
    parser.add_argument("--small-files", action="store_true", help="time a tree of 20,000 as well")
    parser.add_argument("--free-link", action="store_true", help="no job spans it")
    parser.add_argument("--urgency", type=lambda name: Urgency[name.upper()], default=Urgency.PERIODIC)
    parser.add_argument("--no-hints", action="store_true", help="start the copy only when the cut is written")
    parser.add_argument("--home", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--role", help=argparse.SUPPRESS)
    parser.add_argument("--echo-host", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.role:
        return echo_or_probe(args) if args.role in ("echo", "probe") else uvloop.run(measure(args))
    from tests.support.lab import running_lab, site, trace

    bytes_s = args.link_mb_s * 1e6
    sites = trace(*(site(name, uplink_bytes_s=4 * bytes_s) for name in "abc"), rtt_ms=args.rtt_ms, link_bytes_s=bytes_s)
    with tempfile.TemporaryDirectory() as name:
        home = Path(name, "lab")
        with running_lab(home, sites, stores=args.servers, start=["gateway", "store"]) as lab:
            script = [sys.executable, Path(__file__).resolve(), *sys.argv[1:], "--home", home]
            script += ["--echo-host", lab.address("b"), "--role"]
            with contextlib.ExitStack() as stack:
                trips = stack.enter_context((home / "trips").open("w"))
                for at, role in [("b", "echo"), ("a", "probe")]:
                    helper = subprocess.Popen([*lab.prefix(at), *script, role], stdout=trips, start_new_session=True)
                    stack.callback(os.killpg, helper.pid, 9)
                for at, role in [("a", "write"), ("c", "restore")]:
                    subprocess.run([*lab.prefix(at), *script, role], check=True)


if __name__ == "__main__":
    main()
