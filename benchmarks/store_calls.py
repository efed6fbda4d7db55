"""What a small call and a dial cost a store server, its caller and the gateways. All are real processes.

.venv/bin/python -m benchmarks.store_calls [--callers 20] [--at-once 8] [--rounds 40]

Each caller is new, and makes its calls in bursts, as a node does in a cut. The figures are microseconds of CPU.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import uvloop

from tests.support.stores import Stores
from towline.host.home import Home
from towline.net.network import Network
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity
from towline.protocol.store import Claim, Get
from towline.store.fleet import Fleet

DIALS, STORMERS = 100, 4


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


def dial_often(top):
    async def dial(network, count):
        for _ in range(count):
            (await network.dial(Endpoint("a", network.deployment.sites["a"].stores[0].address))).close()

    async def run():
        network = Network(Home(top), Identity("proxy", "node", "a"))
        await asyncio.gather(*(dial(network, DIALS // 4) for _ in range(4)))

    uvloop.run(run())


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

    async def storm():
        [server], took_s = stores.closing(Fleet(stores.network("proxy", "a"))).servers("a"), []
        with ProcessPoolExecutor(STORMERS, multiprocessing.get_context("spawn")) as pool:
            loop = asyncio.get_running_loop()
            await asyncio.gather(server.probe(), *(loop.run_in_executor(pool, time.sleep, 2) for _ in range(STORMERS)))
            began_s = time.monotonic()
            dialling = asyncio.gather(*(loop.run_in_executor(pool, dial_often, top) for _ in range(STORMERS)))
            while not dialling.done():
                asked_s = time.monotonic()
                await server.probe()
                took_s.append(time.monotonic() - asked_s)
                await asyncio.sleep(0.005)
            await dialling
            rate = STORMERS * DIALS / (time.monotonic() - began_s)
        print(f"beside {rate:.0f} dials a second, half of the probes take {statistics.median(took_s) * 1e3:.2f} ms")

    async with Stores(top, servers=1, lease_s=60) as stores:
        await asyncio.sleep(2)  # the servers dial each other
        for site, where in ("a", "within a site"), ("b", "between sites"):
            for name, request in ("probe", Get(digests=[])), ("claim", Claim(digests=["ab" * 32] * 16)):
                work = asyncio.gather(*(bursts(site, request) for _ in range(args.callers)))
                await report(stores, f"a {name} {where}", args.callers * args.at_once * args.rounds, work)
            await report(stores, f"a dial {where}", DIALS, dials(site))
        await storm()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--callers", type=int, default=20)
    parser.add_argument("--at-once", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=40)
    with tempfile.TemporaryDirectory() as top:
        uvloop.run(measure(parser.parse_args(), Path(top)))


if __name__ == "__main__":
    main()
