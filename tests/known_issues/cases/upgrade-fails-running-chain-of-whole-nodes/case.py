import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / "_lib"), str(Path(__file__).resolve().parents[1] / "_lib")]
from operators_sites import CONTROL, run
from operators_upgrade import previous_release

# deaa6be6 gives this script two slots, which the site's one node holds.
SCRIPT = """#!/bin/bash
#SBATCH --nodes=2
until [ -e go ]; do sleep 0.3; done
srun -n 2 true
echo leg >> legs
[ $(wc -l < legs) -ge 2 ] || sbatch job.slurm
"""


def main(s):
    s.command = [previous_release(s.top)]
    s.describe("a")
    s.by_hand()
    s.await_state(job := s.submit(s.script("job.slurm", SCRIPT)), "running")
    s.tl("hold", job, must=True)
    s.tl("down", home=s.home("a"), must=True)
    s.command = s.command if CONTROL else ["towline"]
    s.tl("up", home=s.home("a"), must=True)
    s.tl("release", "--all", must=True)
    s.tl("put", job, s.script("go", ""), must=True)
    return not any(s.tl("wait", each, show=True).returncode for each in (job, int(job) + 1))


run(main)
