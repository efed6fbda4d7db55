"""The stores drop delivered files, so a job that gets them from another reads them at that job's destination.

Its own spec records where, since the other job may be removed first.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec import UNSET, UnsetType

from towline.protocol.base import JobId
from towline.protocol.jobs import Delivery, JobSpec

_MOST_PER_SITE = 8  # each member of an array may have its own directory


def named_givers(spec: JobSpec) -> Iterator[JobId]:
    """The jobs whose files it gets. The rest of its `needs` only have to end first."""
    yield from (name for taken in spec.input_from for name in taken.jobs)
    yield from spec.queue.follows if spec.queue else ()
    yield from (each.parent for each in spec.branchings)


def deliveries_read_by(spec: JobSpec) -> list[Delivery]:
    return [*spec.deliveries, *(spec.inherited_deliveries or ())]


def inherited_by(taker: JobSpec, givers: Iterable[JobSpec]) -> list[Delivery] | UnsetType:
    """As in `JobSpec`."""
    own = {(each.site, each.directory) for each in taker.deliveries}
    by_site = defaultdict[str, dict[str, Delivery]](dict)
    for each in (each for spec in (taker, *givers) for each in deliveries_read_by(spec)):
        if (each.site, each.directory) not in own and len(by_site[each.site]) < _MOST_PER_SITE:
            by_site[each.site].setdefault(each.directory, each)
    return [each for found in by_site.values() for each in found.values()] or UNSET
