import json
import subprocess
from types import SimpleNamespace

import pytest

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.cli.custody import Custody
from towline.cli.inspect import _show_jobs
from towline.client import Client
from towline.client.output import changes
from towline.protocol import api
from towline.protocol.base import Refusal


def status(towline, job):
    return json.loads(towline("status", job, "--json").stdout)


def test_a_job_is_saved_held_released_timed_out_and_goes_on_from_its_checkpoint(towline, tmp_path):
    finish = tmp_path / "finish"
    script = f"echo $$ > pid; echo started; until ls {finish} > /dev/null 2>&1; do sleep 0.1; done; echo $$ >> pid"
    towline.script("job.sh", script)
    towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}/finish", "--checkpoint-every", "1h", "./job.sh")
    with subprocess.Popen([TOWLINE, "logs", "-f", "1"], env=towline.env, stdout=subprocess.PIPE) as follower:
        assert follower.stdout.readline() == b"started\n"
        follower.kill()
    assert "checkpoint 1" in towline("checkpoint", 1).stderr
    assert towline("logs", 1).stdout == "started\n"
    assert "paused" in towline("history", 1).stdout

    towline("hold", 1)
    assert (status(towline, 1)["state"], len(status(towline, 1)["checkpoints"])) == ("queued", 2)
    towline("release", 1)
    towline("cancel", 1)
    towline("hold", 1, status=1)

    towline("rerun", "--from-checkpoint", "--max-time", "1s", 1)
    assert "--max-time of 1 s" in towline("wait", 2, status=1).stderr
    finish.touch()
    towline("rerun", "--from-checkpoint", "--max-time", "1h", 2)
    towline("remove", "1-2")
    towline("wait", 3)
    assert status(towline, 3)["incarnations"][0]["resumed_from"] == 2
    assert towline("logs", 3).stdout == "started\n"
    towline("fetch", 3, tmp_path / "out")
    first, second = (tmp_path / "out/pid").read_text().split()
    assert first == second
    assert "has completed" in towline("rerun", "--from-checkpoint", 3, status=1).stderr


def test_a_throttled_array_runs_so_many_members_at_once(towline):
    assert "1-300%20" in towline("submit", "-n", 1, "--array", "1-6%0", "true", status=2).stderr
    towline("submit", "-n", 1, "--array", "1-6%2", "--", "sleep", "600")

    def states():
        return [job["state"] for job in json.loads(towline("status", "--json").stdout)]

    wait_until(lambda: states() == ["running"] * 2 + ["queued"] * 4)
    assert "2 at a time" in status(towline, 3)["reason"]
    towline("priority", 6, "--to", -2)
    assert "priority to -2" in towline("history", 6).stdout
    towline("cancel", 1, 3)
    towline("hold", 2)
    expected = ["cancelled", "queued", "cancelled", "running", "running", "queued"]
    wait_until(lambda: states() == expected)
    towline("release", 2)
    assert states() == expected and "2 at a time" in status(towline, 2)["reason"]


def test_a_job_that_is_removed_before_its_watcher_has_heard_is_given_as_it_ended(towline, tmp_path):
    towline.script("job.sh", f"until ls {tmp_path}/go > /dev/null 2>&1; do sleep 0.1; done; exit $(($1 - 1))")
    towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}/go", "--array", "1-2", "./job.sh", "{member}")
    with Client(towline.env["TOWLINE_HOME"]) as client:
        updates, too_late = client.watch(["1", "2"]), client.watch(["1", "2"])
        assert next(updates)[0].ended_at is next(too_late)[0].ended_at is None
        (tmp_path / "go").touch()
        towline("wait", "1-2", status=1)
        towline("remove", "1-2")
        assert [(job.state, job.exit_status) for job in list(updates)[-1]] == [("completed", 0), ("failed", 1)]
        towline("down"), towline("up")
        assert [(job.state, job.exit_status) for job in list(too_late)[-1]] == [("completed", 0), ("failed", 1)]


async def test_one_whose_end_has_been_forgotten_is_not_taken_for_a_success():
    async def call(*_):
        return SimpleNamespace(jobs=[], removed={"1": api.Removed()})

    session, seen = SimpleNamespace(leader=SimpleNamespace(call=call)), [SimpleNamespace(id="1", state="running")]
    with pytest.raises(Refusal, match="job 1 is gone, and how it ended is no longer known"):
        async for _ in changes(session, ["1"], removed_ok=True, seen=seen):
            pass


def test_reruns_keep_to_the_limits_of_their_own_arrays(towline):
    towline("submit", "-n", 4, "--", "true")  # so that the deployment has four slots
    towline("submit", "-n", 1, "--array", "1-2%20", "--", "sleep", 600)
    towline("submit", "-n", 1, "--array", "1-3%1", "--", "sleep", 600)
    with Client(towline.home) as client:
        wait_until(lambda: client.status("4").state == "running")
        client.cancel(["2", "3", "5", "6"])
        again = client.rerun(["2", "3", "5", "6"])
        wait_until(lambda: [job.state for job in client.jobs(again[:2])] == ["running"] * 2)
        assert [job.reason for job in client.jobs(again[2:])] == ["its array runs 1 at a time"] * 2


def test_a_job_that_was_removed_before_the_wait_counts_as_it_ended(towline):
    towline("submit", "-n", 1, "--name", "gyre", "--array", "0-1", "--", "sh", "-c", "exit {member}")
    with Client(towline.home) as client:
        assert [job.id for job in client.wait("gyre:0-1")] == [job.id for job in client.jobs("1-2")] == ["1", "2"]
        assert len(client.wait(client.rerun("1-2"))) == 2
    towline("remove", "1-4")
    towline("wait", "1", "gyre:0")
    assert "job 4 failed" in towline("wait", "gyre:0-1", status=1).stderr
    for word in ("5", "gyre:2"):
        assert f"you have no job {word}" in towline("wait", word, status=1).stderr


def test_a_watch_and_a_run_tell_the_truth_about_a_removed_member(towline, capsys):
    towline("submit", "-n", 1, "--array", "1-2", "--", "true")
    with Client(towline.home) as client:
        first, second = client.wait("1-2")
        client.remove("1")
        second.state = "running"
        _show_jobs(client, [first, second], named=True, watch=True, every_row=True)
        assert "running" not in capsys.readouterr().out
        with pytest.raises(Refusal), Custody(client.home, None).delivering(["1", "2"], output_was_shown=True):
            client.status("1")
    assert "job 1 has been removed" in (said := capsys.readouterr().err) and "fetch 2 DIR" in said
