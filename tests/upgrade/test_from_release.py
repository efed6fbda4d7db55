"""A deployment that a released commit wrote goes on under this checkout, once the old installation is deleted."""

import contextlib
from pathlib import Path

import pytest

from tests.support.lab import DrivenLab, wait_until
from tests.support.scenario import build_drift, compile_into, stock_run
from tests.upgrade.releases import Job, uninstall, write_trace
from towline import lab as labs

SUMS = Path(__file__).with_name("programs") / "sums.c"
STEPS = ("before", "ranks", "after")

# Rank 1's script has not started its MPI program when the release takes its last cut.
LATE_START = """
if [ "$PMI_RANK" = 1 ] && [ -n "$HURRY" ]; then
    echo HOLD >&2
    until [ -e "$HURRY" ]; do sleep 0.2; done
fi
./model 40 && echo "$PMI_RANK is done" > "done.$PMI_RANK"
"""


def submit_ended_jobs(old, top):
    finished = Job(old, top / "finished", 3, [*build_drift(top / "finished", "c"), "100"])
    failed = Job(old, top / "failed", 1, ["sh", "-c", "mkdir -p a/b; echo half > a/b/c; echo so far; exit 3"])
    old("wait", finished.id)
    old("wait", failed.id, status=1)
    return finished, failed


def submit_running_jobs(old, top, hurry):
    """Returns once each has a checkpoint."""
    pace = ["--env", "STEP_MS=200", "--env", f"HURRY={hurry}", "--checkpoint-every", "2s"]
    spanning = Job(old, top / "spanning", 7, [*compile_into(top / "spanning", "mpicc.mpich", SUMS), "40"], *pace)
    compile_into(top / "late", "mpicc.mpich", SUMS)
    late = Job(old, top / "late", 2, ["sh", "-c", LATE_START], *pace)
    writing = Job(old, top / "writing", 2, [*build_drift(top / "writing", "use mpi"), "3000"], *pace)
    python = Job(old, top / "python", 2, [*build_drift(top / "python", "mpi4py"), "3000"], *pace)
    for job in (spanning, late):
        wait_until(lambda job=job: "HOLD" in old("logs", job.id, "--stderr").stdout, 200, "a cut of the waiting rank")
    for job in (writing, python):
        wait_until(lambda job=job: job.has_checkpoint_after(old, 0), 200, "a checkpoint")
    assert len(spanning.status(old)["incarnations"][-1]["sites"]) > 1
    return [spanning, late, writing, python]


def submit_jobs_with_steps(commit, old, top, hurry):
    """One job for each of `before`, the ranks and `after`. Returns once each waits there, and has a checkpoint."""
    jobs = []
    for waiting in STEPS:
        pause = 'echo HOLD >&2; until [ -e "$HURRY" ]; do sleep 0.2; done; '
        before, ranks, after = (
            f"echo {step} >> log; {pause * (step == waiting)}echo {step} | tee -a log" for step in STEPS
        )
        options = ["--before", before, "--after", after, "--env", f"HURRY={hurry}", "--checkpoint-every", "2s"]
        jobs.append(Job(old, top / f"in-{waiting}", 1, ["sh", "-c", ranks], *options))
    if commit == "eda2cb8":  # the first to take images of the steps of a job with restart markers
        options += ["--checkpoint", "files", "--restart-marker", "set"]
        jobs.append(Job(old, top / "markers", 1, ["sh", "-c", f"{ranks}; echo 1 > set; sleep 3"], *options))
    for job in jobs:
        wait_until(lambda job=job: "HOLD" in old("logs", job.id, "--stderr").stdout, 200, "a cut of the waiting step")
    return jobs


@pytest.mark.timeout(900)
@pytest.mark.parametrize("coordinators", [1, 3])
def test_finished_jobs_fetch_whole_waiting_ones_run_and_checkpointed_ones_resume(
    tmp_path, commit, old, new, hurry, coordinators
):
    up = ["lab", "up", write_trace(tmp_path / "trace.json"), "--coordinators", coordinators, "--shared", hurry.parent]
    with contextlib.ExitStack() as stack:
        stack.callback(labs.down, new.home)
        old(*up)
        finished, failed = submit_ended_jobs(old, tmp_path)
        running = submit_running_jobs(old, tmp_path, hurry)
        with_steps = submit_jobs_with_steps(commit, old, tmp_path, hurry)
        waiting = Job(old, tmp_path / "waiting", 9, [*build_drift(tmp_path / "waiting", "c"), "100"])
        ended = [(job.status(old), job.result(old, tmp_path / f"old-{job.id}")) for job in (finished, failed)]
        assert waiting.status(old)["incarnations"] == []
        held = [] if commit == "e28670a" else [running[-1], with_steps[0]]  # that release has no `hold`
        for job in held:
            old("hold", job.id)
        before = [job.status(old) for job in running]
        old("lab", "down")
        uninstall(old)

        new(*up)
        lab = DrivenLab(new.home)
        stack.callback(lambda: print(lab.logs()))
        for job, (status, result) in zip((finished, failed), ended, strict=True):
            now = job.status(new)
            assert (now["state"], now["reason"]) == (status["state"], status["reason"])
            assert job.result(new, tmp_path / f"new-{job.id}") == result

        for job in held:
            assert job.status(new)["held"]
            new("release", job.id)

        # The release's code is still in these ranks, so this checkout must also cut them, and restore its own cuts.
        for job, status in zip(running, before, strict=True):
            epoch = status["incarnations"][-1]["epoch"]
            wait_until(lambda job=job, epoch=epoch: job.has_checkpoint_after(new, epoch), 200, "a new checkpoint")
        for pilot in lab.busy():
            lab.kill(pilot.id)
        hurry.touch()
        for job in (*running, waiting):
            new("wait", job.id, "--timeout", "190s")
            assert job.result(new, tmp_path / f"new-{job.id}") == stock_run(job.inputs, job.ranks, job.command)
        for job in with_steps:
            new("wait", job.id, "--timeout", "190s")
            stdout, files = job.result(new, tmp_path / f"new-{job.id}")
            assert stdout.split() == list(STEPS)
            assert files["log"].decode() == "".join(f"{step}\n" * 2 for step in STEPS) and set(files) <= {"log", "set"}
            assert job.status(new)["incarnations"][-1]["resumed_from"]
        for job, status in zip(running, before, strict=True):
            resumed = [each["resumed_from"] for each in job.status(new)["incarnations"][len(status["incarnations"]) :]]
            assert resumed and all(number and number >= status["checkpoints"][-1]["number"] for number in resumed)
