"""While `run` waits for its inputs' second copy, the leader changes, and 40 s later all coordinators pause."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "_lib"))
from small_lab import CONTROL, case, run


def main():
    with case(names=("east", "west", "pool"), rate=1e6, options={"coordinators": 3}) as one:
        (one.top / "in/data").write_bytes(os.urandom(50 * 10**6))
        with ThreadPoolExecutor() as pool:
            start = time.monotonic()
            words = ["-n", 1, "--input", ".", "--", "sh", "-c", "echo done > result"]
            running = pool.submit(one.tl, "run", *words, timeout=130)
            time.sleep(8)
            one.lab.fault("coordinator_crash", duration_s=2)
            time.sleep(40)
            for daemon in () if CONTROL else one.lab.state().daemons:
                if daemon.name.startswith("coordinator"):
                    one.lab.fault("freeze", daemon=daemon.name, duration_s=12)
            code, _, err = running.result()
        print(f"run exited {code} after {time.monotonic() - start:.0f} s: {err}", flush=True)
        if code == 0:
            return True
        one.until(lambda: any(job.state == "completed" for job in one.client.jobs()), 75)
        jobs = [(job.id, job.state) for job in one.client.jobs()]
        print("jobs:", jobs)
        return "may " in err or all(state == "cancelled" for _, state in jobs)


run(main)
