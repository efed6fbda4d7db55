"""Gives each System V object that a job makes under a key one owner: the cell that made it.

Each node has its own keys, so two cells that give the same one expect two objects. Where they are on one node they
would get one, and the job fails. An object that was there before is a person's, which anyone may use.

Users report after their call, in any order. So each is noted, and whichever reports last finds the other.
"""

import os
from dataclasses import dataclass

from towline.pilot.contracts import NodeContext
from towline.pilot.process.node_objects import SYSTEM_V
from towline.pilot.process.other_jobs import OtherJobs, job_in
from towline.protocol.cells import cells_of, index_at

_MOST_OBJECTS = 10_000


@dataclass
class _Use:
    cells: set[str]
    is_made: bool = False


class SystemVKeys:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._other_jobs = context, OtherJobs(context.run_dir, context.fence)
        self._uses: dict[str, _Use] = {}  # of the latest objects

    def may_use(self, report: bytes, rank: int) -> bool:
        """For a report in the words of native/fabric/cell.c. Fails the job if not."""
        context, (kind, key, id, was_absent) = self._context, report.split()
        if not (spec := context.launch.spec).cells:
            return True
        cells, name = cells_of(spec), f"{os.stat('/proc/self/ns/ipc').st_ino}-{kind.decode()}-{int(id)}"
        use = self._uses.setdefault(name, _Use(set()))
        use.cells.add(cells[index_at(context.cells.slot_of(rank, spec), cells)].name)
        use.is_made |= bool(int(was_absent))
        if len(self._uses) > _MOST_OBJECTS:
            del self._uses[next(iter(self._uses))]
        what = f"the System V {SYSTEM_V[kind]} with the key {int(key):#x}"
        if use.is_made and len(use.cells) > 1:
            context.fail(
                f"the cells {' and '.join(sorted(use.cells))} are on one node, and both use {what}. Put the host's name"
                " or its first rank in the key, or use IPC_PRIVATE and pass the id on."
            )
            return False
        self._other_jobs.mark(f"used-{name}")
        if use.is_made:
            self._other_jobs.mark(f"made-{name}")
        if other := self._other_jobs.with_mark(f"used-{name}" if int(was_absent) else f"made-{name}"):
            context.fail(
                f"the program uses {what}, which {job_in(other)} has on the same node. Put the job's id in the key, or"
                " use IPC_PRIVATE and pass the id on."
            )
        return not other
