"""What the kernel says of the ranks' memory."""

import contextlib
import mmap
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_RANK_OOM_SCORE = 500
_SIZES = re.compile(rb"VmHWM:\s*(\d+) kB\nVmRSS:\s*(\d+) kB\nRssAnon:\s*(\d+).*\n.*\nRssShmem:\s*(\d+)")


def family(pid: int) -> Iterator[int]:
    """A process and its descendants."""
    yield pid
    with contextlib.suppress(OSError):  # it may exit at any moment
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from family(int(child))


def own_bytes(pid: int) -> int:
    """Resident, without the pages that files or shared memory back. 0 once it has exited."""
    try:
        _, resident, shared = Path(f"/proc/{pid}/statm").read_text().split()[:3]
    except OSError:
        return 0
    return (int(resident) - int(shared)) * mmap.PAGESIZE


class Sizes(NamedTuple):
    own_bytes: int = 0
    shared_bytes: int = 0  # of shared memory
    below_peak_bytes: int = 0


def sizes_of(pid: int) -> Sizes:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/status", "rb", buffering=0) as status:
        if found := _SIZES.search(status.read()):
            peak, resident, own, shared = (int(size) << 10 for size in found.groups())
            return Sizes(own, shared, peak - resident)
    return Sizes()


def resident_bytes(pid: int) -> int:
    """The own bytes of a process and its descendants."""
    return sum(map(own_bytes, family(pid)))


def oom_kills() -> int:
    """How many processes the kernel has killed on this node, for the node's memory or for a control group's."""
    with open("/proc/vmstat", "rb", buffering=0) as counters:
        return int(counters.read().partition(b"\noom_kill ")[2].partition(b"\n")[0] or 0)


def sacrifice_first(pid: int) -> None:
    """A proxy that the kernel killed would look like a lost pilot, and its job would be restarted for ever."""
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/oom_score_adj").write_text(str(_RANK_OOM_SCORE))
