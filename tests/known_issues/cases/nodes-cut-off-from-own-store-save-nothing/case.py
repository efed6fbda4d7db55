import os
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../_lib"))
import small_lab as L

plain = L.trace


def trace(*words, **shape):
    made = plain(*words, **shape)
    for site in made["sites"]:
        site["preemption"]["notice_s"] = 60
    return made


def main():
    L.trace = trace
    with L.case(
        ("east", "west", "north"), lease_s=4, patience_s=15, slots=1, options={"coordinators": 1, "shared_storage": []}
    ) as one:
        (job,) = one.submit("-n", 2, "--site", "west", "--checkpoint-every", "5s", "--", "sleep", 3000)
        one.until(lambda: L.status(one, job)["checkpoints"], 60, "a first checkpoint")
        if L.CONTROL:
            one.lab.fault("lose_host", daemon="store-west-0")
        else:
            subprocess.run(
                [*one.lab.prefix("west", "store-west-0"), "ip", "route", "add", "blackhole", "10.2.2.0/24"], check=True
            )
        print(
            "west's store server",
            "is dead" if L.CONTROL else "has lost the compute network. Gateways reach it, and nodes reach the gateway",
        )
        time.sleep(5)
        count = len(L.status(one, job)["checkpoints"])
        one.lab.fault("preempt_pilot", site="west", pilots=2)  # with 60 s of notice
        one.until(lambda: len((now := L.status(one, job))["checkpoints"]) > count or len(now["incarnations"]) > 1, 80)
        L.story(one, job, 10)
        print(one.tl("sites")[1])
        return len(L.status(one, job)["checkpoints"]) > count


L.run(main)
