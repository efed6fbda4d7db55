"""Which ranks share a limit on memory. It touches nothing.

A plain job's rank has its own, and the ranks of a whole cell pool theirs. As under a queue, the launched ranks on a
node that the script asked for share all of that node's memory. They may lie on several real nodes, each of which allows
the whole of it.
"""

from collections import Counter
from typing import NamedTuple

from towline.protocol.cells import cells_of, index_at
from towline.protocol.jobs import JobSpec
from towline.protocol.levels import Since
from towline.protocol.queue_nodes import nodes_of
from towline.protocol.steps import Step


class Allowance(NamedTuple):
    """Ranks with equal ones share it."""

    size_bytes: int  # 0: no limit
    first_slot: int
    step: int | None = None  # if it is for one step alone

    def excess_text(self, largest: str, ranks: int, used_bytes: int) -> str:
        users = f"the {ranks} ranks on its node use" if ranks > 1 else "it uses"
        return (
            f"{largest} ran out of memory: {users} {used_bytes >> 20} MiB of {round(self.size_bytes / 2**20)} asked for"
        )


class MemoryLimits:
    def __init__(self, spec: JobSpec, level: int) -> None:
        self._spec, self._level, self._nodes = spec, level, nodes_of(spec) if spec.batch else []
        self._cells = cells_of(spec) if spec.cells and spec.cells.are_whole else []
        self._most_slots = Counter[int]()  # by component. A slot has its share of `--mem` on the fullest node
        for node in self._nodes:
            self._most_slots[node.component] = max(self._most_slots[node.component], len(node.slots))

    def allowance(self, step: Step, slot: int) -> Allowance:
        slot_bytes = self._spec.size_at(slot).memory_bytes or 0
        if not step.request:
            slots = self._cells[index_at(slot, self._cells)].slots if self._cells else range(slot, slot + 1)
            return Allowance(slot_bytes * len(slots), slots.start, step.number)
        slots, shares = range(slot, slot + 1), 1
        if self._nodes:
            node = self._nodes[index_at(slot, self._nodes)]
            slots, shares = node.slots, self._most_slots[node.component]
        if self._level >= Since.MEMORY_OF_A_NODE:
            return Allowance(slot_bytes * shares, slots.start)
        ranks = sum(len(range(max(start, slots.start), min(end, slots.stop))) for start, end in step.slots)
        return Allowance(slot_bytes * max(shares, ranks), slots.start, step.number)
