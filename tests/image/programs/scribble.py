"""Changes its memory in a seeded way at each step, which the file `step-N` starts, and prints a hash of it."""

import hashlib
import mmap
import os
import random
import sys
import time

PAGE, PAGES = 4096, 6000
with open("backing", "wb") as file:
    file.write(b"f" * 64 * PAGE)
with open("backing", "rb") as file:
    mapped = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE)
memory = mmap.mmap(-1, PAGES * PAGE, mmap.MAP_PRIVATE)


def scribble(luck):
    for _ in range(luck.randrange(1, 12)):
        area = luck.choice([memory, memory, mapped])
        count = luck.choice([1, 3, 40, len(area) // PAGE // 3])
        start, size = luck.randrange(len(area) // PAGE - count) * PAGE, count * PAGE
        match luck.randrange(5):
            case 0:
                area.madvise(mmap.MADV_DONTNEED, start, size)
            case 1:
                area[start : start + size] = bytes(size)
            case 2:
                area[start : start + size : 2 * PAGE] = luck.randbytes(-(-count // 2))
            case _:
                area[start : start + size] = luck.randbytes(size)


def append(luck, step):
    """Each cut finds a few new pages, which would leave one more small chunk each time."""
    memory[step * 8 * PAGE : (step + 1) * 8 * PAGE] = luck.randbytes(8 * PAGE)


for step in range(10**6):
    digest = hashlib.sha1(memory[:] + mapped[:]).hexdigest() if sys.argv[1] == "scribble" else ""
    print(f"step {step} {digest}.", flush=True)
    while not os.path.exists(f"step-{step}"):
        time.sleep(0.002)
    if os.path.exists("check"):
        print(f"now {hashlib.sha1(memory[:] + mapped[:]).hexdigest()}")
        break
    scribble(random.Random(step)) if sys.argv[1] == "scribble" else append(random.Random(step), step)
