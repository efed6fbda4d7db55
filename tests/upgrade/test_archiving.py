"""The ended jobs of a release go into the archive, although the coordinator is killed half-way, and still serve."""

import json
import os
import re
import signal

import psutil
import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import Job, uninstall
from towline.coordinator.state.sizes import SIZES
from towline.host.home import Home
from towline.protocol.deployment import Timing

MEMBERS = SIZES.unarchived_jobs + 40 * SIZES.jobs_per_page


def archived(home):
    """As far as the log tells, which may lack the page of the moment of a kill."""
    (log,) = home.glob("logs/coordinator*.log")
    ranges = ",".join(re.findall(r"archived the jobs ([\d,-]+)", log.read_text()))
    return {
        job for first, last in re.findall(r"(\d+)-?(\d*)", ranges) for job in range(int(first), int(last or first) + 1)
    }


def coordinator_of(home):
    commands = ((each.pid, each.info["cmdline"] or []) for each in psutil.process_iter(["cmdline"]))
    (pid,) = (pid for pid, words in commands if "towline.coordinator" in words and str(home) in words)
    return pid


@pytest.mark.timeout(600)
def test_ended_jobs_are_archived_through_a_kill_and_still_serve(old, new, tmp_path):
    try:
        done = Job(old, tmp_path / "done", 1, ["sh", "-c", "echo result | tee out"], "--name", "gyre")
        old("wait", done.id)
        result = done.result(old, tmp_path / "before")
        old("drain", "local")
        old("submit", "--array", f"1-{MEMBERS}", "--input", done.inputs, "-n", 1, "true")
        old("cancel", f"2-{MEMBERS + 1}")
    finally:
        old("down")
    uninstall(old)
    home = Home(new.home)
    home.deployment.timing = Timing(patience_s=10.0)  # for which a job that has run stays out of the archive
    home.save(home.deployment)
    try:
        new("up")
        pid = coordinator_of(new.home)
        wait_until(lambda: archived(new.home), 120, "the first page")
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: 1 in archived(new.home), 200, "the page of the first job")
        states = [job["state"] for job in json.loads(new("status", "--json").stdout)]
        assert states == ["completed", *["cancelled"] * MEMBERS]
        assert done.result(new, tmp_path / "after") == result
        assert new("logs", "gyre").stdout == "result\n"
        new("drain", "local", "--undo")
        new("rerun", 1)
        new("submit", "--input-from", "1:out", "-n", 1, "--", "sh", "-c", "cat $(find . -name out)")
        new("wait", MEMBERS + 2, MEMBERS + 3)
        assert new("logs", MEMBERS + 2).stdout == new("logs", MEMBERS + 3).stdout == "result\n"
        new("remove", "1-40")
        assert "no job 1" in new("status", 1, status=1).stderr
    finally:
        new("down")
