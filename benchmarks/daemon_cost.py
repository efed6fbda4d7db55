"""What a benchmark's daemons spend on a gigabyte."""

import contextlib
import os
import re
from collections import defaultdict
from pathlib import Path

import numpy

_TICKS_S = os.sysconf("SC_CLK_TCK")


def spent(home):
    """User seconds, system seconds and page faults so far, for each kind of daemon whose command names `home`."""
    totals = defaultdict(lambda: numpy.zeros(3))
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace")
            if str(home) in command and (kind := re.search(r"\0-m\0towline\.([\w.]+)", command)):
                site = re.search(r"--site\0(\w+)", command)
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                name = kind[1] + (f" at {site[1]}" if site else "")
                totals[name] += (int(fields[11]) / _TICKS_S, int(fields[12]) / _TICKS_S, int(fields[7]))
    return totals


def print_cost(before, after, size_bytes):
    for name in sorted(after):
        user_s, system_s, faults = (after[name] - before[name]) * 1e9 / size_bytes
        if user_s + system_s >= 0.05:
            print(f"  {name}, for each GB: {user_s:.2f} s user, {system_s:.2f} s system, {faults:,.0f} page faults")
