"""An array that a release has accepted starts only after the upgrade."""

import contextlib

import pytest

from tests.upgrade.releases import Job, uninstall

SCRIPT = """#!/bin/sh
#SBATCH -n 1
[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ] && echo leader || echo other
echo $SLURM_ARRAY_TASK_ID >restart
sbatch --parsable --dependency=afterok:$SLURM_JOB_ID --wrap 'cat restart'
"""


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", ["1d6c495b"])  # the first release that read directives
def test_it_has_one_leader_and_each_member_follows_itself(old, new, tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        gate = Job(old, inputs := tmp_path / "inputs", 1, ["sh", "-c", "until [ -e go ]; do sleep 0.1; done"])
        (inputs / "array").write_text(SCRIPT)
        members = old("submit", "--input", inputs, "--needs", gate.id, "--array", "1-2", "array").stdout.split()
        old("hold", gate.id, *members)
        old("down")
        uninstall(old)

        new("up")
        new("release", "--all")
        (tmp_path / "go").touch()
        new("put", gate.id, tmp_path / "go")
        new("wait", "--no-chain", *members)
        roles, legs = zip(*(new("logs", job).stdout.split() for job in members), strict=True)
        new("wait", "--no-chain", *legs)
        assert roles == ("leader", "other")
        assert [new("logs", job).stdout for job in legs] == ["1\n", "2\n"]
