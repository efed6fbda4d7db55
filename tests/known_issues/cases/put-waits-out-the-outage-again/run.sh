#!/usr/bin/env python
"""A job's site is cut off just after a checkpoint, and the job restarts elsewhere. A stop file is then put.

The job has lost about a second of work, so the file is due within seconds. CONTROL=1 kills the pilot in place of that.
"""
import sys, time
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from small_lab import CONTROL, case, give_up, run, story

MODEL = "for step in $(seq 130); do [ -e STOP ] && break; echo $step; sleep 0.2; done; echo ended at $step"


def main():
    with case(("east", "west", "pool"), patience_s=40.0, options=dict(coordinators=1)) as one:
        (one.top / "STOP").write_text("stop\n")
        [job] = one.submit("-n", 1, "--site", "west", "--site", "pool", "--", "bash", "-c", MODEL)
        now = lambda: one.client.status(job)
        one.until(lambda: now().state == "running", 60, "the start")
        if one.tl("checkpoint", job)[0]:
            give_up("no checkpoint counted")
        [site] = now().incarnations[-1].sites
        one.lab.fault("kill_pilot", site=site, pilots=9) if CONTROL else one.lab.fault("site_cut_off", site=site)
        one.until(lambda: len(now().incarnations) > 1 and now().state == "running", 150, "the restart")
        began = time.monotonic()
        code, _, err = one.tl("put", job, one.top / "STOP")
        print(f"put exited {code} after {time.monotonic() - began:.0f} s: {err}")
        story(one, job)
        return code == 0


run(main)
