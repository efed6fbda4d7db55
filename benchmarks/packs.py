"""Times one host's store servers beside the limits of its disk: a cut from many nodes, its restore, and its copy.

.venv/bin/python -m benchmarks.packs [--nodes N] [--megabytes N] [--servers N] [--through-servers] [--without-avx512]

The nodes are processes that hash and write incompressible chunks. The two sites talk over loopback, with no gateway.
Both have the same disk, unless `--first-site-in` gives the first another directory, such as /dev/shm.
"""

import argparse
import asyncio
import mmap
import multiprocessing
import os
import socket
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import uvloop
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.limits import MIB, filled, run_without_avx512
from tests.support.stores import Stores
from towline.host.home import Home
from towline.host.tasks import for_each
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.store import Hold, Keep
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.client import StoreClient
from towline.store.pool import borrow, finish

THREADS = 4  # of a node
STREAMS = 3  # of each process in a bare copy


def wait_until(at):
    time.sleep(max(0.0, at - time.monotonic()))


def direct_io(path, chunks, writing, start_at):
    """The limit: one file, in huge pages, with nothing hashed. Returns when it ended."""
    buffers = [mmap.mmap(-1, MAX_CHUNK_BYTES, mmap.MAP_PRIVATE) for _ in range(2 * THREADS)]
    for buffer in buffers:
        buffer.madvise(mmap.MADV_HUGEPAGE)
        buffer.write(os.urandom(MAX_CHUNK_BYTES))
    wait_until(start_at)
    fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(fd, chunks * MAX_CHUNK_BYTES)

    def lane(first):
        for number in range(first, chunks, len(buffers)):
            (os.pwritev if writing else os.preadv)(fd, [buffers[first]], number * MAX_CHUNK_BYTES)

    with ThreadPoolExecutor(len(buffers)) as threads:
        list(threads.map(lane, range(len(buffers))))
    os.fsync(fd)
    os.close(fd)
    return time.monotonic(), None


