"""Steps with hundreds of exchanges between the lab's nodes, on a provider and on TCP, against stock on shared memory.

    python benchmarks/network.py [--shapes 2x3 4x6] [--network shm] [--repeats 3] [steps] [messages] [cuts]

Shared memory stands in for RDMA, on both sides of the comparison. The shapes of the steps are those measured of ROMS
and MITgcm. Stock's best setting counts. Ranks are bound to cores. Each figure is a median, with the range of the runs.
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from message_rig import BIN, SHARED_MEMORY, in_the_lab, on_this_machine, result_of, stock_env

from tests.network.campaign import until_carried
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of

TOP = Path(__file__).resolve().parent.parent
# Milliseconds of computing, crossings that follow each other, bytes of a message, and global sums
STEPS = {"ROMS, 40 ms": (39, 240, 1700, 6), "MITgcm, 14 ms": (13, 200, 256, 200), "ROMS, 12 ms": (11, 240, 850, 6)}
SIZES = (8, 1700, 16 << 10, 128 << 10, 1 << 20, 4 << 20)


def spread(values):
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"


def towline(bench, *arguments):
    return result_of(bench.start_towline(*arguments, options=("--checkpoint-every", "1h", "--env", "FIRST_CORE=0")), 90)


def stock(bench, *arguments):
    command = [BIN / "mpiexec", "-genv", "FIRST_CORE", 0, "-n", bench.ranks, "./traffic", *arguments]
    runs = (bench.start(command, os.environ | stock_env(settings)) for settings in SHARED_MEMORY.values())
    return min(result_of(run)["step_ms"] for run in runs)


def sweeps_per_ms():
    with on_this_machine(1) as bench:
        return 10_000 / stock(bench, "ocean", 0.3, 10_000, 1, 8, 0)


def steps(args):
    rate = sweeps_per_ms()
    for shape in args.shapes:
        size = [int(each) for each in shape.split("x")]
        with in_the_lab(1, *size) as on_tcp, in_the_lab(1, *size, network=args.network) as on_provider:
            for name, (computing_ms, *exchanges) in STEPS.items():
                arguments, found = ("ocean", args.seconds, int(computing_ms * rate), *exchanges), defaultdict(list)
                for _ in range(args.repeats):
                    found["stock, ms"].append(stock_ms := stock(on_tcp, *arguments))
                    for who, bench in (("tcp", on_tcp), (args.network, on_provider)):
                        found[f"{who}/stock"].append(towline(bench, *arguments)["step_ms"] / stock_ms)
                print(f"{shape} {name}:", "; ".join(f"{who} {spread(each)}" for who, each in found.items()), flush=True)


def messages(args):
    with in_the_lab(1, 2, 1) as on_tcp, in_the_lab(1, 2, 1, network=args.network) as on_provider:
        source, bare = TOP / "benchmarks/programs/bare_provider.c", on_tcp.inputs.parent / "bare"
        subprocess.run(["cc", "-O2", "-D_GNU_SOURCE", f"-I{TOP}/native", source, "-o", bare], check=True)
        times_us = subprocess.check_output(["taskset", "-c", "0,1", bare, args.network]).split()
        print(f"8 bytes on the bare provider, us: {spread(list(map(float, times_us)))}")
        for size in args.sizes:
            found = defaultdict(list)
            for _ in range(args.repeats):
                for who, bench in (("tcp", on_tcp), (args.network, on_provider)):
                    found[who].append(towline(bench, "pingpong", size, args.seconds)["one_way_us"])
            texts = (f"{who} {spread(us)}, {size / statistics.median(us) / 1e3:.2g} GB/s" for who, us in found.items())
            print(f"{size} bytes one way, us:", "; ".join(texts), flush=True)


async def _cuts(directory, network):
    """The pause is from parking to release, with no lead and no store. Memory is a rank's anonymous pages."""
    spec = spec_of(6, directory / "traffic", "ocean", 3600, 10_000, 240, 1700, 6)
    layout, store, saved, found = [("a", [0, 1, 2]), ("a", [3, 4, 5])], MemoryStore(), None, defaultdict(list)
    for _ in range(6):
        async with Mesh(directory, spec, layout, store, saved, own_cores=True, network=network) as mesh:
            began_s = time.monotonic()
            await until_carried(mesh)
            if saved and network != "tcp":
                found["back after a move, s"].append(time.monotonic() - began_s)
            for _ in range(3):
                await asyncio.sleep(0.3)
                began_s = time.monotonic()
                saved = await mesh.cut()
                found["pause, s"].append(mesh.released_s - began_s)
            status = Path(f"/proc/{mesh.rank_processes[0].pids()[0]}/status").read_text()
            found["memory, MB"].append(int(status.partition("RssAnon:")[2].split()[0]) / 1024)
    print(f"{network}:", "; ".join(f"{what} {spread(each)}" for what, each in found.items()), flush=True)


def cuts(args):
    with on_this_machine(6) as bench:
        for network in ("tcp", args.network):
            asyncio.run(_cuts(bench.inputs, network))


def main():
    parts = {each.__name__: each for each in (steps, messages, cuts)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART", default=list(parts))
    parser.add_argument("--shapes", nargs="+", default=["2x3", "4x6"], metavar="NODESxRANKS")
    parser.add_argument("--sizes", nargs="+", type=int, default=SIZES)
    parser.add_argument("--network", default="shm")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1.5)
    args = parser.parse_args()
    for name in args.parts:
        parts[name](args)


if __name__ == "__main__":
    main()
