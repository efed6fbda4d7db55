"""A stopped job whose newest cut cannot be copied waits for it, and holds no slots meanwhile.

It waits for as long as the work in the cut took, so it never loses more than twice what the better choice would have
cost. It keeps its place in the queue.
"""

import math

from towline.scheduler.jobs import Job
from towline.scheduler.state import State


def waits_until_s(state: State, job: Job) -> float:
    """The end of the wait for a cut whose copy is stuck, or that lies at a silent site."""
    cuts = job.cuts
    if job.phase == "running" or not cuts.stored:
        return -math.inf
    cut = cuts.stored[-1]
    if cut.stuck_until_s is not None:
        return cut.stuck_until_s
    silent_since_s = [site.gave_cuts_until_s for site in cut.sites if not site.gives_cuts]
    if cut is not cuts.held or not silent_since_s:
        return -math.inf
    return min(job.wait.since_s, *silent_since_s) + state.timing.stuck_cut_wait_s(cut.progress_s - cuts.saved_s)


def is_stuck(job: Job) -> bool:
    """Whether it waits for a copy that is stuck. Only the news of that copy ends the wait."""
    return job.phase != "running" and bool(stored := job.cuts.stored) and stored[-1].stuck_until_s is not None


def is_waiting(state: State, job: Job) -> bool:
    return is_stuck(job) or state.now_s < waits_until_s(state, job)
