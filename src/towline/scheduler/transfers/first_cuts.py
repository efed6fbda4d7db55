"""The cut behind which a job runs on towards a known end.

A last cut is timed by estimates, and a grown job, a slow node or a lost store host can make it miss. So a job first
takes a cut while its ranks run on, and that is copied as for a move. Under a notice it is due at once, and before a
wall limit at its place in the order of transfers. No queue puts it off, and the last cut never calls it off. A job that
has no time for two cuts takes only its last.

Whether a job has had this cut follows from the times of the cuts that it has. So one that is lost is taken again.
"""

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.state import State

LEAD_S = 30.0  # before a wall limit, it begins at least so long before the last cut
LONGEST_LEAD_S = 120.0  # a slow link brings it no further forward, since the last cut's copy would only queue behind it


def plan(state: State, job: Job, place_s: float) -> None:
    """Once the cut is due, its time stands, unless the job's place has moved far towards the end."""
    assert job.gang
    stay, deadline_s = job.stay, job.gang.deadline_s
    has_moved = place_s > state.now_s + LEAD_S and deadline_s - stay.first_cut_at_s > 2 * (deadline_s - place_s)
    if job.is_warned:
        stay.first_cut_at_s, stay.first_cut_by_s = min(pilot.warned_s for pilot in job.gang.pilots), place_s
    elif state.now_s < stay.first_cut_at_s or has_moved:
        stay.first_cut_at_s = place_s


def is_taken(job: Job) -> bool:
    """Whether the job has a cut or a checkpoint that is no older than its first cut is to be."""
    cuts = job.cuts
    return max([cuts.saved_cut_s, *(cut.asked_s for cut in cuts.stored)]) >= job.stay.first_cut_at_s


def has_time_for_two(job: Job, within_s: float) -> bool:
    """Whether a cut that begins so long before the last one should be stored in time for that."""
    assert job.gang
    return costs.SLOW_STORE * costs.store_s(job, job.gang.sites) < within_s


def is_wanted(state: State, job: Job) -> bool:
    """One that is expected to end in time has no last cut planned, so it takes this one however late that is."""
    if state.now_s < job.stay.first_cut_at_s or is_taken(job):
        return False
    if job.is_warned:
        return state.now_s < job.stay.first_cut_by_s
    return job.stay.should_end or has_time_for_two(job, job.stay.must_leave_s - state.now_s)
