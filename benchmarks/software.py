"""What a job's software costs: a command in a script, and a large Python environment.

.venv/bin/python -m benchmarks.software [commands] [environment]

commands     a bash script runs 2,000 commands of five kinds, by its own clock, against the same script by itself.
environment  a job that imports numpy, h5py and mpi4py from a 1.6 GB environment is killed, and resumes on a node
             that has none of it. The figure is the longest gap between two of its steps.
"""

import argparse
import itertools
import os
import random
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.protocol.deployment import Timing

TOWLINE = Path(sys.executable).with_name("towline")
COMMANDS = """#!/bin/bash
echo "dt = 600" >data
start=$EPOCHREALTIME
for ((i = 0; i < 400; i++)); do
    sed -n s/600/$i/p data >changed; cat changed; date -u -d @$i +%T; basename /a/$i; grep -c $i changed
done | cksum
echo $start $EPOCHREALTIME
"""
MODEL = """
import os, sys, time
import h5py, numpy
from mpi4py import MPI
while not MPI.COMM_WORLD.bcast(os.path.exists(sys.argv[1] + ".stop")):
    if not MPI.COMM_WORLD.rank:
        with open(sys.argv[1], "a") as log:
            print(time.time(), file=log)
    time.sleep(0.02)
import numpy.fft, sqlite3
print(numpy.fft.fft([1, 1]).real)
"""
ENVIRONMENT_BYTES, SMALL_FILES = 1600 << 20, 45_000


def run(directory, ranks, *words):
    env = os.environ | {"TOWLINE_HOME": str(directory.with_name("home"))}
    command = [TOWLINE, "run", "-n", str(ranks), *words]
    return subprocess.run(command, cwd=directory, env=env, input="", capture_output=True, text=True, check=True).stdout


def commands(scratch):
    (inputs := scratch / "in").mkdir()
    (inputs / "go.sh").write_text(COMMANDS)
    (inputs / "go.sh").chmod(0o755)
    printed = {"native": subprocess.check_output(["./go.sh"], cwd=inputs, text=True)}
    printed["one machine"] = run(inputs, 1, "--", "./go.sh")
    printed["own software"] = run(inputs, 1, "--software", "mine", "--", "./go.sh")
    assert len({text.split()[0] for text in printed.values()}) == 1, printed
    times_s = {name: float(text.split()[3]) - float(text.split()[2]) for name, text in printed.items()}
    print("commands:", "; ".join(f"{name} {s:.2f} s ({s / times_s['native']:.2f})" for name, s in times_s.items()))


def make_environment(directory):
    """The real packages, among as many other files as a conda environment of that size has."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory], check=True)
    [packages] = directory.glob("lib/*/site-packages")
    for name in ("numpy", "numpy.libs", "h5py", "h5py.libs", "mpi4py"):
        shutil.copytree(Path(sysconfig.get_path("purelib"), name), packages / name)
    luck = random.Random(1)
    for number in range(SMALL_FILES):
        (folder := packages / f"package{number % 150}" / f"part{number % 3000}").mkdir(parents=True, exist_ok=True)
        (folder / f"module{number}.py").write_bytes(luck.randbytes(luck.randrange(20_000)))
    missing_bytes = ENVIRONMENT_BYTES - sum(path.stat().st_size for path in packages.rglob("*"))
    for number in range(100):
        (packages / f"package{number}" / "kernels.bin").write_bytes(luck.randbytes(missing_bytes // 100))
    return directory / "bin" / "python"


def step_times(log):
    return [float(line) for line in log.read_text().split("\n")[:-1]] if log.exists() else []


def environment(scratch):
    python = make_environment(scratch / "environment")
    for name in ("in", "shared"):
        (scratch / name).mkdir()
    (scratch / "in" / "model.py").write_text(MODEL)
    log = scratch / "shared" / "steps"
    shape = {"slots_per_node": 2, "node_limit": 1, "wall_limit_s": 3600, "wait_s": (900, 900)}
    sites = [site(name, **shape) for name in ("kestrel", "marlin")]
    pilots = [{"site": each["name"], "nodes": 1, "start_s": 0, "end_s": 3600} for each in sites]
    job = Job(command=[str(python), "model.py", str(log)], ranks=2, input=str(scratch / "in"), checkpoint_every="5s")
    job.env = {"TOWLINE_WRITABLE": str(log.parent)}
    options = {"shared": [str(log.parent)], "timing": Timing()}
    with (
        running_lab(scratch / "lab", trace(*sites, initial_pilots=pilots), **options) as lab,
        Client(lab.home) as client,
    ):
        wait_until(lambda: len(client.pilots()) == 2)
        began_s = time.time()
        [job_id] = client.submit(job)
        submitted_s = time.time()
        wait_until(lambda: len(step_times(log)) > 50 and len(client.status(job_id).checkpoints) > 1, 300)
        struck_s = time.time()
        lab.kill(lab.wait_for_pilot().id)
        wait_until(lambda: len((now := client.status(job_id)).incarnations) > 1 and now.state == "running", 300)
        steps = len(step_times(log))
        wait_until(lambda: len(step_times(log)) > steps + 5)
        Path(f"{log}.stop").touch()
        [status] = client.wait([job_id], 120)
        assert status.incarnations[-1].resumed_from and b"".join(client.logs(job_id)) == b"[2. 0.]\n" * 2, status
    times_s = step_times(log)
    restart_s = max(end - start for start, end in itertools.pairwise(times_s) if end > struck_s)
    print(
        f"environment: submission {submitted_s - began_s:.1f} s; first step {times_s[0] - submitted_s:.2f} s later; "
        f"restart {restart_s:.2f} s"
    )


def main():
    cases = {case.__name__: case for case in (commands, environment)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(cases), metavar="|".join(cases))
    for name in parser.parse_args().cases:
        with tempfile.TemporaryDirectory() as scratch:
            cases[name](Path(scratch))


if __name__ == "__main__":
    main()
