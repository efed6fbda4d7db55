"""One node's share of a move: a real old node writes, and a real new one reads ahead and then restores its ranks.

taskset -c 0-7 .venv/bin/python -m benchmarks.node_move [--ranks 32] [--rank-mb 96] [--stores 2]

Neither node mounts the store. The three steps are timed one after the other, though a real move overlaps the first two.
For each it prints the seconds, and the core-seconds for each GB of that node's proxy and ranks.
"""

import argparse
import asyncio
import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.ensemble import SOURCE
from benchmarks.node_start import have_begun, used_s
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import EarlyLaunch, FormerNodes, Started

SETTLE_S = 1


def resident_bytes(proxy):
    return sum(each.memory_info().rss for each in (proxy, *proxy.children(recursive=True)))


@contextlib.contextmanager
def timed(name, proxy, size_bytes):
    before, began_s = used_s(proxy), time.monotonic()
    yield
    took_s, (own_s, _, ranks_s) = (
        time.monotonic() - began_s,
        (a - b for a, b in zip(used_s(proxy), before, strict=True)),
    )
    costs = f"proxy {own_s * 1e9 / size_bytes:.2f}, ranks {ranks_s * 1e9 / size_bytes:.2f}"
    print(f"{name}: {took_s:.2f} s on {(own_s + ranks_s) / took_s:.1f} cores; core-s/GB: {costs}", flush=True)


async def measure(directory, args):
    (inputs := directory / "in").mkdir()
    subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "member", SOURCE], check=True)
    rig, size_bytes = Rig(directory, timing=Timing(), stores=args.stores), args.ranks * args.rank_mb * (1 << 20)
    (site := rig.home.deployment.sites["a"]).slots_per_node = args.ranks
    for store in site.stores:
        store.direct = False
    rig.home.save(rig.home.deployment)
    async with rig:
        spec = await rig.spec(args.ranks, "./member", str(args.rank_mb), "100000", "900", "0", "sleep", inputs=inputs)
        old, new = await rig.add_nodes("a", "a")
        writer, reader = (psutil.Process(node.process.pid) for node in (old, new))
        await (run := rig.launch(spec, [old])).report(Started)
        while not have_begun(writer, args.ranks):
            await asyncio.sleep(0.05)
        await asyncio.sleep(SETTLE_S + size_bytes / 1e9)
        with timed("write", writer, size_bytes):
            checkpoint = await run.cut(stay_parked=True)
        launch = replace(rig.plan(spec, [new]), early="1.1")
        full_bytes = resident_bytes(reader) + 0.98 * size_bytes
        with timed("read ahead", reader, size_bytes):
            former = FormerNodes(incarnation=run.incarnation, nodes=run.launch.nodes)
            new.order(EarlyLaunch(launch=launch, former=former))
            while resident_bytes(reader) < full_bytes:
                await asyncio.sleep(0.1)
        await asyncio.sleep(SETTLE_S)
        with timed("after the root", reader, size_bytes):
            await rig.send(replace(launch, resume=checkpoint), [new]).report(Started)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--rank-mb", type=float, default=96)
    parser.add_argument("--stores", type=int, default=2)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure(Path(name), args))


if __name__ == "__main__":
    main()
