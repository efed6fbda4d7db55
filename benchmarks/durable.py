"""From a cut until it counts at two sites, with real ranks whose memory is all new. The whole system runs, in a lab.

.venv/bin/python -m benchmarks.durable [--ranks 16] [--megabytes 128] [--link-mb-s 500] [--every-s N] [--directory DIR]

It times the first cut. With a short `--every-s`, the next one competes with it.
The cut is the start of the pause, as the program's own clock shows it. The floor is the ranks' memory over the link,
so `--directory`, which holds both sites' stores, must be faster than that.
"""

import argparse
import itertools
import statistics
import tempfile
from pathlib import Path

from benchmarks.checkpoint import build_dirty, step_times
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing


def measure(args, scratch, floor_s):
    (shared := scratch / "shared").mkdir()
    log, link_bytes_s = shared / "steps", args.link_mb_s * 1e6
    shape = {"slots_per_node": args.ranks, "node_limit": 1, "max_nodes_per_pilot": 1, "wall_limit_s": 3600}
    sites = [site(name, uplink_bytes_s=link_bytes_s, **shape) for name in ("kestrel", "marlin")]
    job = Job(
        command=["./dirty", str(args.megabytes), str(log)],
        ranks=args.ranks,
        input=str(build_dirty(scratch / "in")),
        env={"TOWLINE_WRITABLE": str(shared)},
        checkpoint_every=f"{args.every_s or round(4 * floor_s + 2)}s",
    )
    lab_trace = trace(*sites, rtt_ms=20, link_bytes_s=link_bytes_s)
    with (
        running_lab(scratch / "lab", lab_trace, shared=[str(shared)], timing=Timing()) as lab,
        Client(lab.home) as client,
    ):
        [job_id] = client.submit(job)
        wait_until(lambda: client.status(job_id).checkpoints, 60 + 20 * floor_s)
        counted_s = next(line.at for line in client.story(job_id) if line.kind == "checkpointed")
        log.with_suffix(".stop").touch()
        [status] = client.wait([job_id], 120)
        assert status.state == "completed" and len(status.incarnations) == 1, status
    steps = [(start, end - start) for start, end in itertools.pairwise(step_times(log)[5:]) if start < counted_s]
    usual_s, longest_s = statistics.median(s for _, s in steps), max(s for _, s in steps)
    return counted_s - next(start for start, step_s in steps if step_s > (usual_s + longest_s) / 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--megabytes", type=int, default=128, help="of each rank")
    parser.add_argument("--link-mb-s", type=float, default=500)
    parser.add_argument("--every-s", type=int)
    parser.add_argument("--directory", default="/dev/shm")
    args = parser.parse_args()
    floor_s = (args.ranks * args.megabytes << 20) / (args.link_mb_s * 1e6)
    with tempfile.TemporaryDirectory(dir=args.directory) as scratch:
        took_s = measure(args, Path(scratch), floor_s)
    print(f"durable after {took_s:.2f} s; floor {floor_s:.2f} s; {took_s / floor_s:.2f} x")


if __name__ == "__main__":
    main()
