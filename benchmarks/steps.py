"""What a batch script's steps cost.

.venv/bin/python -m benchmarks.steps [start many] [--ranks 24]

`start` times a step from the launcher's call to its return, under Towline and under a private Slurm, on one node and on
two. The ranks run `true`, or an MPI program that only meets once. `many` runs 1,000 steps, and gives the size of a
checkpoint between two steps and the lead's memory, after 50, 500 and all.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.short_jobs import HELLO
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.slurm import slurm_clusters
from towline.client import Client

REPEATS = 20
TIMED = """#!/bin/bash
for program in true ./hello; do
    for turn in $(seq {repeats}); do
        began=$EPOCHREALTIME
        srun -n {ranks} {flags} $program >/dev/null || exit
        echo $program $began $EPOCHREALTIME
    done
done
"""
MANY = """#!/bin/bash
for step in $(seq 1000); do
    srun ./hello >last || exit
    case $step in 50|500|1000) echo after $step; until [ -e {gates}/$step ]; do sleep 0.2; done;; esac
done
"""


def prepare(directory, script):
    directory.mkdir()
    mpicc = Path(sys.executable).with_name("mpicc")
    subprocess.run([mpicc, "-x", "c", "-", "-o", directory / "hello"], input=HELLO.encode(), check=True)
    (directory / "job.sh").write_text(script)
    (directory / "job.sh").chmod(0o755)
    return directory


def show(what, lines):
    for program in ("true", "./hello"):
        rows = (line.split() for line in lines.splitlines())
        times = [1000 * (float(row[2]) - float(row[1])) for row in rows if row[0] == program]
        assert len(times) == REPEATS, lines
        print(
            f"{what}, {program}: {statistics.median(times):.0f} ms ({min(times):.0f} to {max(times):.0f})", flush=True
        )


def lab_of(scratch, nodes, ranks):
    (shared := scratch / "shared").mkdir()
    shape = site("kestrel", slots_per_node=ranks // nodes, node_limit=nodes, max_nodes_per_pilot=nodes)
    return running_lab(scratch / "lab", trace(shape), shared=[str(shared)], stores=1)


def submit(lab, inputs, ranks):
    submitted = lab.towline(
        "submit", "--json", "-n", ranks, "--checkpoint-every", "1h", "--batch", "job.sh", cwd=inputs
    )
    return json.loads(submitted.stdout)["jobs"][0]


def start(ranks):
    for nodes in (1, 2):
        with tempfile.TemporaryDirectory() as name, lab_of(scratch := Path(name), nodes, ranks) as lab:
            job = submit(lab, prepare(scratch / "in", TIMED.format(repeats=REPEATS, ranks=ranks, flags="")), ranks)
            lab.towline("wait", job)
            show(f"Towline on {nodes}", lab.towline("logs", job).stdout)
        with tempfile.TemporaryDirectory() as name, slurm_clusters(scratch := Path(name), ["a"], nodes) as clusters:
            inputs = prepare(scratch / "in", TIMED.format(repeats=REPEATS, ranks=ranks, flags="-O --mpi=pmi2"))
            clusters["a"].run(
                "sbatch", "--wait", f"-N{nodes}", "--exclusive", "-D", inputs, "-o", "log", inputs / "job.sh"
            )
            show(f"Slurm on {nodes}", (inputs / "log").read_text())


def proxies_kib(home):
    """The resident memory of each proxy of that home."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if b"towline.pilot\0" in (words := (process / "cmdline").read_bytes()) and bytes(home) in words:
                found.append(int(re.search(r"VmRSS:\s*(\d+)", (process / "status").read_text())[1]))
        except OSError:
            continue
    return sorted(found)


def many(ranks):
    with tempfile.TemporaryDirectory() as name, lab_of(scratch := Path(name), 2, 4) as lab, Client(lab.home) as client:
        job = submit(lab, prepare(scratch / "in", MANY.format(gates=scratch / "shared")), 4)
        events = client.follow([job])
        for step in (50, 500, 1000):
            assert any(f"after {step}".encode() in getattr(event, "data", b"") for event in events), client.status(job)
            lab.towline("checkpoint", job)
            figures = wait_until(lambda: [line.figures for line in client.story(job) if line.figures])[-1]
            sizes = f"holds {figures['size_bytes'] / 1e6:.2f} MB, and wrote {figures['written_bytes'] / 1e6:.2f}"
            print(f"after {step} steps: a checkpoint {sizes}. Proxies: {proxies_kib(lab.home)} KiB", flush=True)
            (scratch / "shared" / str(step)).touch()
        lab.towline("wait", job)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measures", nargs="*", default=["start", "many"])
    parser.add_argument("--ranks", type=int, default=24)
    args = parser.parse_args()
    for measure in args.measures:
        {"start": start, "many": many}[measure](args.ranks)
