"""Runs the benchmarks behind the headline figures, and prints each figure with its tier, limit and target.

scripts/with-namespaces python -m benchmarks.headlines [--runs 3] [--logs DIR] [NAME ...]

It needs 32 idle cores, and about 12 minutes for each run of all. The benchmarks take turns, so that a slow spell of the
machine touches them alike. A target counts as met only if the worst run meets it. It exits 1 if a benchmark fails, as
one with a wrong result does, and not for a missed target. For separate machines, see `benchmarks.wide_ensemble`.
"""

import argparse
import re
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import psutil

TOP = Path(__file__).parents[1]
REAL, STUB, SIMULATED = "Real processes", "Stub ranks", "Simulated"


@dataclass(frozen=True)
class Figure:
    """Less is better. In `pattern`, VALUE stands for the figure, and LIMIT for a limit that the benchmark works out."""

    what: str
    pattern: str
    target: float | None = None
    limit: float | None = None

    def read(self, output: str) -> tuple[float, float | None]:
        pattern = re.sub("VALUE|LIMIT", lambda name: rf"(?P<{name[0]}>-?\d+(?:\.\d+)?)", self.pattern)
        if not (found := re.search(pattern, output)):
            raise ValueError(f"it printed nothing like {self.pattern!r}")
        return float(found["VALUE"]), float(found["LIMIT"]) if "LIMIT" in self.pattern else self.limit


@dataclass(frozen=True)
class Benchmark:
    tier: str
    command: str  # what follows `python`
    figures: tuple[Figure, ...]


def benchmark(tier: str, command: str, *figures: Figure) -> Benchmark:
    return Benchmark(tier, command, figures)


def over_limit(what: str, target: float) -> Figure:
    return Figure(what, "VALUE times the limit", target, 1)


BENCHMARKS = {
    "ensemble": benchmark(
        REAL,
        "benchmarks/ensemble.py --stock-steps 150",
        Figure("Five members of 152 s on pilots of a minute: s lost", "limit LIMIT s, lost VALUE s", 17),
    ),
    "wide-move": benchmark(
        REAL,
        "-m benchmarks.wide_site move",
        Figure("A move of 1 GB through eight hosts: times the cards'", "0 slow hosts.*: VALUE times", 1.4, 1),
        Figure("The same with a slow host at each site", "1 slow hosts.*: VALUE times", 1.4, 1),
    ),
    "storm": benchmark(
        REAL,
        "-m benchmarks.wide_site storm",
        over_limit("16 members get notice at once: the last runs again, times the cards'", 1.5),
        Figure("Those of them that are killed unsaved", r"VALUE of \d+ were killed", 0, 0),
    ),
    "launch": benchmark(
        REAL,
        "-m benchmarks.wide_site launch --nodes 48",
        over_limit("A launch on 48 nodes: times one card's", 3),
    ),
    "link": benchmark(
        REAL,
        "-m benchmarks.move --ranks 8 --megabytes 450 --link-mb-s 400 --rtt-ms 20 planned",
        Figure("A move of 3.8 GB at 400 MB/s and 20 ms: times the link's", "VALUE times the transfer", 1.15, 1),
        Figure("The stores' and gateways' core-s/GB in it", "hosts' core-s/GB VALUE", 2),
    ),
    "far-link": benchmark(
        REAL,
        "-m benchmarks.move --ranks 8 --megabytes 450 --link-mb-s 400 --rtt-ms 52 planned",
        Figure("The same move at 52 ms: times the link's", "VALUE times the transfer", 1.15, 1),
    ),
    "checkpoint": benchmark(
        REAL,
        "benchmarks/checkpoint.py --ranks 4 --cuts 14 --no-spare-core",
        Figure("A cut of 4 ranks of 256 MB with no spare core: s lost", "later cuts lost VALUE"),
    ),
    "pause": benchmark(
        REAL,
        "-m benchmarks.pause --ranks 128 --cuts 5",
        Figure("A cut's pause, 128 ranks on a node: s", "128 ranks of 1 MB: VALUE", 0.2),
        Figure("A cut's pause, 30,000 mappings a rank: s", "30000 mappings: VALUE", 0.5),
    ),
    "halo": benchmark(
        REAL,
        "benchmarks/halo_step.py --sites 2 --steps 60 --repeats 1",
        Figure("A halo step of 40 ms across 20 ms: ms", "step_ms: towline VALUE", 55, 50),
        Figure("The same: times stock", "step_ms: .* ratio VALUE", 1),
    ),
    "network": benchmark(
        REAL,
        "benchmarks/network.py steps --shapes 4x6 --seconds 1 --repeats 1",
        Figure("A step like ROMS's on `shm`: times stock", "4x6 ROMS, 40 ms:.* shm/stock VALUE", 1.03),
        Figure("A step like MITgcm's on `shm`: times stock", "4x6 MITgcm, 14 ms:.* shm/stock VALUE", 1.05),
    ),
    "collectives": benchmark(
        REAL,
        "benchmarks/collectives.py 1x4x6 --all --timed-s 0.02",
        Figure("108 collectives on TCP: geometric mean, times stock", "towline over stock: VALUE", 0.5),
        Figure("The worst of them", r"towline over stock.*; worst \S+ VALUE", 1.1),
    ),
    "gangs": benchmark(
        STUB,
        "-m benchmarks.control_plane --steady-s 5",
        Figure("300 gangs start on 2,400 nodes: s", "300 gangs ran VALUE s", 30),
        Figure("A new leader answers at that load: s", "a new leader answered VALUE s", 5),
        Figure("Jobs that its coming restarts", r"VALUE of \d+ jobs had restarted", 0, 0),
    ),
    "traces": benchmark(
        SIMULATED,
        "-m benchmarks.scheduling table heavy heavy_sparse ensemble --first-seed 11 --seeds 4 --processes 12",
        Figure("300 members of 512 ranks and 30 hours: h", "ensemble, towline: VALUE h", 32.2, 31.2),
        Figure("50 members of 5,120 ranks and 120 hours: h", "heavy, towline: VALUE h", 147, 125.7),
        Figure("The same, if a cut holds 0.35 of their memory: h", "heavy_sparse, towline: VALUE h", 133),
    ),
}


