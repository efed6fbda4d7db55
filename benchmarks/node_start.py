"""What it costs one node to start, cut and restore its ranks: a real proxy, store and MPI program.

.venv/bin/python -m benchmarks.node_start [--ranks 64] [--rank-mb 0.5] [--through-servers]

The ranks sleep through each step. It prints seconds, and core-seconds of the proxy, the ranks' parent and the ranks.
"""

import argparse
import asyncio
import contextlib
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from benchmarks.ensemble import SOURCE
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import Started

SETTLE_S = 0.5


def core_s(process):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")) / 1e9


def used_s(proxy):
    parents = proxy.children()
    ranks = [rank for parent in parents for rank in parent.children()]
    return [sum(proxy.cpu_times()[:2]), sum(map(core_s, parents)), sum(map(core_s, ranks))]


def have_begun(proxy, count):
    """A rank that has got through MPI_Init sleeps."""
    ranks = [rank for parent in proxy.children() for rank in parent.children()]
    return len(ranks) == count and any("nanosleep" in Path(f"/proc/{rank.pid}/wchan").read_text() for rank in ranks)


async def measure(directory, args):
    (inputs := directory / "in").mkdir()
    subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "member", SOURCE], check=True)
    rig, samples = Rig(directory, timing=Timing()), defaultdict(list)
    rig.home.deployment.sites["a"].stores[0].direct = not args.through_servers
    rig.home.save(rig.home.deployment)

    @contextlib.contextmanager
    def timed(name):
        before, began_s = used_s(proxy), time.monotonic()
        yield
        samples[name].append([time.monotonic() - began_s, *(a - b for a, b in zip(used_s(proxy), before, strict=True))])

    async with rig:
        spec = await rig.spec(args.ranks, "./member", str(args.rank_mb), "100000", "900", "0", "sleep", inputs=inputs)
        proxy = psutil.Process((nodes := await rig.add_nodes("a"))[0].process.pid)
        for _ in range(args.repeats):
            with timed("start"):
                await (run := rig.launch(spec, nodes)).report(Started)
                while not have_begun(proxy, args.ranks):
                    await asyncio.sleep(0.05)
            await asyncio.sleep(SETTLE_S)
            with timed("cut"):
                checkpoint = await run.cut(stay_parked=True)
            await run.stop()
            await asyncio.sleep(SETTLE_S)
            with timed("restore"):
                await (run := rig.launch(spec, nodes, checkpoint)).report(Started)
            await run.stop()
            await asyncio.sleep(SETTLE_S)
    for name, rows in samples.items():
        took_s, *costs_s = map(statistics.median, zip(*rows, strict=True))
        parts = ", ".join(f"{who} {s:.2f}" for who, s in zip(("proxy", "parent", "ranks"), costs_s, strict=True))
        print(f"{name}: {took_s:.2f} s; {sum(costs_s):.2f} core-s ({parts})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=64)
    parser.add_argument("--rank-mb", type=float, default=0.5)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--through-servers", action="store_true", help="the node does not mount the store")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure(Path(name), args))


if __name__ == "__main__":
    main()
