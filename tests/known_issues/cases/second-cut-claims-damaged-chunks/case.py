"""While a moving job is parked and its last cut is being copied, bits flip in that cut's files at its own site only."""

import os
import re
import time

import small_lab as S

STAYS = os.environ.get("STAYS") == "1"  # no notice: the damaged cut is a periodic one
MODEL = """
import os, time
ballast = os.urandom(60 << 20)
for step in range(1, 100000):
    print(step, flush=True)
    time.sleep(0.2)
"""
plain = S.trace


def trace(*names, **more):
    made = plain(*names, **more)
    for site in made["sites"]:
        site["preemption"]["notice_s"], site["storage_bytes_s"] = 120, 1e9
    return made


S.trace = trace


def flip(path):
    """As a bad disk does it: no time changes."""
    found = path.stat()
    path.chmod(0o600)
    with open(path, "r+b") as file:
        for at in range(5000, found.st_size, 500_000):
            byte = os.pread(file.fileno(), 1, at)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)
    path.chmod(found.st_mode & 0o777)
    os.utime(path, ns=(found.st_atime_ns, found.st_mtime_ns))


def main():
    with S.case(slots=1, nodes=2, rate=4e6, lease_s=20.0, patience_s=90.0) as one:
        (one.top / "in" / "model.py").write_text(MODEL)
        [job] = one.submit(
            "-n",
            1,
            *["--checkpoint-every", "12s"] * STAYS,
            "--site",
            "east",
            "--",
            "/usr/bin/python3",
            "-S",
            "model.py",
        )
        one.until(lambda: " started " in one.tl("history", job)[1], 60, "the start")
        time.sleep(3 if STAYS else 8)

        def files():
            return {f for f in one.home.glob("sites/east/store-*/chunks/**/*") if f.is_file()}

        before = files()
        if not STAYS:
            one.lab.fault("preempt_pilot", site="east", pilots=1)

        def logs():
            return "".join(f.read_text(errors="replace") for f in one.home.glob("logs/**/*") if f.is_file())

        one.until(lambda: "stored cut" in logs(), 40, "the last cut")
        time.sleep(2)
        new = [f for f in files() - before if f.stat().st_size > 5000]
        for path in [] if S.CONTROL else new:
            flip(path)
        print(f"the cut has {len(new)} files at east")

        def story():
            return one.tl("history", job)[1]

        one.until(
            lambda: (text := story()).count("to run from") > 1 or (STAYS and "checkpointed" in text), 115, "the move"
        )
        print(*(line[11:220].rstrip() for line in story().splitlines()), sep="\n")
        print(*re.findall(r"stored cut \d+", logs()))
        return story().count("to run from the start") == 1 and "checkpointed" in story()


S.run(main)
