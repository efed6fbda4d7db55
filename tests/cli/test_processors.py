"""What jobs compute, and where, when sites have different processors."""

import json
import subprocess
import tomllib
from pathlib import Path

import pytest
import tomli_w

from towline.embedded import describe_local
from towline.host.cpu import cpu_flags

OLDER = [flag for flag in cpu_flags() if not flag.startswith(("fma", "avx2", "avx5", "avx_", "amx"))]

pytestmark = pytest.mark.skipif("fma" not in cpu_flags(), reason="no site can be given older processors than this")


def test_a_submission_gives_the_same_bits_once_a_site_with_older_processors_is_added(towline):
    subprocess.run(["gcc", Path(__file__).with_name("checksum.c"), "-o", towline.cwd / "model", "-lm"], check=True)
    file = describe_local(towline.home, "ab").file
    both = tomllib.loads(file.read_text())
    both["sites"]["b"] |= {"queue_wait_s": 3600, "cpu_flags": OLDER}
    results = []
    for deployment in (both | {"sites": {"a": both["sites"]["a"]}}, both):
        file.write_text(tomli_w.dumps(deployment))
        towline("down")
        towline("up")
        results.append(towline("run", "-n", 1, "--", "./model").stdout)
    assert results[0] == results[1]
    assert towline("run", "-n", 1, "--site", "a", "--site", "b", "--", "./model").stdout != results[0]


def start_with_an_older_site(towline):
    file = describe_local(towline.home, "ab").file
    both = tomllib.loads(file.read_text())
    both["sites"]["a"] |= {"queue_wait_s": 3600, "cpu_flags": cpu_flags()}
    both["sites"]["b"] |= {"cpu_flags": OLDER}
    file.write_text(tomli_w.dumps(both))
    towline("up")


def test_a_job_that_aborts_with_the_status_of_sigill_runs_once(towline):
    start_with_an_older_site(towline)
    source = "#include <mpi.h>\nint main() { MPI_Init(0, 0); return MPI_Abort(MPI_COMM_WORLD, 132); }"
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", towline.cwd / "model"], input=source, text=True, check=True)
    towline("submit", "-n", 2, "--", "./model")
    towline("wait", 1, status=1)
    assert len(json.loads(towline("status", 1, "--json").stdout)["incarnations"]) == 1


@pytest.mark.parametrize(("crashes", "state"), [(1, "completed"), (2, "failed")])
def test_a_job_that_dies_of_sigill_at_an_older_site_runs_at_the_newer_one(towline, tmp_path, crashes, state):
    start_with_an_older_site(towline)
    (runs := tmp_path / "runs").mkdir()
    towline.script("model", f"echo >> {runs}/log; [ $(wc -l < {runs}/log) -gt {crashes} ] || kill -ILL $$")
    job = towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={runs}", "--", "./model").stdout.strip()
    towline("wait", job, status=int(state == "failed"))
    status = json.loads(towline("status", job, "--json").stdout)
    assert (status["state"], [list(each["sites"]) for each in status["incarnations"]]) == (state, [["b"], ["a"]])
    assert "b may lack an instruction, so it runs elsewhere" in towline("history", job).stdout
