"""How long submissions take just after a store server has fallen silent, or slow. The whole system runs, in a lab.

.venv/bin/python -m benchmarks.silent_store [--servers 2] [--submissions 3] [--iops 10] [--jobs 2]

Each submission has new inputs and a new client, which knows nothing of the silence. There are three sites.
With `--jobs`, jobs of 64 MB run meanwhile, and are checkpointed every two seconds.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing

SITES = ("kestrel", "marlin", "heron")


def time_submission(lab, scratch):
    inputs = Path(tempfile.mkdtemp(dir=scratch))
    for number in range(8):
        (inputs / str(number)).write_bytes(os.urandom(3 << 20))
    began_s = time.monotonic()
    with Client(lab.home) as client:
        client.submit(Job(command=["true"], ranks=1, input=str(inputs)))
    return time.monotonic() - began_s


def member_job(scratch, **options):
    inputs = Path(tempfile.mkdtemp(dir=scratch))
    subprocess.run(
        ["mpicc.mpich", "-O2", "-o", inputs / "member", Path(__file__).parent / "programs/member.c"], check=True
    )
    return Job(command=["./member", "32", "1000000", "200", "0", "sleep"], ranks=2, input=str(inputs), **options)


def start_jobs(lab, scratch, count):
    job = member_job(scratch, checkpoint_every="2s")
    with Client(lab.home) as client:
        ids = [client.submit(job)[0] for _ in range(count)]
        wait_until(lambda: all(client.status(each).checkpoints for each in ids))
    return ids


def longest_count_s(lab, ids):
    with Client(lab.home) as client:
        return max(
            line.figures["count_s"] for each in ids for line in client.story(each) if line.kind == "checkpointed"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, default=2, help="at each site")
    parser.add_argument("--submissions", type=int, default=3)
    parser.add_argument("--iops", type=float, help="its disk does this many operations a second, and it stays up")
    parser.add_argument("--jobs", type=int, default=0, help="that run meanwhile")
    args = parser.parse_args()
    lab_trace = trace(*(site(name, wait_s=(0.1, 0.3) if args.jobs else (900, 900)) for name in SITES), rtt_ms=20)
    for name in SITES[:2]:
        with (
            tempfile.TemporaryDirectory() as scratch,
            running_lab(Path(scratch, "lab"), lab_trace, timing=Timing(), stores=args.servers) as lab,
        ):
            ids = start_jobs(lab, scratch, args.jobs) if args.jobs else []
            before_s = time_submission(lab, scratch)
            fault = {"kind": "disk_slow", "factor": args.iops / 10_000} if args.iops else {"kind": "lose_host"}
            lab.fault(**fault, daemon=f"store-{name}-0", duration_s=600)
            after = ", ".join(f"{time_submission(lab, scratch):.1f}" for _ in range(args.submissions))
            counted = f"; a checkpoint took at most {longest_count_s(lab, ids):.1f} s to count" if ids else ""
        print(f"a server at {name}: {before_s:.1f} s before, then {after} s{counted}", flush=True)


if __name__ == "__main__":
    main()