def bare_copy(source, target, chunks, start_at):
    """The limit of a copy: a thread at each end of each stream, with no requests, index or checks.

    Returns when it ended, and the core-seconds of the senders and of the receivers.
    """
    cipher, nonce = AESGCM(os.urandom(32)), bytes(12)  # a throwaway key, so one nonce will do
    reading, writing = os.open(source, os.O_DIRECT), os.open(target, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(writing, chunks * MAX_CHUNK_BYTES)

    def run_end(sock, first, is_sender):
        plain, frame = filled(MAX_CHUNK_BYTES), filled(2 * MIB)[: MIB + 16]
        wait_until(start_at)
        began_s = time.thread_time()
        for offset in range(first * MAX_CHUNK_BYTES, chunks * MAX_CHUNK_BYTES, STREAMS * MAX_CHUNK_BYTES):
            if is_sender:
                os.preadv(reading, [plain], offset)
                blake3(plain).digest()
            for at in range(0, MAX_CHUNK_BYTES, MIB):
                if is_sender:
                    cipher.encrypt_into(nonce, plain[at : at + MIB], None, frame)
                    sock.sendall(frame)
                else:
                    sock.recv_into(frame, 0, socket.MSG_WAITALL)
                    cipher.decrypt_into(nonce, frame, None, plain[at : at + MIB])
            if not is_sender:
                blake3(plain).digest()
                os.pwritev(writing, [plain], offset)
        sock.close()
        return time.thread_time() - began_s

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(2 * STREAMS) as threads:
        pairs = [(socket.create_connection(listener.getsockname()), listener.accept()[0]) for _ in range(STREAMS)]
        ends = [[threads.submit(run_end, pair[end], at, not end) for at, pair in enumerate(pairs)] for end in (0, 1)]
        cpus_s = [sum(each.result() for each in side) for side in ends]
    os.fsync(writing)
    ended_at = time.monotonic()
    os.close(reading)
    os.close(writing)
    return ended_at, cpus_s


async def write_share(client, hold, chunks, copy_to=(), start_at=0.0, **options):
    """As a proxy does it: fills a pooled buffer and hashes it in a thread. Returns the manifest."""
    state, digests = os.urandom(MAX_CHUNK_BYTES), {}
    source = os.memfd_create("state")
    os.write(source, state)

    def fill(_):
        os.preadv(source, [view := borrow(MAX_CHUNK_BYTES)], 0)
        view[:16] = os.urandom(16)
        return finish(view)

    async def put(number):
        digests[number] = await writer.put(await asyncio.to_thread(fill, number))

    [fill(0) for _ in range(40)]  # a proxy's pool is warm after its first cut
    await asyncio.sleep(start_at - time.monotonic())
    writer = client.writer(client.nearest_site(), hold, copy_to, **options)
    await for_each(range(chunks), put, THREADS)
    manifest = await writer.put_manifest(b"", [digests[number] for number in range(chunks)])
    await writer.sync()
    os.close(source)
    return manifest, list(digests.values())


def as_node(home, work, *args):
    async def run():
        client = StoreClient(Network(Home(home), Identity("proxy", "node", "a")))
        await client.all_answer("a")
        result = await work(client, *args)
        ended_at = time.monotonic()
        await client.close()
        return ended_at, result

    return uvloop.run(run())


async def read_share(client, manifest, digests, start_at):

    await asyncio.sleep(start_at - time.monotonic())
    reader = client.reader()
    await reader.get_manifest(manifest)
    await for_each(digests, reader.get, 16)


def cpu_s(stores, site):
    pids = [process.pid for (_, at, _), process in stores.processes.items() if at == site]
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


async def measure(args, stores, pool, first_site):
    chunks, loop, home = args.megabytes // 4, asyncio.get_running_loop(), stores.home.path
    gigabytes, admin = args.nodes * chunks * MAX_CHUNK_BYTES / 1e9, stores.admin()

    async def on_nodes(calls, after=None):
        """Returns the seconds, each site's server's core-seconds a gigabyte, and the results."""
        start_at = time.monotonic() + 1.5
        ends = [loop.run_in_executor(pool, *call, start_at) for call in calls]
        await asyncio.sleep(start_at - time.monotonic())
        before = [cpu_s(stores, site) for site in "ab"]
        ends, results = zip(*await asyncio.gather(*ends), strict=True)
        if after:
            await after(results)
        took_s = (time.monotonic() if after else max(ends)) - start_at
        return (
            took_s,
            [(cpu_s(stores, site) - was) / gigabytes for site, was in zip("ab", before, strict=True)],
            results,
        )

    async def count(shares):
        writer = stores.client("a").writer("a", Hold("1", 1, 2))
        root = await writer.put_manifest(b"", manifests=[manifest for manifest, _ in shares])
        await writer.sync()
        await asyncio.gather(*(admin.make_durable(root, site, ["a"]) for site in "ab"))

    async def keep_nothing():
        return Keep(roots=[], holds=[])

    files, copies = ([top / f"limit-{node}" for node in range(args.nodes)] for top in (first_site, home))
    write_limit_s, *_ = await on_nodes([(direct_io, file, chunks, True) for file in files])
    read_limit_s, *_ = await on_nodes([(direct_io, file, chunks, False) for file in files])
    bare_s, _, bare_cpus_s = await on_nodes([(bare_copy, *pair, chunks) for pair in zip(files, copies, strict=True)])
    bare_cpu = [sum(side) / gigabytes for side in zip(*bare_cpus_s, strict=True)]
    for file in (*files, *copies):
        file.unlink()
    cut_s, (cut_cpu, _), shares = await on_nodes(
        [(as_node, home, write_share, Hold("1", 1, 1), chunks, ())] * args.nodes
    )
    read_s, (read_cpu, _), _ = await on_nodes([(as_node, home, read_share, *share) for share in shares])
    later_s, later_cpu, _ = await on_nodes([(direct_io, files[0], 0, True)], lambda _: count(shares))
    await asyncio.gather(*(admin.collect(site, keep_nothing) for site in "ab"))
    streamed = [(as_node, home, write_share, Hold("1", 1, 2), chunks, ["a", "b"])] * args.nodes
    copy_s, copy_cpu, _ = await on_nodes(streamed, count)
    await asyncio.gather(*(admin.collect(site, keep_nothing) for site in "ab"))
    for what, took_s, limit_s, cpu in (
        ("cut", cut_s, write_limit_s, cut_cpu),
        ("read", read_s, read_limit_s, read_cpu),
    ):
        print(f"{what} {took_s:.2f} s, {took_s / limit_s:.2f} x direct I/O ({limit_s:.2f} s), {cpu:.3f} core-s")
    for what, took_s, (near, far) in (
        ("bare copy", bare_s, bare_cpu),
        ("copied later", later_s, later_cpu),
        ("cut and copy", copy_s, copy_cpu),
    ):
        print(
            f"{what} {took_s:.2f} s, {8 * gigabytes / took_s:.1f} Gbit/s, {near:.2f} core-s to send, {far:.2f} to take"
        )


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as sock:
        return f"127.0.0.1:{sock.getsockname()[1]}"


async def run(args, pool):
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory(dir=args.first_site_in) as first:
        stores = Stores(Path(name), servers=args.servers, gateways=0, lease_s=20, direct=not args.through_servers)
        for site_name, site in stores.home.deployment.sites.items():
            for index, store in enumerate(site.stores):
                store.address = free_address()
                store.path = f"{first}/{index}" if site_name == "a" else store.path
        async with stores:
            print(
                f"{args.nodes} nodes of {args.megabytes} MiB; core-seconds are those of a site's servers, for each GB"
            )
            for _ in range(args.rounds):
                await measure(args, stores, pool, Path(first))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=1024, help="of each node")
    parser.add_argument("--servers", type=int, default=1, help="of each site")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--through-servers", action="store_true", help="as at a site with no shared file system")
    parser.add_argument("--first-site-in", metavar="DIRECTORY")
    parser.add_argument("--without-avx512", action="store_true")
    args = parser.parse_args()
    if args.without_avx512:
        sys.exit(run_without_avx512(__spec__.name))
    with ProcessPoolExecutor(args.nodes, multiprocessing.get_context("spawn")) as pool:
        uvloop.run(run(args, pool))


if __name__ == "__main__":
    main()
