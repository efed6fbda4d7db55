"""What becomes of a side job's changes when its user removes it. `followed.py` says what a side job is.

Only a job's end shows that it submits no next leg, so nothing here guesses which jobs are legs.

- The removal is refused while a job that has been submitted is to get those changes.
- Otherwise they are kept, unseen by users, while any job that lacks them may yet submit one, or be rerun to do so.
- Stores that are short of room give them up. A job that turns out to need them then fails.
"""

import bisect
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from towline.coordinator.state.chains.followed import earlier_releases_legs, has_settled, newest_tries, submitter_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, RemovedSideJob
from towline.protocol.base import JobId, Refusal


def side_jobs_to_keep(context: Context, jobs: Sequence[Job]) -> list[RemovedSideJob]:
    """Of jobs that are about to be removed. A failed one matters only for its rerun, which is found through it."""
    sides = {job.id: job for job in jobs if submitter_of(context, job.id) and not job.calls_taken}
    giving = (job for job in newest_tries(context, list(sides)) if job.outcome in (None, "completed"))
    kept = {name for job in giving for name in (job.id, *job.rerun_of) if name in sides}
    due = [sides[name] for name in sorted(kept, key=int) if has_settled(context, sides[name])]
    wanted = dict[JobId, Job]()
    for side, taker, is_certain in _takers(context, due, leaving={job.id for job in jobs}):
        if is_certain:
            raise Refusal(
                f"job {side.id} cannot be removed yet, since the chain of job {taker} has yet to get its changes. Try"
                " again when that chain's next job has started, or the chain has ended",
                "needed",
            )
        wanted[side.id] = side
    return [RemovedSideJob(job=job, spec=context.tables.specs[job.id]) for job in wanted.values()]


def forget_unwanted(context: Context) -> None:
    kept = context.tables.removed_side_jobs
    wanted = {side.id for side, _, _ in _takers(context, [each.job for each in kept.values()], set())}
    for name in [name for name in kept if name not in wanted]:
        kept.drop(name)
        context.garbage_marks += 1


def give_up_removed_side_jobs(context: Context) -> bool:
    """For a site that is short of room. Returns whether that frees anything."""
    table = context.tables.removed_side_jobs
    stored = [each.job for each in table.values() if each.roots]
    needed = {side.id for side, _, is_certain in _takers(context, stored, set()) if is_certain}
    for job in (spare := [job for job in stored if job.id not in needed]):
        table.put(job.id, replace(table[job.id], is_given_up=True))
        context.garbage_marks += 1
    return bool(spare)


def _takers(context: Context, sides: Sequence[Job], leaving: set[JobId]) -> Iterator[tuple[Job, JobId, bool]]:
    """Each of these with a job that may get its changes or pass them on, and whether that is certain."""
    if not sides:
        return
    tables = context.tables
    tries = sorted(((int(name), job) for job in sides for name in (*job.rerun_of, job.id)), key=lambda each: each[0])
    numbers, by_caller, seen = [number for number, _ in tries], dict[JobId, list[Job]](), set[object]()
    for side in sides:
        by_caller.setdefault(submitter_of(context, side.id), []).append(side)
    ended = (job.id for job in tables.index.ended.values() if job.counted_calls or job.outcome != "completed")
    for name in (*tables.index.begun, *ended, *tables.index.fresh):
        if name in leaving or not ((queue := (spec := tables.specs[name]).queue) and queue.submitter):
            continue
        job, lacks_inputs = tables.jobs[name], spec.waits and not spec.keeps_inputs
        is_certain = bool(job.counted_calls) or (lacks_inputs and not job.outcome)
        holder = tables.jobs.get(queue.submitter) if lacks_inputs else job
        for leg, made in earlier_releases_legs(context, holder) if holder else ():
            if (step := (made.id, is_certain)) in seen:
                break
            seen.add(step)
            others = (side for side in by_caller.get(leg, ()) if side.origin != made.origin)
            yield from ((side, name, is_certain) for side in others)
        if lacks_inputs:
            if (call := (queue.submitter, job.origin, is_certain)) not in seen:
                seen.add(call)
                others = (side for side in by_caller.get(queue.submitter, ()) if side.origin != job.origin)
                yield from ((side, name, is_certain) for side in others)
            if not ((caller := tables.specs.get(queue.submitter)) and (queue := caller.queue)):
                continue
        for first, last in (*(queue.beside or ()), *queue.failed_beside):
            start, end = bisect.bisect_left(numbers, first), bisect.bisect_right(numbers, last)
            if (start, end, is_certain) not in seen:
                seen.add((start, end, is_certain))
                yield from ((side, name, is_certain) for _, side in tries[start:end])
