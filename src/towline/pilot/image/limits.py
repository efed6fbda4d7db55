"""A process's resource limits, at its start and over a move."""

import errno
import resource
from collections.abc import Mapping

from towline.pilot.image.records import ProcessState

_LIMITS = range(16)
# A batch system fits these to each allocation, so they move only if the submitter or the program has set them.
_OF_THE_ALLOCATION = (
    *(resource.RLIMIT_CPU, resource.RLIMIT_AS, resource.RLIMIT_DATA, resource.RLIMIT_RSS),
    *(resource.RLIMIT_NPROC, resource.RLIMIT_MEMLOCK, resource.RLIMIT_SIGPENDING),
)
_ENOUGH_OPEN_FILES = 65_536  # containers and editors set a million, which no program has asked for
_OPTIONS = {
    resource.RLIMIT_STACK: "s",
    resource.RLIMIT_NOFILE: "n",
    resource.RLIMIT_AS: "v",
    resource.RLIMIT_DATA: "d",
    resource.RLIMIT_FSIZE: "f",
    resource.RLIMIT_CPU: "t",
    resource.RLIMIT_MEMLOCK: "l",
}


def lowered(soft_limits: Mapping[int, int]) -> dict[int, str]:
    """The limits that this node cannot grant, each with the `ulimit` command for the most that it can."""
    commands = {}
    for limit, option in _OPTIONS.items():
        if limit in soft_limits and (most := allowed(limit, soft_limits[limit])) != soft_limits[limit]:
            commands[limit] = f"ulimit -{option} {most if option in 'nt' else most >> 10}"
    return commands


def check_node_allows(soft_limits: Mapping[int, int]) -> None:
    """Raises OSError if the stack or the open files would be fewer: people raise these because a program needs them.

    The others are the allocation's, and are named if the job fails.
    """
    wanted = {
        limit: soft_limits[limit] for limit in (resource.RLIMIT_STACK, resource.RLIMIT_NOFILE) if limit in soft_limits
    }
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= _ENOUGH_OPEN_FILES:
        wanted.pop(resource.RLIMIT_NOFILE, None)
    for command in lowered(wanted).values():
        raise OSError(
            f"the node's hard limit is `{command}`, and the job's limit is higher. If that is enough, submit it after "
            f"`{command}`. If not, keep it to other sites with --site"
        )


def naming_the_limit(error: BaseException) -> str:
    """An error of the proxy in words, with the remedy if it has run out of open files."""
    if not (isinstance(error, OSError) and error.errno == errno.EMFILE):
        return str(error) or repr(error)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return (
        f"the node's `ulimit -n` of {most} is too low, since Towline needs 4 open files for each rank, and one"
        " for each further process. Raise the hard limit, or lower `slots_per_node`"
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
