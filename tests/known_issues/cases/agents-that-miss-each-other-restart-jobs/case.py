import os
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../_lib"))
import small_lab as L


def main():
    with L.case(lease_s=5, patience_s=22, nodes=3, slots=1, options={"agents": 2}) as one:
        jobs = one.submit("-n", 1, "--array", "1-2", "--site", "west", "--checkpoint-every", "1h", "--", "sleep", 3000)
        one.until(lambda: all(L.status(one, job)["state"] == "running" for job in jobs), 60, "the jobs' start")
        for n in () if L.CONTROL else (0, 1):
            route = ["ip", "route", "add", "blackhole", f"10.2.1.{11 - n}"]
            subprocess.run([*one.lab.prefix("west", f"agent-west-{n}"), *route], check=True)
            print(f"agent-west-{n} no longer reaches the other agent, and still reaches all else")
        time.sleep(80)
        L.story(one, jobs[0], 14)
        print(one.tl("sites")[1])
        epochs = [len(L.status(one, job)["incarnations"]) for job in jobs]
        hellos = sum(
            (one.home / f"logs/agent-west-{n}.log").read_text().count("joined the coordinator") for n in (0, 1)
        )
        print(f"incarnations: {epochs}; the agents have joined the coordinator {hellos} times")
        return epochs == [1, 1]


L.run(main)
