"""A submission lacks 4 MB at both sites, where a running job's older checkpoint takes 24 MB. It is a race."""

import os
import time

from core_room import MB, case, model, say, show, stored
from small_lab import CONTROL, give_up, run, status, story

QUOTA_MB = 200


def attempt():
    with case({"east": QUOTA_MB, "west": QUOTA_MB}) as one:
        (forcing := one.top / "in/forcing").write_bytes(os.urandom(80 * MB))
        [job] = model(one, "--checkpoint-every", "1h", memory_mb=24, seconds=900)
        one.until(lambda: status(one, job)["state"] == "running", 60, "the job's start")
        for command in ("checkpoint", "checkpoint", "hold" if CONTROL else "checkpoint"):
            time.sleep(1.5)
            one.tl(command, job)
        time.sleep(6)
        show(one, job)
        if "makes room" in one.tl("history", job)[1]:
            give_up("the older checkpoint went too early")
        forcing.write_bytes(os.urandom((QUOTA_MB - max(stored(one).values()) + 4) * MB))
        code, _, said = one.tl("submit", "-n", 1, "--software", "site", "--", "true")
        say("submit:", code, said)
        story(one, job)
        return code == 0


run(lambda: all(attempt() for _ in range(3)))
