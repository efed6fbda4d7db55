"""Tells `towline down` when the work that was done on its host's pilots, or left in its site's stores, counts."""

from towline.coordinator.state.context import Context
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId
from towline.protocol.site import SaveWork, Saving


def save_work(context: Context, lifecycle: Lifecycle, site: str, request: SaveWork) -> dict[JobId, Saving]:
    jobs, pilots = context.tables.jobs, set(request.pilots)

    def last_ran_there(job: Job) -> bool:
        nodes = job.incarnation.nodes if job.incarnation and job.outcome is None else []
        return any(node.pilot in pilots and node.endpoint.site == site for node in nodes) or job.has_left_work_at(site)

    def describe(job: Job) -> Saving:
        is_there = last_ran_there(job)
        has_copy = any(candidate.copy_to for candidate in job.candidates)
        stuck_s = lifecycle.outcomes.stuck_for_s(job)
        is_stuck = stuck_s > context.timing.patience_s if job.exit else lifecycle.checkpoints.stuck_for_long(job)
        return Saving(
            failed_saves=job.failed_saves,
            is_unsaved=is_there and bool(job.wanted_cut or job.is_terminating or job.exit or has_copy),
            is_being_copied=is_there and bool(job.exit or has_copy) and not is_stuck,
        )

    if request.asked_for is not None:
        return {name: describe(jobs[name]) for name in request.asked_for if name in jobs}
    found = list(filter(last_ran_there, context.tables.index.begun.values()))
    for job in found:
        lifecycle.controls.checkpoint(job)
    return {job.id: describe(job) for job in found}
