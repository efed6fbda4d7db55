"""A job that hangs says so and shows where, and one that crashes gives its frames."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.support.command import Command, shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.snapshots import open_snapshot
from towline.protocol.base import Refusal

SOURCE = Path(__file__).with_name("programs") / "troubled.c"


def place_of(text):
    return f"troubled.c:{next(at for at, line in enumerate(SOURCE.read_text().splitlines(), 1) if text in line)}"


@pytest.fixture
def towline(shared_home, tmp_path):  # noqa: F811
    (work := tmp_path / "work").mkdir()
    subprocess.run(["mpicc.mpich", "-g", "-O1", "-pthread", SOURCE, "-o", work / "troubled"], check=True)
    command = Command(shared_home, work)
    yield command
    with Client(shared_home) as client:
        client.cancel([job.id for job in client.jobs() if not job.ended_at])


def stacks_once(client, job, condition):
    def look():
        try:
            return condition(stacks := client.stacks(job)) and stacks
        except Refusal:
            return None

    return wait_until(look)


def is_in(function):
    return lambda stacks: len(stacks) == 2 and any(frame.function == function for frame in stacks[0].frames)


def test_stacks_name_the_odd_rank_and_its_line_before_and_after_a_move(towline):
    job = towline("submit", "-n", 3, "./troubled", "receive").stdout.strip()
    with Client(towline.home) as client:
        before = stacks_once(client, job, is_in("MPI_Recv"))
        towline("hold", job)
        assert "has no processes" in towline("stacks", job, status=1).stderr
        towline("release", job)
        after = stacks_once(client, job, is_in("MPI_Recv"))
    assert after[0] == before[0]
    lines = towline("stacks", job).stdout.splitlines()
    assert (lines[0], lines[2]) == ("rank 1: troubled", f"    go_wrong ({place_of('MPI_Recv')})")
    odd, others = json.loads(towline("stacks", job, "--json").stdout)
    assert (odd["ranks"], others["ranks"]) == ([1], [0, 2])
    assert [frame["function"] for frame in others["frames"]] == ["MPI_Barrier", "main"]


def test_a_rank_that_cannot_answer_does_not_hide_the_others(towline):
    job = towline("submit", "-n", 2, "--checkpoint", "files", "./troubled", "stop").stdout.strip()
    with Client(towline.home) as client:
        waiting, stopped = stacks_once(client, job, lambda stacks: any("suspended" in each.problem for each in stacks))
    assert (waiting.frames[-1].function, stopped.ranks) == ("main", [1])


@pytest.mark.parametrize("mode", ["receive", "poll", "lock"])
def test_a_deadlock_is_said_and_then_fails_the_job_with_its_place(towline, mode):
    job = towline("submit", "-n", 2, "--fail-if-stuck", "10s", "./troubled", mode).stdout.strip()
    with Client(towline.home) as client:
        wait_until(lambda: "seems stuck" in (client.status(job).reason or ""))
        towline("wait", job, status=1)
        reason = client.status(job).reason
    assert "made no progress for 10 s" in reason and "go_wrong (troubled.c:" in reason


@pytest.mark.parametrize("words", ["flock", "heartbeat", "no-alarm", "joined 0 multiple", "receive 0 main-receives"])
def test_a_deadlock_is_found_in_any_thread_and_on_a_files_lock(towline, words):
    said = towline("run", "-n", 2, "--fail-if-stuck", "3s", "./troubled", *words.split(), status=1).stderr
    assert "made no progress" in said


@pytest.mark.parametrize(("library", "mode"), [("openmpi", "ticks"), ("mpich", "alarms")])
def test_a_timer_that_only_ticks_does_not_hide_a_deadlock(towline, library, mode):
    subprocess.run([f"mpicc.{library}", "-pthread", SOURCE, "-o", towline.cwd / "ticking"], check=True)
    job = towline("submit", "-n", 2, "--fail-if-stuck", "1s", "./ticking", mode).stdout.strip()
    with Client(towline.home) as client:
        wait_until(lambda: "made no progress for" in (client.status(job).reason or ""))


def test_a_script_that_prints_beside_a_deadlocked_step_does_not_hide_it(towline):
    towline.script("job.sh", "while sleep 0.5; do date; done & srun ./troubled receive")
    said = towline("run", "-n", 2, "--fail-if-stuck", "4s", "--batch", "job.sh", status=1).stderr
    assert "made no progress" in said and "go_wrong" in said


def test_a_scripts_launcher_does_not_hide_a_rank_that_waits_for_a_lock(towline):
    (towline.cwd / "job.sh").write_text("#!/bin/sh\n#SBATCH -n 2 -o log\nsrun ./troubled lock\n")
    job = towline("submit", "--fail-if-stuck", "2s", "job.sh").stdout.strip()
    with Client(towline.home) as client:
        wait_until(lambda: "made no progress for" in (client.status(job).reason or ""))


def test_checkpoints_hold_the_time_without_progress(towline):
    job = towline("submit", "-n", 2, "--fail-if-stuck", "30s", "./troubled", "receive").stdout.strip()
    with Client(towline.home) as client:
        wait_until(lambda: "seems stuck" in (client.status(job).reason or ""))
        towline("hold", job)
        assert client._run(_snapshot(client, job)).stuck_s >= 15


async def _snapshot(client, job):
    async with open_snapshot(client._session, await client._session.job(job)) as (_, snapshot):
        return snapshot


@pytest.mark.parametrize(
    "script",
    [
        "srun ./troubled compute 12",
        "srun ./troubled sleep 12",
        "sleep 12 | srun sh -c 'cat; ./troubled nothing'",
        "timeout 12 srun ./troubled thread; true",
        "srun --time=0:12 ./troubled lock; true",
        "bash -c 'coproc cat; timeout 12 cat <&${COPROC[0]}; kill $!'",
    ],
)
def test_long_serial_work_is_not_stuck(towline, script):
    towline.script("job.sh", script)
    towline("run", "-n", 2, "--fail-if-stuck", "3s", "--batch", "job.sh")


@pytest.mark.parametrize(
    "words",
    [
        "alarm 12",
        "compute 12 thread-receives",
        "sleep 12 main-receives",
        "sigsuspend 12",
        "timed-poll 12 main-receives",
        "timerfd 12 main-receives",
    ],
)
def test_a_rank_is_not_stuck_while_any_of_its_threads_works_or_sleeps(towline, words):
    towline("run", "-n", 2, "--fail-if-stuck", "3s", "./troubled", *words.split())


@pytest.mark.parametrize(("mode", "number", "code"), [("fault", 11, "(volatile int *)8"), ("abort", 6, "abort()")])
@pytest.mark.parametrize("wrapper", [(), ("sh", "-c", '"$@"; exit $?', "sh")])
def test_a_crash_gives_its_frames_and_keeps_its_status(towline, wrapper, mode, number, code):
    job = towline("submit", "-n", 2, "--", *wrapper, "./troubled", mode).stdout.strip()
    towline("wait", job, status=1)
    with Client(towline.home) as client:
        status = client.status(job)
    assert f"go_wrong ({place_of(code)}), called from main" in status.reason
    assert status.exit_status == 128 + number


def test_a_crash_in_a_second_thread_gives_its_frames(towline):
    said = towline("run", "-n", 2, "./troubled", "fault in a thread", status=1).stderr
    assert f"crashed in fault ({place_of('(volatile int *)16')})" in " ".join(said.split())


def test_no_thread_runs_on_while_a_crashed_ones_frames_are_read(towline):
    subprocess.run(["gcc", "-pthread", SOURCE.with_name("outrun.c"), "-o", towline.cwd / "outrun"], check=True)
    towline.script("job.sh", "./outrun; echo $?; ./outrun main; echo $?")
    assert towline("run", "-n", 1, "--batch", "job.sh").stdout.split() == ["139", "139"]


def test_a_crash_that_a_batch_script_passes_over_is_in_the_history(towline):
    towline.script("job.sh", "srun ./troubled fault; echo $?")
    job = towline("submit", "-n", 2, "--batch", "job.sh").stdout.strip()
    towline("wait", job)
    assert towline("logs", job).stdout.endswith("139\n")
    assert "crashed in go_wrong" in " ".join(towline("history", job).stdout.split())
