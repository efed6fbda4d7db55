"""A mount whose server is gone holds up no survey."""

import os
import subprocess
import sys

import pytest

SURVEY = """
import ctypes, os, sys, msgspec
from pathlib import Path
from towline.programs.survey import survey
from towline.protocol.software import Survey, name_hash

top = Path(sys.argv[1])
dead = [top / "an archive", top / "home/projects/old/tapes"]
for path in dead:
    path.mkdir(parents=True)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % os.open("/dev/fuse", os.O_RDWR)
    assert ctypes.CDLL(None).mount(b"silent", bytes(path), b"fuse", 0, options) == 0
(inputs := top / "home/run").mkdir()
listed = msgspec.msgpack.decode(survey([inputs], [], [], [], {}), type=Survey).listings
print([name_hash(str(path)) in listed for path in (*dead, *(each.parent for each in dead))])
"""


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs FUSE")
def test_the_survey_leaves_out_only_the_mounts_that_do_not_answer(tmp_path):
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-c", SURVEY, tmp_path]
    env = os.environ | {"HOME": str(tmp_path / "home")}
    assert subprocess.check_output(command, env=env, text=True, timeout=200) == "[False, False, True, True]\n"
