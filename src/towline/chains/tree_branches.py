"""How much of a job's appended lines a file has already, since a branch repeats those of the jobs that it stems from.

Two jobs of one family share their lines up to the point at which the first of them left their nearest common ancestor.
"""

import sys
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from towline.store.tree import UNKNOWN_FORK, Write

_Parents = Mapping[int, Sequence[int]]  # as in `Lineage`


def _line_of(write: Write, parents: _Parents) -> dict[int, tuple[int, int]]:
    """For itself and each of its ancestors: the least and the most bytes that it may share with that job."""
    ancestors, inherited = parents.get(write.job, ()), write.inherited[1] if write.inherited else 0
    line = dict.fromkeys(ancestors[:-1], (0, inherited)) | dict.fromkeys(ancestors[-1:], (inherited, inherited))
    line |= {job: (fork, fork) for job, fork in zip(ancestors, write.forks, strict=False) if fork != UNKNOWN_FORK}
    return line | {write.job: (sys.maxsize, sys.maxsize)}


def less_shared(
    write: Write, held: Iterable[Write], has_had: Callable[[int], bool], parents: _Parents
) -> tuple[Write, bool]:
    """The append without what the `held` ones, or an ancestor, have brought. Also whether that is certain."""
    own, begun = _line_of(write, parents), write.inherited[0] if write.inherited else 0
    shares = [(begun, begun), *(own[job] for job in parents.get(write.job, ()) if has_had(job))]
    for other in held:
        theirs = _line_of(other, parents)
        if other.job != write.job and (common := own.keys() & theirs.keys()):
            ours, others = own[max(common)], theirs[max(common)]
            shares.append((min(ours[0], others[0]), min(ours[1], others[1])))
    least, most = map(max, zip(*shares, strict=True))
    inherited = write.inherited and (least, write.inherited[1])
    return replace(write, start=min(write.end, write.start + least - begun), inherited=inherited), least == most
