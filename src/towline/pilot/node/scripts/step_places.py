"""Where a launched step's ranks are among the nodes that its script sees. No move changes that."""

import bisect
import os

from towline.protocol.cells import StepCells
from towline.protocol.levels import Since
from towline.protocol.orders import Launch
from towline.protocol.queue_nodes import count_list, host_list, nodes_of
from towline.protocol.steps import Step, numbers_in

_MOST_LISTED = 4096  # more than any real node holds, and short enough for a variable


class StepPlaces:
    def __init__(self, step: Step, launch: Launch) -> None:
        spec = launch.spec
        nodes, self._slots = nodes_of(spec), numbers_in(step.slots)
        starts = [node.slots.start for node in nodes]
        in_job = [bisect.bisect_right(starts, slot) - 1 for slot in self._slots]
        in_step = {node: index for index, node in enumerate(sorted(set(in_job)))}
        self._nodes, self._node_of = [nodes[node] for node in in_step], [in_step[node] for node in in_job]
        counts_by_cell = spec.cells and launch.level < Since.LOCAL_IDS_BY_NODE
        self._step, self._cells = step, StepCells(spec, step) if counts_by_cell else None
        self._ranks_on: list[list[int]] = [[] for _ in in_step]
        for rank, node in enumerate(self._node_of):
            self._ranks_on[node].append(rank)

    def fill(self, pattern: bytes, rank: int, descriptor: int = 1) -> bytes:
        node = self._node_of[rank]
        host, stream = os.fsencode(self._nodes[node].name), b"stdout" if descriptor == 1 else b"stderr"
        return pattern % {b"rank": rank, b"node": node, b"host": host, b"stream": stream}

    def host_name(self, rank: int) -> str:
        """That of its slot, for MPI. That takes each rank for a host, so any further rank there gets a suffix."""
        slot = self._slots[rank]
        earlier = self._slots[:rank].count(slot)
        return f"rank-{slot}-0-{earlier}" if earlier else f"rank-{slot}"

    def variables(self, rank: int, *, describes_size: bool) -> dict[str, str]:
        node, ranks, per_node = self._node_of[rank], len(self._slots), count_list(map(len, self._ranks_on))
        seat = self._cells.seat_of(self._step.id_of(rank)) if self._cells else None
        values = {
            "SLURM_PROCID": rank,
            "SLURM_NODEID": node,
            "SLURM_LOCALID": seat.rank if seat else self._ranks_on[node].index(rank),
            "SLURM_GTIDS": ",".join(map(str, self._ranks_on[node][:_MOST_LISTED])),
            "SLURMD_NODENAME": self._nodes[node].name,
            "SLURM_STEP_NODELIST": host_list(self._nodes),
            "SLURM_STEP_NUM_NODES": len(self._nodes),
            "SLURM_STEP_NUM_TASKS": ranks,
            "SLURM_STEP_TASKS_PER_NODE": per_node,
        }
        if describes_size:
            values |= {"SLURM_NTASKS": ranks, "SLURM_NPROCS": ranks}
            values |= {"SLURM_NNODES": len(self._nodes), "SLURM_TASKS_PER_NODE": per_node}
        return {name: str(value) for name, value in values.items()}
