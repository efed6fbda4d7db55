"""A long job runs on the pool while two batch queues each take 40 s. CONTROL=1: there is one batch queue."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import json

import small_lab
from small_lab import CONTROL, case, give_up, run, status

from towline.lab import lifecycle

WAIT_S = 40
plain_trace, plain_describe = small_lab.trace, lifecycle.describe


def trace(names, **shape):
    described = plain_trace(names, **shape)
    for site in described["sites"]:
        if site["name"] == "pool":
            site.update(kind="on_demand", wall_limit_s=None)
        else:
            site["queue_wait"] = {"kind": "uniform", "min_s": WAIT_S, "max_s": WAIT_S + 0.2}
    return described


def describe(*arguments):
    """A lab tells the scheduler each queue's true wait. By default, a deployment does not."""
    deployment = plain_describe(*arguments)
    for name in {"kestrel", "marlin"} & deployment.sites.keys():
        deployment.sites[name].queue_wait_s = None
    return deployment


def main():
    small_lab.trace, lifecycle.describe = trace, describe
    names = ("kestrel", "pool") if CONTROL else ("kestrel", "marlin", "pool")
    with case(names, lease_s=20.0, patience_s=90.0, wall=43200, options={"coordinators": 1}) as one:

        def events(kind):
            lines = map(json.loads, (one.home / "logs/lab-events.jsonl").read_text().splitlines())
            return [each for each in lines if each["event"] == kind and each["site"] != "pool"]

        def has_left():
            return any(
                "placed (2 at kestrel" in line or "placed (2 at marlin" in line
                for line in one.tl("history", job)[1].splitlines()
            )

        [job] = one.submit("-n", 2, "--time", "30h", "--", "sleep", "1000")
        one.until(lambda: status(one, job)["state"] == "running", 30, "the job's start")
        if has_left():
            give_up("the job did not begin on the pool")
        is_right = bool(one.until(has_left, 1.9 * WAIT_S))  # one wait is enough, and two must not be needed
        print(one.tl("pilots", "--all")[1])
        print(
            len(events("queued")),
            "pilots were queued, and",
            len(events("started")),
            "had started.",
            "The job has left the pool." if is_right else "The job is still on the pool.",
        )
        return is_right


run(main)
