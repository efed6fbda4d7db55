"""A process's resource limits over a move."""

import resource
from collections.abc import Mapping

from towline.pilot.image.records import ProcessState

_LIMITS = range(16)
# A batch system fits these to each allocation, so they move only if the submitter or the program has set them.
_OF_THE_ALLOCATION = (
    *(resource.RLIMIT_CPU, resource.RLIMIT_AS, resource.RLIMIT_DATA, resource.RLIMIT_RSS),
    *(resource.RLIMIT_NPROC, resource.RLIMIT_MEMLOCK, resource.RLIMIT_SIGPENDING),
)


def read_limits(pid: int) -> tuple[dict[int, int], dict[int, int]]:
    """The soft and the hard ones."""
    found = {limit: resource.prlimit(pid, limit) for limit in _LIMITS}
    for limit in _OF_THE_ALLOCATION:
        if found[limit] == resource.getrlimit(limit):
            del found[limit]
    return {limit: soft for limit, (soft, _) in found.items()}, {limit: hard for limit, (_, hard) in found.items()}


def allowed(limit: int, wanted: int) -> int:
    """No process can go above the node's hard limit."""
    most = resource.getrlimit(limit)[1]
    return wanted if most == resource.RLIM_INFINITY or 0 <= wanted <= most else most


def lift_for_restore(pid: int) -> None:
    """A process may hold descriptors above a limit that it has lowered since."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (most, most))


def set_limits(pid: int, state: ProcessState) -> None:
    hard: Mapping[int, int] = state.hard_limits
    for limit, soft in state.limits.items():
        resource.prlimit(pid, limit, (allowed(limit, soft), allowed(limit, hard.get(limit, resource.RLIM_INFINITY))))
