import os
import time

from operators_sites import CONTROL, run


def main(s):
    s.describe("a", "b")
    with s.editing() as settings:
        for site in settings["sites"].values():
            site["stores"][0]["quota_bytes"] = 200_000_000
    s.by_hand()
    job = s.submit("-n", "1", "--", "sh", "-c", "head -c 120000000 /dev/urandom > result")
    s.await_state(job, "completed")
    if not CONTROL:
        s.tl("fetch", job, s.top / "results", must=True)
    s.tl("remove", job, show=True)
    (s.work / "result").write_bytes(os.urandom(120_000_000))
    time.sleep(15)  # three leases, which is time for several collections
    s.tl("sites", show=True)
    return not s.tl("submit", "-n", "1", "--", "sh", "-c", "wc -c result", show=True).returncode


run(main)
