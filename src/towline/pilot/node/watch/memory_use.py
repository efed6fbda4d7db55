"""Whether a rank's processes are over its limit on memory, with the pages that they share counted once."""

import asyncio
import contextlib
import os
import re
from collections.abc import Sequence

from towline.host.clock import now_s
from towline.pilot.contracts import NodeContext
from towline.pilot.memory import own_bytes, sizes_of
from towline.pilot.process import procfs
from towline.protocol.levels import Since

_EXACT_COUNTS, _REST_PER_COUNTING_S = 3, 10
_KCMP_VM = 1
# In smaps: the name of a writable mapping of shared memory, and the process's share of it.
_SHARED_MEMORY = re.compile(rb" rw.s \w+ \S+ \d+ +(/(?:dev/zero|dev/shm/|memfd:|SYSV).*)(?:\n.*)*?\nPss: +(\d+)")

# The end of a mapping of a provider's, which native/image/half_calls.c marks. A job must fit its limit on any network.
_OF_A_PROVIDER = re.compile(rb"\nAnonymous: +(\d+).*(?:\n(?!VmFlags).*)*\nVmFlags:.* dc .*dd ")


async def use_above(limit_bytes: int, pids: Sequence[int], context: NodeContext) -> int:
    """What the processes use if that is over the limit, or else 0. The exact count is slow, so it comes last.

    Shares shift while they are being added up if a process forks or ends, so the count is made more than once.
    """
    used_bytes = sum(map(own_bytes, pids))
    if len(pids) == 1 and used_bytes > limit_bytes and not context.network_dir:
        return used_bytes
    used_bytes += sum(sizes_of(pid).shared_bytes for pid in pids)  # Towline's own mappings are among them
    for _ in range(_EXACT_COUNTS):
        if used_bytes > limit_bytes:
            started_s = now_s()
            used_bytes = await asyncio.to_thread(_bytes_counted_once, pids, context)
            await asyncio.sleep((now_s() - started_s) * _REST_PER_COUNTING_S)
    return used_bytes if used_bytes > limit_bytes else 0


async def overfills_node(pids: Sequence[int], context: NodeContext) -> bool:
    """Whether the node's jobs use more than its pilot was granted, and this one, with these processes, is to blame.

    The queue would end the whole pilot for that, which counts against no job.
    """
    entry = context.memory
    entry.counted_bytes = await use_above(0, pids, context) if entry.node.may_be_overfull() else 0
    return entry.node.is_overfull_for(entry)


def providers_bytes(pid: int) -> int:
    return sum(int(own_kb) << 10 for own_kb in _OF_A_PROVIDER.findall(procfs.read_smaps(pid)))


def _bytes_counted_once(pids: Sequence[int], context: NodeContext) -> int:
    """After fork, processes share pages. After vfork they share all their memory, and each shows it as its own."""
    total_bytes, towlines = (
        0,
        tuple(os.fsencode(os.path.realpath(each)) for each in (context.run_dir.unchecked, context.network_dir) if each),
    )
    for pid in pids:
        with contextlib.suppress(OSError):  # it may exit at any moment
            if (parent := procfs.stat(pid).parent) in pids and procfs.shares(pid, parent, _KCMP_VM):
                continue
            shares = procfs.table(pid, "smaps_rollup")
            share_kb = shares.get(b"Pss_Anon", shares.get(b"Pss", b"0"))  # older kernels have only the latter
            total_bytes += min(int(share_kb.split()[0]) << 10, own_bytes(pid))
            if context.network_dir:
                total_bytes -= providers_bytes(pid)
            if context.launch.level >= Since.CHARGED_SHARED_MEMORY:
                mappings = _SHARED_MEMORY.findall(procfs.read_smaps(pid))
                total_bytes += sum(int(share_kb) << 10 for name, share_kb in mappings if not name.startswith(towlines))
    return total_bytes
