from operators_sites import CONTROL, run, say, until
from upgrade_one import release, upgrade

LEG = """#!/bin/sh
#SBATCH -n 1
#TOWLINE --success-text FINISHED
until [ -e go ]; do sleep 0.3; done
[ $1 = 3 ] && { echo blew up; exit 0; }
echo FINISHED
sbatch leg $(($1 + 1))
"""


def main(s):
    s.command = ["towline" if CONTROL else release(s)]
    s.await_state(s.submit(s.script("leg", LEG), 1), "running")
    upgrade(s, 1)
    (s.top / "go").touch()
    s.tl("put", 1, s.top / "go", must=True)
    until(lambda: s.job(3).get("state") in ("completed", "failed"), 60, "the third leg's end")
    s.tl("history", 3, show=True)
    say("the third leg said", s.lines(3), "and is", state := s.job(3)["state"])
    return state == "failed"


run(main)
