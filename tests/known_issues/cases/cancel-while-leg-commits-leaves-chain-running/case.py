"""A leg is cancelled while it is `running` and its output is being copied. CONTROL=1: its script has yet to end."""

import time

from small_lab import CONTROL, case, run, status

SCRIPT = f"""#!/bin/bash
#SBATCH -n 1 -J gyre
head -c 40000000 /dev/urandom >restart
sbatch leg.sh
{"sleep 100" if CONTROL else ""}
"""


def main():
    with case(rate=3e6) as one:
        (script := one.top / "in/leg.sh").write_text(SCRIPT)
        script.chmod(0o755)
        one.submit("leg.sh")
        sign = "Submitted batch job" if CONTROL else "committing its output"
        one.until(lambda: sign in one.tl("status", 1)[1], 90, sign)
        print("before the cancel:", status(one, 1)["state"])
        print("cancel:", one.tl("cancel", "gyre"))
        time.sleep(3)
        print(states := [job.state for job in one.client.jobs()])
        return all(state in ("failed", "cancelled") for state in states[1:])


run(main)
