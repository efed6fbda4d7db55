"""Finds a process of an MPI world that a signal has suspended, and that nothing lets go on.

A job may suspend a helper of its own and run on. With a process of an MPI world suspended, it gets nowhere.
"""

import contextlib
from collections.abc import Iterable

from towline.host.clock import now_s
from towline.pilot.process import procfs
from towline.pilot.process.pids import rank_of

LIMIT_S = 20.0
_LOOKS = 3  # if a queue suspends the proxy too, one look may come just before that and one just after
_USER_TIME, _SYSTEM_TIME, _START_TIME = 14, 15, 22


def is_suspended_rank(pid: int) -> bool:
    return procfs.stat(pid).state == b"T" and b"/libmpi" in procfs.read(pid, "maps") and not _is_helper(pid)


def _has_joined(pid: int) -> bool:
    return b"/fabric.node" in procfs.read(pid, "maps")


def _is_helper(pid: int) -> bool:
    """Whether another process has joined the world as the same rank, and this one is not its wrapper.

    A child that a rank has forked seems to have joined too, so the older of two is the rank.
    """
    rank, top, seems_joined = rank_of(pid), pid, _has_joined(pid)
    with contextlib.suppress(PermissionError):  # which no process of the rank gives
        while rank is not None and rank_of(top) == rank:
            top = procfs.stat(top).parent
    family = list(procfs.children(top))
    for other in family:
        with contextlib.suppress(OSError):
            if rank_of(other) == rank and other != pid:
                family += procfs.children(other)
                is_older = (procfs.stat(other).field(_START_TIME), other) < (procfs.stat(pid).field(_START_TIME), pid)
                if (is_older or not seems_joined) and _has_joined(other):
                    return True
    return False


class Suspensions:
    def __init__(self) -> None:
        self._seen_at_s: dict[tuple[int, int], list[float]] = {}  # by process id, and the processor time that it had

    def look(self, pids: Iterable[int]) -> str:
        """Says which process has been suspended for too long, if one has."""
        before, self._seen_at_s = self._seen_at_s, {}
        for pid in pids:
            with contextlib.suppress(OSError):
                if is_suspended_rank(pid):
                    key = pid, sum(map(procfs.stat(pid).field, (_USER_TIME, _SYSTEM_TIME)))
                    seen_at_s = self._seen_at_s[key] = [*before.get(key, ()), now_s()][:_LOOKS]
                    if len(seen_at_s) == _LOOKS and (for_s := now_s() - seen_at_s[0]) > LIMIT_S:
                        return f"a signal has kept {procfs.name(pid)} suspended for over {for_s:.0f} s"
        return ""
