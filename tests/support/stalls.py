"""Runs a command while its tests and daemons stand still at random: `python -m tests.support.stalls scripts/test PATH`

That makes the rare side of a race common. A process is held by ptrace, which its parent cannot see. Only the command's
own descendants are held, and never a job's processes, since a traced one cannot be saved.
"""

import contextlib
import ctypes
import math
import os
import random
import sys
import time
from pathlib import Path

from tests.support.processes import family

EVERY_S, SHORTEST_S, LONGEST_S = 3.0, 0.03, 1.2
UNLUCKY_SHARE, UNLUCKY_FOR_S, TIMES_AS_OFTEN = 0.15, 4.0, 12
STEP_S, LOOK_EVERY_S = 0.02, 0.25
_SEIZE, _INTERRUPT, _DETACH, _SET_CHILD_SUBREAPER = 0x4206, 0x4207, 17, 36
_COMMANDS = (b"-m\0towline", b"bin/towline", b"bin/pytest", b"exec(eval")  # the last is a worker of xdist

_libc = ctypes.CDLL(None)
_libc.ptrace.argtypes = [ctypes.c_long] * 4


def may_be_held(pid):
    with contextlib.suppress(OSError):
        command = Path(f"/proc/{pid}/cmdline").read_bytes()
        if b"python" in command.partition(b"\0")[0] and any(each in command for each in _COMMANDS):
            return b"LD_PRELOAD=" not in Path(f"/proc/{pid}/environ").read_bytes()
    return False


def is_drawn(pid):
    """Some are unlucky for a while, and so fall far behind the others."""
    is_unlucky = random.Random(f"{pid} {time.monotonic() // UNLUCKY_FOR_S}").random() < UNLUCKY_SHARE
    return random.random() < STEP_S / EVERY_S * (TIMES_AS_OFTEN if is_unlucky else 1)


def run(command):
    _libc.prctl(_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # so that daemons stay descendants
    child, held, candidates, looked_s = os.posix_spawnp(command[0], command, os.environ), {}, [], -math.inf
    while True:
        while (change := os.waitpid(-1, os.WNOHANG))[0]:
            pid, status = change
            if os.WIFSTOPPED(status):
                for_s = math.exp(random.uniform(math.log(SHORTEST_S), math.log(LONGEST_S)))
                held[pid] = time.monotonic() + for_s, 0 if status >> 16 else os.WSTOPSIG(status)
            elif pid == child:
                return os.waitstatus_to_exitcode(status)
        for pid in [pid for pid, (until_s, _) in held.items() if until_s < time.monotonic()]:
            _libc.ptrace(_DETACH, pid, 0, held.pop(pid)[1])  # with any signal that it was about to get
        if time.monotonic() > looked_s + LOOK_EVERY_S:
            candidates, looked_s = list(filter(may_be_held, family(os.getpid())[1:])), time.monotonic()
        for pid in filter(is_drawn, candidates):
            if may_be_held(pid) and _libc.ptrace(_SEIZE, pid, 0, 0) == 0:
                _libc.ptrace(_INTERRUPT, pid, 0, 0)
        time.sleep(STEP_S)


if __name__ == "__main__":
    sys.exit(run(sys.argv[1:]))
