"""Whose changes a batch script gets. Under a queue, a job finds all that has happened before it could start.

- It gets those of the jobs that it follows, whose results hold all that came before them.
- A job that ended while it waited has had nothing. The jobs that it followed take its place, if they have ended.
- A job that another has submitted also gets those of its side jobs that have ended. These are the jobs that its
  submitter or an earlier leg has submitted, and that have submitted none, other than the members of its own array.
  Each leg passes the side jobs that have yet to end on to the next, in `QueueJob.beside`, so no leg walks its chain.
  Only legs that an earlier release has started are, since they have passed on none.
- A side job's newest rerun takes its place. So each leg also passes on those that have failed.
"""

import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice
from pathlib import PurePath

from msgspec.structs import replace

from towline.batch.variables import file_name, known_id, user_of
from towline.chains.tree_history import Run
from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Followed
from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import key_of_call, submission_name
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec, Stored
from towline.protocol.queue_calls import MOST_CALLS
from towline.protocol.steps import numbers_in
from towline.protocol.stops import was_not_needed

_MOST_LEGS_BACK = 100  # in which a user's job looks for reruns, whose first tries' files it may have


@dataclass
class Givers:
    ended: dict[JobId, Followed] = field(default_factory=dict)  # in the order of their ends
    awaited: list[JobId] = field(default_factory=list)  # the job does not name them, but cannot start before they end
    beside: list[int] = field(default_factory=list)  # the side jobs that have yet to end
    failed_beside: list[int] = field(default_factory=list)  # and those that a rerun may yet mend
    problem: str = ""  # why it cannot be told whose changes the job should get


def _spec_of(context: Context, name: JobId) -> JobSpec:
    return removed.spec if (removed := context.tables.removed_side_jobs.get(name)) else context.tables.specs[name]


def _job_of(context: Context, name: JobId) -> Job | None:
    return removed.job if (removed := context.tables.removed_side_jobs.get(name)) else context.tables.jobs.get(name)


def submitter_of(context: Context, name: JobId) -> JobId:
    """A branch of a leg has none."""
    is_known = name in context.tables.specs or name in context.tables.removed_side_jobs
    return queue.submitter if is_known and (queue := _spec_of(context, name).queue) and queue.alias else ""


def kin_of(context: Context, job: Job) -> set[JobId]:
    """Its other tries, and the jobs that it has submitted, unless all those of a call have been removed."""
    keys = (submission_name(job.user, key_of_call(job.id, index)) for index in range(job.calls_taken))
    made = (name for each in filter(None, map(context.tables.submissions.get, keys)) for name in each.jobs)
    return {*job.rerun_of, *job.reruns, *made}


def why_not_followed(context: Context, spec: JobSpec) -> str:
    """Files can be brought only into the job's own directory. Anywhere else it would find stale ones."""
    for name in spec.queue.follows if spec.queue else ():
        if (other := context.tables.specs.get(name)) and not _is_within(other, spec):
            common = os.path.commonpath([os.path.join("/", each.input_path) for each in (spec, other)])
            return (
                f"it depends on job {name}, whose files in {other.input_path} lie outside its own directory, so it"
                f" would not see their changes. Submit it from {common}. If only the order matters, replace the"
                f" dependency with --needs {name}"
            )
    return ""


def has_settled(context: Context, job: Job) -> bool:
    """Whether it has ended, and its last files are no longer being copied or delivered, nor its jobs made."""
    if job.counted_calls:
        return False
    is_being_copied = job.exit is not None and not job.exit.is_missing
    return bool(job.outcome) and not is_being_copied and not job.awaits_delivery(_spec_of(context, job.id))


def givers_of(context: Context, replication: Replication, job: Job, spec: JobSpec) -> Givers:
    givers, tables = Givers(), context.tables
    if not spec.queue:
        return givers
    ended, todo, seen = [], list(spec.queue.follows), set(spec.queue.follows)
    for other in filter(None, map(tables.jobs.get, todo)):
        theirs = tables.specs[other.id]
        if spec.queue.submitter and theirs.queue and theirs.queue.submitter and not other.calls_taken:
            givers.failed_beside += [int(other.id)] * (_has_failed(other) and has_settled(context, other))
        if not has_settled(context, other):
            givers.awaited += [other.id] * (other.id in spec.queue.follows or other.origin == job.origin)
        elif not theirs.waits:
            ended += [_followed(context, replication, other, spec)] if _is_within(theirs, spec) else []
        elif theirs.queue:
            todo += (name for name in theirs.queue.follows if name not in seen)
            seen.update(theirs.queue.follows)
    for other, is_had in _side_jobs(context, job, spec.queue.submitter, seen):
        if not has_settled(context, other):
            givers.beside.append(int(other.id))
            # Its script is over, so its changes have happened. A copy of them that is stuck stops no chain, though.
            if other.exit and context.unix_s < other.exit.at + context.timing.patience_s:
                givers.awaited.append(other.id)
            continue
        givers.failed_beside += [int(other.id)] * _has_failed(other)
        if not (is_had or _spec_of(context, other.id).waits):
            ended.append(_followed(context, replication, other, spec, is_named=False))
    givers.problem = _why_chain_is_broken(context, spec.queue.submitter)
    ended.sort(key=lambda each: (each.run.ended_ns, each.run.job))
    givers.ended = {str(each.run.job): each for each in ended}
    return givers


