"""Step times of programs built with Open MPI and Intel MPI, against the same binaries under their own launchers.

.venv/bin/python -m benchmarks.other_mpis [--runs N] [--ranks N] [CASE...]

The launchers keep their default binding and waiting. A step's time is taken from the program's lines of progress, by a
script around each rank, and the first fifth is left out. Runs alternate, and each must print the launcher's results.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.other_mpis.installations import HDF5, MPIS, OCEAN

PROGRAMS = Path(__file__).with_name("programs")
TOWLINE = Path(sys.executable).with_name("towline")
STAMPS = '"$@" | while read -r line; do echo "$EPOCHREALTIME $line"; done'
MELT = """
units lj
lattice fcc 0.8442
region box block 0 20 0 20 0 20
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
neigh_modify delay 0 every 20 check no
fix 1 all nve
fix 2 all print 50 "step $(step) $(temp:%.10f)"
run 1500
"""
# For each: its MPI, its source, the flags that build it, and its command.
CASES = {
    **{f"halo-{name}": (name, PROGRAMS / "halo_steps.c", ["-lm"], ["./model"]) for name in MPIS},
    **{
        f"ocean-{name}": (name, OCEAN, [], ["./model", "nx=512", "ny=512", "steps=5000", "report_every=100"])
        for name in MPIS
    },
    "hdf5-openmpi4": ("openmpi4", PROGRAMS / "hdf5_steps.c", [*HDF5, "-lm"], ["./model"]),
    "lammps-openmpi4": ("openmpi4", None, [], ["stdbuf", "-oL", "lmp", "-in", "melt.lmp", "-log", "none"]),
}


def timed(command, inputs, env):
    """The results, the microseconds of a step, and what else the program has noted."""
    with tempfile.TemporaryDirectory() as scratch:
        work = shutil.copytree(inputs, Path(scratch, "work"))
        env = os.environ | env | {"TOWLINE_HOME": f"{scratch}/home", "OMP_NUM_THREADS": "1"}
        done = subprocess.run(command, cwd=work, env=env, input="", capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    steps = re.findall(r"(?m)^([\d.]+) step +(\d+) (.*)", done.stdout)
    (first_s, first, _), (last_s, last, _) = steps[len(steps) // 5], steps[-1]
    step_us = 1e6 * (float(last_s) - float(first_s)) / (int(last) - int(first))
    return [step[1:] for step in steps], step_us, "".join(re.findall(r" note( .*)", done.stdout))


def measure(case, ranks, runs, inputs):
    name, source, flags, command = CASES[case]
    mpi = MPIS[name]
    if source:
        mpi.build(source, inputs, "-O2", *flags)
    (inputs / "melt.lmp").write_text(MELT)
    each_rank = ["-n", str(ranks), "bash", "-c", STAMPS, "bash", *command]
    for _ in range(runs):
        expected, own_us, own_note = timed([*mpi.default_launcher, *each_rank], inputs, mpi.default_env)
        found, our_us, note = timed([TOWLINE, "run", *each_rank[:2], "--", *each_rank[2:]], inputs, {})
        assert found == expected
        print(f"{case}: {our_us:.0f} us{note}; own {own_us:.0f}{own_note}; ratio {our_us / own_us:.2f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="|".join(CASES))
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    for case in args.cases:
        with tempfile.TemporaryDirectory() as inputs:
            measure(case, args.ranks, args.runs, Path(inputs))


if __name__ == "__main__":
    main()
