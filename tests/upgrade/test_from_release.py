"""A deployment that a released commit wrote goes on under this checkout, once the old installation is deleted."""

import contextlib
import itertools
import json
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

from tests.support.command import Command
from tests.support.lab import DrivenLab, site, wait_until
from tests.support.scenario import build_drift, compile_into, files_of, stock_run
from tests.upgrade.batch_queue import BatchQueue
from towline import lab as labs

RELEASED_COMMITS = ["e28670a", "7f5d46f", "2590d9e", "1ec0376", "56bc6a6"]
ROOT = Path(__file__).parents[2]
SUMS = Path(__file__).with_name("programs") / "sums.c"

# Rank 1's script has not started its MPI program when the release takes its last cut.
LATE_START = """
if [ "$PMI_RANK" = 1 ] && [ -n "$HURRY" ]; then
    echo HOLD >&2
    until [ -e "$HURRY" ]; do sleep 0.2; done
fi
./model 40 && echo "$PMI_RANK is done" > "done.$PMI_RANK"
"""


def install_release(commit, directory):
    """Returns its `towline`."""
    source = directory / "source"
    source.mkdir(parents=True)
    archive = subprocess.run(["git", "-C", ROOT, "archive", commit], stdout=subprocess.PIPE, check=True)
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory / "venv"], check=True)
    pip = [sys.executable, "-m", "pip", "--python", directory / "venv/bin/python"]
    subprocess.run([*pip, "install", "--quiet", "--no-compile", source], check=True)
    return directory / "venv/bin/towline"


def write_trace(path):
    """Three sites of six slots."""
    sites = [site(name, node_limit=3) for name in ("kestrel", "marlin", "osprey")]
    links = [
        {"between": [one["name"], other["name"]], "rtt_ms": 4, "jitter_ms": 0, "bytes_s": 400e6}
        for one, other in itertools.combinations(sites, 2)
    ]
    path.write_text(json.dumps({"name": "upgrade", "horizon_s": 3600, "sites": sites, "links": links}))
    return path


class Job:
    def __init__(self, towline, inputs, ranks, command, *options):
        self.inputs, self.ranks, self.command = inputs, ranks, command
        submitted = towline("submit", "--json", "--input", inputs, "-n", ranks, *options, "--", *command)
        [self.id] = json.loads(submitted.stdout)["jobs"]

    def status(self, towline):
        return json.loads(towline("status", self.id, "--json").stdout)

    def has_checkpoint_after(self, towline, epoch):
        status = self.status(towline)
        assert status["state"] != "failed", status["reason"]
        return any(checkpoint["epoch"] > epoch for checkpoint in status["checkpoints"])

    def result(self, towline, directory):
        towline("fetch", self.id, directory)
        return towline("logs", self.id).stdout, files_of(directory)


def submit_ended_jobs(old, top):
    finished = Job(old, top / "finished", 3, [*build_drift(top / "finished", "c"), "100"])
    (top / "failed").mkdir()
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


@pytest.mark.timeout(900)
@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("commit", RELEASED_COMMITS)
def test_finished_jobs_fetch_whole_waiting_ones_run_and_checkpointed_ones_resume(tmp_path, commit, coordinators):
    home, hurry = tmp_path / "lab", tmp_path / "shared" / "hurry"
    hurry.parent.mkdir()
    old, new = Command(home, tmp_path, install_release(commit, tmp_path / "release")), Command(home, tmp_path)
    up = ["lab", "up", write_trace(tmp_path / "trace.json"), "--coordinators", coordinators, "--shared", hurry.parent]
    with contextlib.ExitStack() as stack:
        stack.callback(labs.down, home)
        old(*up)
        finished, failed = submit_ended_jobs(old, tmp_path)
        running = submit_running_jobs(old, tmp_path, hurry)
        waiting = Job(old, tmp_path / "waiting", 9, [*build_drift(tmp_path / "waiting", "c"), "100"])
        ended = [(job.status(old), job.result(old, tmp_path / f"old-{job.id}")) for job in (finished, failed)]
        assert waiting.status(old)["incarnations"] == []
        before = [job.status(old) for job in running]
        old("lab", "down")
        shutil.rmtree(tmp_path / "release")

        new(*up)
        lab = DrivenLab(home)
        stack.callback(lambda: print(lab.logs()))
        for job, (status, result) in zip((finished, failed), ended, strict=True):
            now = job.status(new)
            assert (now["state"], now["reason"]) == (status["state"], status["reason"])
            assert job.result(new, tmp_path / f"new-{job.id}") == result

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
        for job, status in zip(running, before, strict=True):
            resumed = [each["resumed_from"] for each in job.status(new)["incarnations"][len(status["incarnations"]) :]]
            assert resumed and all(number and number >= status["checkpoints"][-1]["number"] for number in resumed)


