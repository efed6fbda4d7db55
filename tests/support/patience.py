"""Limits on waits that a busy machine does not use up."""

import asyncio
import os
import subprocess
import time
from pathlib import Path

MOST_STRETCH = 4


def _stolen_s():
    """From each processor, on average, by the host of a virtual machine."""
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / os.sysconf("SC_CLK_TCK") / os.cpu_count()


def stalled_s():
    """For how long, since it started, this machine has kept some task waiting for a processor or a disk."""
    try:
        lines = (Path("/proc/pressure", kind).read_text().partition("\n")[0] for kind in ("cpu", "io"))
        return sum(int(line.rpartition("total=")[2]) for line in lines) / 1e6 + _stolen_s()
    except OSError:  # the kernel does not count it
        return 0.0


class Patience:
    """Lasts `limit_s` on an idle machine. Time in which tasks were kept waiting is not counted, up to a bound."""

    def __init__(self, limit_s):
        self._limit_s, self._began_s, self._stalled_s = limit_s, time.monotonic(), stalled_s()

    @property
    def waited_s(self):
        return time.monotonic() - self._began_s

    @property
    def is_over(self):
        if (waited_s := self.waited_s) < self._limit_s:
            return False
        return waited_s - (stalled_s() - self._stalled_s) >= self._limit_s or waited_s >= MOST_STRETCH * self._limit_s


async def patiently(work, limit_s):
    """As `asyncio.wait_for`, with a limit that a busy machine stretches."""
    patience, task = Patience(limit_s), asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=limit_s / 10))[0]:
            if patience.is_over:
                raise TimeoutError
        return task.result()
    finally:
        task.cancel()


def run_patiently(command, limit_s, input=None, **options):
    """As `subprocess.run` with text captured, and a limit that a busy machine stretches."""
    patience, pipe = Patience(limit_s), subprocess.PIPE
    stdin = None if input is None else pipe
    with subprocess.Popen(command, stdin=stdin, stdout=pipe, stderr=pipe, text=True, **options) as process:
        try:
            while True:
                try:
                    printed = process.communicate(input, max(limit_s - patience.waited_s, limit_s / 10))
                    return subprocess.CompletedProcess(command, process.returncode, *printed)
                except subprocess.TimeoutExpired:
                    if patience.is_over:
                        raise
                    input = None  # it may be given only once
        finally:
            process.kill()
