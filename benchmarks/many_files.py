"""What many files cost, with real daemons and proxies of two sites on one machine.

.venv/bin/python -m benchmarks.many_files cuts [--files 700000] [--bytes 0] [--nodes 2] [--writers 1]
.venv/bin/python -m benchmarks.many_files cycles [--members 300] [--files 256]
.venv/bin/python -m benchmarks.many_files ranks --nodes 128 [--slots 4] [--files 1]

`cuts` follows one job through its first checkpoint, one with no change, a restore, a checkpoint of a thousand new files
and its end. It needs an inode for each file on each node. `cycles` runs three cycles of one-rank forecasts and an
analysis, joined by --input-from, and gives the time beyond what the same scripts take by themselves.
`ranks` times three dumps in which each rank writes files of its own, and then reads, a listing and a checkpoint.
Results are checked.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from tests.support.lab import wait_until
from towline.client import Client, Job
from towline.embedded import describe_local
from towline.protocol.deployment import Timing

FORECAST = """v=$(cat r$1/0 2>/dev/null || echo 0); mkdir s; i=0
while [ $i -lt $2 ]; do echo $((v + $1)) > s/$i; i=$((i + 1)); done"""
ANALYSIS = "for m in $(seq $1); do mv m/$m/s r$m; done; cat r*/0 | awk '{s += $1} END {print s}'"
CYCLES, NODES, DUMPS = 3, 8, 3


@contextlib.contextmanager
def deployment(scratch, nodes, slots):
    home = describe_local(
        scratch / "home", ["a", "b"], slots_per_node=slots, stores=1, timing=Timing(idle_pilot_s=3600)
    )
    for site in home.deployment.sites.values():
        site.kind, site.node_limit, site.max_nodes_per_pilot = "batch", nodes, nodes
    home.save(home.deployment)
    towline, env = Path(sys.executable).with_name("towline"), os.environ | {"TOWLINE_HOME": str(home.path)}
    subprocess.run([towline, "up"], env=env, check=True, capture_output=True)
    try:
        with Client(home.path) as client:
            yield client, Meter(home.path)
    finally:
        subprocess.run([towline, "down"], env=env, capture_output=True)


class Meter:
    def __init__(self, home):
        self._home = str(home)
        self.restart()

    def daemons(self):
        for process in psutil.process_iter(["cmdline"]):
            if self._home in (words := process.info["cmdline"] or []) and "-m" in words:
                yield words[words.index("-m") + 1].rpartition(".")[2], process

    def restart(self):
        self._used_s = {process: sum(process.cpu_times()[:2]) for _, process in self.daemons()}
        self._began_s = time.monotonic()

    def show(self, what):
        took_s, used_s, sizes_mb = time.monotonic() - self._began_s, defaultdict(list), []
        for kind, process in self.daemons():
            used_s[kind].append(sum(process.cpu_times()[:2]) - self._used_s.get(process, 0))
            sizes_mb += [((memory := process.memory_info()).rss // 10**6, memory.shared // 10**6)] * (kind == "pilot")
        sums = ", ".join(f"{kind} {sum(used_s[kind]):.2f}" for kind in ("pilot", "store", "coordinator"))
        busiest = (
            f"a proxy at most {max(used_s['pilot']):.2f} core-s and {max(sizes_mb)[0]} MB ({max(sizes_mb)[1]} shared)"
        )
        print(f"{what}: {took_s:.1f} s; {busiest}; core-s in all: {sums}", flush=True)
        self.restart()

    def wait_until_idle(self):
        """An ended incarnation's files are removed in the background."""
        proxies = [process for kind, process in self.daemons() if kind == "pilot"]
        while any(process.cpu_percent(0.5) > 10 for process in proxies):
            continue
        self.restart()


def cuts(scratch, args):
    source = Path(__file__).with_name("programs") / "many_files.c"
    subprocess.run(["cc", "-O1", source, "-o", scratch / "in/make"], check=True)
    with deployment(scratch, args.nodes, 1) as (client, meter):
        command = ["./make", args.files or 700_000, args.bytes, args.writers]
        where = {"ranks": args.nodes, "input": str(scratch / "in"), "sites": ["a"]}
        jobs = client.submit(Job(command=command, checkpoint_every="10h", **where))
        printed = (line for event in client.follow(jobs) for line in getattr(event, "data", b"").split())

        def until_made():
            assert [next(printed, None) for _ in range(args.nodes)] == [b"made"] * args.nodes, client.status(jobs[0])

        def checkpoint(what):
            client.checkpoint(jobs)
            meter.show(what)

        until_made()
        meter.show("making the files")
        checkpoint("the first checkpoint")
        checkpoint("one with no change")
        client.hold(jobs)
        meter.show("a hold")
        meter.wait_until_idle()
        client.release(jobs)
        wait_until(lambda: client.status(jobs[0]).state in ("running", "failed"), timeout_s=600)
        meter.show("a restore")
        checkpoint("a checkpoint after it")
        client.signal(jobs, 10)
        until_made()
        meter.restart()
        checkpoint("one with 1,000 new files")
        client.signal(jobs, 10)
        (status,) = client.wait(jobs, 900)
        assert status.state == "completed", status.reason
        meter.show("reading a sample, and the end")


