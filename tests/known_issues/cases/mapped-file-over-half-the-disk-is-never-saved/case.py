"""A program fills a file that takes 60% of the node's disk, and then only waits. The job is held, so it must be saved.

CONTROL=1 has the program use `write` in place of a mapping.
"""

import subprocess
import sys
from pathlib import Path

LIB = Path(__file__).resolve().parents[1] / "_lib"
sys.path.insert(0, str(LIB))
import files_small_disk
import mpi_lab
import small_lab
from files_holding import holding
from small_lab import CONTROL


def main():
    with files_small_disk.case("500M") as one:
        if subprocess.run(["cc", LIB / "files_fill.c", "-o", one.top / "in/fill"]).returncode:
            small_lab.give_up("the program does not build")
        (job,) = one.submit("-n", 1, "--", "./fill", "write" if CONTROL else "map", 300, "wait")
        mpi_lab.until_printed(one, job, "filled")
        with holding(one, job) as hold:
            one.until(lambda: hold.poll() is not None, 40)
            is_saved = hold.poll() == 0 and "checkpointed" in one.tl("history", job)[1]
        small_lab.story(one, job, 6)
        print(small_lab.status(one, job)["state"], "-", small_lab.status(one, job).get("reason"))
        return is_saved


small_lab.run(main)
