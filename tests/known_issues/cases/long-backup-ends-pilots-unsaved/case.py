import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "_lib"))
import time

import backups_sites
from operators_sites import CONTROL, run, until


def main(s):
    s.describe("a")
    with s.editing() as settings:
        settings["timing"]["orphan_s"] = 25  # for 900
        settings["sites"]["a"].update(kind="batch", wall_limit_s=43200, queue_wait_s=1, provider=s.queue("a"))
    s.by_hand()
    job, line = s.counter()
    backups_sites.down(s, show=True)
    time.sleep(10 if CONTROL else 35)  # `cp -a` of the stores
    backups_sites.up(s)
    until(lambda: not s.tl("checkpoint", job).returncode, 90, "a checkpoint after the backup")
    return s.ends_with_line(job, line)


run(main)
