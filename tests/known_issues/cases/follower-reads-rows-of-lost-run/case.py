from backups_sites import back_up, restore, stand_in
from operators_sites import CONTROL, NotSetUp, run, say, until
from tools_users import ended

LEG = "#!/bin/sh\n#SBATCH -n 1\nuntil [ -e setting ]; do sleep 0.3; done\n. ./setting\n"
NEXT = "#!/bin/sh\n#SBATCH -n 1\n#SBATCH -d afterok:1\ncat table\n"


def main(s):
    def finish_with(setting):
        (file := s.top / "setting").write_text(setting + "\n")
        s.await_state(1, "running")
        s.tl("put", 1, file, must=True)
        if ended(s, 1)["state"] != "completed":
            raise NotSetUp("the first leg did not complete")

    s.describe("a", lease_s=10, patience_s=30)
    s.by_hand()
    (table := s.work / "table").write_text("head\n")
    stand_in(s, "sbatch", s.script("leg", LEG))
    s.await_state(1, "running")
    back_up(s)
    table.write_text("head\nmine\n")
    finish_with("echo lost >>table")
    if not CONTROL:
        until(lambda: stand_in(s, "squeue") and "lost" in table.read_text(), 30, "the return of the leg")
    restore(s)
    finish_with(":")

    state = ended(s, follower := s.submit(s.script("next", NEXT)))["state"]
    say("the follower is", state, "and read", s.lines(follower))
    return state == "failed" or s.lines(follower) == ["head", "mine"]


run(main)
