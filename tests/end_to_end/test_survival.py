"""Unchanged programs outlive their pilots on three sites, with the stdout and files of a run under stock mpiexec."""

import itertools
import subprocess
import sys

import pytest

from tests.support.scenario import build_drift, compile_into, stock_run

STEPS = "1000"


def assert_resumed(status, restarts):
    assert status["state"] == "completed"
    resumed = [incarnation["resumed_from"] for incarnation in status["incarnations"][1:]]
    assert len(set(resumed) - {None}) >= restarts
    assert all(len(set(checkpoint["sites"])) == 2 for checkpoint in status["checkpoints"])


@pytest.mark.parametrize("language", ["c", "use mpi", "use mpi_f08", "mpi4py"])
def test_a_job_wider_than_any_site_survives_expiry_notice_and_kill(lab, submit, tmp_path, language):
    command = [*build_drift(tmp_path / "in", language), STEPS]
    job = submit(7, command)
    job.suffer(lab.expire, lab.preempt, lab.kill)
    status, stdout, files = job.finish(tmp_path / "out")
    assert (stdout, files) == stock_run(tmp_path / "in", 7, command)
    assert_resumed(status, 3)
    assert all(len(incarnation["sites"]) > 1 for incarnation in status["incarnations"])


def test_ten_restarts_in_a_row_and_live_output_repeats_nothing(lab, submit, tmp_path):
    command = [*build_drift(tmp_path / "in", "use mpi"), STEPS]
    job = submit(3, command)
    follow = [sys.executable, "-m", "towline", "logs", "-f", job.id]
    with subprocess.Popen(follow, env=lab.env, stdout=subprocess.PIPE, text=True) as follower:
        try:
            job.suffer(*itertools.islice(itertools.cycle([lab.kill, lab.preempt, lab.expire, lab.crash]), 10))
            status, stdout, files = job.finish(tmp_path / "out")
            live = follower.communicate(timeout=60)[0]
        finally:
            follower.kill()
    assert (stdout, files) == stock_run(tmp_path / "in", 3, command)
    assert sorted(live.splitlines()) == sorted(stdout.splitlines())
    assert_resumed(status, 10)


def test_a_program_that_catches_sigterm_runs_to_its_true_end(lab, submit, tmp_path):
    job = submit(2, [*compile_into(tmp_path / "in", "mpicc.mpich", "polite.c"), STEPS])
    job.suffer(lab.expire, lab.preempt)
    status, stdout, _ = job.finish(tmp_path / "out")
    assert stdout == f"rank 0 made {STEPS} steps\nrank 1 made {STEPS} steps\n"
    assert_resumed(status, 2)
