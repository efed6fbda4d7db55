"""Times collectives, halos and one-sided calls in the lab, beside stock MPICH and what the machine allows.

    .venv/bin/python benchmarks/collectives.py SITESxNODESxRANKS... [--cases allreduce:8 ...] [--all]

Times are in microseconds. Stock is the better of its two network devices in each case. Every rank needs a core.
To time another commit, run this file with that commit's interpreter.
"""

import argparse
import itertools
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from message_rig import TCP, in_the_lab, result_of, stock_env

from towline.client import Client

PROGRAMS = Path(__file__).parent / "programs"
MB = 1 << 20
MAIN_CASES = "started:1024 solver:1024 allreduce:8 allreduce:1024 barrier allreduce:1048576 bcast:1048576"
MAIN_CASES += " alltoall:4096 halo:1024 pingpong:8 put:8 get:8"
WHOLE_VECTORS = ["allreduce", "iallreduce", "reduce", "bcast", "ibcast"]
BLOCKS = ["allgather", "allgatherv", "alltoall", "alltoallv", "gather", "gatherv", "scatter", "scatterv"]


def every_collective():
    """From 8 B to 4 MB a rank, on the world and on its halves."""
    cases = ["barrier", "ibarrier"]
    cases += [f"{name}:{size}" for name in WHOLE_VECTORS for size in (8, 1024, 65536, 4 * MB)]
    cases += [f"{name}:{size}" for name in BLOCKS for size in (8, 1024, 16384, 163840)]
    return cases + [f"{case}/" for case in cases]


def measure_machine(bench, sites):
    """What programs/limits.c finds: on one node, and between the machines that hold ranks."""
    lab, program = bench.lab, bench.inputs / "limits"
    subprocess.run(["cc", "-O3", "-march=native", "-o", program, PROGRAMS / "limits.c"], check=True)
    found = result_of(bench.start([program, "node", bench.ranks], os.environ))
    if len(bench.places) == 1:
        return found
    places = [(place, "login") if sites > 1 else place for place in bench.places]
    (near, far, *_), pairs = places, min(bench.places.values())
    server = bench.start([*lab.prefix(*far), program, "serve", pairs], os.environ)
    found |= result_of(bench.start([*lab.prefix(*near), program, "dial", pairs, lab.address(*far)], os.environ))
    server.communicate()
    addresses, env = [lab.address(*place) for place in places], os.environ | ({"FAR": "1"} if sites > 1 else {})
    commands = [[*lab.prefix(*place), program, "all", pairs, index, *addresses] for index, place in enumerate(places)]
    results = [result_of(each, 30) for each in [bench.start(command, env) for command in commands]]
    return found | results[0]


def limits(bench, sites):
    """The small cases are measured with no MPI. Large ones add the time of copies to that of sockets."""
    machine, nodes = measure_machine(bench, sites), len(bench.places)
    ranks, local = bench.ranks, bench.ranks // nodes
    small_us = machine["allreduce_8"] if nodes > 1 else min(machine["all_slots"], machine["one_answer"])
    result = dict.fromkeys(["allreduce:8", "barrier"], small_us)
    result["allreduce:1024"] = machine["allreduce_1k"]
    result["pingpong:8"] = machine["one_way" if nodes > 1 else "line"]
    if sites > 1:
        return result | {"halo:1024": machine["grid_halo_1k"]}
    socket_us_per_byte = machine["all_swap_128k"] / (128 << 10) if nodes > 1 else 0
    return result | {
        f"allreduce:{MB}": machine["allreduce_1m"] + 2 * MB * (nodes - 1) / ranks * socket_us_per_byte,
        f"bcast:{MB}": machine["bcast_1m"] + MB / local * socket_us_per_byte,
        "alltoall:4096": machine["alltoall_4k"] + (ranks - local) * 4096 * socket_us_per_byte,
        "halo:1024": machine["grid_halo_1k" if nodes > 1 else "halo_1k"],
    }


