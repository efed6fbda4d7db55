"""What to expect of a job whose script runs its model in legs. A cut at a boundary between two holds only files.

A *leg* is the stretch between two boundaries that the job has reported. The longest of its recent legs stands for the
next one, so that a script with short steps around a long one is judged by the long one. A job whose leg outlasts that
is planned like any other, with images, until its next boundary.
"""

import math

from towline.scheduler.estimates import TELLING_BYTES
from towline.scheduler.jobs import Job

FIRST_SPREAD = 0.2  # the next leg may be so much longer than a single known one. It shrinks with each further one


def note_boundary(job: Job, now_s: float, ran_s: float, unwritten_bytes: float) -> None:
    """`ran_s` leaves out what a restored job had run of the leg before."""
    note_leg(job, ran_s + max(job.legs.resumed_s - job.legs.began_s, 0.0), job.done_s(now_s), unwritten_bytes)
    job.legs.is_at_boundary = True
    if (kind := _kind(job)) not in job.user.legs:
        job.user.legs[kind] = job.legs.lengths_s[-1], unwritten_bytes
        for sibling in job.user.jobs:
            learn_from_siblings(sibling)


def _kind(job: Job) -> tuple[int, str]:
    return job.spec.ranks, job.spec.command


def learn_from_siblings(job: Job) -> None:
    """A job that has yet to reach a boundary is taken to run like the first with its command that has."""
    if not job.legs.lengths_s and (known := job.user.legs.get(_kind(job))):
        length_s, unwritten_bytes = known
        note_leg(job, length_s, job.cuts.stored_s if job.legs.began_s else 0.0, unwritten_bytes)
        job.cuts.is_saved_at_boundary = not job.cuts.checkpoint_sites
        job.measured.move_s = job.measured.margin_s = None


def note_leg(job: Job, length_s: float, done_s: float, unwritten_bytes: float) -> None:
    legs, measured = job.legs, job.measured
    if not (legs.lengths_s or measured.image.written_bytes):  # an earlier leader's checkpoint may be of either kind
        measured.image.size_bytes = 0.0
    legs.lengths_s.append(length_s)
    legs.longest_s, legs.began_s = max(legs.lengths_s) * (1 + FIRST_SPREAD / len(legs.lengths_s)), done_s
    measured.boundary.size_bytes = measured.boundary.size_bytes or unwritten_bytes


def note_start(job: Job) -> None:
    job.legs.resumed_s = job.cuts.saved_s
    if job.cuts.is_saved_at_boundary or job.legs.began_s > job.cuts.saved_s:
        job.legs.began_s = job.cuts.saved_s


def length_s(job: Job) -> float:
    """How long a leg may take. Infinite if that is not known, or if its ranks' memory adds little to a cut."""
    if not job.legs.lengths_s:
        return math.inf
    memory_bytes = traits.state_bytes if (traits := job.traits) else 0.0
    gains = memory_bytes > max(job.measured.boundary.written_bytes / 2, TELLING_BYTES)
    return job.legs.longest_s if gains and job.cuts.are_possible else math.inf


def is_inside_leg(job: Job) -> bool:
    """Whether a move by choice should wait for the job's next boundary."""
    return job.legs.will_cut_at_boundary and not job.legs.is_at_boundary


def left_s(job: Job, now_s: float) -> float:
    """By when a running job should be at a boundary. Infinite if there is no telling."""
    if job.legs.is_at_boundary:
        return 0.0
    left_s = length_s(job) - (job.done_s(now_s) - job.legs.began_s)
    return left_s if left_s > 0 else math.inf
