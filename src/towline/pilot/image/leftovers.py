"""Waits for the processes that a rank leaves in the background, as its own launcher would.

Every mpiexec waits for those that hold the rank's output. MPICH's and Intel's wait for the others too. The lead ends a
wait that is too long: see `pilot/lead/linger.py`.
"""

import asyncio
import contextlib
import os
import stat
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from towline.pilot.image.standard_tools import follows_names, is_behind, is_copier, is_idle_tool
from towline.pilot.process import procfs
from towline.protocol.jobs import JobSpec

DEFAULT_LINGER_S = 900.0
POLL_S = 0.05
_POLLS_PER_SEARCH = 10
_CATCH_UP_S = 10.0
_NEW_FILE_S = 1.5  # `tail -F` looks for one every second
_READ_CALLS = (b"0", b"19")  # read and readv


def linger_s(spec: JobSpec) -> float:
    return DEFAULT_LINGER_S if spec.linger_s is None else spec.linger_s


def waits_for_all(spec: JobSpec) -> bool:
    """Whether background processes are waited for even if their output is redirected."""
    return not spec.mpi.startswith("openmpi") if spec.linger_s is None else spec.linger_s > 0


def names_of(pids: Iterable[int]) -> list[str]:
    names = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            if not (procfs.stat(pid).ended or is_copier(pid)):
                names.add(procfs.name(pid))
    return sorted(names)


async def let_catch_up(pids: list[int]) -> None:
    """Gives a `tail -f` or a script's copier among them time to copy what was written last.

    It looks twice, since a write may be under way. The time is limited, since a `tail` that relies on inotify never
    hears of what another node has written.
    """
    followers, calm_looks = [pid for pid in pids if is_idle_tool(pid) or is_copier(pid)], 0
    needed_looks = round(_NEW_FILE_S / POLL_S) if any(map(follows_names, followers)) else 2
    for _ in range(round(_CATCH_UP_S / POLL_S)):
        calm_looks = 0 if any(map(is_behind, followers)) else calm_looks + 1
        if not followers or calm_looks == needed_looks:
            return
        await asyncio.sleep(POLL_S)


async def next_to_kill(pids: list[int]) -> list[int]:
    """A script's copier comes last, once it has copied all that the others wrote."""
    if others := [pid for pid in pids if not is_copier(pid)]:
        return others
    await let_catch_up(pids)
    return pids


def only_wait_for_idle_tools(pids: list[int]) -> bool:
    """Whether each is an idle tool, or waits for input as `grep` does behind `tail -f`, or the script's own `tee`.

    Such a process may still hold lines, so it must not be killed. It ends by itself once the tools have gone.
    """
    with contextlib.suppress(OSError):
        tools = set(filter(is_idle_tool, pids))
        others = (pid for pid in set(pids) - tools if not is_copier(pid))
        return all(waits_on_pipe(pid) and tools.isdisjoint(procfs.children(pid)) for pid in others)
    return False


def waits_on_pipe(pid: int) -> bool:
    number, *arguments = procfs.read(pid, "syscall").split()
    is_reading = number in _READ_CALLS and procfs.table(pid, "status")[b"Threads"].strip() == b"1"
    return is_reading and stat.S_ISFIFO(os.stat(f"/proc/{pid}/fd/{int(arguments[0], 16)}").st_mode)


@dataclass
class Leftovers:
    """Those of one rank. Clearing one of the first two fields ends that part of the wait."""

    waits_for_output: bool = True
    waits_for_others: bool = False
    awaited: list[str] = field(default_factory=list)  # their names, while they are waited for

    async def wait(self, find: Callable[[], list[int] | None], is_output_held: Callable[[], bool]) -> None:
        """`find` gives their ids, or None if it cannot tell just now."""
        while self.waits_for_others or (self.waits_for_output and is_output_held()):
            pids, was_held = find(), is_output_held()
            working = [pid for pid in pids or () if not (is_idle_tool(pid) or is_copier(pid))]
            if pids is not None and not working and (pids or not was_held) and pids == find():
                break
            self.awaited = names_of(working) or self.awaited
            for _ in range(_POLLS_PER_SEARCH):
                await asyncio.sleep(POLL_S)
                if not working or was_held != is_output_held() or not all(map(_exists, working)):
                    break
        self.awaited = []


def _exists(pid: int) -> bool:
    return os.path.exists(f"/proc/{pid}")
