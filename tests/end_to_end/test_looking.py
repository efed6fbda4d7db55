"""`ls` and `cat` show a job's files as they are now, whichever node wrote them."""

import json
import subprocess

import pytest

from tests.support.command import TOWLINE
from tests.support.lab import wait_until

SCRIPT = """#!/bin/bash
if [ $PMI_RANK = 5 ]; then
    mkdir history; head -c 9000000 /dev/zero | tr '\\0' x > history/big; echo through > linked/new
    for step in $(seq 1000); do echo step $step >> log; [ -e $HURRY ] || sleep 0.2; done
fi
"""


def listing(lab, job, *path):
    return {file["name"]: file for file in json.loads(lab.towline("ls", job, *path, "--json").stdout)}


@pytest.fixture
def inputs(tmp_path):
    for name in ("in", "target"):
        (tmp_path / name).mkdir()
    (tmp_path / "in/linked").symlink_to("../target")
    (tmp_path / "in/job.sh").write_text(SCRIPT)
    (tmp_path / "in/job.sh").chmod(0o755)


def test_files_that_no_checkpoint_has_are_shown_and_marked(lab, submit, inputs, tmp_path):
    job = submit(6, ["./job.sh"], "--checkpoint-every", "1h", "--name", "gyre", "--array", "7", "--site", "kestrel")
    wait_until(lambda: "log" in listing(lab, "gyre:7"), what="the log")
    counted = {name: file["counted"] for name, file in listing(lab, job.id).items()}
    assert counted == {"history": False, "job.sh": True, "linked": True, "log": False}
    assert listing(lab, job.id, "history")["big"]["size_bytes"] == 9_000_000
    assert "* 9,000,000" in lab.towline("ls", job.id, "history/big", "-l").stdout
    done = lab.towline("cat", job.id, "history/big")
    assert done.stdout == "x" * 9_000_000 and "has not counted yet" in done.stderr
    assert lab.towline("cat", job.id, "linked/new").stdout == "through\n"
    for path in ("absent", "/etc/passwd", "../../../../../../../etc/passwd", "history"):
        assert lab.towline("cat", job.id, path, check=False).returncode == 1, path
    job.finish(tmp_path / "out")
    assert lab.towline("ls", job.id).stdout.split() == ["history", "job.sh", "linked", "log"]
    done = lab.towline("cat", job.id, "history/big")
    assert (done.stdout, done.stderr) == ("x" * 9_000_000, "")
    assert lab.towline("cat", job.id, "linked/new").stdout == "through\n"


def test_a_log_is_followed_through_restarts_with_each_line_once(lab, submit, inputs, tmp_path):
    job = submit(6, ["./job.sh"])
    with subprocess.Popen([TOWLINE, "cat", job.id, "log", "-f"], env=lab.env, stdout=subprocess.PIPE, text=True) as cat:
        try:
            assert cat.stdout.readline() == "step 1\n"
            job.suffer(lab.kill, lab.preempt)
            job.finish(tmp_path / "out")
            assert cat.stdout.read() == "".join(f"step {step}\n" for step in range(2, 1001))
            assert cat.wait() == 0
        finally:
            cat.kill()
