import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, bring, case, has_ended, run, status


def main():
    with case() as one:  # its nodes have their own ports
        bring(one, __file__, "clients.py")
        options = ["--cores-per-rank", 2, "--checkpoint-every", "1h"]
        [job] = one.submit("-n", 1, *options, "--", "python", "clients.py", *["told"] * CONTROL)
        one.until(lambda: has_ended(one, job) or one.tl("cat", job, "connected")[0] == 0, 170, "the last connection")
        try:
            code, _, problem = one.tl("checkpoint", job, timeout=30)
        except subprocess.TimeoutExpired:
            code, problem = 1, "no checkpoint came"
        print(problem, status(one, job)["reason"], sep="\n")
        return code == 0


run(main)