def describe_two_sites(old, queue):
    """With the release's own code, so that the credentials are that release's too."""
    code = "import sys, pathlib, towline.embedded as e; e.describe_local(pathlib.Path(sys.argv[1]), 'ab', nodes=3)"
    subprocess.run([old.program.with_name("python"), "-c", code, old.home], check=True)
    deployment = tomllib.loads((file := old.home / "deployment.toml").read_text())
    for name, each in deployment["sites"].items():
        each |= {"provider": queue.provider(name), "slots_per_node": 2, "max_nodes_per_pilot": 1}
    file.write_text(tomli_w.dumps(deployment))


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", RELEASED_COMMITS)
def test_jobs_run_on_in_the_releases_pilots_and_then_move_to_new_ones(tmp_path, commit):
    home, hurry = tmp_path / "home", tmp_path / "shared" / "hurry"
    hurry.parent.mkdir()
    old, new = Command(home, tmp_path, install_release(commit, tmp_path / "release")), Command(home, tmp_path)
    with BatchQueue(tmp_path / "queue") as queue, contextlib.ExitStack() as stack:
        describe_two_sites(old, queue)
        stack.callback(new, "down")
        old("up")
        pace = ["--env", "STEP_MS=200", "--env", f"HURRY={hurry}", "--checkpoint-every", "2s"]
        pace += ["--env", f"TOWLINE_WRITABLE={hurry.parent}"]
        running = [
            Job(old, tmp_path / name, 2, [*build_drift(tmp_path / name, "c"), "3000"], *pace) for name in ("one", "two")
        ]
        for job in running:
            wait_until(lambda job=job: job.has_checkpoint_after(old, 0), 200, "a checkpoint")
        old("down")
        old_pilots = queue.running()

        new("up")
        for job in running:
            number = job.status(new)["checkpoints"][-1]["number"]
            wait_until(
                lambda job=job, number=number: job.status(new)["checkpoints"][-1]["number"] > number + 1,
                200,
                "a checkpoint that was ordered after the upgrade",
            )
        later = Job(new, tmp_path / "later", 2, [*build_drift(tmp_path / "later", "c"), "100"])
        assert old_pilots
        queue.kill(old_pilots)
        shutil.rmtree(tmp_path / "release")
        hurry.touch()
        for job in (*running, later):
            new("wait", job.id, "--timeout", "190s")
            assert job.result(new, tmp_path / f"new-{job.id}") == stock_run(job.inputs, job.ranks, job.command)
        for job in running:
            assert job.status(new)["incarnations"][-1]["resumed_from"]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", RELEASED_COMMITS)
def test_down_saves_the_jobs_on_the_local_pilots_of_a_release_that_still_runs(tmp_path, commit):
    home, shared, work = tmp_path / "home", tmp_path / "shared", tmp_path / "work"
    shared.mkdir()
    work.mkdir()
    old, new = Command(home, work, install_release(commit, tmp_path / "release")), Command(home, work)
    script = f"echo once >> {shared}/starts; until [ -e {shared}/go ]; do sleep 0.1; done"
    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        old("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={shared}", "--", "sh", "-c", script)
        wait_until(lambda: (shared / "starts").exists() and "started" in old("history", 1).stdout)
        cannot_confirm = commit in ("e28670a", "7f5d46f")
        assert ("have been given notice" in new("down").stderr) == cannot_confirm
        new("up")
        (shared / "go").touch()
        new("wait", 1)
    assert (shared / "starts").read_text() == "once\n"
