import time

from backups_sites import back_up, restore
from operators_sites import CONTROL, run
from tools_users import ended, folder, put_go


def main(s):
    s.describe("a")
    destination = folder(s, "destination")
    with s.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(destination)]
    s.by_hand()
    model = s.script(
        "model", "#!/bin/bash -e\nseq 1000 > first.nc\nuntil [ -e go ]; do sleep 0.3; done\nseq 2000 > last.nc\n"
    )
    job = s.submit("-n", "1", "--deliver", f"*.nc:a:{destination}", "--", model)
    s.await_state(job, "running")
    back_up(s)
    s.await_state(job, "running")
    time.sleep(1)
    s.tl("cancel", job, must=True)
    if not CONTROL:
        again = s.tl("rerun", job, must=True).stdout.strip()
        s.await_state(again, "running")
        for _ in range(3):
            s.tl("checkpoint", again, must=True)
    restore(s)
    s.await_state(job, "running")
    put_go(s, job)
    return ended(s, job, 20)["state"] == "completed"


run(main)
