from backups_sites import back_up, restore
from operators_sites import CONTROL, run, say

LEG = """#!/bin/sh
#SBATCH -n 1 -o /dev/null
until [ -e go ]; do sleep 0.3; done
echo leg$1 >> table
[ $1 = 3 ] || sbatch -J leg$(($1 + 1)) leg $(($1 + 1))
"""


def finish(s):
    (s.top / "go").touch()
    s.tl("put", 1, f"{s.top}/go", must=True)
    s.await_state("leg3", "completed")
    s.tl("fetch", "leg3", ".", must=True, show=True)


def main(s):
    s.describe("a")
    s.by_hand()
    (table := s.work / "table").write_text("head\n")
    s.await_state(s.submit(s.script("leg", LEG), 1), "running")
    back_up(s)
    if not CONTROL:
        finish(s)
    restore(s)
    finish(s)
    say("the last leg's table has", right := s.tl("cat", "leg3", "table", must=True).stdout.split())
    say("the fetched table has", got := table.read_text().split())
    return got == right


run(main)
