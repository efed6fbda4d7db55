"""Run time lost per checkpoint: real proxies, stores and ranks on one node, with all memory rewritten at every step.

.venv/bin/python benchmarks/checkpoint.py [--ranks 16] [--megabytes 256] [--cuts 5] [--stay-parked] [--no-spare-core]

Lost time is the length of a window around the cut, less its steps at the pace of the seconds before and after. It so
includes page faults, and whatever storing the checkpoint in the background takes from the ranks. At the end the last
checkpoint is restored three times, from the launch until the ranks run.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))

from benchmarks.daemon_cost import print_cost, spent
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import CutStored, Exited, Started, Unpark

QUIET_S = 2.0
AFTERMATH_S = 0.5
RESTORES = 3
CORES = sorted(os.sched_getaffinity(0))


def build_dirty(directory):
    directory.mkdir()
    source = Path(__file__).with_name("programs") / "dirty.c"
    subprocess.run(["mpicc.mpich", "-O3", "-o", directory / "dirty", source], check=True)
    return directory


def step_times(log):
    return [float(line.split()[1]) for line in log.read_text().splitlines()] if log.exists() else []


def steps_between(times, start_s, end_s):
    """The lengths of the steps that end in the window."""
    return [end - start for start, end in itertools.pairwise(times) if start_s < end <= end_s]


@contextlib.contextmanager
def apart(count):
    """What is started in this block has only that many cores, and nothing else uses them."""
    os.sched_setaffinity(0, CORES[:count])
    yield
    os.sched_setaffinity(0, CORES[count:])


async def measure(directory, args):
    log = directory / "steps"
    if args.no_spare_core:
        os.sched_setaffinity(0, CORES[args.ranks :])  # for the store, which at a site has a host of its own
    async with Rig(directory, timing=Timing()) as rig:
        spec = await rig.spec(
            args.ranks,
            *("./dirty", str(args.megabytes), str(log)),
            inputs=build_dirty(directory / "inputs"),
            env={"TOWLINE_WRITABLE": str(directory)},
        )
        with apart(args.ranks) if args.no_spare_core else contextlib.nullcontext():
            nodes = await rig.add_nodes("a")
        run = rig.launch(spec, nodes)
        await run.report(Started)
        while len(step_times(log)) < 10:
            await asyncio.sleep(0.1)
        windows = []
        for cut in range(1, args.cuts + 1):
            await asyncio.sleep(QUIET_S)
            before, start_s = spent(directory), time.time()
            stored = await run.cut(stay_parked=args.stay_parked)
            if args.stay_parked:
                run.nodes[0].order(Unpark(incarnation=run.incarnation, cut=cut))
            await asyncio.sleep(AFTERMATH_S)
            windows.append((start_s, time.time()))
            after = spent(directory)
            await asyncio.sleep(QUIET_S)
        print_cost(before, after, args.ranks * args.megabytes << 20)  # of the last cut
        times, cuts = step_times(log), run.reports(CutStored)
        for _ in range(RESTORES):
            await run.stop()
            start_s, run = time.time(), rig.launch(spec, nodes, resume=stored)
            await run.report(Started)
            print(f"restored in {time.time() - start_s:.2f} s")
        log.with_suffix(".stop").touch()
        if failure := (await run.report(Exited)).failure:
            sys.exit(f"the program failed, so this run does not count: {failure}")
        return times, windows, cuts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--megabytes", type=int, default=256, help="of each rank")
    parser.add_argument("--cuts", type=int, default=5)
    parser.add_argument("--stay-parked", action="store_true", help="until the checkpoint is stored, as for a move")
    parser.add_argument("--no-spare-core", action="store_true", help="the proxy shares the ranks' cores")
    parser.add_argument("--directory", help="for the store")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.directory) as directory:
        times, windows, cuts = asyncio.run(measure(Path(directory), args))
    losses = []
    for (start_s, end_s), cut in zip(windows, cuts, strict=True):
        quiet = steps_between(times, start_s - QUIET_S, start_s) + steps_between(times, end_s, end_s + QUIET_S)
        step_s, steps = statistics.mean(quiet), steps_between(times, start_s, end_s)
        losses.append(sum(steps) - len(steps) * step_s)
        print(
            f"cut {cut.cut}: lost {losses[-1]:.2f} s (longest step +{max(steps) - step_s:.2f} s of {step_s:.3f}),"
            f" pause {cut.pause_s:.2f} s, {cut.size_bytes / 1e9:.2f} GB stored in {cut.store_s:.2f} s"
        )
    print(
        f"first {losses[0]:.2f} s, worst later {max(losses[1:]):.2f} s, median {statistics.median(losses):.3f} s lost"
    )


if __name__ == "__main__":
    main()
