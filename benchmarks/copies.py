"""Times copies between two sites of many store hosts, with nothing else running. The cuts are written beforehand.

scripts/with-namespaces python -m benchmarks.copies [--hosts 8] [--cuts 1] [--ranks 16] [--rank-mb 64] [--fault KIND]
    [--fetch-delay-s 0]

A fault strikes the first host of the target site, which also deals out the copies, a quarter of the way through.
The delay stands for the calls around each fetch on busy hosts, which took 0.4 s at the main job's full size.
The limit is the time that the cards, or the link, need for the bytes.
"""

import argparse
import asyncio
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy
import uvloop

from benchmarks.daemon_cost import spent
from benchmarks.store_activity import tell_of_lab
from towline.host.home import Home
from towline.host.tasks import batches, for_each
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.store import Hold, Put
from towline.store.admin import StoreAdmin
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.fleet import Fleet
from towline.store.manifest import save_manifest

PROBE_S = 2
RANKS_PER_NODE, LEAST_CHUNKS = 64, 6
FAULTS = {
    "slow": {"kind": "slow_gateway", "daemon": "gateway-b-0", "factor": 0.1},
    "kill": {"kind": "kill", "daemon": "store-b-0"},
    "freeze": {"kind": "freeze", "daemon": "store-b-0"},
}


async def write_cut(args, servers, hold):
    """The servers take the messages in turn. Returns the root."""
    random, chunks = numpy.random.default_rng(), []
    rank_bytes = int(args.rank_mb * (1 << 20))
    chunk_bytes = min(MAX_CHUNK_BYTES, -(-rank_bytes // LEAST_CHUNKS))

    async def put(data):
        chunks.append(data)
        return digest_of(data)

    async def send(message):
        await next(servers).call(Put(hold=hold), list, message)

    nodes = []
    for node in batches(range(args.ranks), RANKS_PER_NODE):
        ranks = []
        for _ in node:
            sizes = (min(chunk_bytes, rank_bytes - at) for at in range(0, rank_bytes, chunk_bytes))
            digests = [await put(random.bit_generator.random_raw(-(-size // 8)).tobytes()) for size in sizes]
            ranks.append(await save_manifest(put, random.bytes(1000), digests, []))
        nodes.append(await save_manifest(put, b"", [], ranks))
    root = await save_manifest(put, b"", [], nodes)
    messages, room_bytes = [], 0
    for data in chunks:
        if len(data) > room_bytes:
            messages.append([])
            room_bytes = MAX_CHUNK_BYTES + (64 << 10)
        messages[-1].append(data)
        room_bytes -= len(data)
    await for_each(messages, send, 3 * args.hosts)
    return root


async def measure(args):
    home = Home(args.home)
    fleet = Fleet(Network(home, Identity("proxy", "node", "a")))
    admin = StoreAdmin(Network(home, Identity("coordinator", "0", "a")), 1, lambda: 0)
    servers = itertools.cycle(fleet.servers("a"))
    roots = [await write_cut(args, servers, Hold(str(job + 1), 1, 1)) for job in range(args.cuts)]

    async def probe(site):
        """As the coordinator does. Stores that are not told that no job spans their link pace their copies."""
        while True:
            fleet.background.start(admin.usage(site, spanned=[]))
            await asyncio.sleep(PROBE_S)

    for site in "ab":
        fleet.background.start(probe(site))
    await asyncio.sleep(PROBE_S)
    print(flush=True)
    began_s = time.monotonic()

    async def confirm(root, site):
        while True:  # as the coordinator does
            try:
                return await admin.make_durable(root, site, ["a"], is_cut=True)
            except StoreError as error:
                print(f"after {time.monotonic() - began_s:.1f} s: {error}", file=sys.stderr)
                await asyncio.sleep(1)

    async def count(root):
        await asyncio.gather(confirm(root, "a"), confirm(root, "b"))
        return time.monotonic() - began_s

    print(*sorted(await asyncio.gather(*map(count, roots))), flush=True)
    await fleet.close()
    await admin.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=8, help="at each site, each with a store server and a gateway")
    parser.add_argument("--cuts", type=int, default=1)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--rank-mb", type=float, default=64)
    parser.add_argument("--card-mb-s", type=float, default=10)
    parser.add_argument("--link-mb-s", type=float, default=4000)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--fetch-delay-s", type=float, default=0)
    parser.add_argument("--fault", choices=FAULTS)
    parser.add_argument("--home", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.home:
        return uvloop.run(measure(args))
    from tests.support.lab import running_lab, site, trace

    card_bytes_s, link_bytes_s = args.card_mb_s * 1e6, args.link_mb_s * 1e6
    rates = {"node_bytes_s": card_bytes_s, "storage_bytes_s": args.hosts * card_bytes_s, "uplink_bytes_s": 4e9}
    sites = trace(*(site(name, **rates) for name in "ab"), rtt_ms=args.rtt_ms, link_bytes_s=link_bytes_s)
    hosts = {"stores": args.hosts, "gateways": args.hosts, "stores_beside_gateways": True, "shared_storage": []}
    size_bytes = args.cuts * args.ranks * args.rank_mb * (1 << 20)
    limit_s = size_bytes / min(args.hosts * card_bytes_s, link_bytes_s)
    if args.fetch_delay_s:  # the lab's daemons inherit these
        os.environ["FETCH_DELAY_S"] = str(args.fetch_delay_s)
        os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).with_name("slow_fetches")), *sys.path[1:]])
    with (
        tempfile.TemporaryDirectory() as name,
        running_lab(Path(name, "lab"), sites, start=["gateway", "store"], **hosts) as lab,
    ):
        path = f"PYTHONPATH={os.pathsep.join(filter(None, sys.path))}"
        command = [*lab.prefix("a"), "env", path, sys.executable, "-m", __spec__.name, *sys.argv[1:]]
        with subprocess.Popen([*command, "--home", lab.home], stdout=subprocess.PIPE, text=True) as measuring:
            measuring.stdout.readline()
            before, began_at = spent(lab.home), time.time()
            if args.fault:
                time.sleep(limit_s / 4)
                lab.fault(**FAULTS[args.fault])
            ends_s = list(map(float, measuring.stdout.readline().split()))
        costs = {name: (cost - before[name])[:2].sum() * 1e9 / size_bytes for name, cost in spent(lab.home).items()}
        tell_of_lab(lab, began_at)
    if not args.fault:
        print(f"core-s/GB {sum(costs.values()):.1f}:", ", ".join(f"{name} {cost:.1f}" for name, cost in costs.items()))
    print("the cuts counted after", *(f"{end_s:.1f}" for end_s in ends_s), f"s; the limit is {limit_s:.1f}")
    print(f"{ends_s[-1] / limit_s:.2f} times the limit")


if __name__ == "__main__":
    main()
