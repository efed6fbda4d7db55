"""What the random programs of a script and its four ranks have in common. Arguments: a seed, the steps, and who it is.

All five draw the same plan, and each does its own part of each step. So none can wait for ever, and no race changes
what they note. The script prints a line a step. If STOP is set, all end only once that file exists.
"""

import os
import random
import sys
import time
import zlib

SCRIPT, CELLS = "script", (("script", "0", "1"), ("2", "3"))
EVERYONE = CELLS[0] + CELLS[1]
ME = sys.argv[3] if sys.argv[3:] else os.environ.get("SLURM_PROCID") or os.environ["PMI_RANK"]
plan = random.Random(sys.argv[1])
_notes = open(f"notes.{ME}", "w")  # noqa: SIM115


def note(*facts):
    print(*((len(each), zlib.crc32(each)) if isinstance(each, bytes) else each for each in facts), file=_notes)


def some_bytes(*sizes):
    return random.Random(plan.random()).randbytes(plan.choice(sizes))


def await_name(path):
    while not os.path.exists(path):
        time.sleep(0.002)


def run(kinds, at_end=lambda: None):
    for step in range(int(sys.argv[2])):
        plan.choice(kinds)(step)
        time.sleep(float(os.environ.get("PACE_S", "0")))
        if ME == SCRIPT:
            print(step, flush=True)
    if "STOP" in os.environ:
        await_name(os.environ["STOP"])
    at_end()
    _notes.close()
