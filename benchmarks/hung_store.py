"""What a store server whose disk hangs costs a cut. The whole system runs, in a lab of three sites.

.venv/bin/python -m benchmarks.hung_store [--rounds 3]

A job of 64 MB runs at one site. Each figure is the time that `checkpoint` takes, until the cut counts.
"""

import argparse
import tempfile
import time
from pathlib import Path

from benchmarks.silent_store import SITES, member_job
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client
from towline.protocol.deployment import Timing


def time_checkpoint(client, ids):
    began_s = time.monotonic()
    client.checkpoint(ids)
    return time.monotonic() - began_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    lab_trace = trace(*(site(name, wait_s=(0.1, 0.3)) for name in SITES), rtt_ms=20)
    for servers in [2, 1] * args.rounds:
        with (
            tempfile.TemporaryDirectory() as scratch,
            running_lab(Path(scratch, "lab"), lab_trace, timing=Timing(), stores=servers) as lab,
            Client(lab.home) as client,
        ):
            ids = client.submit(member_job(scratch, sites=["marlin"], checkpoint_every="1h"))
            wait_until(lambda: client.status(ids[0]).state == "running")  # noqa: B023
            before_s = [time_checkpoint(client, ids) for _ in range(3)][-1]
            lab.fault("disk_hung", daemon="store-marlin-0", duration_s=600)
            after = ", ".join(f"{time_checkpoint(client, ids):.1f}" for _ in range(4))
            time.sleep(10)
            [problem] = [each.problem for each in client.sites() if each.name == "marlin"]
        print(f"one server of {servers}: {before_s:.1f} s before, then {after} s; `sites` says: {problem}", flush=True)


if __name__ == "__main__":
    main()
