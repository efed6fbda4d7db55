"""How long a node's ranks stand still for a cut: many of them, four with many mappings, and one with a sparse 1 TiB.

.venv/bin/python -m benchmarks.pause [--ranks 32] [--megabytes 1] [--cuts 15] [--mappings 30000]
"""

import argparse
import asyncio
import statistics
import sys
import tempfile
from pathlib import Path

from benchmarks.checkpoint import build_dirty, step_times
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import CutStored

SPARSE = """
import mmap, sys, time
memory = mmap.mmap(-1, 1 << 40, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
memory[1 << 39] = 1
open(sys.argv[1], "w").write("1 0\\n" * 10)
time.sleep(1000)
"""
MANY_MAPPINGS = """
import mmap, sys, time
maps = [mmap.mmap(-1, 132 << 10, mmap.MAP_PRIVATE) for _ in range(int(sys.argv[1]))]
for number, each in enumerate(maps):
    each.madvise(mmap.MADV_RANDOM if number % 2 else mmap.MADV_SEQUENTIAL)  # so that none are merged
    each[0] = 1
time.sleep(1)
open(sys.argv[2], "w").write("1 0\\n" * 10)
time.sleep(1000)
"""


async def measure(directory, name, ranks, words, cuts):
    log = directory / "steps"
    async with Rig(directory, timing=Timing()) as rig:
        env = {"TOWLINE_WRITABLE": str(directory)}
        spec = await rig.spec(ranks, *words, str(log), inputs=build_dirty(directory / "inputs"), env=env)
        run = rig.launch(spec, await rig.add_nodes("a"))
        while len(step_times(log)) < 10:
            await asyncio.sleep(0.1)
        for _ in range(cuts):
            await run.cut()
        pauses_s = [cut.pause_s for cut in run.reports(CutStored)]
        await run.stop()
    print(f"{name}: {statistics.median(pauses_s):.4f} s ({min(pauses_s):.4f} to {max(pauses_s):.4f})")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--megabytes", type=int, default=1, help="of each rank")
    parser.add_argument("--cuts", type=int, default=15)
    parser.add_argument("--mappings", type=int, default=30_000, help="of each rank")
    args = parser.parse_args()
    for shape in (
        (f"{args.ranks} ranks of {args.megabytes} MB", args.ranks, ["./dirty", str(args.megabytes)], args.cuts),
        (f"4 ranks of {args.mappings} mappings", 4, [sys.executable, "-c", MANY_MAPPINGS, str(args.mappings)], 3),
        ("one page of 1 TiB", 1, [sys.executable, "-c", SPARSE], 2),
    ):
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(measure(Path(directory), *shape))


if __name__ == "__main__":
    main()
