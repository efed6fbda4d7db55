"""Run time lost per checkpoint: real proxies, stores and ranks on one node, with all memory rewritten at every step.

.venv/bin/python benchmarks/checkpoint.py [--ranks 16] [--megabytes 256] [--cuts 12] [--stay-parked] [--no-spare-core]
    [--computing]

Lost time is the length of a window from the order until the cut is stored, less its steps at the pace just before and
after. It so includes page faults, and whatever storing in the background takes from the ranks. The pace drifts, so the
figure is a mean over many cuts, and windows without a cut show what the method finds where nothing is lost. At the end
the last checkpoint is restored five times, from the launch until the ranks run.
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

QUIET_S = 0.5
AFTERMATH_S = 0.1
RESTORES = 5
FIRST_CUTS = 3  # which also allocate the buffers, and turn their pages into huge ones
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


def lost_s(times, start_s, end_s):
    quiet = steps_between(times, start_s - QUIET_S, start_s) + steps_between(times, end_s, end_s + QUIET_S)
    steps = steps_between(times, start_s, end_s)
    return sum(steps) - len(steps) * statistics.mean(quiet)


def mean_and_error(values):
    return f"{statistics.mean(values):.3f} +- {statistics.stdev(values) / len(values) ** 0.5:.3f} s"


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
            *("./dirty", str(args.megabytes), str(log), *["computing"] * args.computing),
            inputs=build_dirty(directory / "inputs"),
            env={"TOWLINE_WRITABLE": str(directory)},
        )
        with apart(args.ranks) if args.no_spare_core else contextlib.nullcontext():
            nodes = await rig.add_nodes("a")
        run = rig.launch(spec, nodes)
        await run.report(Started)
        while len(step_times(log)) < 10:
            await asyncio.sleep(0.1)
        windows, costs = [], []
        for cut in range(1, args.cuts + 1):
            await asyncio.sleep(3 * QUIET_S)  # the middle third is the window without a cut
            before, start_s = spent(directory), time.time()
            stored = await run.cut(stay_parked=args.stay_parked)
            if args.stay_parked:
                run.nodes[0].order(Unpark(incarnation=run.incarnation, cut=cut))
            await asyncio.sleep(AFTERMATH_S)
            windows.append((start_s, time.time()))
            costs.append((before, spent(directory)))
        await asyncio.sleep(QUIET_S)
        sides = zip(*costs[FIRST_CUTS:], strict=True)
        totals = [{name: sum(each[name] for each in side) for name in before} for side in sides]
        print_cost(*totals, (args.cuts - FIRST_CUTS) * args.ranks * args.megabytes << 20)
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
    parser.add_argument("--cuts", type=int, default=12)
    parser.add_argument("--stay-parked", action="store_true", help="until the checkpoint is stored, as for a move")
    parser.add_argument("--no-spare-core", action="store_true", help="the proxy shares the ranks' cores")
    parser.add_argument("--computing", action="store_true", help="the ranks leave most of the memory's bandwidth free")
    parser.add_argument("--directory", help="for the store")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.directory) as directory:
        times, windows, cuts = asyncio.run(measure(Path(directory), args))
    losses = [lost_s(times, *window) for window in windows]
    for loss, cut in zip(losses, cuts, strict=True):
        print(
            f"cut {cut.cut}: lost {loss:.2f} s, pause {cut.pause_s:.3f} s,"
            f" {cut.size_bytes / 1e9:.2f} GB stored in {cut.store_s:.2f} s"
        )
    controls = [lost_s(times, start_s - 2 * QUIET_S, start_s - QUIET_S) for start_s, _ in windows]
    print(f"later cuts lost {mean_and_error(losses[FIRST_CUTS:])}; without a cut {mean_and_error(controls)}")


if __name__ == "__main__":
    main()
