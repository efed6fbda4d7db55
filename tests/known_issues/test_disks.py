"""Disks that are full, and mounts that are dead. Each test has mounts of its own."""

import os
import subprocess
import sys

import pytest

from tests.known_issues.runner import known_issue
from tests.programs.test_dead_mounts import SURVEY

OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]
FIRST_INDEX_ON_A_FULL_DISK = """
import contextlib, os, pathlib, subprocess, sys
from towline.store.server import index

subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk := pathlib.Path(sys.argv[1])], check=True)
with contextlib.closing(index.connect(disk / "index.sqlite")) as db:
    db.executescript(f"PRAGMA journal_mode = WAL; PRAGMA user_version = 1; {index._MIGRATIONS[0]}")
with contextlib.suppress(OSError):
    (disk / "filler").write_bytes(os.urandom(8 << 20))
print("begun", flush=True)
index.Index(disk / "index.sqlite", lambda: None)
"""


@known_issue("first-releases-index-needs-room")
def test_an_index_of_the_first_release_opens_on_a_full_disk(tmp_path):
    command = [*OWN_MOUNTS, sys.executable, "-c", FIRST_INDEX_ON_A_FULL_DISK, tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stderr)
    assert done.stdout == "begun\n"
    return done.returncode == 0


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs FUSE")
@known_issue("mount-that-dies-holds-submit-up")
def test_a_mount_that_dies_just_after_it_has_answered_holds_no_survey_up(tmp_path):
    answered = "from towline.programs import mounts\nmounts._look_at = lambda path: None\n"
    command = [*OWN_MOUNTS, sys.executable, "-c", answered + SURVEY, tmp_path]
    try:
        subprocess.run(command, env=os.environ | {"HOME": str(tmp_path / "home")}, check=True, timeout=8)
    except subprocess.TimeoutExpired:
        return False
    return True
