"""How long a job stands still when it moves to another site that has free slots. The whole system runs, in a lab.

.venv/bin/python -m benchmarks.move [--ranks 8] [--nodes 1] [--megabytes 128] [--link-mb-s 500] [--rtt-ms 20]
    [planned kill ...]

The figure is the longest gap between two steps, on the program's own clock, less one step. `planned` is a preemption
with notice; `kill` is unwarned; after a `crash` the death cannot be confirmed, so the lease must run out.
For a planned move, the transfer time is the size of the cut over the slower of the link and half the disk, which both
sites share. Otherwise the new site has a copy already,
and it is the state over the nodes' own connections.
"""

import argparse
import contextlib
import itertools
import json
import re
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.checkpoint import build_dirty, step_times
from benchmarks.disk_rate import disk_bytes_s
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing

NODE_BYTES_S, STORAGE_BYTES_S = 2.5e9, 4e9
FAULTS = {"planned": "preempt_pilot", "kill": "kill_pilot", "crash": "crash_pilot"}


def proxies_steps(home, since_at):
    for log in Path(home).rglob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if '"towline.pilot.' in line and (entry := json.loads(line))["at"] >= since_at:
                yield entry["at"], f"  proxy: {entry['text']} {entry.get('steps_s', '')}"


class CpuLedger:
    """The core-seconds and disk traffic of each kind of process in a lab. Call `look` often, since some of them end."""

    def __init__(self, lab):
        self._top, self._latest = psutil.Process(lab.pid()), {}
        self.look()
        self._first = dict(self._latest)

    def look(self):
        self.looked_at = time.time()
        for process in self._top.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                command = " ".join(process.cmdline())
                words = re.findall(r"(?:-m towline\.|--site )(\S+)|(delay_line)", command)
                kind, io = " ".join(map("".join, words)) or "ranks", process.io_counters()
                self._latest[process.pid] = kind, sum(process.cpu_times()[:2]), io.read_bytes, io.write_bytes

    def _spent(self, column):
        spent = Counter()
        for pid, row in self._latest.items():
            spent[row[0]] += row[column] - (self._first[pid][column] if pid in self._first else 0)
        return spent

    def __str__(self):
        return ", ".join(f"{kind} {cpu_s:.1f}" for kind, cpu_s in self._spent(1).most_common() if cpu_s >= 0.1)

    def costs(self, size_bytes):
        """Passes over the disk, as the kernel counts them, and the CPU of the stores and gateways."""

        def listed(figures):
            parts = ", ".join(f"{kind} {each:.2f}" for kind, each in sorted(figures.items()) if each >= 0.005)
            return f"{sum(figures.values()):.2f} ({parts})"

        verbs = {"reads": self._spent(2), "writes": self._spent(3)}
        passes = {f"{kind} {verb}": n / size_bytes for verb, spent in verbs.items() for kind, n in spent.items()}
        hosts = {kind: s * 1e9 / size_bytes for kind, s in self._spent(1).items() if re.search("store|gateway", kind)}
        return f"  storage passes {listed(passes)}\n  hosts' core-s/GB {listed(hosts)}"


