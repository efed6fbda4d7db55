"""Programs that a batch script names, unpacks or builds only as it runs."""

import json
import shutil
import subprocess

import pytest

from tests.other_mpis.installations import MPIS
from tests.support import legs
from tests.support.command import shared_home, towline  # noqa: F401

OPEN_MPI = MPIS["openmpi4"].compilers[".c"], MPIS["openmpi4"].libraries
ONE_ROUND = legs.leg("tide", 2, rounds=1)[0]


def test_they_travel_with_their_libraries_and_choose_the_mpi(lab, tmp_path):
    (top := tmp_path / "models").mkdir()
    subprocess.run(["cc", "-shared", "-xc", "/dev/null", "-o", top / "libown.so"], check=True)
    own = [f"-L{top}", f"-Wl,-rpath,{top},--no-as-needed", "-lown"]
    legs.prepare(top / "build_cold", OPEN_MPI[0], OPEN_MPI[1] + own)
    (listed := tmp_path / "listed").mkdir()
    shutil.copy(top / "build_cold/legs", listed / "server")
    (inputs := tmp_path / "in").mkdir()
    (inputs / "map").write_text(f"* {listed}/server tide 1 0\n")
    lines = [f"until [ -e {tmp_path}/shared/go ]; do sleep 0.1; done", f"TOP={top} CASE=$(echo cold) EXE=legs"]
    lines += ["srun $TOP/build_$CASE/$EXE tide 1 0", "rm tide.state", "srun --multi-prog map"]
    (inputs / "job.sh").write_text("\n".join(["#!/bin/sh -e", *lines, ""]))
    [job] = json.loads(lab.towline("submit", "--json", "-n", 2, "--batch", "job.sh", cwd=inputs).stdout)["jobs"]
    for each in (top, listed):
        shutil.rmtree(each)
    (tmp_path / "shared/go").touch()
    lab.towline("wait", job, "--timeout", "100s")
    assert lab.towline("logs", job).stdout == ONE_ROUND * 2


@pytest.mark.parametrize("making", ["tar xf legs.tgz", "mpicc.openmpi legs.c -o legs"])
def test_an_open_mpi_program_that_the_script_makes_runs(towline, making):  # noqa: F811
    if "tar" in making:
        subprocess.run(["tar", "czf", "legs.tgz", "--remove-files", "legs"], cwd=legs.prepare(towline.cwd, *OPEN_MPI))
    shutil.copy(legs.SOURCE, towline.cwd)
    towline.script("job.sh", f"{making}; srun ./legs tide 1 0")
    assert towline("run", "-n", 2, "--batch", "job.sh").stdout == ONE_ROUND


def test_one_that_nothing_showed_fails_the_job_with_a_remedy_that_works(towline):  # noqa: F811
    subprocess.run("base64 legs >coded; rm legs", shell=True, cwd=legs.prepare(towline.cwd, *OPEN_MPI), check=True)
    towline.script("job.sh", "base64 -d coded >$TMPDIR/legs; chmod +x $TMPDIR/legs; srun $TMPDIR/legs tide 1 0; true")
    assert "--open-mpi DIR" in towline("run", "-n", 2, "--batch", "job.sh", status=1).stderr
    assert towline("run", "-n", 2, "--open-mpi", "/usr", "--batch", "job.sh").stdout == ONE_ROUND
