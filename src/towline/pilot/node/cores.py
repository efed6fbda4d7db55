"""Which cores a node's ranks have to themselves.

Several proxies may share a host, as in the lab or on a shared batch node, so a core is claimed by a lock that all of
the account's proxies see.
"""

import contextlib
import os
from collections.abc import Sequence

from towline.host.resources import first_thread_of
from towline.pilot.directories import MEMORY_PATH, account_directory, try_lock

_MAX_THREADS_PER_CORE = 2


def _placement_order(cpu: int) -> tuple[bool, int]:
    """Whole cores come before their second hardware threads."""
    return cpu != first_thread_of(cpu), cpu


class CoreClaim:
    """Claims all `count` cores or none."""

    def __init__(self, count: int, slots: int) -> None:
        allowed = os.sched_getaffinity(0)
        # On a host that is mostly not ours, other work may sit on any core, and only the kernel can dodge it.
        self._owns_host = len(allowed) <= slots * _MAX_THREADS_PER_CORE
        self._locks: dict[int, int] = {}
        (directory := account_directory(MEMORY_PATH) / "cores").mkdir(exist_ok=True)
        for cpu in sorted(allowed, key=_placement_order):
            if len(self._locks) == count:
                break
            if (lock := try_lock(directory / f"core-{cpu}", os.O_RDONLY | os.O_CREAT)) is not None:
                self._locks[cpu] = lock
        if len(self._locks) < count:
            self.release()

    @property
    def cores(self) -> list[int]:
        return list(self._locks)

    def bind(self, pid: int, cores: Sequence[int]) -> None:
        if not (cores and self._owns_host):
            return
        with contextlib.suppress(OSError):  # it may have exited already
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), cores)

    def release(self) -> None:
        while self._locks:
            os.close(self._locks.popitem()[1])
