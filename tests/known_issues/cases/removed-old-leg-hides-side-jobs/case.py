from operators_sites import CONTROL, run, say, until
from upgrade_one import release, sh, upgrade

LEG = """#!/bin/sh
#SBATCH -n 1
[ $1 != 3 ] || until [ -e {hurry} ]; do sleep 0.3; done
[ $1 != 5 ] || exec cat mean.*
sbatch -Q -J side$1 --wrap "echo year$1 > mean.$1"
sbatch -Q -J leg$(($1 + 1)) leg $(($1 + 1))
"""


def main(s):
    s.command = [release(s)]
    s.script("leg", LEG.format(hurry=s.top / "hurry"))
    sh(s, "sbatch -J leg1 leg 1")
    for job, state in ("side1", "completed"), ("side2", "completed"), ("leg3", "running"):
        s.await_state(job, state)
    if not CONTROL:
        s.tl("remove", "leg2", must=True)
    upgrade(s, "leg3")
    (s.top / "hurry").touch()
    until(lambda: s.job("leg5").get("state") in ("completed", "failed"), 60, "the last leg's end")
    say("the last leg is", state := s.job("leg5")["state"], "and has read", years := s.lines("leg5"))
    return state == "failed" or years[:2] == ["year1", "year2"]


run(main)
