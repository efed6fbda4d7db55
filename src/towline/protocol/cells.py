"""A *cell* is a run of a job's slots whose ranks take themselves to be on one node.

- It is a node that the batch script has asked for, or an equal part of one if no site can hold that. A job that asks
  for no nodes gets the largest cells that all of its sites hold.
- Its size is fixed at submission, since results may depend on it. It follows from what `deployment.toml` states, so
  that a repeat gets the same. Its host name is that of its first slot.
- Names and numbers need no real node, so the scheduler may split a cell like any other ranks. It keeps cells *whole*
  only in a job whose ranks share memory, signal each other or the like. If submission has not foreseen that, the first
  such call ends the incarnation, and the job goes on from its newest checkpoint with whole cells.
- Only the ranks of one step share anything. Scripts and spawned processes are in no cell.

A job of a release before cells has none, and each of its ranks is alone.
"""

import bisect
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from towline.protocol.jobs import WRITABLE_VARIABLE, JobSpec, ProgramSize
from towline.protocol.queue_nodes import QueueNode, count_list
from towline.protocol.spawned import is_spawned
from towline.protocol.steps import Step, numbers_in


class Group(NamedTuple):
    """Consecutive slots of one size. `Cells.most_ranks` has an entry for each group."""

    size: ProgramSize
    declared_nodes: list[int]  # the slots of each. Empty if the job has not said

    @property
    def nodes(self) -> list[int]:
        return self.declared_nodes or [self.size.ranks]


def groups_of(spec: JobSpec) -> list[Group]:
    if not spec.batch and not spec.differing_sizes:
        return [Group(msgspec.structs.replace(spec.size_at(0), ranks=spec.ranks), [])]
    return [Group(size, program.slots_by_node) for program, size in zip(spec.programs, spec.sizes, strict=True)]


def _counts(spec: JobSpec) -> Iterator[tuple[ProgramSize, int]]:
    """For each cell, the size of its group and its own number of slots."""
    groups = groups_of(spec)
    for group, most in zip(groups, spec.cells.most_ranks if spec.cells else [1] * len(groups), strict=True):
        for slots in group.nodes:
            yield from ((group.size, min(most, slots - start)) for start in range(0, slots, most))


def cells_of(spec: JobSpec) -> list[QueueNode]:
    cells, start = [], 0
    for size, count in _counts(spec):
        cells.append(QueueNode(range(start, start := start + count), cores_per_slot=size.cores))
    return cells


def index_at(slot: int, nodes: Sequence[QueueNode]) -> int:
    """Of the cell or node that has the slot."""
    return bisect.bisect_right(nodes, slot, key=lambda each: each.slots.start) - 1


def sizes_to_pack(spec: JobSpec) -> list[ProgramSize]:
    """For the scheduler. Empty if all ranks are alike, and any of them may be parted."""
    if not (spec.cells and spec.cells.are_whole and max(spec.cells.most_ranks) > 1):
        return spec.differing_sizes
    sizes: list[ProgramSize] = []
    for size, count in _counts(spec):
        run = msgspec.structs.replace(size, ranks=count, ranks_per_cell=count)
        if sizes and msgspec.structs.replace(sizes[-1], ranks=count) == run:
            run = msgspec.structs.replace(run, ranks=sizes.pop().ranks + count)
        sizes.append(run)
    return sizes


def describe_cells(spec: JobSpec) -> str:
    """As in "64(x8)"."""
    return count_list(count for _, count in _counts(spec))


def has_real_nodes_memory(env: Mapping[str, str]) -> bool:
    """Whether the job's files in /dev/shm are left to the real node, so that nothing shows who uses them."""
    return "/dev/shm" in map(os.path.normpath, env.get(WRITABLE_VARIABLE, "").split(":"))


def warnings_on_cells(spec: JobSpec) -> Iterator[str]:
    """Where its result may differ from the one under a queue. For `submit`, `run` and the job's history."""
    if not (cells := spec.cells) or spec.ranks_per_cell:
        return
    for group, most in zip(groups_of(spec), cells.most_ranks, strict=True):
        if cells.are_whole and (slots := max(group.nodes) if spec.batch else cells.divided_from) > most:
            yield (
                f"its ranks share memory, and not all its sites can hold its nodes of {slots} ranks. So they see nodes"
                f" of {most}, and a result that depends on that number may differ. Choose it with --ranks-per-cell"
            )
            break
    if cells.fit_no_nodes:
        yield (
            f"its sites cannot hold its nodes of {max(cells.most_ranks)} ranks. So if {WRITABLE_VARIABLE} names a"
            " node's own disk, a rank may not find there what another rank of its node has written. If it must, give"
            " --ranks-per-cell"
        )


class Seat(NamedTuple):
    """Where a rank is among the ranks that its step has in its cell."""

    first_slot: int  # of the cell
    rank: int
    ranks: int


class StepCells:
    """Processes go by their ids."""

    def __init__(self, spec: JobSpec, step: Step) -> None:
        self.step, starts = step, [cell.slots.start for cell in cells_of(spec)]
        self._first_slots = [starts[bisect.bisect_right(starts, slot) - 1] for slot in numbers_in(step.slots)]
        self._members: dict[int, list[int]] = {}
        for rank, first_slot in enumerate(self._first_slots):
            self._members.setdefault(first_slot, []).append(step.id_of(rank))

    def members(self, process: int) -> list[int]:
        return [process] if is_spawned(process) else self._members[self._first_slots[self.step.rank_of(process)]]

    def seat_of(self, process: int) -> Seat | None:
        if is_spawned(process):
            return None
        members = self.members(process)
        return Seat(self._first_slots[self.step.rank_of(process)], bisect.bisect_left(members, process), len(members))
