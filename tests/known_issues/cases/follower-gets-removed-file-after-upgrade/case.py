from operators_sites import CONTROL, run, say
from upgrade_one import release, sh, upgrade

LEG = """#!/bin/sh
#SBATCH -n 1
case $1 in
1) echo bad > obs.1; sbatch leg 2 ;;
2) until [ -e go ]; do sleep 0.3; done; echo good > obs.2 ;;
3) cat obs.* ;;
esac
"""


def main(s):
    s.command = ["towline" if CONTROL else release(s)]
    sh(s, f"sbatch --wait {s.script('leg', LEG)} 1")
    s.await_state(2, "running")
    upgrade(s, 2)
    sh(s, "rm obs.1; sbatch -d afterok:2 leg 3")
    (s.top / "go").touch()
    s.tl("put", 2, s.top / "go", must=True)
    s.tl("wait", 3, must=True)
    say("the follower has read", read := s.lines(3))
    return read == ["good"]


run(main)
