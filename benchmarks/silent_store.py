"""How long submissions take just after a store server has fallen silent, or slow. The whole system runs, in a lab.

.venv/bin/python -m benchmarks.silent_store [--servers 2] [--submissions 3] [--iops 10]

Each submission has new inputs and a new client, which knows nothing of the silence. There are three sites.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace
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


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, default=2, help="at each site")
    parser.add_argument("--submissions", type=int, default=3)
    parser.add_argument("--iops", type=float, help="its disk does this many operations a second, and it stays up")
    args = parser.parse_args()
    lab_trace = trace(*(site(name, wait_s=(900, 900)) for name in SITES), rtt_ms=20)
    for name in SITES[:2]:
        with (
            tempfile.TemporaryDirectory() as scratch,
            running_lab(Path(scratch, "lab"), lab_trace, timing=Timing(), stores=args.servers) as lab,
        ):
            before_s = time_submission(lab, scratch)
            fault = {"kind": "disk_slow", "factor": args.iops / 10_000} if args.iops else {"kind": "lose_host"}
            lab.fault(**fault, daemon=f"store-{name}-0", duration_s=600)
            after = ", ".join(f"{time_submission(lab, scratch):.1f}" for _ in range(args.submissions))
        print(f"a server at {name}: {before_s:.1f} s before, then {after} s", flush=True)


if __name__ == "__main__":
    main()
