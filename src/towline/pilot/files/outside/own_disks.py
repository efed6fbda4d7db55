"""Keeps a cell on one node once the job changes a disk that the cell's nodes do not share.

Ranks with one host name take their node's disks to be common, so one may write below TOWLINE_WRITABLE for the others to
read. Whether they will cannot be seen. So before its first change on each disk, a node tells the others which disk that
is. A node that holds a part of one of the same cells, and has another disk there, breaks off.
That is only a precaution, so it is left out if no site can hold the cells.
"""

import contextlib
import os

from towline.host.change_times import is_on_network
from towline.pilot.contracts import NodeContext
from towline.pilot.directories import boot_id
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.replica.changes import ChangesDisk
from towline.protocol.cells import cells_of, index_at


class OwnDisks:
    def __init__(self, context: NodeContext, exchange: Exchange) -> None:
        self._context, self._exchange = context, exchange
        self._told: set[str] = set()
        self._are_compared: set[str] = set()

    async def before_change(self, path: bytes) -> None:
        cells = self._context.launch.spec.cells
        if not cells or cells.are_whole or cells.fit_no_nodes or self._exchange.nodes == 1:
            return
        if (disk := self._disk_of(path)) not in self._are_compared:
            if disk not in self._told:
                self._told.add(disk)
                self._exchange.flush(ChangesDisk(0, path, disk))
            await self._exchange.settle()
            self._are_compared.add(disk)

    def on_change(self, change: ChangesDisk, origin: int) -> None:
        if self._shares_a_cell_with(origin) and self._disk_of(change.path) != change.disk:
            self._context.prefer_whole_cells(f"it changes {readable(change.path)}, which a cell's nodes do not share")

    def _shares_a_cell_with(self, other: int) -> bool:
        launch = self._context.launch
        cells = cells_of(launch.spec)
        here, there = (
            {index_at(slot, cells) for slot in launch.nodes[node].ranks} for node in (self._context.node, other)
        )
        return not here.isdisjoint(there)

    def _disk_of(self, path: bytes) -> str:
        """Names what holds the path, or will. A file system that is not known to be a site's is a node's own."""
        fd = _open_nearest(path)
        try:
            if is_on_network(fd):
                return self._context.launch.nodes[self._context.node].endpoint.site
            return f"{boot_id()} {os.fstat(fd).st_dev}"
        finally:
            os.close(fd)


def _open_nearest(path: bytes) -> int:
    while path != b"/":
        with contextlib.suppress(OSError):
            return os.open(path, os.O_PATH)
        path = os.path.dirname(path)
    return os.open(path, os.O_PATH)
