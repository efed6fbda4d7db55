"""A script starts a monitor from a here-document, and ends at once."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "_lib"))
from small_lab import CONTROL, case, has_ended, run

SCRIPT = """#!/bin/bash
#SBATCH -n 1
bash <<"END" &
while :; do sleep 0.3; date >> monitor.log; done
END
sleep 0.05
"""


def main():
    with case() as one:
        (one.top / "in/job.sh").write_text(SCRIPT + "sleep 2\n" * CONTROL)
        [job] = one.submit("job.sh")
        one.until(lambda: one.client.status(job).state != "queued", 60, "the start")
        return one.until(lambda: has_ended(one, job), 20)


run(main)