def _has_failed(job: Job) -> bool:
    return isinstance(job.state, Ended) and job.outcome != "completed" and not was_not_needed(job.state.cause)


def _side_jobs(context: Context, job: Job, submitter: JobId, followed: set[JobId]) -> list[tuple[Job, bool]]:
    """Each with whether the submitter has had its changes."""
    tables = context.tables
    if not submitter or (caller := tables.jobs.get(submitter)) is None:
        return []
    queue = tables.specs[submitter].queue
    had = dict.fromkeys(map(str, numbers_in(queue.failed_beside if queue else ())))
    names = [*had, *map(str, numbers_in(queue.beside or ()))] if queue else []
    line = [(caller.id, job), *earlier_releases_legs(context, caller)]
    callers, origins = {leg: tables.jobs.get(leg) for leg, _ in line}, {made.origin for _, made in line}
    for name, leg in callers.items():
        for index in range(leg.calls_taken if leg else MOST_CALLS):
            call = submission_name(leg.user if leg else caller.user, key_of_call(name, index))
            if call not in origins and (submission := tables.submissions.get(call)):
                names += submission.jobs
    removed = (each.job for each in tables.removed_side_jobs.values() if each.job.origin not in origins)
    names += (each.id for each in removed if submitter_of(context, each.id) in callers)
    others = newest_tries(context, [name for name in names if name not in followed])
    return [
        (other, other.id in had)
        for other in others
        if followed.isdisjoint([other.id, *other.rerun_of]) and not (other.calls_taken or other.counted_calls)
    ]


def earlier_releases_legs(context: Context, job: Job) -> Iterator[tuple[JobId, Job]]:
    """The legs before the job whose side jobs nobody has passed on to it, each with the next leg that it submitted.

    A removed leg is the last. Only its record told which earlier side jobs it has had, by depending on them.
    """
    jobs, specs = context.tables.jobs, context.tables.specs
    while (queue := (spec := specs[job.id]).queue) and queue.beside is None and queue.submitter:
        sources = [*job.rerun_of, *(each.parent for each in spec.branchings if job.branch_point)]
        tries = filter(None, map(jobs.get, sources))
        yield from ((queue.submitter, made) for made in (job, *tries))
        if (leg := jobs.get(queue.submitter)) is None:
            return
        job = leg


def _why_chain_is_broken(context: Context, submitter: JobId) -> str:
    """Any completed side job from before a removed leg of an earlier release may be the same chain's."""
    jobs, specs = context.tables.jobs, context.tables.specs
    caller = jobs.get(submitter)
    legs = [leg for leg, _ in earlier_releases_legs(context, caller)] if caller else []
    if not caller or not legs or (removed := legs[-1]) in jobs:
        return ""
    for other in (each for each in jobs.values() if each.user == caller.user and each.outcome == "completed"):
        parent, is_here = submitter_of(context, other.id), specs[other.id].input_path == specs[submitter].input_path
        if parent and int(parent) < int(removed) and is_here and not (other.calls_taken or other.counted_calls):
            return (
                f"its chain's leg {removed}, from before the upgrade, has been removed, so nothing shows whether it"
                f" should get the changes of job {other.id}. Fetch the side jobs and job {submitter}, and submit this"
                " leg yourself"
            )
    return ""


def newest_tries(context: Context, names: list[JobId]) -> list[Job]:
    """For jobs that scripts have submitted. A rerun has the alias of the job that it repeats."""
    tables = context.tables
    newest = {job.id: job for job in filter(None, (_job_of(context, name) for name in names))}
    reruns = {name: each.job for name, each in tables.removed_side_jobs.items() if each.job.rerun_of}
    for job in {job.origin: job for job in newest.values()}.values():
        queue, first = _spec_of(context, job.id).queue, tables.submissions.get(job.origin)
        for name in tables.catalog.by_queue_id(job.user, queue.alias) if queue else ():
            if not (first and int(name) <= int(first.jobs[-1])) and (rerun := tables.jobs.get(name)):
                reruns[name] = rerun
    for rerun in (reruns[name] for name in sorted(reruns, key=int)):  # one from another call belongs to another chain
        newest.update((old, rerun) for old in rerun.rerun_of if old in newest and newest[old].origin == rerun.origin)
    kept = (job for job in newest.values() if job.outcome == "completed" or job.id not in tables.removed_side_jobs)
    return list({job.id: job for job in kept}.values())


