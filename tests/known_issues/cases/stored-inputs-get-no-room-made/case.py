"""A submission lacks 72 MB at both sites, where four held jobs' older checkpoints take 96. It shares their forcing."""

import os
import time

from core_room import MB, case, model, say, show, stored
from small_lab import CONTROL, run, status, story

QUOTA_MB = 570


def main():
    with case({"east": QUOTA_MB, "west": QUOTA_MB}) as one:
        (forcing := one.top / "in/forcing").write_bytes(os.urandom(200 * MB))
        jobs = [model(one, "--checkpoint-every", "1h", memory_mb=24, seconds=900)[0] for _ in range(4)]
        one.until(lambda: all(status(one, job)["state"] == "running" for job in jobs), 60, "the jobs' start")
        for command in ("checkpoint", "checkpoint", "hold"):
            time.sleep(1.5)
            one.tl(command, *jobs)
        time.sleep(6)
        show(one)
        if CONTROL:
            forcing.unlink()
        (one.top / "in/restart").write_bytes(os.urandom((QUOTA_MB - min(stored(one).values()) + 72) * MB))
        code, _, said = one.tl("submit", "-n", 1, "--software", "site", "--", "true")
        say("submit:", code, said)
        story(one, jobs[0])
        return code == 0


run(main)
