import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, bring, case, finish, run


def main():
    with case() as one:
        bring(one, __file__, "server.py")
        [job] = one.submit("-n", 1, *["--env", "TOWLINE_REAL_TCP=1"] * CONTROL, "--", "python", "server.py")
        return finish(one, job)[1] == ["it listens at both"]


run(main)
