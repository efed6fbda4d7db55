"""Prints the runs of a message benchmark, and takes turns with another checkout's Towline if there is one.

A run is (case, who, figures). `who` is `towline`, `baseline`, or `stock` and its settings.
"""

import argparse
import json
import statistics
import subprocess
import sys
from collections import defaultdict


def add_options(parser):
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-stock", dest="stock", action="store_false")
    parser.add_argument("--baseline", metavar="PYTHON", help="the interpreter of another checkout, to compare with")
    parser.add_argument("--raw", action="store_true", help=argparse.SUPPRESS)


def _run_once(python, *options):
    command = [python, *sys.argv, "--repeats", "1", "--raw", *options]
    return map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines())


def _in_turn(args):
    for _ in range(args.repeats):
        yield from _run_once(sys.executable)
        yield from ((case, "baseline", figures) for case, _, figures in _run_once(args.baseline, "--no-stock"))


def _spread(values):
    return f"{statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"


def _print_case(case, values):
    """`values` is by figure and then by who. The first figure picks stock's best settings."""
    first = next(iter(values.values()))
    stock = sorted((who for who in first if who.startswith("stock")), key=lambda who: statistics.median(first[who]))
    for figure, runs in values.items():
        parts = [f"towline {_spread(runs['towline'])}"]
        for who in stock[:1]:
            ratio = statistics.median(runs["towline"]) / statistics.median(runs[who])
            parts.append(f"{who} {_spread(runs[who])}, ratio {ratio:.3f}")
        if "baseline" in runs:
            parts.append(f"baseline {_spread(runs['baseline'])}")
        print(f"{case}, {figure}: {'; '.join(parts)}", flush=True)


def report(runs, args):
    """Each figure's median and range. `runs` is a generator that has not been started."""
    if args.raw:
        for run in runs:
            print(json.dumps(run))
        return
    cases = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    try:
        for case, who, figures in _in_turn(args) if args.baseline else runs:
            for figure, value in figures.items():
                cases[case][figure][who].append(value)
    finally:  # what was measured before a failure or an interrupt is still worth having
        for case, values in cases.items():
            _print_case(case, values)
