"""Daemons, pilots and clients of a released commit are refused, and no job is the worse for it."""

import contextlib
import itertools
import json
import subprocess
import tomllib

import pytest
import tomli_w

from tests.support.lab import wait_until
from tests.support.scenario import build_drift, stock_run
from tests.upgrade.batch_queue import BatchQueue
from tests.upgrade.releases import Job, uninstall

REFUSAL = "runs an earlier release of Towline"
REMEDY = "run `towline down` on every host"


def describe_two_sites(old, queue):
    """With the release's own code, so that the credentials are that release's too."""
    code = "import sys, pathlib, towline.embedded as e; e.describe_local(pathlib.Path(sys.argv[1]), 'ab', nodes=3)"
    subprocess.run([old.program.with_name("python"), "-c", code, old.home], check=True)
    deployment = tomllib.loads((file := old.home / "deployment.toml").read_text())
    for name, each in deployment["sites"].items():
        each |= {"provider": queue.provider(name), "slots_per_node": 2, "max_nodes_per_pilot": 1}
    file.write_text(tomli_w.dumps(deployment))


@pytest.mark.timeout(900)
def test_pilots_that_were_left_running_are_fenced_and_their_jobs_resume(tmp_path, old, new, hurry):
    beats = hurry.with_name("beats")
    with BatchQueue(tmp_path / "queue") as queue, contextlib.ExitStack() as stack:
        describe_two_sites(old, queue)
        stack.callback(new, "down")
        old("up")
        pace = ["--env", "STEP_MS=200", "--env", f"HURRY={hurry}", "--checkpoint-every", "2s"]
        pace += ["--env", f"TOWLINE_WRITABLE={hurry.parent}"]
        running = [
            Job(old, tmp_path / name, 2, [*build_drift(tmp_path / name, "c"), "3000"], *pace) for name in ("one", "two")
        ]
        # Two live copies of this job would write the same number twice in a row, or their numbers in turn.
        count = f'n=0; until [ -e "$HURRY" ]; do n=$((n + 1)); echo $n >> log; echo $n >> {beats}; sleep 0.1; done'
        counting = Job(old, tmp_path / "counting", 1, ["sh", "-c", count], *pace)
        for job in (*running, counting):
            wait_until(lambda job=job: job.has_checkpoint_after(old, 0), 200, "a checkpoint")
        before = {job: job.status(old) for job in (*running, counting)}
        old("down")
        old_pilots = queue.running()
        assert old_pilots

        new("up")
        later = Job(new, tmp_path / "later", 2, [*build_drift(tmp_path / "later", "c"), "100"])
        for job, status in before.items():
            epoch = status["incarnations"][-1]["epoch"]
            wait_until(lambda job=job, epoch=epoch: job.has_checkpoint_after(new, epoch), 200, "a new checkpoint")
        wait_until(lambda: set(old_pilots).isdisjoint(queue.running()), 200, "the old pilots to be cancelled")
        uninstall(old)
        hurry.touch()
        for job in (*running, later):
            new("wait", job.id, "--timeout", "190s")
            assert job.result(new, tmp_path / f"new-{job.id}") == stock_run(job.inputs, job.ranks, job.command)
        new("wait", counting.id, "--timeout", "190s")
        for job, status in before.items():
            [resumed] = job.status(new)["incarnations"][len(status["incarnations"]) :]
            assert resumed["resumed_from"] >= status["checkpoints"][-1]["number"]
        new("fetch", counting.id, tmp_path / "counted")
    numbers = list(map(int, beats.read_text().split()))
    assert sum(after != number + 1 for number, after in itertools.pairwise(numbers)) <= 1  # where it resumed
    assert list(map(int, (tmp_path / "counted/log").read_text().split())) == list(range(1, numbers[-1] + 1))
    logged = [json.loads(line) for file in new.home.glob("logs/agent-*.log") for line in file.read_text().splitlines()]
    assert any(REFUSAL in line["text"] for line in logged)


@pytest.mark.timeout(900)
def test_clients_and_daemons_refuse_each_other_and_down_still_saves_the_jobs(old, new, hurry):
    starts = hurry.with_name("starts")
    script = f"echo once >> {starts}; until [ -e {hurry} ]; do sleep 0.1; done"
    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        old("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={hurry.parent}", "--", "sh", "-c", script)
        wait_until(lambda: starts.exists() and "started" in old("history", 1).stdout)
        for words in (["status"], ["submit", "-n", 1, "true"], ["cancel", 1]):
            refusal = new(*words, status=1).stderr
            assert f"coordinator-local-0 {REFUSAL}" in refusal and REMEDY in refusal
        assert "have been given notice" in new("down").stderr
        new("up")
        refusal = old("cancel", 1, status=1).stderr
        assert f"{REFUSAL} than coordinator-local-0" in refusal and REMEDY in refusal
        hurry.touch()
        new("wait", 1)
    assert starts.read_text() == "once\n"


@pytest.mark.timeout(900)
def test_revoke_fails_for_as_long_as_anything_may_accept_the_credential(commit, old, new, tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        old("submit", "-n", 1, "--", "true")
        old("add-user", "ann", tmp_path / "ann")
        anns = {file: file.read_bytes() for file in new.home.glob("credentials/*ann*")}
        for file in anns:  # as in a backup from before
            file.unlink()
        new("add-user", "ann", tmp_path / "again")
        refusal = new("revoke", "ann", status=1).stderr
        assert f"coordinator-local-0 has not been told: coordinator-local-0 {REFUSAL}" in refusal and REMEDY in refusal

        new("down")
        new("up")
        new("revoke")
        for file, content in anns.items():
            file.write_bytes(content)
        assert "revoked" in new("status", status=1, TOWLINE_USER="ann").stderr
        drew_serials = commit in ("e28670a", "7f5d46f")
        said = new("revoke", "coordinator-local-0", status=int(drew_serials)).stderr
        assert "has a new credential" in said and ("replace all credentials" in said) == drew_serials
