"""A cut's one table of all that several of a node's ranks hold, as after one has passed a descriptor to another.

Each rank has an image of its own, so a restore would give each a copy. Only these kinds are made once for all holders,
who must be sure to come back on one node. Any other refuses the cut.

- A file without a name, or in /dev/shm: see cell_memory.py.
- An open file, with its offset: see common_files.py.
- A named pipe: see named_pipes.py.
"""

import bisect
import os
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.image.cell_memory import Identity
from towline.pilot.image.records import OpenFile, RankImage
from towline.pilot.image.refusals import Unsupported
from towline.pilot.image.tcp.names import fields_of
from towline.pilot.process import procfs

_WITH_OFFSET = ("path", "copy", "kernel", "unnamed")
_NEED_NO_MORE = ("stdio", "named_pipe")


@dataclass
class Holder:
    rank: int
    index: int  # among its image's `files`
    file: OpenFile


@dataclass
class Description:
    """An open file of the kernel's, and the first descriptor of it that the cut has met."""

    pid: int
    fd: int
    holders: dict[int, Holder] = field(default_factory=dict)  # by rank
    has_offset: bool = False  # that its holders share: it is no device, and does not come from the proxy


@dataclass
class _Object:
    descriptions: list[Description] = field(default_factory=list)  # in the kernel's order
    pipe_holder: Holder | None = None
    numbers: dict[int, int] = field(default_factory=dict)  # by rank: which of its image's `unnamed` it is
    written_as: dict[int, bytes] = field(default_factory=dict)  # by rank: the name under which it can write to it


class SharedObjects:
    def __init__(self) -> None:
        self._objects: dict[Identity, _Object] = {}
        self._shared: list[Description] = []  # by several ranks

    def description_of(self, identity: Identity, pid: int, fd: int) -> Description:
        known = self._objects.setdefault(identity, _Object()).descriptions
        at = bisect.bisect_left(known, 0, key=lambda other: procfs.compare_open_files(other.pid, other.fd, pid, fd))
        if at == len(known) or procfs.compare_open_files(known[at].pid, known[at].fd, pid, fd):
            known.insert(at, Description(pid, fd))
        return known[at]

    def check_is_shareable(self, description: Description, fd: int) -> None:
        """Before a further rank's descriptor is saved, since saving a socket has effects."""
        for holder in description.holders.values():
            if holder.file.kind not in (*_WITH_OFFSET, *_NEED_NO_MORE):
                raise _held_twice(holder, fd)

    def add(self, identity: Identity, description: Description, holder: Holder, fd: int) -> None:
        description.holders[holder.rank] = holder
        if len(description.holders) == 2:
            self._shared.append(description)
        if holder.file.kind == "pipe":  # each of its ends is a description of its own
            first = self._objects[identity].pipe_holder = self._objects[identity].pipe_holder or holder
            if first.rank != holder.rank:
                raise _held_twice(first, fd)

    def add_unnamed(self, identity: Identity, rank: int, number: int, written_as: bytes | None) -> None:
        found = self._objects.setdefault(identity, _Object())
        found.numbers[rank] = number
        if written_as:
            found.written_as[rank] = written_as

    def note_in(self, images: Mapping[int, RankImage], context: NodeContext) -> None:
        """Call it once all ranks are described, while they are parked."""
        for found in self._objects.values():
            if len(found.numbers) > 1:
                _note_unnamed(found, images, context)
        for description in self._shared:
            holders = [each for each in description.holders.values() if each.file.kind in _WITH_OFFSET]
            if description.has_offset and len(holders) > 1:
                name = _name(procfs.link(description.pid, f"fd/{description.fd}"))
                if not _stay_together(description.holders, context, f"its processes share a descriptor of {name}"):
                    raise CannotCut(
                        f"ranks {holders[0].rank} and {holders[-1].rank} are in different cells, and share a descriptor"
                        f" of {name}. Give --ranks-per-cell, or have each rank open the file"
                    )
                for holder in holders:
                    holder.file.first_holder = holders[0].rank, holders[0].index


def _note_unnamed(found: _Object, images: Mapping[int, RankImage], context: NodeContext) -> None:
    """Ranks of different cells may be restored on different nodes, each with its own copy."""
    by_cell: dict[int, list[int]] = {}
    for rank in sorted(found.numbers):
        by_cell.setdefault(context.cells.members(rank)[0], []).append(rank)
    for rank, path in found.written_as.items() if len(by_cell) > 1 else ():
        _stay_together(found.numbers, context, f"its processes share memory ({_name(path)})")
        raise CannotCut(f"rank {rank} shares memory with another rank ({_name(path)}). Use MPI's windows")
    for ranks in by_cell.values():
        for rank in ranks if len(ranks) > 1 else ():
            images[rank].shared_in_cell[found.numbers[rank]] = ranks[0], found.numbers[ranks[0]]


def _stay_together(ranks: Collection[int], context: NodeContext, why: str) -> bool:
    """If they would do so in whole cells, the job is restarted with those."""
    cells, spec = context.cells, context.launch.spec
    if cells.stay_together(slots := {cells.slot_of(rank, spec) for rank in ranks}, spec):
        return True
    if spec.cells and cells.are_of_one_cell(slots, spec):
        context.need_whole_cells(why)
    return False


def _name(path: bytes) -> str:
    return os.fsdecode(path.removesuffix(procfs.DELETED))


def _held_twice(first: Holder, fd: int) -> Unsupported:
    what: str = first.file.kind
    if end := first.file.tcp:
        what = f"TCP socket at port {fields_of(end.name).own.port}" if end.name else "TCP socket"
    return Unsupported(
        f"has the same {what} as rank {first.rank}, as its descriptor {fd}, and no checkpoint can give one to two"
        " ranks. Close it in one of them"
    )
