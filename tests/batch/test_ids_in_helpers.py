"""An array that a job submits has its own id in one member, if a script that it runs may compare the two."""

import pytest

from tests.batch.test_earlier_chains import stored
from towline.batch.next_jobs import Caller, next_job
from towline.batch.whole_nodes import whole_nodes_of
from towline.programs.environment import Shell
from towline.protocol.levels import LEVEL

SCRIPTS = {
    "pick": '[ "$SLURM_JOB_ID" != "$SLURM_ARRAY_JOB_ID" ] || touch chosen',
    "outer": '"$(dirname $0)"/pick; ./outer again',
    "is_me": '[ "$SLURM_JOB_ID" = "$1" ]',
    "note": "echo $SLURM_JOB_ID of $SLURM_ARRAY_JOB_ID",
    "submit": "sbatch --array=1-2 ./pick",
}


@pytest.mark.parametrize(
    ("line", "shared_id"),
    [
        ("./pick", "unclear"),
        (". bin/outer", "unclear"),
        ("./is_me $SLURM_ARRAY_JOB_ID && sbatch -d afterok:$SLURM_ARRAY_JOB_ID post", "array"),
        ("./is_me 7; ./note  # unlike ./pick", None),
        ("sbatch pick; ./submit", None),
        ("next=pick; sbatch $next", None),
        ("next=pick; sbatch $next; ./$next", "unclear"),
    ],
)
def test_the_scripts_that_it_runs_count_and_those_that_it_submits_do_not(tmp_path, line, shared_id):
    shell = Shell({})
    for name, code in SCRIPTS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{code}\n")
    shell.submits, shell.code, shell.login = True, set(tmp_path.iterdir()), None
    caller = Caller(
        stored([]),
        "1",
        "/run",
        {},
        {},
        shell.notes([], with_home=False, with_paths=True),
        0,
        {},
        LEVEL,
        whole_nodes_of(None),
    )
    call = next_job("slurm", ["--array=1-2", "array"], f"#!/bin/sh\n#SBATCH -n 1\n{line}\n", caller, "2")
    assert call.spec.queue.shared_id == shared_id
