"""Six jobs get notice at once, at a site whose storage can take four and a half of their cuts in that time.

python -m benchmarks.storm
"""

import sys
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client

JOBS, SIZE_BYTES, WRITE_S, NOTICE_S = 6, 150_000_000, 6, 27
PROGRAM = f"import os, time\nwhile True:\n    state = None\n    state = os.urandom({SIZE_BYTES})\n    time.sleep(20)"
PROFILED_S = 16  # by then each job has told its size


def main():
    limits = {"node_limit": JOBS, "slots_per_node": 1, "max_nodes_per_pilot": 1}
    stormy = site("stormy", notice_s=NOTICE_S, storage_bytes_s=SIZE_BYTES / WRITE_S, **limits)
    with (
        tempfile.TemporaryDirectory() as top,
        running_lab(Path(top) / "lab", trace(stormy), stores=1, gateways=1) as lab,
        Client(lab.home) as client,
    ):
        (inputs := Path(top) / "in").mkdir()
        words = "submit", "-n", 1, "--", sys.executable, "-c", PROGRAM
        jobs = [lab.towline(*words, cwd=inputs).stdout.split()[0] for _ in range(JOBS)]
        wait_until(lambda: all(client.status(job).state == "running" for job in jobs), 120)
        time.sleep(PROFILED_S)
        for pilot in lab.busy():
            lab.preempt(pilot.id)
        time.sleep(NOTICE_S + 3)
        saved = sum(any("was given notice" in line.text for line in client.story(job)) for job in jobs)
        print(f"{saved} of {JOBS} were saved")


if __name__ == "__main__":
    main()
