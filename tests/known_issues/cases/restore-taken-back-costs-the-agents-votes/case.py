import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import os
import signal

from backups_sites import CONTROL, await_halt, back_up, daemon, down, say, swap_in, until, up
from operators_sites import run


def restart_coordinator(s):
    os.kill(old := daemon(s, "a", "coordinator"), signal.SIGKILL)
    until(lambda: not Path("/proc", str(old)).exists(), 20, "the coordinator's end")


def main(s):
    s.describe("a", "b", "c")
    s.by_hand()
    s.result()
    back_up(s)
    s.result()
    down(s)
    swap_in(s, "backup", keep_as="newest")
    up(s)
    await_halt(s)
    for _ in range(0 if CONTROL else 3):  # the admin tries whether a restart helps
        restart_coordinator(s)
        await_halt(s)
    down(s)
    swap_in(s, "newest")
    up(s)
    s.result()
    say("the restore is taken back. Now one store server goes away, and the coordinator restarts")
    os.kill(store := daemon(s, "c", "store"), signal.SIGSTOP)
    try:
        restart_coordinator(s)
        return not s.tl("status", show=True).returncode
    finally:
        os.kill(store, signal.SIGCONT)


run(main)
