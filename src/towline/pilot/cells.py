"""The cells of a node's ranks (protocol/cells.py): who may share with whom, and what their processes are told."""

from collections.abc import Collection

from towline.pilot.run_directory import RunPath
from towline.protocol.cells import Seat, StepCells, cells_of, has_real_nodes_memory, index_at
from towline.protocol.jobs import JobSpec
from towline.protocol.spawned import root_rank_of
from towline.protocol.steps import Step

_WHOLE_FILE, _NAMES_FILE = "whole-cells", "cells-names"  # as in native/shim.h
# By `enum cell_use` of native/fabric/cell.h.
USES = (
    "makes a shared window",
    "signals a process that may be another rank's",
    "uses System V shared memory, semaphores or queues",
    "listens on a network socket",
)


class NodeCells:
    def __init__(self) -> None:
        self._steps: dict[int, StepCells] = {}
        self._are_whole = False
        self.listeners: dict[int, dict[int, int]] = {}  # the inode of the last TCP listener here, by port and host

    def add(self, spec: JobSpec, step: Step, run_dir: RunPath) -> None:
        """Before any of the step's ranks starts or is restored on this node."""
        if not spec.cells:
            return
        self._steps[step.number] = StepCells(spec, step)
        if spec.cells.are_whole and not self._are_whole:
            self._are_whole = True
            (run_dir / _WHOLE_FILE).touch()
            if len(cells_of(spec)) > 1 and max(spec.cells.most_ranks) > 1 and not has_real_nodes_memory(spec.env):
                (run_dir / _NAMES_FILE).touch()

    def forget(self, step: Step) -> None:
        self._steps.pop(step.number, None)

    def _step_of(self, process: int) -> StepCells | None:
        """A new step may have the ids of one that is yet to be forgotten."""
        return next((each for each in reversed(self._steps.values()) if each.step.includes(process)), None)

    def seat_of(self, process: int) -> Seat | None:
        return cells.seat_of(process) if (cells := self._step_of(process)) else None

    def seated_with(self, process: int) -> list[int]:
        """The ranks of its step and cell, on whichever nodes. Empty if this node has no part in the step."""
        return cells.members(process) if (cells := self._step_of(process)) else []

    def may_be_split(self, process: int) -> bool:
        return not self._are_whole and (seat := self.seat_of(process)) is not None and seat.ranks > 1

    def slot_of(self, process: int, spec: JobSpec) -> int:
        """A script has none, but is always on the node of the first."""
        root = root_rank_of(process)
        if cells := self._step_of(root):
            return cells.step.slot_of(cells.step.rank_of(root))
        return root if not spec.batch and 0 <= root < spec.ranks else 0

    @staticmethod
    def are_of_one_cell(slots: Collection[int], spec: JobSpec) -> bool:
        cells = cells_of(spec)
        return len({index_at(slot, cells) for slot in slots}) <= 1

    def stay_together(self, slots: Collection[int], spec: JobSpec) -> bool:
        """Whether no move can put these slots on different nodes."""
        return len(set(slots)) <= 1 or bool(spec.cells and spec.cells.are_whole and self.are_of_one_cell(slots, spec))

    def members(self, process: int) -> list[int]:
        """The ranks that are sure to be on its node, in their order. It is among them."""
        cells = self._step_of(process) if self._are_whole else None
        return cells.members(process) if cells else [process]
