"""How long a restore takes after one checkpoint and after many: a real proxy, store and ranks.

.venv/bin/python -m benchmarks.restore_age [--cuts 1000] [--ranks 4] [--megabytes 64]

Between two cuts each rank changes a few scattered pages, prints a line, appends to a log and patches a large file.
The first and the last checkpoint are restored in turn. After the last restore the ranks check all of their memory.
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


async def measure(directory, args):
    inputs, log = build_dirty(directory / "inputs"), directory / "steps"
    async with Rig(directory, timing=Timing()) as rig:
        words = ("./dirty", str(args.megabytes), str(log), "ageing")
        spec = await rig.spec(args.ranks, *words, inputs=inputs, env={"TOWLINE_WRITABLE": str(directory)})
        run = rig.launch(spec, nodes := await rig.add_nodes("a"))
        while not log.exists():
            await asyncio.sleep(0.05)
        stored = {number: await run.cut() for number in range(1, args.cuts + 1)}
        restores_s = {1: [], args.cuts: []}
        for number in list(restores_s) * RESTORES:
            await run.stop()
            start_s, run = time.perf_counter(), rig.launch(spec, nodes, resume=stored[number])
            await run.report(Started)
            restores_s[number].append(time.perf_counter() - start_s)
        log.with_suffix(".stop").touch()
        if failure := (await run.report(Exited)).failure:
            raise SystemExit(f"the program failed, so this run does not count: {failure}")
    for number, each in restores_s.items():
        print(f"after {number} checkpoints: {statistics.median(each):.3f} s ({min(each):.3f} to {max(each):.3f})")
    young_s, old_s = map(statistics.median, restores_s.values())
    print(f"{old_s / young_s:.2f} times as long")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cuts", type=int, default=1000)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=64, help="of each rank")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
