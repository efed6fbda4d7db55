"""Lets only so many members of an array run at once, as `--array 1-300%20` asks.

A member keeps its turn through moves and restarts, and gives it up when it ends or is held. The scheduler sees the
others as blocked, so it requests no pilots for them.
"""

from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId


@dataclass
class _Array:
    running: set[JobId] = field(default_factory=set)
    waiting: dict[JobId, None] = field(default_factory=dict)  # in order


class Throttles:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._arrays: dict[str, _Array] = {}  # by submission
        for job in context.tables.jobs.values():
            has_turn = job.holds_slots or (job.run and not (job.outcome or job.held_by))
            if has_turn and context.tables.specs[job.id].members_at_once:
                self._arrays.setdefault(job.submission, _Array()).running.add(job.id)

    def advance(self, job: Job) -> None:
        if not (limit := self._context.tables.specs[job.id].members_at_once):
            return
        array = self._arrays.setdefault(job.submission, _Array())
        if (job.outcome or job.held_by) and not job.holds_slots:
            array.running.discard(job.id)
            array.waiting.pop(job.id, None)
        elif job.id not in array.running:
            array.waiting[job.id] = None
        while array.waiting and len(array.running) < limit:
            del array.waiting[first := next(iter(array.waiting))]
            array.running.add(first)
            self._context.due[first] = None
        if not (array.running or array.waiting):
            del self._arrays[job.submission]

    def obstacle(self, job: Job) -> str | None:
        if (array := self._arrays.get(job.submission)) and job.id in array.waiting:
            return f"its array runs {self._context.tables.specs[job.id].members_at_once} at a time"
        return None
