"""A chain of legs that a release has begun. In `1d6c495b` its inputs do not say who wrote what."""

import json
import re
import subprocess

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import uninstall

LEG = """#!/bin/sh
#SBATCH -n 1
[ $1 != 3 ] || {{ touch waiting; until [ -e {hurry} ]; do sleep 0.2; done; }}
[ $1 != 4 ] || until [ -e {hurry}.4 ]; do sleep 0.2; done
echo leg$1 >>table
rm -f cold restart.*; echo $1 >restart.$1
[ $1 = 5 ] || sbatch -Q -J leg$(($1 + 1)) leg $(($1 + 1))
"""
LOOK = "echo col[d] restart.*; cut -d ' ' -f 1 table"


@pytest.mark.parametrize("commit", ["1d6c495b", "deaa6be6", "27477069"])
def test_the_rest_of_the_chain_and_its_followers_get_each_change_once(old, new, hurry, tmp_path):
    def sh(code):
        env = {**new.env, "PATH": f"{tmp_path}/stand-ins:/usr/bin:/bin", "TOWLINE_POLLS_ONLY": "1"}
        return subprocess.check_output(["sh", "-ec", code], cwd=new.cwd, env=env, text=True, input="").strip()

    (new.cwd / "leg").write_text(LEG.format(hurry=hurry))
    (new.cwd / "look").write_text(f"#!/bin/sh\n#SBATCH -n 1\n{LOOK}")
    sh("touch cold restart.0; echo head >table")
    try:
        old("submit", "-n", 1, "true")
        old("stand-ins", tmp_path / "stand-ins")
        sh("sbatch -J leg1 leg 1")
        wait_until(lambda: "leg3" in sh("squeue -h -o %j") and (new.cwd / "restart.2").exists(), 300)
        wait_until(lambda: "waiting" in old("ls", "leg3").stdout, 300)
        third = json.loads(old("status", "leg3", "--json").stdout)["id"]
        early = sh(f"sbatch --parsable -d afterok:{third} look")
        old("hold", third)
    finally:
        old("down")
    uninstall(old)
    try:
        new("up")
        new("stand-ins", tmp_path / "stand-ins")
        hurry.touch()
        new("release", third)
        new("wait", "--no-chain", early)  # which would otherwise race with the fourth leg for the table
        hurry.with_suffix(".4").touch()
        for job in ("leg4", "leg5"):
            new("wait", "--no-chain", job)
        last = json.loads(new("status", "leg5", "--json").stdout)["id"]
        new("wait", "--no-chain", late := sh(f"sbatch --parsable -d afterok:{last} look"))
        rows = ["head", *(f"leg{number}" for number in range(1, 6))]
        assert new("logs", early).stdout.split() == ["col[d]", "restart.3", *rows[:4]]
        assert new("logs", late).stdout.split() == ["col[d]", "restart.5", *rows]
        wait_until(lambda: not sh("squeue -h") and (new.cwd / "restart.5").exists(), 300)
        assert sh(LOOK).split() == ["col[d]", "restart.5", *rows]
        assert set(sh("sacct -n -X -S now-1day -o State").split()) == {"COMPLETED"}
        assert not list(new.cwd.glob("*.yours*"))
    finally:
        new("down")


@pytest.mark.parametrize("commit", ["27477069"])
def test_a_chain_that_lost_a_leg_before_the_upgrade_is_not_taken_to_end_there(old, new):
    (new.cwd / "leg").write_text("#!/bin/sh\n#SBATCH -n 1\necho $1 >year; [ $1 = 4 ] || sbatch leg $(($1 + 1))")
    try:
        old("submit", "leg", 1)
        old("wait", 1)
        old("remove", 2)
    finally:
        old("down")
    uninstall(old)
    try:
        new("up")
        for command in (["wait", 1], ["fetch", 1, "../out"]):
            assert "goes on with job 3" in new(*command, status=1).stderr
        new("wait", 3)
        new("fetch", 3, "../out")
        assert (new.cwd / "../out/year").read_text() == "4\n"
    finally:
        new("down")


WITH_SIDE_JOBS = """#!/bin/sh
#SBATCH -n 1
[ $1 != 3 ] || {{ mkdir tmp; touch tmp/a part edited; until [ -e {hurry} ]; do sleep 0.2; done; rm -r tmp p* e*; }}
[ $1 != 4 ] || {{ echo mean.* raw.*; exec sort table; }}
echo $1 >raw.$1
[ $1 = 3 ] || sbatch -Q -J side$1 --wrap "mv raw.$1 mean.$1; echo side$1 >>table"
sbatch -Q -J leg$(($1 + 1)) leg $(($1 + 1))
"""


@pytest.mark.parametrize("removed", ["side1", "leg1", "leg2"])
@pytest.mark.parametrize("commit", ["1d6c495b", "deaa6be6", "27477069"])
def test_later_jobs_get_the_side_jobs_and_lack_the_checkpoints_from_before_the_upgrade(
    old, new, hurry, commit, removed
):
    def states():
        return {each["name"]: each["state"] for each in json.loads(old("status", "--json").stdout)}

    def has_fetched_checkpoint():
        old("checkpoint", "leg3")
        old("fetch", "leg3", ".")
        return (new.cwd / "edited").exists()

    (new.cwd / "leg").write_text(WITH_SIDE_JOBS.format(hurry=hurry))
    (new.cwd / "table").write_text("head\n")
    try:
        old("submit", "--name", "leg1", "leg", 1)
        expected = {"side1": "completed", "side2": "completed", "leg3": "running"}
        wait_until(lambda: expected.items() <= states().items(), 300)
        wait_until(has_fetched_checkpoint, 300)
        third = json.loads(old("status", "leg3", "--json").stdout)["id"]
        old("hold", third)
    finally:
        old("down")
    uninstall(old)
    (new.cwd / "edited").write_text("mine")
    (new.cwd / "look").write_text(f"#!/bin/sh\n#SBATCH -n 1 -J look -d afterok:{third}\necho par[t] tm[p] edite[d]")
    try:
        new("up")
        new("remove", removed)
        hurry.touch()
        new("release", third)
        new("wait", "--no-chain", third)
        if (commit, removed) == ("1d6c495b", "leg2"):  # only that leg's record told whether it had got side1's files
            assert "from before the upgrade, has been removed" in new("wait", "--no-chain", "leg4", status=1).stderr
            return
        new("submit", "look")
        for job in ("leg4", "look"):
            new("wait", "--no-chain", job)
        assert new("logs", "leg4").stdout.split() == ["mean.1", "mean.2", "raw.3", "head", "side1", "side2"]
        assert new("logs", "look").stdout.split() == ["par[t]", "tm[p]", "edited"]
        new("wait", 1)
        new("fetch", 1, "../whole")
        assert any("mean.2 raw.3" in log.read_text() for log in (new.cwd / "../whole").glob("slurm-*.out"))
        assert re.search(r"(?m)^\d+ +leg4 +4 +completed", new("status").stdout)
    finally:
        new("down")
