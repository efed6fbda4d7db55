"""A cut that a release has copied only in part to the second site."""

import contextlib
import json
import os

import pytest

from tests.support.lab import DrivenLab, site, wait_until
from tests.upgrade.releases import Job, uninstall
from towline import lab as labs

SCRIPT = """
head -c 200M /dev/urandom > state; sha256sum state > sum; echo HOLD >&2
until [ -e "$HURRY" ]; do sleep 0.2; done
sha256sum -c sum; rm state
"""


def write_trace(path, link_bytes_s):
    links = [{"between": ["kestrel", "marlin"], "rtt_ms": 4, "bytes_s": link_bytes_s}]
    sites = [site("kestrel"), site("marlin")]
    path.write_text(json.dumps({"name": "upgrade", "horizon_s": 3600, "sites": sites, "links": links}))
    return path


def stored_bytes(home, site_name):
    total = 0
    for chunks in (home / "sites" / site_name).glob("*/chunks"):
        for folder, _, names in os.walk(chunks):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    total += os.stat(os.path.join(folder, name)).st_blocks * 512
    return total


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", ["deaa6be6", "27477069"])
def test_the_job_ends_rightly_and_restores_from_a_checkpoint_after_the_upgrade(commit, old, new, hurry, tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(labs.down, new.home)
        old("lab", "up", write_trace(tmp_path / "trace.json", 1e6), "--shared", hurry.parent)
        options = ["--site", "kestrel", "--env", f"HURRY={hurry}", "--checkpoint-every", "2s"]
        job = Job(old, tmp_path / "in", 1, ["sh", "-c", SCRIPT], *options)
        wait_until(lambda: stored_bytes(new.home, "kestrel") > 200 << 20, 200, "a cut of the whole state")
        begun_bytes = stored_bytes(new.home, "marlin")
        wait_until(lambda: stored_bytes(new.home, "marlin") > begun_bytes + (8 << 20), 200, "a part of its copy")
        epochs = len(job.status(old)["incarnations"])
        old("lab", "down"), uninstall(old)
        assert stored_bytes(new.home, "marlin") < 200 << 20

        new("lab", "up", write_trace(tmp_path / "trace.json", 400e6), "--shared", hurry.parent)
        lab = DrivenLab(new.home)
        stack.callback(lambda: print(lab.logs()))

        def runs_again():
            status = job.status(new)
            return len(status["incarnations"]) > epochs and status["state"] == "running" and lab.busy()

        wait_until(lambda: runs_again() and "HOLD" in new("logs", job.id, "--stderr").stdout, 200, "the job's ranks")
        new("checkpoint", job.id)
        epochs = len(job.status(new)["incarnations"])
        for pilot in lab.busy():
            lab.kill(pilot.id)
        wait_until(lambda: len(job.status(new)["incarnations"]) > epochs, 200, "a restart")
        hurry.touch()
        new("wait", job.id, "--timeout", "190s")
        assert new("logs", job.id).stdout == "state: OK\n"
        assert job.status(new)["incarnations"][-1]["resumed_from"]
