"""Which scripts get the sizes of the first command line."""

import random

import pytest

from towline.batch.directives import directives_in, read_directives
from towline.batch.own_options import likeness_of, options_for
from towline.batch.request import Request
from towline.protocol.own_options import FirstScript, Options

# The first leg, a later one, and other work.
WORK = [
    ("srun ./model cold", "srun ./model restart", "srun ./plot"),
    ("srun --cpu-bind cores ./model 1", "srun --cpu-bind cores ./model 2", "srun --cpu-bind cores ./plot"),
    ("mpiexec -n $SLURM_NTASKS pw.x <a", "mpiexec -n $SLURM_NTASKS pw.x <b", "mpiexec -n $SLURM_NTASKS bands.x"),
    ("srun python3 -u model.py 1990", "srun python3 -u model.py 1991", "srun python3 -u plot.py"),
    ("EXE=./model; srun $EXE", "EXE=./model; srun $EXE >log", "EXE=./plot; srun $EXE"),
    ("srun sh -c './model 1'", "srun sh -c './model 2'", "srun sh -c 'echo row >>table'"),
    ("./run_leg.sh 1", "./run_leg.sh 2", "srun ./plot"),
]


def likeness(name, *lines):
    directives = list(directives_in(text := "\n".join(["#!/bin/sh", *lines, ""])))
    return likeness_of(name, text, directives, read_directives(name, directives, "slurm", {}))


@pytest.mark.parametrize("seed", range(60))
def test_the_size_reaches_a_generated_leg_and_no_other_work_with_the_same_directives(seed):
    draw = random.Random(seed)
    header = "#SBATCH " + draw.choice(["-n 1", "-N 1", "-t 5"]) + draw.choice(["", " -J {}"])
    common = draw.sample(["set -e", "cd $SLURM_SUBMIT_DIR", "ulimit -s unlimited", "# srun ./model"], 2)
    names = ("model", "leg2", "post")
    model, leg, post = (
        likeness(n, header.format(n), *common, w) for n, w in zip(names, draw.choice(WORK), strict=True)
    )
    first = FirstScript(likeness=model, given=Options(ranks=3))
    assert [options_for(first, each, [], Request("slurm")).ranks for each in (model, leg, post)] == [3, 3, None]
