"""The steps of docs/operations.md, word for word, with jobs whose end this release judges in a new way."""

import contextlib
import json

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import RELEASES_WITH_MARKERS, Job, uninstall

# It writes a set at each step until $HURRY exists, and begins `history` anew at each start.
WITH_MARKERS = """
step=$(cat state 2> /dev/null || echo 0); : > history
until [ -e "$HURRY" ]; do
    step=$((step + 1)); echo $step >> history; echo $step > next; mv next state; sleep 0.5
done
echo $((step + 1)) >> history
"""
PAUSE = 'echo up >&2; until [ -e "$HURRY" ]; do sleep 0.2; done'


@pytest.mark.timeout(900)
def test_held_jobs_end_as_they_would_have(commit, old, new, hurry, tmp_path):
    def submit(name, script, *options):
        env = ["--env", f"HURRY={hurry}", "--env", f"TOWLINE_WRITABLE={hurry.parent}", "--checkpoint-every", "1s"]
        return Job(old, tmp_path / name, 1, ["sh", "-c", script], *env, *options)

    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        check = ["--success-text", "NORMAL END"]
        jobs = [
            submit("logged", f"echo NORMAL END > log; {PAUSE}", *check, "--success-file", "log", "--before", "true"),
            submit("printed", f"echo NORMAL END; {PAUSE}", *check),
            submit("background", f"(sleep 1; {PAUSE}; echo late > late) & sleep 9999 >&- 2>&- & {PAUSE}"),
        ]
        if has_markers := commit in RELEASES_WITH_MARKERS:
            jobs.append(submit("markers", WITH_MARKERS, "--checkpoint", "files", "--restart-marker", "state"))
        for job in jobs:
            wait_until(lambda job=job: job.has_checkpoint_after(old, 0), 200, "a checkpoint")
        if has_hold := commit != "e28670a":
            old("hold", *(each["id"] for each in json.loads(old("status", "--json").stdout)))
        else:
            old("drain", "local")
            wait_until(lambda: all(job.status(old)["state"] == "queued" for job in jobs), 200, "an empty site")
        old("down")
        uninstall(old)

        new("up")
        hurry.touch()
        new(*(["release", "--all"] if has_hold else ["drain", "local", "--undo"]))
        new("wait", *(job.id for job in jobs), "--timeout", "150s")
        files = {job.inputs.name: job.result(new, tmp_path / f"out-{job.id}")[1] for job in jobs}
        assert all(job.status(new)["incarnations"][-1]["resumed_from"] for job in jobs)
    if has_markers:
        markers = files["markers"]
        steps = (markers["history.before-restart-1"] + markers["history"]).split()
        assert sorted(set(map(int, steps))) == list(range(1, int(markers["state"]) + 2))
    assert files["background"]["late"] == b"late\n"
