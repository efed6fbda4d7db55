import os
import subprocess

from operators_sites import CONTROL, run, say, until

LEG = """#!/bin/sh
#SBATCH -n 1 -o /dev/null
echo begin$1 >> table; echo half > part.$1
until [ -e go ]; do sleep 0.3; done
echo end$1 >> table; rm part.$1
[ $1 = 2 ] || sbatch leg 2
"""


def main(s):
    s.tl("init", must=True)
    s.tl("up", must=True)
    (s.work / "table").write_text("head\n")
    env = dict(os.environ, TOWLINE_HOME=str(s.admin), HOME=str(s.account))
    command = ["towline", "run", "--checkpoint-every", "2s", s.script("leg", LEG), "1"]
    following = subprocess.Popen(command, env=env, cwd=s.work, stdin=subprocess.DEVNULL)
    s.endings.append(following.kill)
    until((s.work / "part.1").exists, 60, "the checkpoint's files")
    following.kill()
    following.wait()
    (s.top / "go").touch()
    s.tl("put", 1, s.top / "go", must=True)
    s.await_state(2, "completed")
    for job in (1, 2) if CONTROL else (2,):
        s.tl("fetch", job, ".", must=True, show=True)
    say("the table has", (s.work / "table").read_text().split())
    say("left over:", left := [path.name for path in (*s.work.glob("part.*"), *s.work.glob("*.yours"))])
    return not left


run(main)
