"""Ranks stay parked until their last cut counts, since until then they are its only other copy.

If the cut is lost meanwhile, they are cut again as they stand. They are stopped sooner only if their pilot has no time
for another cut, if no cut could count, or if another job waits for their slots. Even that job waits if the cut builds
on one that has not counted, since only the copy would find damage there.
"""

from collections.abc import Callable

from towline.scheduler import costs, drains
from towline.scheduler.instructions import UnparkJob
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.state import State

STOP_S = 2.0  # before the pilot's end at the latest, so that the ranks are stopped and not killed


def stop_by_s(job: Job) -> float:
    """From then on the pilot has no time for another cut."""
    assert job.gang
    return job.gang.deadline_s - max(costs.store_s(job, job.gang.sites), STOP_S)


def is_awaited(state: State, job: Job) -> bool:
    """Whether a job that needs nothing else waits for its slots."""
    ready = (other for other in state.claiming if other.needs_only_slots) if job.wait.displaced_why else ()
    return any(other.claim and job in other.claim.displaced for other in ready)


def stays(state: State, job: Job, cut: Cut) -> bool:
    """For a job whose last cut is stored."""
    if drains.is_draining(job):
        return True
    if not (job.departure and job.phase == "running" and state.can_count(job) and cut.is_worth_waiting):
        return False
    return state.now_s < stop_by_s(job) and (cut.builds_on_uncounted or not is_awaited(state, job))


def may_wait(state: State, job: Job) -> bool:
    """With no pilot's end to bound it, a wait for a copy that was given up is not repeated."""
    return _faces_an_end(job) or drains.is_draining(job) or state.now_s >= job.cuts.no_drain_before_s


def _faces_an_end(job: Job) -> bool:
    return bool(job.departure and (job.departure.is_for_pilots_end or job.departure.is_last_chance or job.is_warned))


def is_cut_again(state: State, job: Job) -> bool:
    """Whether the job is parked behind a cut that will not count, and should take another without running on."""
    cut = state.parked.get(job)
    return cut is not None and not job.cuts.last and (cut not in job.cuts.stored or _faces_an_end(job))


def release(state: State, is_kept: Callable[[Job], bool]) -> list[Job]:
    """Lets ranks go on whose cut will not count, unless they are kept for another.

    Each then runs for twice as long as it has stood still, so that tries which keep failing leave it most time.
    """
    unparked = []
    for job, cut in list(state.parked.items()):
        if job.phase != "running":
            del state.parked[job]
        elif not (job.departure and (job.cuts.last is cut or (is_cut_again(state, job) and is_kept(job)))):
            del state.parked[job]
            job.cuts.no_drain_before_s = state.now_s + 2 * (state.now_s - cut.asked_s)
            if drains.is_draining(job):
                state.call_off_departure(job)
            state.instructions.append(UnparkJob(job=job.id))
            state.set_pace(job)
            unparked.append(job)
        cut.stops_once_counted &= job in state.parked
    return unparked
