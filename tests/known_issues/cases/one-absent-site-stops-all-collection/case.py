import os
import signal
import time

from backups_sites import daemon, power_off
from operators_sites import CONTROL, run, until


def main(s):
    s.describe("a", "b", "c")
    with s.editing() as settings:
        for site in settings["sites"].values():
            site["stores"][0]["quota_bytes"] = 200_000_000
    s.by_hand()
    old = s.submit("-n", "1", "--site", "a", "--", "sh", "-c", "head -c 100000000 /dev/urandom > result")
    stranded = s.submit(
        "-n", "1", "--site", "c", "--checkpoint-every", "1h", "--", "sh", "-c", "while sleep 1; do date; done"
    )
    s.await_state(old, "completed")
    s.await_state(stranded, "running")
    # Site c fails between a cut and its copy. The other stores pause for a moment, only to make that instant long enough.
    others = [daemon(s, site, "towline.store") for site in "ab"]
    for each in others:
        os.kill(each, signal.SIGSTOP)
    try:
        time.sleep(4) if CONTROL else s.tl("checkpoint", stranded, timeout=4)
        power_off(s, "c")
    finally:
        for each in others:
            os.kill(each, signal.SIGCONT)
    s.tl("remove", old, show=True)
    time.sleep(30)  # twice `patience_s`
    s.tl("sites", show=True)
    new = s.submit("-n", "1", "--site", "a", "--", "sh", "-c", "head -c 100000000 /dev/urandom > result")
    has_completed = until(lambda: s.job(new).get("state") == "completed", 30)
    s.tl("status", show=True)
    return has_completed


run(main)
