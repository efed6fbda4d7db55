"""The operator widens a root to its parent. The root is a link to another file system, or with CONTROL=1 a folder."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "_lib"))
from operators_sites import CONTROL, run, say, until

MODEL = "#!/bin/bash -e\nseq 400000 > history.nc\nuntil [ -e go ]; do sleep 0.3; done\nwc -l history.nc\n"


def main(s):
    s.describe("a")
    for folder in (projects := s.top / "projects", lustre := s.top / "lustre"):
        folder.mkdir()
    root = projects / "ocean"
    root.mkdir() if CONTROL else root.symlink_to(lustre)
    with s.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(root)]
    s.add_all()
    job = s.submit("-n", "1", "--checkpoint-every", "1h", "--deliver", f"*.nc:a:{root}", "--", s.script("model", MODEL))
    s.await_state(job, "running")
    until(lambda: s.tl("checkpoint", job, must=True) and (root / "history.nc").exists(), 40, "the first delivery")
    for _ in range(4):  # after which the stores have dropped the file
        s.tl("checkpoint", job, must=True)
    with s.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(projects)]
    if s.tl("apply", show=True).returncode:
        return True
    (s.work / "go").touch()
    s.tl("put", job, "go", must=True)
    until(lambda: s.job(job).get("state") in ("completed", "failed"), 40)
    say("the job is", (status := s.job(job))["state"], "-", status["reason"])
    return status["state"] != "failed"


run(main)
