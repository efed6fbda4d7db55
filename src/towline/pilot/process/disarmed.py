"""A *disarmed* process can still write to what it has open, but can take no action. See `pilot/image/filters.py`.

An *action* opens a file for writing, changes one by its name, sends a signal, connects, or starts a step or a job.
It fails with ECANCELED, so that the process can go on to write the lines that it holds.
The mark is a value of RLIMIT_LOCKS, which Linux ignores. So children inherit it, and images keep it.
"""

import resource

from towline.host.layouts.image import DISARMED

_RLIMIT_LOCKS = 10


def disarm(pid: int) -> None:
    """Raises OSError."""
    resource.prlimit(pid, _RLIMIT_LOCKS, (DISARMED, DISARMED))


def is_disarmed(pid: int) -> bool:
    try:
        return resource.prlimit(pid, _RLIMIT_LOCKS)[1] == DISARMED
    except OSError:
        return False
