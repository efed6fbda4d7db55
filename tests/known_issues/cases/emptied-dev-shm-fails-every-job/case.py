import os
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../_lib"))
import core_disks  # noqa: F401  (runs this script again in mount and network namespaces of its own)
import operators_sites as O

ENDED = ("completed", "failed", "cancelled")


def main(s):
    shared = os.stat("/dev/shm").st_dev
    subprocess.run(["mount", "-t", "tmpfs", "case", "/dev/shm"], check=True)
    assert os.stat("/dev/shm").st_dev != shared  # only this case's own is emptied
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])  # so `submit` makes a deployment of two slots
    s.env["XDG_STATE_HOME"] = str(s.top / "state")
    work = s.script("work", "#!/bin/bash\nfor i in $(seq $1); do sleep 0.5; done\necho done\n")
    first = s.submit("-n", 2, "--", work, 30)
    s.await_state(first, "running")
    jobs = [first, *(s.submit("-n", 2, "--", work, 1) for _ in range(3))]
    s.tl("checkpoint", first, must=True)
    if not O.CONTROL:
        O.say("the account's files in /dev/shm are removed, once")
        subprocess.run(["find", "/dev/shm", "-xdev", "-mindepth", "1", "-delete"], check=True)
    O.until(lambda: all(s.job(job)["state"] in ENDED for job in jobs), 200)
    s.tl("history", first, show=True)
    O.say("the running job and the three that waited:", states := [s.job(job)["state"] for job in jobs])
    later = s.tl("run", "-n", 1, "--", "echo", "hello", show=True)
    s.tl("sites", show=True)
    return set(states) == {"completed"} and not later.returncode


O.run(main)