def ranks(scratch, args):
    source = Path(__file__).with_name("programs") / "rank_files.c"
    subprocess.run(["mpicc.mpich", "-O1", source, "-o", scratch / "in/dump"], check=True)
    with deployment(scratch, args.nodes, args.slots) as (client, meter):
        where = {"ranks": args.nodes * args.slots, "input": str(scratch / "in"), "sites": ["a"]}
        jobs = client.submit(Job(command=["./dump", DUMPS, args.files or 1], checkpoint_every="10h", **where))
        for event in client.follow(jobs):
            meter.show(event.data.decode().strip() + ". With the pauses around it")
            if event.data.startswith(b"listing"):
                break
        client.checkpoint(jobs)
        meter.show("a checkpoint")
        client.signal(jobs, 10)
        (status,) = client.wait(jobs, 900)
        assert status.state == "completed", status.reason


def programs_s(scratch, members, files):
    """What a cycle's scripts take with nothing around them, all forecasts at once."""
    folders = [scratch / "native/m" / str(member) for member in range(1, members + 1)]
    for folder in folders:
        folder.mkdir(parents=True)
    began_s = time.monotonic()
    for each in [
        subprocess.Popen(["sh", "-c", FORECAST, "", folder.name, str(files)], cwd=folder) for folder in folders
    ]:
        each.wait()
    subprocess.run(["sh", "-c", ANALYSIS, "", str(members)], cwd=scratch / "native", check=True, capture_output=True)
    return time.monotonic() - began_s


def show_phases(client, forecasts, analysis, began_at):
    """When the first and the last of the jobs got so far, by their stories."""
    for what, jobs in (("members", forecasts), ("analysis", [analysis])):
        times_s = defaultdict(list)
        for line in (line for job in jobs for line in client.story(job) if line.kind != "submitted"):
            times_s[line.kind].append(line.at - began_at)
        print(f"  {what}:", ", ".join(f"{kind} {min(at):.1f}-{max(at):.1f}" for kind, at in times_s.items()))


def cycles(scratch, args):
    members, files = args.members, args.files or 256
    (scratch / "in/forecast").write_text(FORECAST)
    (scratch / "in/analysis").write_text(ANALYSIS)
    own_s = programs_s(scratch, members, files)
    with deployment(scratch, NODES, -(-members // NODES)) as (client, meter):
        where, analyses, taken = {"ranks": 1, "input": str(scratch / "in"), "sites": ["a"]}, [], []
        for cycle in range(CYCLES):
            command = ["sh", "forecast", "{member}", files]
            ids = client.submit(Job(command=command, array=f"1-{members}", name=f"f{cycle}", input_from=taken, **where))
            forecasts = [f"f{cycle}:1-{members}:s/*:m/{{from}}"]
            analyses += client.submit(Job(command=["sh", "analysis", members], input_from=forecasts, **where))
            taken = [f"{analyses[-1]}:r{{member}}/*"]
        ended_at = None
        for cycle, analysis in enumerate(analyses, 1):
            (status,) = client.wait([analysis], 900)
            assert b"".join(client.logs(analysis)) == b"%d\n" % (cycle * members * (members + 1) // 2), status.reason
            beyond = (
                f", {status.ended_at - ended_at - own_s:.1f} s beyond its programs' {own_s:.1f}" if ended_at else ""
            )
            meter.show(f"cycle {cycle}{beyond}")
            ended_at = status.ended_at
        show_phases(client, ids, analyses[-1], client.status(analyses[-2]).ended_at)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["cuts", "cycles", "ranks"])
    parser.add_argument("--files", type=int)
    for name, default in {"bytes": 0, "nodes": 2, "slots": 4, "writers": 1, "members": 300}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        Path(name, "in").mkdir()
        {"cuts": cuts, "cycles": cycles, "ranks": ranks}[arguments.measure](Path(name), arguments)
