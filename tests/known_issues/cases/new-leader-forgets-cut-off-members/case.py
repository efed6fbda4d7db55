"""The leader changes while a member's site is cut off."""

import sys
import time

from small_lab import CONTROL, case, run


def main():
    with case(("east", "west", "south", "north"), patience_s=150.0) as one:
        (job,) = one.submit("--site", "north", "-n", 1, "--", "sh", "-c", "while :; do echo step; sleep 0.3; done")
        one.until(lambda: one.client.status(job).last_output, 60, "the first line")
        one.lab.fault("site_cut_off", site="north")
        one.until(lambda: one.client.status(job).state == "paused", 40, "the pause")
        if not CONTROL:
            one.lab.fault("coordinator_crash", duration_s=1)
        seen, end = [], time.monotonic() + 60
        while len(seen) < 40 and time.monotonic() < end:
            try:
                status = one.client.status(job)
                seen.append((status.state, status.last_output and status.last_output.text))
            except Exception:
                pass
            time.sleep(0.25)
        print("while the site was cut off, status showed:", list(dict.fromkeys(seen)))
        if not seen:
            sys.exit(2)
        return all(state != "running" and line for state, line in seen)


run(main)
