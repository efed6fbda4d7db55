"""Packs the ranks of a job whose programs differ in their cores or memory.

The rest of the scheduler counts such a job in cores, as if each were a rank: its `ranks` is the sum of its cores, and
its `cores_per_rank` is 1. Only here is it known which cores must be on one node, and how much memory goes with them.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from towline.protocol.jobs import ProgramSize


class Space(NamedTuple):
    """What is free on a node."""

    slots: int
    memory_bytes: float


class Packed(NamedTuple):
    """What goes on a node."""

    ranks: list[int]
    slots: int
    memory_bytes: int


def pack(programs: Sequence[ProgramSize], spaces: Sequence[Space]) -> list[Packed]:
    """Packs ranks into spaces in order, with a result for each. If not all fit, it packs the most cores.

    The largest ranks go first. Those that need much memory may leave their node's cores unused, unless they are spread.
    """
    best = _fill(programs, spaces, 1)
    for spread_over in dict.fromkeys((_fewest_spaces(programs, spaces), len(spaces))):
        if spread_over > 1:
            best = max(best, _fill(programs, spaces, spread_over), key=lambda each: (slots_of(each), -len(each)))
    return best


def fits(programs: Sequence[ProgramSize], spaces: Iterable[Space]) -> bool:
    return slots_of(pack(programs, sorted(spaces, reverse=True))) == _totals(programs)[0]


def slots_of(packed: Iterable[Packed]) -> int:
    return sum(each.slots for each in packed)


def described(programs: Sequence[ProgramSize], ranks: Sequence[int]) -> Packed:
    """For ranks that have been placed already."""
    ends = list(itertools.accumulate(program.ranks for program in programs))
    own = [programs[sum(rank >= end for end in ends)] for rank in ranks]
    return Packed(list(ranks), sum(each.cores for each in own), sum(each.memory_bytes or 0 for each in own))


def usable_slots(programs: Sequence[ProgramSize], node: Space) -> int:
    """How many of the job's cores to count on such a node, so that enough are asked for. 0 if some rank cannot fit."""
    return _usable_slots(tuple(programs), node)


@functools.lru_cache(maxsize=1024)  # the members of an array all ask the same
def _usable_slots(programs: tuple[ProgramSize, ...], node: Space) -> int:
    if any(each.cores > node.slots or (each.memory_bytes or 0) > node.memory_bytes for each in programs):
        return 0
    slots, memory_bytes = _totals(programs)
    nodes = len(pack(programs, [node] * sum(each.ranks for each in programs)))
    if nodes > 1:
        return min(node.slots, (slots - 1) // (nodes - 1))
    return int(min(node.slots, slots * node.memory_bytes / memory_bytes if memory_bytes else math.inf))


def _totals(programs: Sequence[ProgramSize]) -> tuple[int, int]:
    slots = sum(each.ranks * each.cores for each in programs)
    return slots, sum(each.ranks * (each.memory_bytes or 0) for each in programs)


def _fewest_spaces(programs: Sequence[ProgramSize], spaces: Sequence[Space]) -> int:
    missing_slots, missing_bytes = map(float, _totals(programs))
    for count, space in enumerate(spaces, 1):
        missing_slots, missing_bytes = missing_slots - space.slots, missing_bytes - space.memory_bytes
        if missing_slots <= 0 and missing_bytes <= 0:
            return count
    return len(spaces)


def _fill(programs: Sequence[ProgramSize], spaces: Sequence[Space], spread_over: int) -> list[Packed]:
    """No node gets more than its part of a program, except of the program that has the most cores in all."""
    starts = [0, *itertools.accumulate(program.ranks for program in programs)]
    left = {index: range(starts[index], starts[index + 1]) for index in range(len(programs))}
    order = sorted(left, key=lambda index: (-programs[index].cores, -(programs[index].memory_bytes or 0)))
    main = max(programs, key=lambda each: each.ranks * each.cores)
    packed: list[Packed] = []
    for space in spaces:
        if not any(left.values()):
            break
        ranks, slots, memory_bytes = list[int](), 0, 0
        for index in order:
            program = programs[index]
            count = min(len(left[index]), max(space.slots - slots, 0) // program.cores)
            if program is not main:
                count = min(count, math.ceil(program.ranks / spread_over))
            if program.memory_bytes and space.memory_bytes < math.inf:
                count = min(count, int(max(space.memory_bytes - memory_bytes, 0) // program.memory_bytes))
            ranks += left[index][:count]
            left[index] = left[index][count:]
            slots += count * program.cores
            memory_bytes += count * (program.memory_bytes or 0)
        packed.append(Packed(sorted(ranks), slots, memory_bytes))
    return packed
