"""What a user's cancel or rerun of some jobs means for the rest of their chains."""

from collections.abc import Collection, Iterable, Iterator, Sequence
from graphlib import TopologicalSorter

from msgspec.structs import replace

from towline.coordinator.state.chains.followed import kin_of, submitter_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.coordinator.state.removals import end_of, removed_by_submitter
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.steps import numbers_in, spans_of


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
        line = [submitter_of(context, job.id)]
        while line[-1] not in is_repeated:
            line.append(submitter_of(context, line[-1]) if len(jobs) > 1 else "")
        is_repeated |= dict.fromkeys(line, is_repeated[line[-1]])
    return [job for job in jobs if not is_repeated[submitter_of(context, job.id)]]


def specs_for_rerun(context: Context, named: Sequence[Job], repeated: Sequence[Job]) -> list[JobSpec]:
    """One for each of the `repeated`, which are the `named` without their descendants. They still have the old ids."""
    tables, specs = context.tables, []
    delivering = {job.id for job in named if tables.specs[job.id].deliveries}
    before = _nearest_among(context, delivering)
    replaced, firsts = _chains_of(context, before), {job.id: job.id for job in repeated}
    left_out = {job.id for job in named} - firsts.keys()
    for name in sorted(left_out, key=int):
        firsts[name] = next(firsts[each] for each in _line_of(context, name) if each in firsts)
    for job in repeated:
        spec = replace(tables.specs[job.id], replaces_deliveries_of=replaced.get(job.id, []))
        if before.get(job.id) and not spec.waits:
            spec.needs, spec.keeps_inputs = sorted(before[job.id], key=int), True
            spec.submitted_inputs = spec.needs_at_least = None
        if spec.waits and left_out:
            spec.awaits_repeats = spec.awaits_repeats | {name: firsts[name] for name in spec.needs if name in left_out}
        specs.append(spec)
    return specs


def _line_of(context: Context, name: JobId) -> Iterator[JobId]:
    """The job, its submitter, and so on."""
    while name:
        yield name
        name = submitter_of(context, name)


def _nearest_among(context: Context, names: Collection[JobId]) -> dict[JobId, set[JobId]]:
    """For each of these, those of them that it has waited for, directly or through other jobs."""
    specs, first, todo, seen = context.tables.specs, min(map(int, names), default=0), list(names), set(names)
    needs, nearest = dict[JobId, list[JobId]](), dict[JobId, set[JobId]]()
    for name in todo:
        needs[name] = [each for each in specs[name].needs if int(each) >= first and each in specs]
        todo += (each for each in needs[name] if each not in seen)
        seen.update(needs[name])
    for name in TopologicalSorter(needs).static_order():
        nearest[name] = {found for each in needs[name] for found in ([each] if each in names else nearest[each])}
    return {name: nearest[name] for name in names}


def _chains_of(context: Context, before: dict[JobId, set[JobId]]) -> dict[JobId, list[tuple[int, int]]]:
    """For each of these jobs: those that are linked with it, their other tries, and all that those have submitted."""
    tables, chains = context.tables, dict[JobId, list[tuple[int, int]]]()
    linked = {name: set(others) for name, others in before.items()}
    for name, other in ((name, other) for name, others in before.items() for other in others):
        linked[other].add(name)
    removed = removed_by_submitter(tables) if before else {}
    for start in (name for name in sorted(before, key=int) if name not in chains):
        todo, seen = [start], {start}
        for name in todo:
            job = tables.jobs.get(name)
            kin = kin_of(context, job) if job else map(str, numbers_in(end_of(tables, name).kin))
            todo += (new := {*linked.get(name, ()), *kin, *removed.get(name, ())} - seen)
            seen |= new
        chains |= dict.fromkeys(seen & before.keys(), spans_of(sorted(map(int, seen))))
    return chains


def replaced_after(context: Context, spec: JobSpec) -> list[tuple[int, int]]:
    """For a job that has waited only to deliver after others. Its inputs do not hold their versions."""
    others = (each for name in spec.needs for each in _line_of(context, name))
    specs: Iterable[JobSpec] = (spec, *(context.tables.specs[name] for name in spec.needs))
    spans = {span for each in specs for span in each.replaces_deliveries_of}
    return spans_of(sorted({*map(int, others), *numbers_in(spans)}))


def next_repeat(context: Context, needed: JobId, caller: JobId) -> tuple[JobId, JobId] | None:
    """Of the needed job and the legs before it, the one that the caller has submitted again, with its new id."""
    for old in filter(None, map(context.tables.jobs.get, _line_of(context, needed))):
        if new := [name for name in old.reruns if submitter_of(context, name) == caller]:
            return old.id, new[-1]
    return None


def needing(spec: JobSpec, new_ids: dict[JobId, JobId]) -> JobSpec:
    def renamed(jobs: list[JobId]) -> list[JobId]:
        return [new_ids.get(job, job) for job in jobs]

    input_from = [replace(taken, jobs=renamed(taken.jobs)) for taken in spec.input_from]
    if queue := spec.queue:
        follows = dict(zip(renamed(list(queue.follows)), queue.follows.values(), strict=True))
        queue = replace(queue, one_must_fail=list(map(renamed, queue.one_must_fail)))
        queue.only_after = renamed(queue.only_after)
        spec = replace(spec, queue=replace(queue, follows=follows, submitter=renamed([queue.submitter])[0]))
    callers = dict(zip(spec.awaits_repeats, renamed(list(spec.awaits_repeats.values())), strict=True))
    callers = {job: caller for job, caller in callers.items() if job not in new_ids}
    return replace(spec, needs=renamed(spec.needs), input_from=input_from, awaits_repeats=callers)
