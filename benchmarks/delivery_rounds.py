"""What a round of `--deliver` costs the destination's store server, once a job has delivered many files.

    scripts/with-namespaces .venv/bin/python -m benchmarks.delivery_rounds [--files N] [--new N]

The job makes the files, and is checkpointed until the stores have dropped them. Each later checkpoint has a few new
files, and one that has been rewritten. The server's core-seconds include its part in making that checkpoint count.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing

PROGRAM = """
import os, sys, time
made = 0
for step, count in enumerate(map(int, sys.argv[1:])):
    for made in range(made + 1, made + count + 1):
        os.makedirs(f"hist/{made // 1000}", exist_ok=True)
        with open(f"hist/{made // 1000}/{made}", "w") as file:
            file.write(str(made))
    with open("hist/latest", "w") as file:
        file.write(str(step))
    open(f"done.{step}", "w").close()
    while not os.path.exists(f"go.{step}"):
        time.sleep(0.1)
"""
DROPPED_AT_ONCE, MEASURED_ROUNDS = 50_000, 3


def store_servers(lab, name):
    children = psutil.Process(lab.pid()).children(recursive=True)
    return [each for each in children if {"towline.store", name} <= set(each.as_dict(["cmdline"])["cmdline"] or ())]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--new", type=int, default=10)
    args = parser.parse_args()
    counts = [args.files, *[args.new] * (args.files // DROPPED_AT_ONCE + 2 + MEASURED_ROUNDS)]
    with (
        tempfile.TemporaryDirectory() as top,
        running_lab(Path(top, "lab"), trace(site("kestrel"), site("marlin")), stores=1, timing=Timing()) as lab,
        Client(lab.home) as client,
    ):
        (inputs := Path(top, "in")).mkdir()
        there, command = Path(top, "there"), [sys.executable, "-c", PROGRAM, *counts]
        [server], costs_s = store_servers(lab, "marlin"), []
        options = {"sites": "kestrel", "checkpoint_every": "10h", "deliver": f"hist:marlin:{there}"}
        [job] = client.submit(Job(ranks=1, command=command, input=inputs, **options))

        def rounds():
            return sum(line.kind == "delivered" for line in client.story(job))

        for step, count in enumerate(counts):
            wait_until(lambda: time.sleep(0.3) or f"done.{step}" in [each.name for each in client.ls(job)], 900)  # noqa: B023
            began_s, cpu_s, before = time.monotonic(), sum(server.cpu_times()[:2]), rounds()
            client.checkpoint([job])
            wait_until(lambda: rounds() > before, 3000)  # noqa: B023
            costs_s.append(sum(server.cpu_times()[:2]) - cpu_s)
            took = f"{time.monotonic() - began_s:.1f} s, {costs_s[-1]:.2f} core-s"
            print(f"{count:,} new files: {took}, {server.memory_info().rss / 1e6:.0f} MB", flush=True)
            (go := Path(top, f"go.{step}")).touch()
            client.put(job, go)
        began_s, [status] = time.monotonic(), client.wait([job])
        assert status.state == "completed", status.reason
        print(f"the end took {time.monotonic() - began_s:.1f} s")
        arrived = {name: Path(at, name).read_text() for at, _, names in os.walk(there / "hist") for name in names}
        assert arrived == {str(n): str(n) for n in range(1, sum(counts) + 1)} | {"latest": str(len(counts) - 1)}
        print(f"{len(arrived):,} right files; a late round takes {sorted(costs_s[-MEASURED_ROUNDS:])[1]:.2f} core-s")


if __name__ == "__main__":
    main()
