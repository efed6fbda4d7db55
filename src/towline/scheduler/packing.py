"""Packs the ranks of a job whose programs differ in their cores or memory, or whose cells must be whole.

The rest of the scheduler counts such a job in cores, as if each were a rank: its `ranks` is the sum of its cores, and
its `cores_per_rank` is 1. Only here is it known which cores must be on one node, and how much memory goes with them.
"""

import bisect
import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from towline.protocol.jobs import ProgramSize

# A search holds up the coordinator, so it is only for small jobs, and tries only so many ways to fill a node.
MOST_SEARCHED_PROGRAMS, MOST_SEARCHED_NODES, MOST_TRIES = 16, 64, 10_000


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
    If that leaves some over, other ways are searched.
    """
    best = _fill(programs, spaces, 1)
    for spread_over in dict.fromkeys((_fewest_spaces(programs, spaces), len(spaces))):
        if spread_over > 1:
            best = max(best, _fill(programs, spaces, spread_over), key=lambda each: (slots_of(each), -len(each)))
    if slots_of(best) < _totals(programs)[0] and _is_small(programs, len(spaces)):
        return list(_search(tuple(programs), tuple(spaces))) or best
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
    cells = (_totals([each], [each.ranks_per_cell]) for each in programs)
    if any(slots > node.slots or memory_bytes > node.memory_bytes for slots, memory_bytes in cells):
        return 0
    slots, memory_bytes = _totals(programs)
    nodes = len(pack(programs, [node] * sum(each.ranks // each.ranks_per_cell for each in programs)))
    if _is_small(programs, nodes):
        least = _fewest_spaces(programs, [node] * nodes)
        nodes = least + bisect.bisect_left(range(least, nodes), True, key=lambda count: fits(programs, [node] * count))
    if nodes > 1:
        return min(node.slots, (slots - 1) // (nodes - 1))
    return int(min(node.slots, slots * node.memory_bytes / memory_bytes if memory_bytes else math.inf))


def _is_small(programs: Sequence[ProgramSize], nodes: int) -> bool:
    return len(programs) <= MOST_SEARCHED_PROGRAMS and nodes <= MOST_SEARCHED_NODES


def _totals(programs: Sequence[ProgramSize], counts: Sequence[int] = ()) -> tuple[int, int]:
    """The cores and memory of so many ranks of each program, or else of all."""
    pairs = list(zip(programs, counts or [each.ranks for each in programs], strict=True))
    return sum(n * each.cores for each, n in pairs), sum(n * (each.memory_bytes or 0) for each, n in pairs)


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
    order = sorted(left, key=lambda index: _totals([programs[index]], [-programs[index].ranks_per_cell]))
    main = max(programs, key=lambda each: each.ranks * each.cores)
    packed: list[Packed] = []
    for space in spaces:
        if not any(left.values()):
            break
        ranks, slots, memory_bytes = list[int](), 0, 0
        for index in order:
            program, cell = programs[index], programs[index].ranks_per_cell
            count = min(len(left[index]), max(space.slots - slots, 0) // program.cores)
            if program is not main:
                count = min(count, math.ceil(program.ranks / spread_over / cell) * cell)
            if program.memory_bytes and space.memory_bytes < math.inf:
                count = min(count, int(max(space.memory_bytes - memory_bytes, 0) // program.memory_bytes))
            count -= count % cell
            ranks += left[index][:count]
            left[index] = left[index][count:]
            slots += count * program.cores
            memory_bytes += count * (program.memory_bytes or 0)
        packed.append(Packed(sorted(ranks), slots, memory_bytes))
    return packed


@functools.lru_cache(maxsize=256)
def _search(programs: tuple[ProgramSize, ...], spaces: tuple[Space, ...]) -> tuple[Packed, ...]:
    """Fills one space after another, and goes back when the rest cannot hold what is left. Empty if it finds no way."""
    slots_from = [*itertools.accumulate((max(each.slots, 0) for each in reversed(spaces)), initial=0)][::-1]
    bytes_from = [*itertools.accumulate((max(each.memory_bytes, 0) for each in reversed(spaces)), initial=0)][::-1]
    seen: set[tuple[int, tuple[int, ...]]] = set()
    path: list[tuple[int, ...]] = []  # how many ranks of each program are left before each space
    ways = [iter([tuple(program.ranks for program in programs)])]
    for _ in range(MOST_TRIES):
        if (left := next(ways[-1], None)) is None:
            if not path:
                break
            del ways[-1], path[-1]
            continue
        if not any(left):
            return tuple(_taken(programs, *pair) for pair in itertools.pairwise([*path, left]))
        index, (slots, memory_bytes) = len(path), _totals(programs, left)
        if slots <= slots_from[index] and memory_bytes <= bytes_from[index] and (index, left) not in seen:
            seen.add((index, left))
            path.append(left)
            ways.append(_leftovers(programs, left, spaces[index]))
    return ()


def _leftovers(programs: Sequence[ProgramSize], left: tuple[int, ...], space: Space) -> Iterator[tuple[int, ...]]:
    """What each way to fill the space leaves. The last program takes all the room that the others leave."""

    def most(index: int, free: Space) -> int:
        program = programs[index]
        is_limited = program.memory_bytes and free.memory_bytes < math.inf
        by_memory = int(free.memory_bytes // (program.memory_bytes or 1)) if is_limited else left[index]
        count = max(0, min(left[index], free.slots // program.cores, by_memory))
        return count - count % program.ranks_per_cell

    begun: list[tuple[tuple[int, ...], Space]] = [((), space)]
    while begun:
        rest, free = begun.pop()
        program, largest = programs[index := len(rest)], most(len(rest), free)
        if index == len(programs) - 1:
            yield (*rest, left[index] - largest)
            continue
        for count in range(0, largest + 1, program.ranks_per_cell):
            smaller = Space(free.slots - count * program.cores, free.memory_bytes - count * (program.memory_bytes or 0))
            begun.append(((*rest, left[index] - count), smaller))


def _taken(programs: Sequence[ProgramSize], before: tuple[int, ...], after: tuple[int, ...]) -> Packed:
    ends = itertools.accumulate(program.ranks for program in programs)
    ranges = (range(end - more, end - fewer) for end, more, fewer in zip(ends, before, after, strict=True))
    return described(programs, list(itertools.chain(*ranges)))