def under_stock(bench, arguments, devices=TCP):
    best = {}
    for name in devices:
        command = [*bench.lab.mpiexec(bench.places), bench.inputs / "traffic", *arguments]
        try:
            result = result_of(bench.start(command, os.environ | stock_env(TCP[name])), 90)
        except RuntimeError as error:
            print(f"stock with {name}: {str(error)[-200:]}", file=sys.stderr)
        else:
            best = {case: min(us, best.get(case, us)) for case, us in result.items()}
    return best


def under_towline(bench, arguments, settings=()):
    options = ["--checkpoint-every", "1h", *(word for setting in settings for word in ("--env", setting))]
    process = bench.start_towline(*arguments, options=options)
    if any(str(case).startswith("moved") for case in arguments):
        with Client(bench.lab.home) as client:
            while not (busy := [pilot.id for pilot in client.pilots() if pilot.jobs]):
                time.sleep(0.2)
        time.sleep(4)  # until it has come to that case
        bench.lab.fault("preempt_pilot", pilot=busy[0])
    return result_of(process, 180)


def figure(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def report(shape, results, cases, only_summary, verbose):
    medians = {
        who: {case: statistics.median(run[case] for run in runs) for case in cases if all(case in run for run in runs)}
        for who, runs in results.items()
    }
    for who, runs in results.items():
        if not only_summary:
            cells = [figure(medians[who][case]) if case in medians[who] else "-" for case in cases]
            for index, case in enumerate(cases if len(runs) > 1 else ()):
                if values := [run[case] for run in runs if case in run]:
                    cells[index] += f"({figure(min(values))}-{figure(max(values))})"
            print(shape, who, *cells, flush=True)
        elif who not in ("stock", "limit") and medians.get("stock"):
            ratios = {case: us / medians["stock"][case] for case, us in medians[who].items()}
            for name, group in itertools.groupby(cases if verbose else (), lambda case: case.split(":")[0]):
                print(name, *(f"{figure(medians[who][case])}({ratios[case]:.1f})" for case in group))
            worst = [f"{case} {ratios[case]:.2f}" for case in sorted(ratios, key=ratios.get)[:-9:-1]]
            mean = statistics.geometric_mean(ratios.values())
            print(f"{shape} {who} over stock: {mean:.2f}; worst {', '.join(worst)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shapes", nargs="+")
    others = "or ucx or ofi for one device of stock, or NAME=VALUE,... for Towline's ranks"
    parser.add_argument("--who", nargs="+", default=["limit", "stock", "towline"], help=others)
    parser.add_argument("--cases", nargs="+", default=MAIN_CASES.split(), help="see programs/collectives.c")
    parser.add_argument("--all", action="store_true", help="every collective: the geometric mean and the worst")
    parser.add_argument("--verbose", action="store_true", help="with --all: each case's time, and its ratio to stock")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--network", default="tcp", help="the provider between Towline's nodes, such as shm")
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--timed-s", type=float, default=0.1, help="for each case, after as long a warm-up")
    args = parser.parse_args()
    cases = every_collective() if args.all else args.cases
    if not args.all:
        print(*cases)
    for shape in args.shapes:
        sites, nodes, ranks = map(int, shape.split("x"))
        results, arguments = defaultdict(list), [args.timed_s, *["connect"] * args.all, *cases]
        with in_the_lab(sites, nodes, ranks, args.rtt_ms, network=args.network) as bench:
            build = ["mpicc.mpich", "-O2", "-o", bench.inputs / "traffic", PROGRAMS / "collectives.c"]
            subprocess.run(build, check=True)
            for who in args.who * args.repeats:
                if who == "limit":
                    results[who].append({} if args.all else limits(bench, sites))
                elif who in ("stock", *TCP):
                    results[who].append(under_stock(bench, arguments, TCP if who == "stock" else [who]))
                else:
                    results[who].append(under_towline(bench, arguments, [] if who == "towline" else who.split(",")))
        report(shape, results, cases, args.all, args.verbose)


if __name__ == "__main__":
    main()
