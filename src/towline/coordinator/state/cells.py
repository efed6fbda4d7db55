"""Fixes the size of a job's cells at submission. protocol/cells.py says what they are."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.protocol.cells import Group, describe_cells, groups_of, sizes_to_pack
from towline.protocol.jobs import Cells, JobSpec, ProgramSize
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


def with_sized_cells(context: Context, specs: Sequence[JobSpec]) -> list[JobSpec]:
    """A rerun or a branch keeps the size that it has."""
    chosen: dict[object, Cells] = {}  # the members of an array mostly ask the same

    def sized(spec: JobSpec) -> JobSpec:
        if not spec.cells or spec.cells.most_ranks:
            return spec
        groups = [(group.size, *group.declared_nodes) for group in groups_of(spec)]
        key = (*groups, *spec.sites, spec.max_slowdown, spec.ranks_per_cell, spec.cells.are_whole)
        if key not in chosen:
            chosen[key] = _choose(context, spec, spec.cells)
        return replace(spec, cells=chosen[key])

    return list(map(sized, specs))


def _choose(context: Context, spec: JobSpec, unsized: Cells) -> Cells:
    groups = groups_of(spec)
    if spec.ranks_per_cell:
        return Cells(most_ranks=[spec.ranks_per_cell] * len(groups), are_whole=True)
    limits = [_ranks_that_all_hold(context, spec, group.size) for group in groups]
    for most_ranks in _falling_sizes(groups, limits):
        cells = replace(unsized, most_ranks=most_ranks)
        if not cells.are_whole or not context.scheduler.refusal(shape_of(replace(spec, cells=cells))):
            break
    return cells


def _ranks_that_all_hold(context: Context, spec: JobSpec, size: ProgramSize) -> int:
    """On one node. A site that cannot hold one such rank does not count."""
    one = JobSubmitted(job="", user="", ranks=1, cores_per_rank=size.cores, sites=spec.sites)
    one.memory_per_rank_bytes = size.memory_bytes
    return min(context.scheduler.ranks_per_node(one), default=1)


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


def warning_on_cells(spec: JobSpec) -> str | None:
    pairs = zip(groups_of(spec), spec.cells.most_ranks, strict=True) if spec.cells and not spec.ranks_per_cell else ()
    for group, most in pairs:
        if (slots := max(group.declared_nodes, default=0)) > most:
            return (
                f"its ranks share memory, and its sites cannot hold its nodes of {slots} ranks. So they see nodes of"
                f" {most}, and a result that depends on that number may differ"
            )
    return None


def make_cells_whole(context: Context, job: str) -> str | None:
    """For a job that turns out to need that. If its cells fit no nodes, it returns what to do instead."""
    spec = context.tables.specs[job]
    assert spec.cells
    whole = replace(spec, cells=replace(spec.cells, are_whole=True))
    if not context.scheduler.refusal(shape_of(whole)):
        context.tables.specs.put(job, whole)
        return None
    fitting = _choose(context, spec, Cells(are_whole=True))
    return (
        f"so each cell must be on one node, but its sites cannot hold cells of {max(spec.cells.most_ranks)} ranks."
        f" Submit it with --ranks-per-cell {min(fitting.most_ranks)}"
    )
