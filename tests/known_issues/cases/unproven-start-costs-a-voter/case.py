import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import time

from small_lab import CONTROL, case, give_up, run


def main():
    with case(names=("a", "b", "c"), options={"coordinators": 1}) as one:
        one.tl("wait", *one.submit("-n", "1", "--", "true"))
        one.lab.fault("kill", daemon="store-c-0")  # it stays away
        one.lab.fault("kill", daemon="agent-c-0", duration_s=30)
        back_s = time.monotonic() + 30
        for _ in range(1 if CONTROL else 2):
            one.lab.fault("kill", daemon="coordinator-a-0", duration_s=0.5)
            one.until(lambda: not one.tl("sites", timeout=60)[0], 12, "the coordinator's start")
            time.sleep(2)  # in which it writes to the mirror at b
        if time.monotonic() > back_s:
            give_up("the agent has come back too soon")
        one.until(
            lambda: all(each.listens for each in one.lab.state().daemons if each.name != "store-c-0"),
            60,
            "the agent's return",
        )
        print("only store-c-0 is away, and no disk is old or empty")
        for _ in range(2):
            code, out, err = one.tl("submit", "-n", "1", "--", "true")
            print("submit:", code, out, err[:400])
            if not code:
                return True
        return False


run(main)
