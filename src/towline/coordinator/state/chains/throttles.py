"""Lets only so many members of an array run at once, as `--array 1-300%20` asks. Their reruns count too.

The turns follow from the records and the stores' room, so a new leader gives the same ones. Members that hold slots
have one. Those left go to the members that could run: by priority, then to those that have run, and then in order. The
scheduler sees the others as blocked, so it requests no pilots for them.
"""

import bisect
from collections.abc import Callable
from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId
from towline.protocol.waits import Throttled

_Place = tuple[bool, int, bool, int]  # the lowest goes first, and it ends with the job's number


@dataclass
class _Array:
    origin: str
    limit: int
    line: list[_Place] = field(default_factory=list)  # sorted


class Throttles:
    def __init__(self, context: Context, awaits_room: Callable[[Job], bool] = lambda _: False) -> None:
        self._context, self._awaits_room = context, awaits_room
        self._arrays: dict[tuple[str, int], _Array] = {}  # by origin and limit
        self._places: dict[JobId, tuple[_Array, _Place]] = {}
        for name in sorted((name for name, spec in context.tables.specs.items() if spec.members_at_once), key=int):
            if job := context.tables.jobs.get(name):
                self.advance(job)

    def advance(self, job: Job) -> None:
        spec = self._context.tables.specs[job.id]
        if not spec.members_at_once:
            return
        if not job.holds_slots and (
            job.outcome or job.is_terminating or job.held_by or spec.waits or self._awaits_room(job)
        ):
            return self.forget(job.id)
        priority = spec.priority if job.priority is None else job.priority
        place = not job.holds_slots, -priority, job.incarnation is None, int(job.id)
        if job.id in self._places and self._places[job.id][1] == place:
            return
        self.forget(job.id)
        key = job.origin, spec.members_at_once
        array = self._arrays.setdefault(key, _Array(*key))
        self._places[job.id] = array, place
        bisect.insort(array.line, place)
        self._wake_at_limit(array)

    def forget(self, name: JobId) -> None:
        if name in self._places:
            array, place = self._places.pop(name)
            del array.line[bisect.bisect_left(array.line, place)]
            self._wake_at_limit(array)
            if not array.line:
                del self._arrays[array.origin, array.limit]

    def _wake_at_limit(self, array: _Array) -> None:
        """One change moves the others by one place, so only these two can have won or lost a turn."""
        for place in array.line[array.limit - 1 : array.limit + 1]:
            self._context.due[str(place[-1])] = None

    def obstacle(self, job: Job) -> Throttled | None:
        if job.id not in self._places or job.holds_slots:
            return None
        array, place = self._places[job.id]
        return Throttled(array.limit) if bisect.bisect_left(array.line, place) >= array.limit else None
