"""`python -m tests.simulation --seeds 1000` runs many seeds; `--replay SEED` tells the story of one."""

import argparse
import concurrent.futures
import dataclasses
import functools
import gc
import multiprocessing
import os
import signal
import sys
import time
import traceback
from collections import Counter

from tests.promises.one_fault_report import report_seeds
from tests.promises.one_fault_rules import breaches
from tests.simulation import one_fault
from tests.simulation.breach import Breach
from tests.simulation.world import Summary, World

SEED_LIMIT_S = 300  # of processor time: a seed that spins must not hold up the rest


def _give_up(*_: object) -> None:
    raise SystemExit(f"it has not ended in {SEED_LIMIT_S} s")  # which no task swallows


def run_seed(
    seed: int, events: int = 0, *, nodes_carry: bool = False, ensembles: bool = False, is_wide: bool = False
) -> Summary | str:
    signal.signal(signal.SIGVTALRM, _give_up)
    signal.setitimer(signal.ITIMER_VIRTUAL, SEED_LIMIT_S)
    try:
        return World(seed, is_wide=is_wide).run(events, nodes_carry=nodes_carry, ensembles=ensembles)
    except (Exception, SystemExit) as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        return f"seed {seed}: {error!r}" + ("" if isinstance(error, Breach) else f" in {place.name}")
    finally:
        gc.collect()


def _one_fault(args: argparse.Namespace) -> int:
    if args.replay is not None:
        findings = one_fault.run_seed(args.replay, print, is_calm=args.calm)
        print(*findings, sep="\n")
        return 1 if breaches(findings) else 0
    with concurrent.futures.ProcessPoolExecutor(args.processes) as pool:
        seeds = range(args.first, args.first + args.seeds)
        return 1 if report_seeds(pool, one_fault.run_seed, seeds, args.calm) else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=int, default=300, help="how many")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--ensembles", action="store_true", help="branch each job, and analyse some members")
    parser.add_argument("--events", type=int, default=0, help="signals and puts for each job")
    parser.add_argument("--carry", action="store_true", help="nodes offer to fetch every copy to their site")
    parser.add_argument("--wide", action="store_true", help="sites have five store servers, some of them slow")
    parser.add_argument("--one-fault", action="store_true", help="judge one fault in a storm by what it costs")
    parser.add_argument("--calm", action="store_true", help="leave that fault out")
    parser.add_argument("--replay", type=int, metavar="SEED")
    args = parser.parse_args()
    if "PYTHONHASHSEED" not in os.environ:  # the order of a set of strings must be the same in a replay
        os.execve(sys.executable, sys.orig_argv, os.environ | {"PYTHONHASHSEED": "0"})
    gc.freeze()
    gc.set_threshold(200_000)
    if args.one_fault:
        return _one_fault(args)
    if args.replay is not None:
        world = World(args.replay, trace=print, is_wide=args.wide)
        print(world.run(args.events, nodes_carry=args.carry, ensembles=args.ensembles))
        return 0
    began_s, totals = time.monotonic(), Counter[str]()
    with multiprocessing.Pool(args.processes) as pool:
        seeds = range(args.first, args.first + args.seeds)
        run = functools.partial(
            run_seed, events=args.events, nodes_carry=args.carry, ensembles=args.ensembles, is_wide=args.wide
        )
        for result in pool.imap_unordered(run, seeds, chunksize=2):
            if isinstance(result, str):
                print(result, flush=True)
            totals.update({"failed": 1} if isinstance(result, str) else {"passed": 1, **dataclasses.asdict(result)})
    print(", ".join(f"{count:,.0f} {name}" for name, count in totals.items()), f"in {time.monotonic() - began_s:.0f} s")
    return 1 if totals["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
