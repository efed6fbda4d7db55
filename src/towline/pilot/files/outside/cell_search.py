"""Finds out whether a process has missed something that it would have reached, had its cell been on one node.

It asks before it signals a process that is not its own rank's, and when it cannot connect. Only if another node of the
cell has that process, socket or listener do the cells become whole. So a job that shares nothing is never restarted.
"""

import contextlib
import os
import re
import stat
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

from towline.pilot.contracts import NodeContext
from towline.pilot.files.errors import readable
from towline.pilot.files.outside.questions import Questions
from towline.pilot.files.replica.changes import SoughtInCell
from towline.pilot.process import procfs
from towline.pilot.process.layout import RUN_DIR_FD
from towline.pilot.process.pids import PidTable, rank_of
from towline.protocol.cells import cells_of

_UNIX_SOCKET = re.compile(rb"(?m)^\S+: +(?:\S+ +){5}(\d+) (.*)$")  # its inode and its name


class CellSearch:
    def __init__(self, context: NodeContext, root: Path, questions: Questions) -> None:
        self._context, self._spec, self._root, self._questions = context, context.launch.spec, root, questions

    async def on_asked(self, question: bytes, rank: int) -> bool:
        """For a question in the words of native/fabric/cell.c. Returns whether the incarnation ends for it."""
        if question.startswith(b"@"):
            return await self.on_socket_missed(question, rank)
        what, first, second = question.split()
        if what == b"process":
            sought = SoughtInCell(0, "group" if int(second) else "process", self._cell_of(rank), rank, int(first), b"")
            return await self._seek(sought, "a rank signals a process of another rank")
        if not self._spec.batch:  # only a step that has one rank in a cell listens without making it whole
            return False
        cell = None if what == b"any-listener" else self._cell_at(int(first))
        sought = SoughtInCell(0, "listener", cell, rank, int(second), b"")
        return await self._seek(sought, f"a process connects to port {int(second)} of a step")

    async def on_socket_missed(self, name: bytes, rank: int) -> bool:
        """`name` is a real path, or an abstract name as /proc/net/unix has it."""
        sought = SoughtInCell(0, "socket", self._cell_of(rank), rank, 0, name.removeprefix(self._real_root))
        return await self._seek(sought, f"two ranks use the socket {readable(os.path.basename(name))}")

    def on_sought(self, sought: SoughtInCell, origin: int) -> None:
        if (sought.cell is None or self._context.node in self._nodes_by_cell[sought.cell]) and self._has(sought):
            self._questions.answer(sought, origin, {sought.name: 0})

    async def _seek(self, sought: SoughtInCell, words: str) -> bool:
        if not self._spec.cells:
            return False
        cells = self._nodes_by_cell.values() if sought.cell is None else [self._nodes_by_cell[sought.cell]]
        is_found = sought.what != "socket" and self._has(sought)  # the kernel has looked for a socket here
        if is_found or (any(len(nodes) > 1 for nodes in cells) and await self._questions.ask(sought)):
            self._context.need_whole_cells(words)
            return True
        return False

    @cached_property
    def _first_slots(self) -> list[int]:
        """For each slot, that of its cell."""
        return [cell.slots.start for cell in cells_of(self._spec) for _ in cell.slots]

    @cached_property
    def _nodes_by_cell(self) -> dict[int, set[int]]:
        nodes: dict[int, set[int]] = {}
        for index, node in enumerate(self._context.launch.nodes):
            for slot in node.ranks:
                nodes.setdefault(self._cell_at(slot), set()).add(index)
        return nodes

    def _cell_at(self, slot: int) -> int:
        return self._first_slots[slot] if 0 <= slot < len(self._first_slots) else 0

    def _cell_of(self, process: int) -> int:
        return self._cell_at(self._context.cells.slot_of(process, self._spec))

    def _has(self, sought: SoughtInCell) -> bool:
        match sought.what:
            case "listener":
                return self._has_listener(sought)
            case "socket":
                return self._has_socket(sought)
        here, cells = self._context.launch.nodes[self._context.node].ranks, self._context.cells
        others = (rank for rank in cells.seated_with(sought.rank) if cells.slot_of(rank, self._spec) in here)
        return any(self._rank_has(rank, sought) for rank in others if rank != sought.rank)

    def _rank_has(self, rank: int, sought: SoughtInCell) -> bool:
        """It goes by the ids that the rank knows, which after a move are not the node's."""
        try:
            table = PidTable.of_rank(self._context.run_dir, rank)
        except FileNotFoundError:
            table = PidTable()
        if table.program_pid(host_id := table.host_pid(sought.number)) != sought.number:
            return False
        return rank in map(self._rank_of, _members_of_group(host_id) if sought.what == "group" else [host_id])

    def _has_listener(self, sought: SoughtInCell) -> bool:
        """A connection goes to the node of its host's first slot, so a listener there was within reach."""
        here, listeners = self._context.launch.nodes[self._context.node].ranks, self._context.cells.listeners
        by_host = listeners.get(sought.number, {})
        inodes = [b"%d" % by_host[host] for host in by_host if sought.cell in (None, host) and host not in here]
        return bool(inodes) and not set(Path("/proc/net/unix").read_bytes().split()).isdisjoint(inodes)

    def _has_socket(self, sought: SoughtInCell) -> bool:
        """The kernel lists a path as it was given, so only its last part is compared. The file shows the rest."""
        is_abstract = sought.name.startswith(b"@")
        if not (is_abstract or _is_socket(self._context.fence.on_node(os.path.join(self._real_root, sought.name)))):
            return False
        links = {
            b"socket:[%b]" % inode
            for inode, name in _UNIX_SOCKET.findall(Path("/proc/net/unix").read_bytes())
            if name == sought.name or (not is_abstract and os.path.basename(name) == os.path.basename(sought.name))
        }
        ranks = ((pid, self._rank_of(pid)) for pid in (_all_processes() if links else ()))
        in_cell = (pid for pid, rank in ranks if rank is not None and self._cell_of(rank) == sought.cell)
        return any(not links.isdisjoint(procfs.open_objects(pid)) for pid in in_cell)

    @cached_property
    def _real_root(self) -> bytes:
        """Of the job's files on this node. A path below it is sought without it."""
        return os.path.realpath(bytes(self._root)) + b"/"

    def _rank_of(self, pid: int) -> int | None:
        """None unless the process is of this incarnation and node."""
        with contextlib.suppress(OSError):
            if os.path.samefile(f"/proc/{pid}/fd/{RUN_DIR_FD}", self._context.run_dir.top):
                return rank_of(pid)
        return None


def _is_socket(path: bytes) -> bool:
    with contextlib.suppress(OSError):
        return stat.S_ISSOCK(os.stat(path).st_mode)
    return False


def _all_processes() -> Iterator[int]:
    return map(int, filter(str.isdecimal, os.listdir("/proc")))


def _members_of_group(group: int) -> Iterator[int]:
    """Its leader may have ended."""
    try:
        os.killpg(group, 0)
    except OSError:
        return
    for pid in _all_processes():
        with contextlib.suppress(OSError):
            if os.getpgid(pid) == group:
                yield pid