def measure(name: str, log: Path | None) -> list[tuple[float, float | None]]:
    command = [sys.executable, *BENCHMARKS[name].command.split()]
    done = subprocess.run(command, cwd=TOP, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if log:
        log.write_text(done.stdout + done.stderr)
    if done.returncode:
        raise ValueError(f"it exited with {done.returncode}: {(done.stdout + done.stderr)[-1000:]}")
    return [figure.read(done.stdout) for figure in BENCHMARKS[name].figures]


def row(tier: str, figure: Figure, runs: list[tuple[float, float | None]], failed: int) -> str:
    values, limits = [value for value, _ in runs], [limit for _, limit in runs if limit is not None]
    measured = [f"{value:g}" for value in values] + [f"**{failed} failed**"] * bool(failed)
    target = "" if figure.target is None else f"{figure.target:g}"
    if figure.target is not None and (failed or max(values) > figure.target):
        target += ", **missed**"
    return f"| {figure.what} | {tier} | {', '.join(measured)} | {f'{min(limits):g}' if limits else ''} | {target} |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"default: all of {', '.join(BENCHMARKS)}")
    parser.add_argument("--runs", type=int, default=3, help="of each but the simulation, whose seeds fix its result")
    parser.add_argument("--logs", type=Path, help="keep each run's output here")
    args = parser.parse_args()
    if unknown := set(args.names) - set(BENCHMARKS):
        parser.error(f"there is no benchmark named {', '.join(sorted(unknown))}")
    if args.runs < 1:
        parser.error("--runs must be at least 1")
    if args.logs:
        args.logs.mkdir(parents=True, exist_ok=True)
    names = list(dict.fromkeys(args.names or BENCHMARKS))
    runs, failed = defaultdict(list), dict.fromkeys(names, 0)
    for number in range(1, args.runs + 1):
        for name in (name for name in names if number == 1 or BENCHMARKS[name].tier != SIMULATED):
            began_s, stolen_s = time.monotonic(), psutil.cpu_times().steal
            try:
                runs[name].append(measure(name, args.logs and args.logs / f"{name}-{number}.txt"))
                outcome = ", ".join(f"{value:g}" for value, _ in runs[name][-1])
            except ValueError as error:
                failed[name] += 1
                outcome = f"failed, since {error}"
            took_s, stolen_s = time.monotonic() - began_s, psutil.cpu_times().steal - stolen_s
            print(f"{name} {number} ({took_s:.0f} s, {stolen_s:.0f} stolen): {outcome}", file=sys.stderr, flush=True)
    print("| Figure | Tier | Runs | Limit | Target |\n|---|---|---|---|---|")
    for name in names:
        for index, figure in enumerate(BENCHMARKS[name].figures):
            print(row(BENCHMARKS[name].tier, figure, [run[index] for run in runs[name]], failed[name]))
    return int(any(failed.values()))


if __name__ == "__main__":
    raise SystemExit(main())
