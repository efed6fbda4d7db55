"""Leaving a drained site. That has no deadline, so it must cost no work.

A job runs on while too few sites can store. Otherwise its ranks stay parked until its cut counts, and are stopped only
then. If the cut's copy is given up, they go on where they are, and the move is tried again later.
"""

from towline.scheduler.jobs import Job
from towline.scheduler.state import State


def is_draining(job: Job) -> bool:
    """Whether the job is departing, and no wall limit, notice or budget hurries it."""
    return job.departure is not None and not (job.departure.has_deadline or job.departure.is_last_chance)


def leave(state: State, job: Job, why: str) -> None:
    if job.phase != "running" or (state.can_count(job) and state.now_s >= job.cuts.no_drain_before_s):
        state.depart(job, why, has_deadline=False)
    elif is_draining(job) and not job.cuts.last:
        state.call_off_departure(job)


def awaits_link(job: Job) -> bool:
    """For a job whose link is busy: whether it runs on while another from its site stands still for that."""
    assert job.gang
    is_ahead = (is_draining(other) and other.cuts.last for other in job.gang.main_site.jobs)
    return is_draining(job) and any(is_ahead)