def _followed(context: Context, replication: Replication, job: Job, taker: JobSpec, is_named: bool = True) -> Followed:
    followed = _one_try(context, replication, job, taker, is_named)
    is_users = is_named and not (taker.queue and taker.queue.submitter)  # only then has it files that were fetched
    legs = islice(_legs_up_to(context, job), _MOST_LEGS_BACK if is_users else 1)
    names = dict.fromkeys(name for leg in legs for name in leg.rerun_of)
    earlier = (each for each in map(context.tables.jobs.get, names) if each and isinstance(each.state, Ended))
    tries = (_one_try(context, replication, each, taker, is_named) for each in earlier)
    followed.tries = tuple(each for each in tries if not replication.is_lost((each.result or each.inputs).root))
    return followed


def _legs_up_to(context: Context, job: Job | None) -> Iterator[Job]:
    """The last comes first."""
    while job:
        yield job
        job = context.tables.jobs.get(name) if (name := submitter_of(context, job.id)) else None


def _one_try(context: Context, replication: Replication, job: Job, taker: JobSpec, is_named: bool) -> Followed:
    assert isinstance(job.state, Ended)
    spec = _spec_of(context, job.id)
    run = Run(int(job.id), int(job.submitted_at * 1e9), int(job.state.at * 1e9))
    parents = [each.parent for each in spec.branchings] if job.branch_point else []  # later legs have them too
    run.earlier_tries, run.parents = list(map(int, job.rerun_of + parents)), list(map(int, parents))
    run.delivered = [each.pattern for each in spec.deliveries]
    result = replication.stored(job.result) if job.result else None
    directory = spec.input_path.removeprefix(taker.input_path).lstrip("/") or "."
    followed = Followed(run, replication.stored(spec.inputs), result, directory, is_named)
    if job.branch_point:
        followed.branch_point = replication.stored(job.branch_point.checkpoint.root)
        followed.earlier_points = tuple(_branch_point_of(context, replication, name) for name in parents[1:])
    if queue := spec.queue:
        logs = _logs_of(spec, job.id, job.level)
        for name in parents:  # a branch goes on writing to the files that one of these has opened
            if parent := context.tables.jobs.get(name):
                logs += _logs_of(context.tables.specs[name], name, parent.level)
            elif job.branch_point:
                logs += _logs_of(replace(spec, member=job.branch_point.member), name, job.level)
        run.received, run.logs = queue.received, logs
        if queue.follows and queue.beside is None:
            _add_earlier_releases_chain(context, replication, spec, followed)
    return followed


def _logs_of(spec: JobSpec, job: JobId, level: int) -> list[bytes]:
    if not (queue := spec.queue):
        return []
    id, user = known_id(spec, job, level), user_of(spec.env)
    names = (file_name(each, spec, queue, id, user) for each in dict.fromkeys((queue.output, queue.error)) if each)
    return [os.fsencode(os.path.join(queue.directory, name)) for name in names]


def _branch_point_of(context: Context, replication: Replication, name: JobId) -> Stored | None:
    point = job.branch_point if (job := context.tables.jobs.get(name)) else None
    stored = point and replication.stored(point.checkpoint.root)
    return stored if stored and stored.sites else None


def _add_earlier_releases_chain(context: Context, replication: Replication, spec: JobSpec, followed: Followed) -> None:
    """Such a job's inputs say neither whose changes they hold nor, for a leg, which these are."""
    assert spec.queue
    specs, jobs, todo = context.tables.specs, context.tables.jobs, list(spec.queue.follows)
    seen = set(todo)
    for name in todo:
        if name in specs and (queue := specs[name].queue):
            todo += (each for each in queue.follows if each not in seen)
            seen.update(queue.follows)
    followed.run.ancestors = [int(name) for name in todo if name not in jobs or jobs[name].outcome]
    if first := spec.queue.submitter:
        followed.run.credited = int(first)
        while first in specs and (queue := specs[first].queue) and queue.submitter:
            first = queue.submitter
        followed.first = replication.stored(specs[first].inputs) if first in specs else Stored(root="", sites=[])
    elif len(spec.queue.follows) == 1 and not spec.input_from:
        followed.run.credited = int(todo[0])


def _is_within(inner: JobSpec, outer: JobSpec) -> bool:
    return inner.input_path == outer.input_path or PurePath(inner.input_path).is_relative_to(outer.input_path)
