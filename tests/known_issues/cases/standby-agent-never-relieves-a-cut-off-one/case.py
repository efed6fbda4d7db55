import os
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../_lib"))
import small_lab as L


def main():
    with L.case(lease_s=4, patience_s=10, options={"agents": 2}) as one:
        (job,) = one.submit(
            "-n", 1, "--site", "west", "--", "sh", "-c", "for i in $(seq 30); do sleep 0.5; done; echo done"
        )
        one.until(lambda: L.status(one, job)["state"] == "running", 60, "the job's start")
        (acting,) = [n for n in (0, 1) if "acting for the site" in (one.home / f"logs/agent-west-{n}.log").read_text()]
        victim = f"agent-west-{1 - acting if L.CONTROL else acting}"
        subprocess.run([*one.lab.prefix("west", victim), "ip", "route", "add", "blackhole", "10.2.0.10"], check=True)
        print(f"agent-west-{acting} acts, and {victim} has lost its route to the site's gateway")
        if one.until(lambda: L.has_ended(one, job), 70):  # seven times patience_s
            return L.status(one, job)["state"] == "completed"
        print(one.tl("status")[1], one.tl("sites")[1], sep="\n")
        one.lab.fault("kill", daemon=victim)
        began = time.monotonic()
        print(
            "with that agent killed, the job has ended:",
            one.until(lambda: L.has_ended(one, job), 60),
            f"after {time.monotonic() - began:.0f} s",
        )
        return False


L.run(main)
