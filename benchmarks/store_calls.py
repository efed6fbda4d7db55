"""What a small call and a dial cost a store server, its caller and the gateways. All are real processes.

.venv/bin/python -m benchmarks.store_calls [--callers 20] [--at-once 8] [--rounds 40]

Each caller is new, and makes its calls in bursts, as a node does in a cut. The figures are microseconds of CPU.
"""

import argparse
import asyncio
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
import uvloop

from tests.support.stores import Stores
from towline.protocol.store import Claim, Get
from towline.store.fleet import Fleet

DIALS = 200


def cpu_s(stores):
    spent = Counter({"caller": time.process_time()})
    for (kind, _, _), process in stores.processes.items():
        spent[kind + "s"] += sum(psutil.Process(process.pid).cpu_times()[:2])
    return spent


async def report(stores, label, count, work):
    before, began_s = cpu_s(stores), time.monotonic()
    await work
    spent = ", ".join(f"{kind} {(each - before[kind]) / count * 1e6:.0f}" for kind, each in cpu_s(stores).items())
    print(f"{label}: {spent}; {count / (time.monotonic() - began_s):.0f} a second")


async def measure(args, top):
    async def bursts(site, request):
        [server] = stores.closing(Fleet(stores.network("proxy", "a"))).servers(site)
        for _ in range(args.rounds):
            await asyncio.gather(*(server.call(request, object) for _ in range(args.at_once)))

    async def dials(site):
        network = stores.network("proxy", "a")
        [server] = stores.closing(Fleet(network)).servers(site)
        for _ in range(DIALS):
            (await network.dial(server.endpoint)).close()

    async with Stores(top, servers=1, lease_s=60) as stores:
        await asyncio.sleep(2)  # the servers dial each other
        for site, where in ("a", "within a site"), ("b", "between sites"):
            for name, request in ("probe", Get(digests=[])), ("claim", Claim(digests=["ab" * 32] * 16)):
                work = asyncio.gather(*(bursts(site, request) for _ in range(args.callers)))
                await report(stores, f"a {name} {where}", args.callers * args.at_once * args.rounds, work)
            await report(stores, f"a dial {where}", DIALS, dials(site))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--callers", type=int, default=20)
    parser.add_argument("--at-once", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=40)
    with tempfile.TemporaryDirectory() as top:
        uvloop.run(measure(parser.parse_args(), Path(top)))


if __name__ == "__main__":
    main()
