"""Each transfer's place in the stores' order: how urgent it is, when it is due, and what is lost if it is late.

The stores serve the earliest due first, and as many at once as raises their rate. Where a notice cannot cover everyone,
they save those with most at stake. So no estimate made here can hold a transfer back.
"""

import math

from towline.protocol.transfers import Priority, Urgency
from towline.scheduler import costs
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.state import State

DELAY_WEIGHT = 10  # a second by which a whole ensemble ends later counts as so many that one member loses
AMPLE_WRITES = 20  # a cut is a rescue if its deadline is nearer than this many times its own write,
AMPLE_ROUNDS = 2  # plus this many times the writes of all the site's jobs, which may share that deadline


def urgency(state: State, job: Job) -> Urgency:
    """Of a departing job's cut."""
    assert job.departure and job.gang
    storage = job.gang.main_site.storage
    ample_s = AMPLE_WRITES * job.write_bytes / storage.bytes_s + AMPLE_ROUNDS * storage.round_s
    is_near = job.gang.deadline_s - state.now_s < ample_s
    is_near |= not (job.can_store_here or job.departure.optional) and costs.is_dear(job, state.timing)  # over a link
    return Urgency.RESCUE if job.departure.is_last_chance or job.is_warned or is_near else Urgency.MOVE


def of_write(state: State, job: Job, cut: Cut) -> Priority:
    unsaved_s = max(cut.progress_s - max(job.cuts.surely_stored_s, job.cuts.inherited_s), 0.0)
    delay_s = max(unsaved_s - job.slack_s(state.now_s), 0.0)
    return _priority(state, cut.due_s, (unsaved_s + DELAY_WEIGHT * delay_s) * job.slots, job.write_bytes)


def of_copy(state: State, job: Job, cut: Cut) -> Priority:
    uncopied_s = max(cut.progress_s - job.cuts.saved_s, 0.0)
    return _priority(state, cut.due_s, uncopied_s * job.slots, cut.size_bytes or job.state_bytes)


def _priority(state: State, due_s: float, worth_s: float, size_bytes: float) -> Priority:
    return Priority(due_s - state.now_s if due_s < math.inf else None, worth_s, round(size_bytes))


def copy_due_s(state: State, job: Job, cut: Cut) -> float:
    """When waiting for its copy would begin to delay its user's last job. So members that are behind go first.

    A copy that has begun is due at once, so that no later one leaves it half done while its job holds slots.
    """
    if cut.is_periodic or cut.at_boundary:
        return math.inf
    slack_s = job.slack_s(state.now_s) if cut.is_queued else 0.0
    return state.now_s + (slack_s if slack_s < math.inf else 0.0)
