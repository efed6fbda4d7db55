from backups_sites import back_up, restore, stand_in
from operators_sites import CONTROL, run, say

JOB = "#!/bin/sh\n#SBATCH -n 1\nuntil [ -e go ]; do sleep 0.3; done\ndate +%s.%N > result\n"


def finish(s):
    (s.top / "go").touch()
    s.tl("put", 1, f"{s.top}/go", must=True)
    s.await_state(1, "completed")
    return stand_in(s, "sacct", "-n", "-P", "-j", "1", "-o", "State,Reason", show=True).stdout


def main(s):
    s.describe("a")
    s.by_hand()
    stand_in(s, "sbatch", s.script("job", JOB))
    s.await_state(1, "running")
    back_up(s)
    if not CONTROL:
        finish(s)
    restore(s)
    say(stand_in(s, "squeue").stdout)
    return finish(s).startswith("COMPLETED")


run(main)
