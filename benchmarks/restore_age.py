"""How long a restore takes after one checkpoint and after many: a real proxy, store and ranks.

.venv/bin/python -m benchmarks.restore_age [--cuts 1000] [--ranks 4] [--megabytes 64]

Between two cuts each rank changes a few scattered pages, prints a line, appends to a log and patches a large file.
After the last restore it checks all of its memory.
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.checkpoint import build_dirty
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import Exited, Started

RESTORES = 15


async def measure(directory, args, cuts):
    inputs, log = build_dirty(directory / "inputs"), directory / "steps"
    async with Rig(directory, timing=Timing()) as rig:
        words = ("./dirty", str(args.megabytes), str(log), "ageing")
        spec = await rig.spec(args.ranks, *words, inputs=inputs, env={"TOWLINE_WRITABLE": str(directory)})
        run = rig.launch(spec, nodes := await rig.add_nodes("a"))
        while not log.exists():
            await asyncio.sleep(0.05)
        for _ in range(cuts):
            stored = await run.cut()
        restores_s = []
        for _ in range(RESTORES):
            await run.stop()
            start_s, run = time.perf_counter(), rig.launch(spec, nodes, resume=stored)
            await run.report(Started)
            restores_s.append(time.perf_counter() - start_s)
        log.with_suffix(".stop").touch()
        if failure := (await run.report(Exited)).failure:
            raise SystemExit(f"the program failed, so this run does not count: {failure}")
    median_s = statistics.median(restores_s)
    print(f"after {cuts} checkpoints: {median_s:.3f} s ({min(restores_s):.3f} to {max(restores_s):.3f})")
    return median_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cuts", type=int, default=1000)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=64, help="of each rank")
    args, medians_s = parser.parse_args(), []
    for cuts in (1, args.cuts):
        with tempfile.TemporaryDirectory() as directory:
            medians_s.append(asyncio.run(measure(Path(directory), args, cuts)))
    print(f"{medians_s[1] / medians_s[0]:.2f} times as long")


if __name__ == "__main__":
    main()
