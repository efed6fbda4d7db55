"""`stepped_clock.py FILE -m MODULE ARGS` runs a module with a wall clock that the lab can step.

Linux has no namespace for the wall clock, so `time.time` and `time.time_ns` are moved by the seconds in FILE.
"""

import mmap
import runpy
import sys
import time


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        offset_s = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("d")
    true_ns = time.time_ns
    time.time_ns = lambda: true_ns() + int(offset_s[0] * 1e9)
    time.time = lambda: true_ns() / 1e9 + offset_s[0]
    del sys.argv[:3]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
