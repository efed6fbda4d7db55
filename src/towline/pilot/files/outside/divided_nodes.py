"""A batch script's node may have several cells. Its tasks are told of one node, but each cell has its own /dev/shm.

A task that gathers the node's files by a pattern would then miss those of the other cells in silence. So a listing
shows each cell those names too, as if they were its own, and the job fails when it uses one.

Only the first cell has the task with local id 0, which may stage a file for the whole node. So the job also fails if
another cell misses a name that the first has, and does not go on to make its own.
"""

import re
from collections.abc import Iterable

from towline.pilot.files.errors import readable
from towline.protocol.cells import cells_of, index_at
from towline.protocol.levels import Since
from towline.protocol.orders import Launch
from towline.protocol.queue_nodes import nodes_of

_WITH_CELL = re.compile(rb"(.*)@rank-(\d+)", re.DOTALL)  # as in native/files/outside.c


def _may_be_divided(launch: Launch) -> bool:
    return bool(launch.spec.batch and launch.spec.cells and launch.level >= Since.LOCAL_IDS_BY_NODE)


def name_in_first_cell(launch: Launch, path: bytes) -> bytes | None:
    """For a name of any but the first cell of a script's node."""
    if not (_may_be_divided(launch) and (named := _WITH_CELL.fullmatch(path))):
        return None
    nodes = nodes_of(launch.spec)
    first = nodes[index_at(int(named[2]), nodes)].slots.start
    return None if first == int(named[2]) else b"%s@rank-%d" % (named[1], first)


def names_of_other_cells(launch: Launch, node: int, paths: Iterable[bytes]) -> dict[bytes, bytes]:
    """For the job's files among `paths`: each name that a cell of this node would have for one, and its real name."""
    if not _may_be_divided(launch):
        return {}
    spec = launch.spec
    nodes, cells, found = nodes_of(spec), cells_of(spec), dict[bytes, bytes]()
    here = {cells[index_at(slot, cells)].slots.start for slot in launch.nodes[node].ranks}
    for named in filter(None, map(_WITH_CELL.fullmatch, paths)):
        of_its_node = nodes[index_at(owner := int(named[2]), nodes)].slots
        found |= {b"%s@rank-%d" % (named[1], cell): named[0] for cell in here - {owner} if cell in of_its_node}
    return found


def uses_another_cells(path: bytes) -> str:
    return (
        f"two ranks use {readable(path.rpartition(b'@')[0])}. The script is told of a node that has several cells, and"
        " each cell has its own /dev/shm. Ask for --nodes that the sites can hold, or keep the file in $TMPDIR."
    )
