"""From a cut until it counts at two sites, with real ranks whose memory is all new. The whole system runs, in a lab.

.venv/bin/python -m benchmarks.durable [--ranks 16] [--megabytes 128] [--link-mb-s 500] [--every-s N] [--directory DIR]

It times the first cut, when no buffer or connection is warm. The cut is the start of the pause, as the program's own
clock shows it. The floor is the ranks' memory over the slower of the link and the disk, which both sites share.
"""

import argparse
import itertools
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.checkpoint import build_dirty, step_times
from benchmarks.daemon_cost import print_cost, spent
from benchmarks.disk_rate import disk_bytes_s
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing

SITES = ("kestrel", "marlin")


def count_chunks(home):
    return [len(list(home.glob(f"sites/{name}/store-*/chunks/*/*"))) for name in SITES]


def measure(args, scratch, state_bytes):
    (shared := scratch / "shared").mkdir()
    log, link_bytes_s = shared / "steps", args.link_mb_s * 1e6
    shape = {"slots_per_node": args.ranks, "node_limit": 1, "max_nodes_per_pilot": 1, "wall_limit_s": 3600}
    sites = [site(name, uplink_bytes_s=link_bytes_s, **shape) for name in SITES]
    job = Job(
        command=["./dirty", str(args.megabytes), str(log)],
        ranks=args.ranks,
        input=str(build_dirty(scratch / "in")),
        env={"TOWLINE_WRITABLE": str(shared)},
        checkpoint_every=f"{args.every_s}s",
    )
    lab_trace = trace(*sites, rtt_ms=20, link_bytes_s=link_bytes_s)
    with (
        running_lab(scratch / "lab", lab_trace, shared=[str(shared)], timing=Timing(), stores=args.servers) as lab,
        Client(lab.home) as client,
    ):
        [job_id] = client.submit(job)
        wait_until(lambda: step_times(log))
        inputs, before, progress = count_chunks(lab.home), spent(lab.home), []

        def is_counted():
            if (chunks := count_chunks(lab.home)) != inputs:
                progress.append((time.time(), chunks))
            return client.status(job_id).checkpoints

        wait_until(is_counted, 60 + 20 * state_bytes / link_bytes_s)
        after = spent(lab.home)
        counted_s = next(line.at for line in client.story(job_id) if line.kind == "checkpointed")
        log.with_suffix(".stop").touch()
        [status] = client.wait([job_id], 120)
        assert status.state == "completed" and len(status.incarnations) == 1, status
    # The pause is the longest step that began shortly before the first chunk arrived.
    steps = [(end - start, start) for start, end in itertools.pairwise(step_times(log))]
    pause_s, cut_s = max(step for step in steps if step[1] < progress[0][0] < sum(step) + 2)
    if args.verbose:
        print(f"  the pause was {pause_s - statistics.median(step_s for step_s, _ in steps):.2f} s. Chunks by site:")
        print(" ", *(f"{at_s - cut_s:.2f} s {chunks};" for at_s, chunks in progress[:: len(progress) // 12 + 1]))
        print_cost(before, after, state_bytes)
    return counted_s - cut_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--megabytes", type=int, default=128, help="of each rank")
    parser.add_argument("--link-mb-s", type=float, default=500)
    parser.add_argument("--servers", type=int, default=2, help="at each site")
    parser.add_argument("--every-s", type=int, default=8, help="if it is short, the next cut competes with the first")
    parser.add_argument("--directory", help="for both sites' stores")
    parser.add_argument("--verbose", action="store_true", help="show the progress, and what the daemons spent")
    args = parser.parse_args()
    state_bytes = args.ranks * args.megabytes << 20
    with tempfile.TemporaryDirectory(dir=args.directory) as scratch:
        disk = disk_bytes_s(scratch)
        took_s = measure(args, Path(scratch), state_bytes)
    floor_s = state_bytes / min(args.link_mb_s * 1e6, disk)
    print(f"disk {disk / 1e6:.0f} MB/s for each site, link {args.link_mb_s:.0f} MB/s")
    print(f"durable after {took_s:.2f} s; floor {floor_s:.2f} s; {took_s / floor_s:.2f} x")


if __name__ == "__main__":
    main()
