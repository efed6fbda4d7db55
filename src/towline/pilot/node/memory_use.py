"""Whether a rank's processes are over its limit on memory, with the pages that they share counted once."""

import asyncio
import contextlib
from collections.abc import Sequence

from towline.host.clock import now_s
from towline.pilot.image import procfs
from towline.pilot.memory import own_bytes

_EXACT_COUNTS, _REST_PER_COUNTING_S = 3, 10
_KCMP_VM = 1


async def use_above(limit_bytes: int, pids: Sequence[int]) -> int:
    """What the processes use if that is over the limit, or else 0. The exact count is slow, so it comes last.

    Shares shift while they are being added up if a process forks or ends, so the count is made more than once.
    """
    used_bytes = sum(map(own_bytes, pids))
    for _ in range(_EXACT_COUNTS if len(pids) > 1 else 0):
        if used_bytes > limit_bytes:
            started_s = now_s()
            used_bytes = await asyncio.to_thread(_bytes_counted_once, pids)
            await asyncio.sleep((now_s() - started_s) * _REST_PER_COUNTING_S)
    return used_bytes if used_bytes > limit_bytes else 0


def _bytes_counted_once(pids: Sequence[int]) -> int:
    """After fork, processes share pages. After vfork they share all their memory, and each shows it as its own."""
    total_bytes = 0
    for pid in pids:
        with contextlib.suppress(OSError):  # it may exit at any moment
            if (parent := procfs.stat(pid).parent) in pids and procfs.shares(pid, parent, _KCMP_VM):
                continue
            shares = procfs.table(pid, "smaps_rollup")
            share_kb = shares.get(b"Pss_Anon", shares.get(b"Pss", b"0"))  # older kernels have only the latter
            total_bytes += min(int(share_kb.split()[0]) << 10, own_bytes(pid))
    return total_bytes
