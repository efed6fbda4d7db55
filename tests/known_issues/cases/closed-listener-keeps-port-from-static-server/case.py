import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, bring, build, finish, machine, run


def main():
    with machine() as one:
        bring(one, __file__, "start.py", "server.c")
        build(one, "gcc", *["-static"] * (not CONTROL), "server.c", "-o", "server")
        [job] = one.submit("-n", 1, "--", "python", "start.py")
        return finish(one, job)[1] == ["the server has its port"]


run(main)
