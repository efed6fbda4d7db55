"""Of the other site's two store servers and one agent, one server is up. CONTROL=1: the agent is up too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from small_lab import CONTROL, case, give_up, run


def main():
    with case(options={"stores": 2, "agents": 1, "coordinators": 1}) as one:
        [job] = one.submit("-n", 1, "--site", "east", "--", "true")
        if one.tl("wait", job)[0]:
            give_up("the first job did not complete")
        for daemon in ["store-west-1"] + ["agent-west-0"] * (not CONTROL):
            one.lab.fault("kill", daemon=daemon)
        one.until(
            lambda: "store 1 at west is out of reach" in " ".join(one.tl("sites")[1].split()),
            60,
            "the news of the fault",
        )
        code, _, err = one.tl("submit", "-n", 1, "--site", "east", "--", "true")
        print("submit exited with", code, "and said:", err)
        # The manual allows a refusal here. It must then be true, and name the daemons that end the wait.
        return code == 0 or ("agent" in err and "at one site only" not in err)


run(main)