def measure(kind, args, scratch):
    (shared := scratch / "shared").mkdir()
    log, link_bytes_s = shared / "steps", args.link_mb_s * 1e6
    shape = {"slots_per_node": args.ranks // args.nodes, "node_limit": args.nodes, "max_nodes_per_pilot": args.nodes}
    shape["wall_limit_s"] = 3600
    speeds = {"uplink_bytes_s": link_bytes_s, "node_bytes_s": NODE_BYTES_S, "storage_bytes_s": STORAGE_BYTES_S}
    sites = [site(name, wait_s=(900, 900), notice_s=args.notice_s, **shape, **speeds) for name in ("kestrel", "marlin")]
    pilots = [{"site": each["name"], "nodes": args.nodes, "start_s": 0, "end_s": 3600} for each in sites]
    lab_trace = trace(*sites, rtt_ms=args.rtt_ms, link_bytes_s=link_bytes_s, initial_pilots=pilots)
    closed = {"outbound_only": ["marlin"]} if args.outbound_only else {}
    job = Job(
        command=["./dirty", str(args.megabytes), str(log)],
        ranks=args.ranks,
        input=str(build_dirty(scratch / "in")),
        env={"TOWLINE_WRITABLE": str(shared)},
        checkpoint_every="1h" if kind == "planned" else "15s",
    )
    with (
        running_lab(scratch / "lab", lab_trace, shared=[str(shared)], timing=Timing(), **closed) as lab,
        Client(lab.home) as client,
    ):
        wait_until(lambda: len(client.pilots()) == 2)
        time.sleep(50 * args.rtt_ms / 1000)  # daemons that have run for a while have their connections
        [job_id] = client.submit(job)
        wait_until(lambda: len(step_times(log)) > 100 and (kind == "planned" or client.status(job_id).checkpoints), 200)
        time.sleep(3)  # by then its size is known, as that of any job that is worth moving
        if args.saved_before:
            client.checkpoint([job_id])
        ledger, struck_at = CpuLedger(lab), time.time()
        lab.fault(FAULTS[kind], pilot=lab.wait_for_pilot().id)

        def has_moved():
            if time.time() > ledger.looked_at + 0.5:
                ledger.look()
            return len((status := client.status(job_id)).incarnations) > 1 and status.state == "running"

        wait_until(has_moved, 300)
        ledger.look()
        steps = len(step_times(log))
        wait_until(lambda: len(step_times(log)) > steps + 5)
        log.with_suffix(".stop").touch()
        [status] = client.wait([job_id], 120)
        assert status.state == "completed" and status.incarnations[-1].resumed_from, status
        story = [line for line in client.story(job_id) if line.at >= struck_at]
        sizes = [line.figures["written_bytes"] for line in story if getattr(line, "figures", None)]
        story = sorted([*((line.at, line.text) for line in story), *proxies_steps(lab.home, struck_at)])
    gaps = [(end - start, start) for start, end in itertools.pairwise(step_times(log)) if end > struck_at - 2]
    if args.verbose:
        print(*(f"  {at - struck_at:7.3f} s  {text}" for at, text in story), sep="\n")
        print(f"  the gap began at {max(gaps)[1] - struck_at:.3f} s; core-seconds: {ledger}")
    print(ledger.costs(args.ranks * args.megabytes << 20))
    return max(gaps)[0] - statistics.median(gap_s for gap_s, _ in gaps), max(sizes, default=None)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--megabytes", type=int, default=128, help="of each rank")
    parser.add_argument("--link-mb-s", type=float, default=500)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--notice-s", type=float, default=60, help="a short one leaves no time for a cut ahead")
    parser.add_argument("--saved-before", action="store_true", help="so that the libraries have been copied already")
    parser.add_argument("--outbound-only", action="store_true", help="one site accepts no connection from outside")
    parser.add_argument("--verbose", action="store_true", help="show the job's history")
    parser.add_argument("kinds", nargs="*", default=["planned", "kill"], metavar="|".join(FAULTS))
    args = parser.parse_args()
    state_bytes = args.ranks * args.megabytes << 20
    for kind in args.kinds:
        with tempfile.TemporaryDirectory() as scratch:
            disk_mb_s = disk_bytes_s(scratch) / 1e6
            still_s, stored_bytes = measure(kind, args, Path(scratch))
        copy_bytes_s = min(args.link_mb_s, disk_mb_s) * 1e6
        read_bytes_s = min(args.nodes * NODE_BYTES_S, STORAGE_BYTES_S)
        transfer_s = (stored_bytes or state_bytes) / (copy_bytes_s if kind == "planned" else read_bytes_s)
        allowed_s = 1.25 * transfer_s + 2 + (Timing().lease_s if kind == "crash" else 0)
        if kind == "planned":
            allowed_s = 1.1 * transfer_s + 0.2 + 8 * args.rtt_ms / 1000
        print(f"{kind}: still for {still_s:.2f} s; transfer {transfer_s:.2f} s, target {allowed_s:.2f} s", end="")
        print(f"; half the disk takes {disk_mb_s:.0f} MB/s")
        print(f"  {still_s / transfer_s:.2f} times the transfer", flush=True)


if __name__ == "__main__":
    main()
