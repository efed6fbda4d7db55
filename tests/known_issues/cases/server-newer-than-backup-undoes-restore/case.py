import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "_lib"))
import shutil
import subprocess
import time

import backups_sites as backups
from operators_sites import CONTROL, run, until


def main(s):
    s.describe("a", "b")
    s.by_hand()
    job, digest = s.result()
    backups.back_up(s)
    copied = backups.paths(s)
    with s.editing() as settings:
        settings["sites"]["b"]["stores"].append({"address": f"127.0.0.1:{s.port('b') + 9}", "path": "state/b/store2"})
    s.by_hand("b", "a")
    s.result()
    s.tl("remove", job, must=True)  # the mistake that the restore is to undo
    backups.down(s)
    for number, path in enumerate(copied):
        shutil.rmtree(path)
        subprocess.run(["cp", "-a", s.top / "backup" / str(number), path], check=True)
    if CONTROL:
        shutil.rmtree(s.home("b") / "state/b/store2")
    backups.up(s)
    done = until(
        lambda: (each := s.tl("status", timeout=40)) and (not each.returncode or "accept-loss" in each.stderr) and each,
        90,
        "an answer",
    )
    if done.returncode:
        s.tl("accept-loss", show=True)
    time.sleep(10)
    s.tl("status", show=True)
    return s.fetches(job, digest)


run(main)
