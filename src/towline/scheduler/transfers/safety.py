"""One more cut shortly before a known end, while the ranks run on, in case the last cut is too slow.

A last cut is given a few times its usual length, and one slow node can make it take ten. To leave so early would waste
the rest of each pilot. After this cut the last one has little at stake, and its length is known for these very nodes.
"""

import math

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.state import State

SLOWEST_STORES, LEAST_LEAD_S = 10, 30.0  # it is allowed so many times a usual cut's length, and at least so long
AMPLE_S = 90.0  # a last cut with so much time needs none. Long cuts vary less, and one more would load the storage
LAST_CUTS = 2  # the last cut is then given at least so many times what this one took
LEAST_STORES = 2  # with less time the last cut would only replace it


def due_s(state: State, job: Job) -> float:
    """When it should begin. Infinite if the job's last cut begins early enough, or holds little beside its cost."""
    gang, must_s = job.gang, job.stay.must_leave_s
    if gang is None or job.legs.lengths_s or job.spec.checkpoint_every_s is not None or job.cuts.failures:
        return math.inf
    unsaved_s = gang.deadline_s - job.cuts.last_cut_s
    if not 2 * LEAST_LEAD_S < unsaved_s < math.inf or not job.can_store_here:
        return math.inf
    store_s = costs.store_s(job, gang.sites)
    lead_s = max(SLOWEST_STORES * store_s, LEAST_LEAD_S)
    is_worth_it = gang.deadline_s - must_s < min(lead_s, AMPLE_S) and 2 * lead_s < unsaved_s
    is_possible = LEAST_STORES * store_s < must_s - state.now_s < job.most_left_s(state.now_s)
    return must_s - lead_s if is_worth_it and is_possible else math.inf
