"""Answers each job that waits at a boundary between its steps: with a move, with a periodic cut, or with nothing."""

from towline.scheduler import events, legs
from towline.scheduler.instructions import PassBoundary
from towline.scheduler.jobs import Job
from towline.scheduler.state import State
from towline.scheduler.transfers.departures import Departures
from towline.scheduler.transfers.writes import Writes


class Boundaries:
    def __init__(self, state: State, departures: Departures, writes: Writes) -> None:
        self._state, self._departures, self._writes = state, departures, writes
        self.waiting: dict[Job, None] = {}

    def reached(self, job: Job, event: events.JobAtBoundary) -> None:
        state = self._state
        if job.legs.is_at_boundary or (job.cuts.writing and job.cuts.writing.at_boundary):
            return  # the report was sent again
        legs.note_boundary(job, state.now_s, event.ran_s, event.unwritten_bytes)
        job.plan_cut(at_boundary=True)
        self.waiting[job] = None
        self._departures.leave_unless_leg_fits(job)
        state.changed = state.has_slots_to_refill = True

    def answer(self, has_placed: bool) -> None:
        """The placement pass comes first, since it may want the job elsewhere, and says where a copy should go."""
        state = self._state
        for job in list(self.waiting) if has_placed else ():
            del self.waiting[job]
            if job.phase == "running" and not self._writes.at_boundary(job):
                state.instructions.append(PassBoundary(job=job.id))
            job.legs.is_at_boundary = False
            state.next_departure_s = state.now_s
