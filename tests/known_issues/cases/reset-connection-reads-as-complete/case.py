import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, bring, finish, machine, run


def main():
    with machine() as one:
        bring(one, __file__, "transfer.py")
        control = ["--env", "TOWLINE_REAL_TCP=1"] if CONTROL else []
        [job] = one.submit("-n", 1, *control, "--", "python", "transfer.py", "linger")
        results = [finish(one, job)[1]]
        [job] = one.submit("-n", 1, *control, "--", "python", "transfer.py", "unread", "stay" if CONTROL else "wait")
        if not CONTROL:
            one.until(lambda: "closed" in one.tl("cat", job, "state")[1], 60, "the sender's end")
            one.tl("hold", job), one.tl("release", job)
            (one.top / "go").touch()
            one.until(lambda: not one.tl("put", job, one.top / "go")[0], 60, "the put")
        results.append(finish(one, job)[1])
        return results == [["the transfer broke off"]] * 2


run(main)
