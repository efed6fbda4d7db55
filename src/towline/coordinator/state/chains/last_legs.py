"""A member is its whole chain, so `--input-from` takes the files of its last leg."""

from towline.coordinator.state.chains.followed import has_settled, submitter_of
from towline.coordinator.state.chains.places import place_of
from towline.coordinator.state.chains.submitted import with_submitted
from towline.coordinator.state.context import Context
from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.records import Job
from towline.coordinator.state.removals import end_of
from towline.protocol.base import JobId
from towline.protocol.call_status import CallStatus
from towline.protocol.chains import Chains
from towline.protocol.chains import place_of as shown_place_of
from towline.protocol.jobs import ENDED, JobStatus


def deciding_job(context: Context, member: Job) -> JobStatus:
    """A job of its chain that has yet to end, or else its first leg that did not complete, or else its last leg."""
    chains = Chains(_outline(context, name) for name in with_submitted(context, [member.id]))
    first = chains.jobs[member.id]
    unended = (job for job in chains.after(first) if job.state not in ENDED and not shown_place_of(job).is_in_array)
    legs = chains.legs_from(first)
    unsound = (leg for leg in legs if leg.state != "completed")
    return next(unended, None) or next(unsound, None) or [job for job in chains.heirs_of(first) if job in legs][-1]


def _outline(context: Context, name: JobId) -> JobStatus:
    """As much of its status as `Chains` reads."""
    if (job := context.tables.jobs.get(name)) is None:
        return end_of(context.tables, name).status(name)
    spec, state = context.tables.specs[name], job.outcome if has_settled(context, job) else None
    status = JobStatus(id=name, state=state or "running", reason=None, ranks=0, incarnations=[], checkpoints=[])
    status.name, status.member, status.rerun_of = spec.name, spec.member, job.rerun_of
    status.has_submitted, status.cause = job.calls_taken > 0, job.state.cause if isinstance(job.state, Ended) else None
    if place := place_of(context, name):
        status.call = CallStatus(follows={}, command="", output="", error="", place=place)
        status.call.submitter = submitter_of(context, name)
    return status
