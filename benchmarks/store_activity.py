"""Sums up the `activity` lines of store servers' logs. docs/performance/store.md says how to read them.

.venv/bin/python -m benchmarks.store_activity LOG... [--since UNIX_TIME] [--until UNIX_TIME]
"""

import argparse
import collections
import gzip
import json
import math
import os
import time
from pathlib import Path

import numpy as np

from towline.store.server.activity import SWITCH

_LAST_LINE_S = 2
_CORES = {
    "CPU": "cpu_s",
    "kernel": "kernel_s",
    "without a core": "without_core_s",
    "loop": "loop_cpu_s",
    "loop without a core": "loop_without_core_s",
    "host busy": "host_busy_s",
    "host stolen": "host_stolen_s",
}
_COUNTERS = ("span_s", "segments", "resent", *_CORES.values())
_STAGES = ("receive", "decrypt", "send", "disk write", "disk sync", "disk read", "commit", "dealt fetch")


class Activity:
    """Of one server, in the lines whose intervals mostly lie between two times."""

    def __init__(self, path, since_at=-math.inf, until_at=math.inf):
        self.used, self.spent = collections.Counter(), collections.defaultdict(lambda: np.zeros(2))
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt", errors="replace") as file:
            entries = [json.loads(line) for line in file if '"text": "activity"' in line and line.endswith("}\n")]
        for entry in entries:
            if since_at <= entry["at"] - entry["span_s"] / 2 <= until_at:
                self.used.update({name: entry[name] for name in _COUNTERS})
                for name, total in entry["spent"].items():
                    self.spent[name] += total

    def mean(self, name):
        count, amount = self.spent[name]
        return amount / max(count, 1)

    def row(self):
        cores = (self.used[name] / self.used["span_s"] for name in _CORES.values())
        stages = (f"{self.spent[name][1] / self.used['span_s']:.1f}; {self.mean(name) * 1e3:.1f}" for name in _STAGES)
        return [
            f"{self.used['span_s']:.0f}",
            *(f"{n:.2f}" for n in cores),
            f"{100 * self.used['resent'] / max(self.used['segments'], 1):.1f}",
            f"{self.mean('loop late') * 1e3:.1f}",
            *stages,
        ]


def tell(logs, since_at=-math.inf, until_at=math.inf):
    """`logs`: a file for each server's name."""
    servers = {name: Activity(path, since_at, until_at) for name, path in logs.items()}
    servers = {name: server for name, server in servers.items() if server.used}
    print("Processors in cores; then for each stage the threads that are in it, and its mean ms.\n")
    titles = ["Server", "s", *_CORES, "resent, %", "loop late, ms", *_STAGES]
    for cells in [titles, ["---"] * len(titles), *([name, *server.row()] for name, server in servers.items())]:
        print("|", " | ".join(cells), "|")
    print()
    requests = collections.defaultdict(lambda: np.zeros(2))
    for name, server in servers.items():
        for kind in [kind for kind in server.spent if " by " in kind or kind == "dialled"]:
            requests[kind] += server.spent[kind]
        if server.spent["deal"][0]:
            standing = (f"{server.mean(key):.1f} {key[8:]}" for key in list(server.spent) if key.startswith("dealer: "))
            dealt = f"{server.spent['dealt MB'][0]:.0f} fetches of {server.mean('dealt MB'):.1f} MB"
            print(f"{name} dealt {dealt} in {server.spent['deal'][1]:.1f} s. On average:", "; ".join(standing))
    by_count = sorted(requests.items(), key=lambda item: -item[1][0])
    print("Requests, and mean ms:", "; ".join(f"{kind} {n:.0f}, {1e3 * s / n:.1f}" for kind, (n, s) in by_count[:16]))


def tell_of_lab(lab, since_at):
    """Only if `TOWLINE_LOG_ACTIVITY` is set."""
    if os.environ.get(SWITCH):
        until_at = time.time()
        time.sleep(_LAST_LINE_S)
        tell({path.stem: path for path in sorted(lab.files.logs.glob("store-*.log"))}, since_at, until_at)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--since", type=float, default=-math.inf)
    parser.add_argument("--until", type=float, default=math.inf)
    args = parser.parse_args()
    tell({str(path): path for path in args.logs}, args.since, args.until)
