import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "_lib"))
import os
import time

from operators_sites import CONTROL, run, until


def main(s):
    s.describe("a", "b")
    with s.editing() as settings:
        for site in settings["sites"].values():
            site["stores"][0]["quota_bytes"] = 190_000_000
    s.by_hand()
    s.result("--site", "a"), s.result("--site", "b")  # so that both have a pilot
    at = int(time.time()) + 10
    model = s.script(
        "model",
        "#!/bin/bash\nwhile [ $(date +%s) -lt $1 ]; do sleep 0.01; done\nhead -c 100000000 /dev/urandom > result\n",
    )
    ends = {"a": at, "b": at + 8 * CONTROL}
    jobs = [
        s.submit("-n", "1", "--site", site, "--checkpoint-every", "1h", "--", model, end) for site, end in ends.items()
    ]
    for _ in jobs:  # the user removes each job as soon as it has completed, as `towline run` does
        done = until(
            lambda: [job for job in jobs if s.job(job).get("state") == "completed"], int(os.environ.get("LIMIT", 60))
        )
        s.tl("status", show=True)
        if not done:
            return False
        time.sleep(10 * CONTROL)  # the second output must wait for room too
        s.tl("remove", done[0], must=True)
    return True


run(main)
