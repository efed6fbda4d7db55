"""What finished members cost the stores: their CPU while idle and during a job, before and after many have ended.

.venv/bin/python -m benchmarks.long_history [--members 5000] [--towline PATH]

Each member has an input folder of its own, and is cancelled in the queue. There are two sites on this machine.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.daemon_cost import spent
from towline.embedded import describe_local
from towline.protocol.deployment import Timing

WATCHED_S = 18
JOB = f"for step in $(seq {WATCHED_S}); do head -c 200000 /dev/urandom >state; sleep 1; done"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=5000)
    parser.add_argument("--towline", default=Path(sys.executable).with_name("towline"), help="another release's")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        home = describe_local(top / "home", ["a", "b"], timing=Timing(lease_s=8)).path

        def towline(*words):
            env = os.environ | {"TOWLINE_HOME": str(home)}
            subprocess.run([args.towline, *words], cwd=top, env=env, check=True, capture_output=True)

        def stores_cpu_s(work):
            before = spent(home)
            work()
            return sum((cost - before[name])[:2].sum() for name, cost in spent(home).items() if "store" in name)

        def run_job():
            towline("submit", "-n", "1", "--input", "empty", "--checkpoint-every", "2s", "--", "sh", "-c", JOB)
            towline("wait", "last")

        def report(when):
            job_s, idle_s = stores_cpu_s(run_job), stores_cpu_s(lambda: time.sleep(WATCHED_S))
            print(f"{when}: {job_s:.2f} core-s during a job of {WATCHED_S} s, {idle_s:.2f} in as long idle", flush=True)

        (top / "empty").mkdir()
        for member in range(1, args.members + 1):
            (top / f"in{member}").mkdir()
            (top / f"in{member}" / "settings").write_text(f"member = {member}\n")
        towline("up")
        try:
            run_job()
            report("no history")
            for site in "ab":
                towline("drain", site)
            towline("submit", "-n", "1", "--array", f"1-{args.members}", "--input", "in{member}", "--", "true")
            towline("cancel", f"3-{args.members + 2}")
            for site in "ab":
                towline("drain", site, "--undo")
            time.sleep(WATCHED_S)
            report(f"{args.members:,} ended members")
        finally:
            towline("down")


if __name__ == "__main__":
    main()
