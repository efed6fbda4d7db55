"""Moves one wide job across three emulated sites, and checks its stdout and files against an uninterrupted run.

.venv/bin/python -m benchmarks.wide_move [--ranks 512] [--slots-per-node 32] [--fault kill|preempt|expire]

No two sites can hold the job, and every one of its pilots is taken away at once. The reference is a second run in
the same lab with no fault, since the stock launcher can hang at this width on one host.
"""

import argparse
import math
import shutil
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob, build_drift
from towline.client import Client
from towline.protocol.deployment import Timing


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=512)
    parser.add_argument("--slots-per-node", type=int, default=32)
    parser.add_argument("--steps", default="300")
    parser.add_argument("--fault", choices=["kill", "preempt", "expire"], default="kill")
    parser.add_argument("--keep", type=Path, help="leave the lab's logs here")
    args = parser.parse_args()
    nodes = math.ceil(args.ranks / args.slots_per_node / 3)
    shape = {"slots_per_node": args.slots_per_node, "node_limit": nodes, "notice_s": 30.0}
    sites = (
        site("kestrel", max_nodes_per_pilot=nodes, wall_limit_s=3600, **shape),
        site("marlin", max_nodes_per_pilot=nodes, wall_limit_s=3600, **shape),
        site("pool", kind="on_demand", **shape),
    )
    with tempfile.TemporaryDirectory() as scratch:
        inputs, shared, home = (Path(scratch, name) for name in ("in", "shared", "lab"))
        shared.mkdir()
        command = [*build_drift(inputs, "c"), args.steps]
        with running_lab(
            home, trace(*sites, rtt_ms=10, link_bytes_s=1e9), shared=[str(shared)], timing=Timing()
        ) as lab:
            try:
                job = LabJob(lab, inputs, args.ranks, command, shared / "hurry", "--checkpoint-every", "10s")
                for pilot in job.await_checkpoint(timeout_s=300):
                    getattr(lab, args.fault)(pilot)
                struck_at = time.time()
                status, stdout, files = job.finish(Path(scratch, "out"))
                calm = LabJob(lab, inputs, args.ranks, command, shared / "hurry", "--checkpoint-every", "1h")
                calm_status, calm_stdout, calm_files = calm.finish(Path(scratch, "calm"))
                with Client(home) as client:
                    story = client.story(job.id)
            finally:
                if args.keep:
                    shutil.copytree(home / "logs", args.keep, dirs_exist_ok=True)
    for line in story:
        print(f"{line.at - story[0].at:6.1f} s  {line.text}")
    moved = status["incarnations"][-1]
    assert len(moved["sites"]) == 3 and moved["resumed_from"], status
    assert len(calm_status["incarnations"]) == 1, calm_status
    assert (stdout, files) == (calm_stdout, calm_files), "the result differs from an uninterrupted run's"
    running_at = max(line.at for line in story if line.kind == "started")
    print(f"stdout and {len(files)} files are right; running again {running_at - struck_at:.1f} s after the fault")


if __name__ == "__main__":
    main()
