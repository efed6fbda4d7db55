"""What a user's cancel, rerun or removal of some jobs means for the rest of their chains."""

import bisect
import re
from collections.abc import Iterator, Sequence

from towline.coordinator.state.context import Context
from towline.coordinator.state.followed import has_settled, newest_tries
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId, Refusal

_SUBMITTING = re.compile(rb"(?m)^(?![ \t]*#).*\b(?:sbatch|qsub)\b")


def _submitter_of(context: Context, name: JobId) -> JobId:
    """A branch of a leg has none."""
    spec = context.tables.specs.get(name)
    return spec.queue.submitter if spec and spec.queue and spec.queue.alias else ""


def may_outlast_cancel(context: Context, job: Job) -> bool:
    """Whether it has run and is not yet shown as ended, so that a cancel need not become its outcome.

    One that is paused for a failing delivery does not count, since a cancel is the way to complete it as it is.
    """
    if job.outcome:
        is_delivering = job.awaits_delivery(context.tables.specs[job.id]) and not job.delivery.problem
        return bool(job.counted_calls or (job.calls_taken and is_delivering)) and job.outcome != "cancelled"
    return job.incarnation is not None


def without_descendants(context: Context, jobs: Sequence[Job]) -> list[Job]:
    """Leaves out those that another of them has submitted, directly or not, since its rerun will do so again."""
    is_repeated = {"": False} | {job.id: True for job in jobs}
    for job in jobs:
        line = [_submitter_of(context, job.id)]
        while line[-1] not in is_repeated:
            line.append(_submitter_of(context, line[-1]) if len(jobs) > 1 else "")
        is_repeated |= dict.fromkeys(line, is_repeated[line[-1]])
    return [job for job in jobs if not is_repeated[_submitter_of(context, job.id)]]


def refuse_stranded(context: Context, named: Sequence[Job], repeated: Sequence[Job]) -> None:
    """A job that is left out gets its new id only when it is submitted again, so no rerun can wait for it."""
    left_out = {job.id for job in named} - {job.id for job in repeated}
    for job in repeated:
        if (spec := context.tables.specs[job.id]).waits and (lacked := left_out.intersection(spec.needs)):
            raise Refusal(
                f"job {job.id} needs job {min(lacked, key=int)}, which another of these will submit again under a new"
                f" id. Rerun the others without job {job.id}, and submit it again once that id is known"
            )


def refuse_removal_of_side_jobs(context: Context, jobs: Sequence[Job]) -> None:
    """See `followed.py`. One that has failed may go, unless it has a rerun, which is found through it."""
    sides = {job.id: job for job in jobs if _submitter_of(context, job.id) and not job.calls_taken}
    giving = (job for job in newest_tries(context, list(sides)) if job.outcome in (None, "completed"))
    kept = {name for job in giving for name in (job.id, *job.rerun_of) if name in sides}
    due = [sides[name] for name in sorted(kept, key=int) if has_settled(context, sides[name])]
    for side, taker in _takers(context, due) if due else ():
        raise Refusal(
            f"job {side.id} cannot be removed yet, since the chain of job {taker} has yet to get its changes. Try again"
            " when that chain's next job has started, or the chain has ended",
            "needed",
        )


def _takers(context: Context, sides: Sequence[Job]) -> Iterator[tuple[Job, JobId]]:
    """Pairs of one of these and a job that is to get its changes, or to pass it on to its next leg."""
    tables = context.tables
    by_try = {int(name): job for job in sides for name in (*job.rerun_of, job.id)}
    numbers, by_call = sorted(by_try), dict[JobId, dict[str, Job]]()
    for job in sides:
        by_call.setdefault(_submitter_of(context, job.id), {})[job.origin] = job
    calling = (job.id for job in tables.index.ended.values() if job.counted_calls)
    for name in (*tables.index.begun, *calling, *tables.index.fresh):
        if not ((queue := (spec := tables.specs[name]).queue) and queue.submitter):
            continue
        if spec.waits:
            calls = by_call.get(queue.submitter, {})
            yield from ((job, name) for origin, job in calls.items() if origin != tables.jobs[name].origin)
            if not ((caller := tables.specs.get(queue.submitter)) and (queue := caller.queue)):
                continue
        for first, last in (*(queue.beside or ()), *queue.failed_beside):
            at = bisect.bisect_left(numbers, first)
            if at < len(numbers) and numbers[at] <= last and (spec.waits or _may_submit(context, tables.jobs[name])):
                yield by_try[numbers[at]], name


def _may_submit(context: Context, job: Job) -> bool:
    """Only its end can show that it does not. But a driver's independent jobs must not keep each other."""
    spec, caller = context.tables.specs[job.id], context.tables.specs.get(_submitter_of(context, job.id))
    if job.calls_taken or job.counted_calls or (job.exit and job.exit.calls) or (caller and caller.name == spec.name):
        return True
    return bool(spec.queue and _SUBMITTING.search(spec.queue.script))
