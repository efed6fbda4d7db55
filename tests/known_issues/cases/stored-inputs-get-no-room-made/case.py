"""A submission lacks 32 MB at both sites, where two held jobs' older checkpoints take 48. It shares their forcing."""

import os
import time

from core_room import MB, case, model, say, show, stored
from small_lab import CONTROL, run, status, story

QUOTA_MB = 290


def main():
    with case({"east": QUOTA_MB, "west": QUOTA_MB}) as one:
        (forcing := one.top / "in/forcing").write_bytes(os.urandom(80 * MB))
        for _ in range(2):
            [job] = model(one, "--checkpoint-every", "1h", memory_mb=24, seconds=900)
            one.until(lambda job=job: status(one, job)["state"] == "running", 60, "the job's start")
            for command in ("checkpoint", "checkpoint", "hold"):
                time.sleep(1.5)
                one.tl(command, job)
        time.sleep(6)
        show(one, job)
        if CONTROL:
            forcing.unlink()
        (one.top / "in/restart").write_bytes(os.urandom((QUOTA_MB - min(stored(one).values()) + 32) * MB))
        code, _, said = one.tl("submit", "-n", 1, "--software", "site", "--", "true")
        say("submit:", code, said)
        story(one, job)
        return code == 0


run(main)
