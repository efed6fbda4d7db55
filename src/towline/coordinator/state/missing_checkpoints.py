"""Checkpoints that no site has. The verdict deletes nothing, since the disks may only be unmounted for a while."""

from towline.coordinator.state.checkpoints import KEPT_CHECKPOINTS
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.coordinator.state.replication import Replication


def follow_verdicts(context: Context, replication: Replication, job: Job) -> None:
    """Sets lost checkpoints aside, so that the job falls back on an older one, and takes back those that return.

    One is taken back only between incarnations, when no newer work is on its way to counting.
    """
    for checkpoint in [each for each in job.kept if job.outcome is None and replication.is_lost(each.root)]:
        job.kept, job.missing = [each for each in job.kept if each is not checkpoint], [*job.missing, checkpoint]
        context.narrate(job, "lost", f"every copy of checkpoint {checkpoint.number} has been destroyed")
    if job.missing and job.outcome == "completed":
        job.missing = []
        context.garbage_marks += 1
        context.save(job)
    if job.holds_slots or job.candidates or (job.ending and job.outcome is None):
        return
    for checkpoint in [each for each in job.missing if replication.holders(each.root)]:
        kept = sorted([*job.kept, checkpoint], key=lambda each: each.number)
        job.kept = kept[-(KEPT_CHECKPOINTS if job.outcome is None else 1) :]
        job.missing = [each for each in job.missing if each is not checkpoint]
        context.garbage_marks += 1
        sites = " and ".join(replication.holders(checkpoint.root))
        context.narrate(job, "found", f"checkpoint {checkpoint.number} is back at {sites}")
