"""Waits for what a rank has left in the background with its output redirected.

That may be a last step, which MPICH's mpiexec waits for, or a monitor that never ends. So it gets `patience_s` at a
time, and more only while it computes.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import Callable, Iterable

from towline.pilot.image import procfs
from towline.protocol.orders import Launch

_FOLLOWS = re.compile(rb"\0(-\w*[fF]|--follow)")
_POLL_S, _SEARCH_S = 0.05, 1.0
_MOST_NAMES = 5
_MOST_PATIENCES, _MOST_REPEATS = 10, 1
_BUSY_SHARE = 0.05  # of one core
_CPU_FIELDS = (14, 15, 16, 17)  # of /proc/PID/stat: its own times, and those of the children that it has reaped


def may_wait(launch: Launch) -> bool:
    """Not where waiting for a monitor could fail a finished job, or have it run again. Open MPI's launcher does not."""
    spec = launch.spec
    is_safe = spec.max_time_s is None and spec.checkpoint == "process" and launch.repeats <= _MOST_REPEATS
    return is_safe and not spec.mpi.startswith("openmpi")


def may_be_step(pid: int) -> bool:
    """A daemon, which has gone to the root directory, is none. A process that has just ended may have left one."""
    with contextlib.suppress(OSError):
        name = procfs.name(pid)
        only_waits = name == "sleep" or (name == "tail" and _FOLLOWS.search(procfs.read(pid, "cmdline")))
        return not only_waits and os.readlink(f"/proc/{pid}/cwd") != "/"
    return True


def _cpu_s(pids: Iterable[int]) -> float:
    ticks = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            ticks += sum(map(procfs.stat(pid).field, _CPU_FIELDS))
    return ticks / os.sysconf("SC_CLK_TCK")


def were_killed(names: Iterable[str]) -> str:
    return (
        f"{', '.join(sorted(names)[:_MOST_NAMES])} still ran in the background when the job ended, and was killed."
        " If the job needs its work, end the script with `wait`. If not, kill it there, and the job ends sooner."
    )


class Leftovers:
    """Those of one rank."""

    def __init__(self, waited_s: float = 0.0) -> None:
        self.waited_s = waited_s  # over all incarnations
        self.are_awaited = False  # clearing it ends the wait

    async def wait(self, find: Callable[[], list[int] | None], can_run: Callable[[], bool], patience_s: float) -> None:
        """`find` gives their ids, or None if it cannot tell just now. Only the time in which they `can_run` counts."""
        self.are_awaited, since_s = True, self.waited_s
        used_s = last_cpu_s = 0.0
        while self.are_awaited and ((pids := find()) is None or any(map(may_be_step, pids))):
            if pids:
                cpu_s = _cpu_s(pids)
                used_s, last_cpu_s = used_s + max(cpu_s - (last_cpu_s or cpu_s), 0), cpu_s
            if (periods := self.waited_s // patience_s) > since_s // patience_s:
                is_idle = used_s < _BUSY_SHARE * (self.waited_s - since_s - _SEARCH_S)
                if is_idle or periods >= _MOST_PATIENCES:
                    break
                used_s, since_s = 0.0, self.waited_s
            for _ in range(round(_SEARCH_S / _POLL_S)):
                await asyncio.sleep(_POLL_S)
                self.waited_s += _POLL_S * can_run()
                if not pids or not all(os.path.exists(f"/proc/{pid}") for pid in pids):
                    break
        self.are_awaited = False
