"""Chooses the slots and the process ids of a launched step. It touches nothing."""

import itertools
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from towline.protocol.queue_nodes import QueueNode
from towline.protocol.spawned import FIRST_SPAWNED_ID, SPAWNS_PER_RANK
from towline.protocol.steps import Layout, Span, Step, StepRequest, numbers_in, spans_of

ID_LIMIT = FIRST_SPAWNED_ID // SPAWNS_PER_RANK  # below it, a process has ids for those that it spawns
MOST_RANKS_A_CORE = 16  # of a step that overcommits


class Place(NamedTuple):
    """As in `Step`."""

    slots: list[Span]
    cores: list[Span]
    has_own_cores: bool


def choose_slots(request: StepRequest, nodes: Sequence[QueueNode], running: Collection[Step]) -> Place | None:
    """None if the step has to wait for cores. A rank runs in the slot of the first of its cores."""
    firsts = [0, *itertools.accumulate(node.cores for node in nodes)]
    load = Counter(core for step in running for core in numbers_in(step.cores))
    keepers = [] if request.overlaps else [step for step in running if step.request and not step.request.overlaps]
    kept = {core for step in keepers for core in numbers_in(step.cores)}
    slots, held, has_own_cores = [], set[int](), True
    for layout in request.layouts:
        among = set(layout.node_of_ranks) or numbers_in(layout.among)
        free = {node: [core for core in range(*firsts[node : node + 2]) if core not in kept] for node in among}
        idle = {node: [core for core in cores if not load[core]] for node, cores in free.items()}
        size = cores_a_rank(layout, nodes)
        choices = [(idle, 1), *((free, times + 1) for times in range(MOST_RANKS_A_CORE if request.overcommits else 1))]
        rooms = ({node: len(cores) * times // size for node, cores in each.items()} for each, times in choices)
        if not (chosen := next(filter(None, (_spread(layout, room) for room in rooms)), None)):
            return None
        in_turn = {node: itertools.cycle(sorted(free[node], key=load.__getitem__)) for node in set(chosen)}
        for node in chosen:
            cores = list(itertools.islice(in_turn[node], size))
            slot, offset = divmod(cores[0] - firsts[node], nodes[node].cores_per_slot)
            slots.append(nodes[node].slots[slot])
            has_own_cores &= size == nodes[node].cores_per_slot and not offset and not any(map(load.get, cores))
            load.update(cores)
            held.update(cores)
        kept |= set() if request.overcommits else held
    return Place(spans_of(slots), spans_of(sorted(held)), has_own_cores)


def cores_a_rank(layout: Layout, nodes: Sequence[QueueNode]) -> int:
    if layout.cores:
        return layout.cores
    if layout.node_of_ranks:
        counts = Counter(layout.node_of_ranks).items()
        return max(1, min(min(nodes[node].cores_per_slot, nodes[node].cores // count) for node, count in counts))
    among = numbers_in(layout.among)
    sizes = range(min((nodes[node].cores_per_slot for node in among), default=1), 1, -1)
    return next((size for size in sizes if _spread(layout, {node: nodes[node].cores // size for node in among})), 1)


def _spread(layout: Layout, room: Mapping[int, int]) -> list[int] | None:
    """The node of each rank, given how many ranks each has room for."""
    if layout.node_of_ranks:
        fits = all(count <= room[node] for node, count in Counter(layout.node_of_ranks).items())
        return layout.node_of_ranks if fits else None
    left = {node: min(count, layout.most_per_node or count) for node, count in room.items() if count}
    if not left.keys() >= (required := set(layout.required)):
        return None
    count = min(layout.most_nodes or layout.ranks, layout.ranks)
    chosen = sorted(left, key=lambda node: node not in required)[:count]
    if sum(left[node] for node in chosen) < layout.ranks:
        chosen = sorted(left, key=lambda node: (node not in required, -left[node]))[:count]
    if sum(left[node] for node in chosen) < layout.ranks or len(chosen) < layout.least_nodes:
        return None
    dealt = chosen[: max(layout.least_nodes, len(required))] if layout.packs else []
    left = {node: left[node] for node in sorted(chosen)} | {node: left[node] - 1 for node in dealt}
    while len(dealt) < layout.ranks:
        for node in left:
            taken = min(left[node], layout.ranks - len(dealt), left[node] if layout.packs else layout.plane or 1)
            dealt += [node] * taken
            left[node] -= taken
    return dealt if layout.plane else sorted(dealt)


def choose_ids(ranks: int, others: Collection[Step], start: int) -> int | None:
    """The first of so many free ids, or None. They go round from `start`, so that none is used again soon."""
    taken = [(step.first_id, step.first_id + step.ranks) for step in others]
    for first in sorted({start, 1, *(end for _, end in taken)}, key=lambda first: (first < start, first)):
        if 0 < first <= ID_LIMIT - ranks and all(end <= first or first + ranks <= begin for begin, end in taken):
            return first
    return None
