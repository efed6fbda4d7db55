"""Fixes the size of a job's cells at submission. protocol/cells.py says what they are."""

import itertools
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.protocol.cells import Group, describe_cells, groups_of, sizes_to_pack, warnings_on_cells
from towline.protocol.jobs import WRITABLE_VARIABLE, Cells, JobSpec, ProgramSize
from towline.scheduler.events import JobSubmitted


def shape_of(spec: JobSpec) -> JobSubmitted:
    """All that decides where the job fits."""
    sizes, first = sizes_to_pack(spec), spec.size_at(0)
    return JobSubmitted(
        job="",
        user="",
        ranks=sum(size.ranks * size.cores for size in sizes) if sizes else spec.ranks,
        cores_per_rank=1 if sizes else first.cores,
        memory_per_rank_bytes=None if sizes else first.memory_bytes,
        sizes=sizes,
        sites=spec.sites,
        max_slowdown=spec.max_slowdown,
    )


def with_sized_cells(context: Context, specs: Sequence[JobSpec], caller: JobSpec | None = None) -> list[JobSpec]:
    """A rerun or a branch keeps the size that it has, and a leg that asks for the same as its `caller` keeps that's."""
    chosen: dict[object, Cells] = {}  # the members of an array mostly ask the same

    def sized(spec: JobSpec) -> JobSpec:
        if not spec.cells or spec.cells.most_ranks:
            return spec
        groups = [(group.size, *group.declared_nodes) for group in groups_of(spec)]
        has_writable = bool(spec.env.get(WRITABLE_VARIABLE))
        key = (*groups, *spec.sites, spec.max_slowdown, spec.ranks_per_cell, spec.cells.are_whole, has_writable)
        if key not in chosen:
            chosen[key] = cells = _choose(context, spec, are_whole=spec.cells.are_whole, caller=caller)
            cells.fit_no_nodes = has_writable and not cells.are_whole and not _fit_nodes(context, spec, cells)
        return replace(spec, cells=chosen[key])

    return list(map(sized, specs))


def _fit_nodes(context: Context, spec: JobSpec, cells: Cells) -> bool:
    return not context.scheduler.refusal(shape_of(replace(spec, cells=replace(cells, are_whole=True))))


def _choose(context: Context, spec: JobSpec, *, are_whole: bool, caller: JobSpec | None = None) -> Cells:
    groups = groups_of(spec)
    if spec.ranks_per_cell:
        return Cells(most_ranks=[spec.ranks_per_cell] * len(groups), are_whole=True)
    limits = [_ranks_that_all_hold(context, spec, group.size) for group in groups]
    sizes = _falling_sizes(groups, limits)
    if caller and caller.cells and not caller.ranks_per_cell and groups_of(caller) == groups:
        sizes = itertools.chain([caller.cells.most_ranks], sizes)
    wanted = next(sizes)
    for most_ranks in itertools.chain([wanted], sizes):
        cells = Cells(most_ranks=most_ranks, are_whole=are_whole, divided_from=max(wanted) * (most_ranks != wanted))
        if not are_whole or _fit_nodes(context, spec, cells):
            break
    return cells


def _ranks_that_all_hold(context: Context, spec: JobSpec, size: ProgramSize) -> int:
    """On one node. A site that cannot hold one such rank does not count."""
    one = JobSubmitted(job="", user="", ranks=1, cores_per_rank=size.cores, sites=spec.sites)
    one.memory_per_rank_bytes = size.memory_bytes
    return min(context.scheduler.stated_ranks_per_node(one), default=1)


def _falling_sizes(groups: Sequence[Group], limits: Sequence[int]) -> Iterator[list[int]]:
    """First with the declared nodes as they are, and last with cells of one rank."""
    pairs = list(zip(groups, limits, strict=True))
    yield [max(group.declared_nodes, default=0) or _largest_part(group, limit) for group, limit in pairs]
    most = max(limits)
    while most:
        yield (sizes := [_largest_part(group, min(limit, most)) for group, limit in pairs])
        most = max(sizes) - 1


def _largest_part(group: Group, limit: int) -> int:
    """Programs count on nodes that are alike, so it divides the node if that is not far smaller."""
    slots = max(group.nodes)
    even = -(-slots // -(-slots // limit))
    return next((size for size in range(even, even // 2, -1) if slots % size == 0), even)


def words_on_cells(spec: JobSpec) -> str:
    """For the job's history. Empty if each rank is alone, as it has asked to be."""
    if not spec.cells or spec.ranks == 1:
        return ""
    return f"; ranks by cell: {describe_cells(spec)}" + ", each kept on one node" * spec.cells.are_whole


def make_cells_whole(context: Context, job: Job, *, may_stay_split: bool) -> str | None:
    """For a job that turns out to need that. If it cannot go on, it returns what to do instead."""
    spec = context.tables.specs[job.id]
    assert spec.cells
    if (do_fit := _fit_nodes(context, spec, spec.cells)) or may_stay_split:
        changed = replace(
            spec, cells=replace(spec.cells, are_whole=do_fit or spec.cells.are_whole, fit_no_nodes=not do_fit)
        )
        context.tables.specs.put(job.id, changed)
        for warning in warnings_on_cells(changed):
            if warning not in warnings_on_cells(spec):
                context.narrate(job, "warning", warning)
        return None
    fitting = _choose(context, spec, are_whole=True)
    return (
        f"so each cell must be on one node, but its sites cannot hold cells of {max(spec.cells.most_ranks)} ranks."
        f" Submit it with --ranks-per-cell {min(fitting.most_ranks)}"
    )
