"""The largest array of jobs with 32,768 ranks in cells of two is submitted. CONTROL=1: it has no --ranks-per-cell."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import contextlib

import small_lab
from small_lab import CONTROL, case, run, trace

LEASE_S = 20.0  # the default


def trace_with_long_queues(*names, **shape):
    made = trace(*names, **shape)
    for site in made["sites"]:  # no pilot ever starts
        site.update(queue_wait={"kind": "uniform", "min_s": 40000, "max_s": 40001}, max_nodes_per_pilot=1024)
    return made


def main():
    small_lab.trace = trace_with_long_queues
    with case(slots=32, nodes=1024, wall=50000, lease_s=LEASE_S, patience_s=90.0) as one:
        [other] = one.submit("-n", 1, "--", "true")
        words = [
            "towline",
            "submit",
            "-n",
            "32768",
            *([] if CONTROL else ["--ranks-per-cell", "2"]),
            "--array",
            "1-5000",
            "--",
            "true",
        ]
        longest_s = 0.0
        with subprocess.Popen(
            words,
            cwd=one.top / "in",
            env=dict(os.environ, TOWLINE_HOME=str(one.home)),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ) as submit:
            while submit.poll() is None and longest_s < LEASE_S:
                began_s = time.monotonic()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    one.tl("status", other, timeout=100)
                longest_s = max(longest_s, time.monotonic() - began_s)
            submit.kill()
        print(f"`towline status` of another job took up to {longest_s:.0f} s")
        return longest_s < LEASE_S


run(main)
