"""A ledger of an array's way from its submission to each member's first step, and what the proxies then cost.

scripts/with-namespaces python -m benchmarks.first_step [--members 4] [--ranks 256] [--slots 64] [--run-s 60]

The pilots are up beforehand, at the first of three sites that are 20 ms apart. The ranks sleep through each step.
"""

import argparse
import contextlib
import math
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.ensemble import SOURCE
from benchmarks.node_start import core_s
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.client.members import expand
from towline.protocol.deployment import Timing

STEP_MS, SAMPLE_S = 900, 2


def describe(args):
    nodes = math.ceil(args.members * args.ranks / args.slots)
    shape = {"slots_per_node": args.slots, "node_limit": nodes, "max_nodes_per_pilot": nodes, "wall_limit_s": 3600}
    sites = [site(name, wait_s=(3000, 3000), **shape) for name in ("kestrel", "marlin", "pool")]
    return trace(*sites, rtt_ms=20, initial_pilots=[{"site": "kestrel", "nodes": nodes, "start_s": 0, "end_s": 3600}])


def submit(args, client, inputs):
    """Returns the jobs, and when the submission began."""
    command = ["./member", "0.5", str(int(1000 * args.run_s / STEP_MS)), str(STEP_MS), "{member}", "sleep"]
    job = Job(command=command, ranks=args.ranks, input=str(inputs), array=f"1-{args.members}", sites=["kestrel"])
    job.checkpoint_every = "20s"
    began_at, sent_at = time.time(), []
    members, examined_at = expand(job, client.home.deployment), time.time()
    jobs = client.submit_members(members, progress=lambda *_: sent_at.append(time.time()))
    ends_at = {"examined": examined_at, "first chunk": sent_at[0], "last chunk": sent_at[-1], "answered": time.time()}
    print("submission:", ", ".join(f"{name} {at - began_at:.2f}" for name, at in ends_at.items()))
    return jobs, began_at


def proxies_shares(proxies, for_s):
    """The share of a core that a proxy takes, in each sample."""
    shares, until_s = [], time.monotonic() + for_s
    while time.monotonic() < until_s:
        with contextlib.suppress(OSError):  # a thread has ended
            before_s = sum(map(core_s, proxies))
            time.sleep(SAMPLE_S)
            shares.append((sum(map(core_s, proxies)) - before_s) / SAMPLE_S / len(proxies))
    return shares


def print_spread(name, times_s):
    times_s = sorted(times_s)
    half_s, most_s = (times_s[math.ceil(share * len(times_s)) - 1] for share in (0.5, 0.9))
    print(f"{name}: half {half_s:.2f}, 90% {most_s:.2f}, last {times_s[-1]:.2f}")


def measure(args, lab, client, inputs):
    wait_until(lambda: client.sites()[0].slots, 300, "the pilot")
    proxies = [each for each in psutil.Process(lab.pid()).children() if "towline.pilot" in each.cmdline()]
    print(f"a proxy has started with {sum(map(core_s, proxies)) / len(proxies):.2f} core-s")
    jobs, began_at = submit(args, client, inputs)
    wait_until(lambda: all(each.state not in ("queued", "starting") for each in client.jobs(jobs)), 300, "the starts")
    shares = proxies_shares(proxies, args.run_s - 2 * SAMPLE_S)
    assert {each.state for each in client.wait(jobs)} == {"completed"}
    stories = [client.story(job) for job in jobs]
    for kind in ("placed", "started"):
        print_spread(kind, (next(line.at for line in story if line.kind == kind) - began_at for story in stories))
    step_ends = [b"".join(client.logs(job, stderr=True)).split() for job in jobs]
    print_spread("first step", (float(ends[0]) - began_at for ends in step_ends))
    print(f"a proxy takes {statistics.median(shares):.2%} of a core, and {statistics.mean(shares):.2%} with its cuts")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=256)
    parser.add_argument("--slots", type=int, default=64, help="on each node")
    parser.add_argument("--run-s", type=float, default=60)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (inputs := Path(name) / "in").mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "member", SOURCE], check=True)
        with running_lab(Path(name) / "lab", describe(args), timing=Timing()) as lab, Client(lab.home) as client:
            measure(args, lab, client, inputs)


if __name__ == "__main__":
    main()
