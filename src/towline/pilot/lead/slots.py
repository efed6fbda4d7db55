"""Chooses the slots and the process ids of a launched step. It touches nothing."""

import itertools
from collections import Counter
from collections.abc import Collection

from towline.protocol.spawned import FIRST_SPAWNED_ID, SPAWNS_PER_RANK
from towline.protocol.steps import Span, Step, StepRequest, numbers_in, spans_of

ID_LIMIT = FIRST_SPAWNED_ID // SPAWNS_PER_RANK  # below it, a process has ids for those that it spawns
MOST_RANKS_A_SLOT = 16  # of a step that overlaps


def allowed_slots(request: StepRequest, slots: int) -> list[int]:
    return numbers_in(request.among or [(0, slots)])


def choose_slots(request: StepRequest, slots: int, running: Collection[Step]) -> tuple[list[Span], bool] | None:
    """The slot of each rank, and whether each has that to itself. None if the step has to wait for slots."""
    load = Counter(slot for step in running for slot in numbers_in(step.slots))
    candidates = allowed_slots(request, slots)
    if not request.overlaps:
        keepers = (step for step in running if not (step.request and step.request.overlaps))
        kept = {slot for step in keepers for slot in numbers_in(step.slots)}
        if len(candidates := [slot for slot in candidates if slot not in kept]) < request.ranks:
            return None
    chosen = sorted(itertools.islice(itertools.cycle(sorted(candidates, key=load.__getitem__)), request.ranks))
    return spans_of(chosen), request.ranks <= len(candidates) and not any(load[slot] for slot in chosen)


def choose_ids(ranks: int, others: Collection[Step], start: int) -> int | None:
    """The first of so many free ids, or None. They go round from `start`, so that none is used again soon."""
    taken = [(step.first_id, step.first_id + step.ranks) for step in others]
    for first in sorted({start, 1, *(end for _, end in taken)}, key=lambda first: (first < start, first)):
        if 0 < first <= ID_LIMIT - ranks and all(end <= first or first + ranks <= begin for begin, end in taken):
            return first
    return None
