"""Settles where a job that a script has submitted stands in its chain. `protocol/chains.py` reads that.

The jobs of earlier releases have no stored place. Theirs is worked out by the same rule when it is first asked for, and
is stored before a job that it rests on is removed. So an upgrade need not rewrite the archive.
"""

import re
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_job import ChainPlace

_NUMBER = re.compile(r"\d+")
_NAMELESS = "wrap", "sbatch", "STDIN"  # what the queues call a script that has no file


def place_for(context: Context, spec: JobSpec, *, is_in_array: bool) -> ChainPlace:
    assert spec.queue
    submitter = spec.queue.submitter
    before = place_of(context, submitter) or ChainPlace(first=submitter, within=submitter, number=1)
    likeness = 0 if is_in_array else _likeness(spec, context.tables.specs.get(submitter))
    within, number = submitter if before.is_in_array else before.within, before.number
    for other in filter(None, (place_of(context, name) for name in spec.queue.follows if likeness)):
        if other.within == within and other.likeness >= likeness:  # a leg that was queued before it
            number = max(number, other.number)
    return ChainPlace(first=before.first, within=within, number=number + 1, likeness=likeness, is_in_array=is_in_array)


def _likeness(new: JobSpec, caller: JobSpec | None) -> int:
    """Each sign counts for more than all that follow it."""
    assert new.queue
    own = caller.queue if caller else None
    has_script = own and (own.script == new.queue.script or _are_alike(own.command, new.queue.command))
    has_name = caller and _are_alike(caller.name, new.name)
    signs = (has_name, has_script, has_name and caller and caller.name == new.name, new.queue.is_like_first)
    return sum(bool(sign) << bit for bit, sign in enumerate(reversed(signs)))


def _are_alike(name: str, other: str) -> bool:
    """Legs are often named by their year."""
    name, other = (_NUMBER.sub("", each.rpartition("/")[2]) for each in (name, other))
    return name == other and name not in _NAMELESS


def place_of(context: Context, name: JobId) -> ChainPlace | None:
    """None if a user has submitted the job, or if it has been removed."""
    if (spec := _called(context, name)) is None or (spec.queue and spec.queue.chain):
        return spec.queue.chain if spec and spec.queue else None
    if name not in context.earlier_places:
        for each in sorted(_unplaced_up_to(context, name), key=int):
            made = context.tables.submissions.get(context.tables.jobs[each].origin)
            spec = context.tables.specs[each]
            is_in_array = spec.member is not None and not (made and len(made.jobs) == 1)
            context.earlier_places[each] = place_for(context, spec, is_in_array=is_in_array)
    return context.earlier_places[name]


def _called(context: Context, name: JobId) -> JobSpec | None:
    """A branch of a leg has no alias, and begins a chain of its own."""
    spec = context.tables.specs.get(name)
    return spec if spec and spec.queue and spec.queue.alias else None


def _unplaced_up_to(context: Context, name: JobId) -> Iterator[JobId]:
    """The job, and those on whose places its own rests. A chain may be too long for a recursion."""
    todo, seen = [name], {name}
    for each in todo:  # which grow meanwhile
        spec = None if each in context.earlier_places else _called(context, each)
        if spec and spec.queue and not spec.queue.chain:
            yield each
            todo += (new := spec.queue.follows.keys() - seen)
            seen |= new


def store_places(context: Context, names: Iterable[JobId]) -> None:
    for name in names:
        if (spec := _called(context, name)) and spec.queue and not spec.queue.chain:
            context.tables.specs.put(name, replace(spec, queue=replace(spec.queue, chain=place_of(context, name))))
