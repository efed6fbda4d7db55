"""Jobs read a file that an earlier job has delivered to west, while west's store is down for a while."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "_lib"))
from small_lab import CONTROL, case, run


def main():
    with case(names=("east", "west", "pool"), patience_s=10.0) as one:
        deliver = f"*.nc:west:{one.top / 'archive'}"
        [first] = one.submit("-n", 1, "--deliver", deliver, "--", "sh", "-c", "seq 99999 > 1990.nc")
        one.client.wait([first], timeout_s=90)
        if not CONTROL:
            one.lab.fault("kill", daemon="store-west-0")
        words = ["-n", 1, "--site", "east", "--input-from", f"{first}:*", "--", "md5sum", "1990.nc"]
        jobs = [*one.submit(*words), *one.submit("--max-time", "20s", *words)]
        one.until(lambda: all(job.incarnations for job in one.client.jobs(jobs)), 60, "the start")
        time.sleep(0 if CONTROL else 35)
        waiting = one.client.status(jobs[0])
        print("during the outage:", waiting.state, waiting.reason, "|", " ".join(one.client.why(jobs[0]).split()))
        one.lab.heal()
        ended = one.client.wait(jobs, timeout_s=90)
        print("after it:", [(job.state, job.reason) for job in ended])
        is_told = CONTROL or "west" in (waiting.reason or "")
        return is_told and all(job.state == "completed" or "1990.nc" in job.reason for job in ended)


run(main)
