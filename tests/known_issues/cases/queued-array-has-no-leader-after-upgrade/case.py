from operators_sites import CONTROL, run, say
from upgrade_one import release, upgrade

ARRAY = """#!/bin/sh
#SBATCH -n 1 --array=1-2
if [ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ]; then echo leader; else echo other; fi
"""


def main(s):
    s.command = ["towline" if CONTROL else release(s)]
    first = s.submit("-n", 1, "--", "sh", "-c", "until [ -e go ]; do sleep 0.3; done")
    s.submit("--needs", first, s.script("array", ARRAY))
    upgrade(s, 1, 2, 3)
    (s.work / "go").touch()
    s.tl("put", first, "go", must=True)
    s.tl("wait", 2, 3, must=True)
    say("the members completed, and said", said := s.lines(2) + s.lines(3))
    return said.count("leader") == 1


run(main)
