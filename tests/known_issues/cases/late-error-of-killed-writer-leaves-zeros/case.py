"""`node_path` is on a FUSE mount that loses one write, and says so at `close`. The writer is ended with SIGTERM.

CONTROL=1: the writer exits by itself.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from data_machine import machine
from data_mounts import enter_own_namespace
from small_lab import CONTROL, give_up, run

WRITER = """import os, sys, time
fd = os.open("series.out", os.O_WRONLY | os.O_CREAT)
for day in 1, 2, 3:
    os.write(fd, b"day %d\\n" % day)
open("written", "w").close()
time.sleep(float(sys.argv[1]))
"""
STOPPED = "python3 writer.py 1000 & until [ -e written ]; do sleep 0.1; done; kill $!; wait; true"


def main():
    with machine() as one:
        disk, mount, flag, shim = (one.top / name for name in ("disk", "mount", "flag", "late_quota.so"))
        disk.mkdir(), mount.mkdir(), flag.touch()
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("late_quota.c"), "-o", shim], check=True)
        env = dict(os.environ, LD_PRELOAD=str(shim), QUOTA_FLAG=str(flag))
        server = subprocess.Popen(["bindfs", "-f", disk, mount], env=env)
        try:
            while not os.path.ismount(mount):
                if server.poll() is not None:
                    give_up("bindfs cannot mount")
                time.sleep(0.1)
            one.site["node_path"] = str(mount)
            one.up()
            (one.top / "in/writer.py").write_text(WRITER)
            job = one.need("submit", "-n", 1, "--", "sh", "-c", "python3 writer.py 0" if CONTROL else STOPPED).split()[
                0
            ]
            one.tl("wait", job, timeout=150)
            end, series = json.loads(one.need("status", job, "--json")), one.tl("cat", job, "series.out")[1]
            print(one.tl("history", job)[1])
            if flag.exists():
                give_up("no write was lost")
            print("the job is", end["state"], "and its file holds", repr(series))
            return end["state"] == "failed" or series == "day 1\nday 2\nday 3"
        finally:
            one.tl("down")
            subprocess.run(["umount", "-l", mount])
            server.terminate()
            server.wait()


enter_own_namespace()
run(main)
