"""A program that goes wrong ends as failed, once, with the rank, the status and the end of its stderr."""

import json

from tests.support.scenario import compile_into

REASONS = {
    "exit": "rank 2 exited with status 3",
    "abort": "rank 2 called MPI_Abort with status 7",
    "crash": "rank 2 was killed by signal 11",
    "leave": "rank 2 exited with status 0, but",
    "grow": "rank 2 ran out of memory",
}


def test_failures_name_the_rank_the_status_and_the_stderr(lab, submit, tmp_path):
    command = compile_into(tmp_path / "in", "mpicc.mpich", "misbehave.c")
    jobs = {how: submit(3, [*command, how], "--memory-per-rank", "200M") for how in REASONS}
    for how, job in jobs.items():
        assert lab.towline("wait", job.id, "--timeout", "120s", check=False).returncode == 1
        status = json.loads(lab.towline("status", job.id, "--json").stdout)
        assert status["state"] == "failed"
        assert REASONS[how] in status["reason"]
        assert "salinity is negative" in status["reason"]
        assert len(status["incarnations"]) == 1
        assert lab.towline("logs", job.id).stdout == "rank 0 is here\nrank 1 is here\nrank 2 is here\n"
