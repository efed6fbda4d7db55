"""What a job's later legs miss."""

import os
import subprocess

import pytest

from tests.known_issues.runner import known_issue
from tests.programs.test_profile_trials import learnt
from towline.batch.login_profile import after_profile
from towline.programs.login import after_login


@pytest.mark.parametrize(
    ("text", "script", "passed"),
    [
        ("export OUT=${OUT:-/usual}", "module purge", {"OUT": None}),
        ("export OUT=$NETCDF/lib", "module load netcdf", {"NETCDF": "/opt/netcdf"}),
        ("export MODE=${MODE:-slow}; [ $MODE = fast ] && export OUT=less", "export MODE=$1", {"MODE": "fast"}),
    ],
)
@known_issue("next-leg-misses-a-branch-of-the-profile")
def test_a_login_script_that_a_job_submits_gets_what_the_profile_gives(tmp_path, text, script, passed):
    (tmp_path / "in").mkdir()
    (tmp_path / ".profile").write_text(f"{text}\n")
    start = after_login("/bin/bash", {"HOME": str(tmp_path), "PATH": os.defpath})
    profile = learnt(start, tmp_path / "in", f"#!/bin/bash -l\n{script}")
    real = after_login("/bin/bash", {name: value for name, value in (start | passed).items() if value is not None})
    return (start | passed | after_profile(profile, None, passed, script)).get("OUT") == real["OUT"]


@known_issue("unlike-last-leg-passes-success-check")
def test_a_failed_last_leg_without_mpi_fails_the_job(towline):
    towline.script("model", '[ $1 = 1 ] && echo "NORMAL END" || echo FATAL')
    towline.script("job.slurm", "#SBATCH -n 1\nsrun ./model 1; srun ./model 2")
    command = [towline.program, "run", "--success-text", "NORMAL END", "job.slurm"]
    return subprocess.run(command, cwd=towline.cwd, env=towline.env, capture_output=True).returncode != 0
