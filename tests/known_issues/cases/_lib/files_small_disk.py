"""A small lab whose one node works on a small disk. The case must run in a mount namespace of its own."""

import contextlib
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import small_lab


@contextlib.contextmanager
def case(size, **shape):
    up, down = small_lab.lab.up, small_lab.lab.down

    def up_on_small_disk(trace, home, **more):
        (home / "lab/scratch").mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", home / "lab/scratch"], check=True)
        return up(trace, home, **more)

    def down_and_unmount(home):
        try:
            down(home)
        finally:
            subprocess.run(["umount", "-l", home / "lab/scratch"])

    small_lab.lab.up, small_lab.lab.down = up_on_small_disk, down_and_unmount
    with small_lab.case(
        **{"names": ("east",), "slots": 1, "nodes": 1, "lease_s": 10.0, "patience_s": 30.0, **shape}
    ) as one:
        yield one
