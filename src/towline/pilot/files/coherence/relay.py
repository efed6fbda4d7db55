"""Passes notes between the nodes and the hub along the gang's tree, so that no node talks to more than its neighbours.

Notes keep their order in each direction. Three kinds are summed up on the way, since the hub would otherwise hear from
every node about each: how far a subtree has applied, what all of it has dropped, and whether it lets a file be shared.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from towline.pilot.files.coherence.hub import EVERYONE, Applied, Batch, Hub, Note, Shared
from towline.protocol.gang_tree import GangTree

Routed = tuple[int, Note]  # with its sender on the way up, and its receiver on the way down


class Relay:
    def __init__(
        self, tree: GangTree, node: int, epoch: int, send: Callable[[int, Routed], None], take: Callable[[Note], None]
    ) -> None:
        """`send` reaches a neighbour. `take` gets the hub's notes for this node."""
        self._node, self._send, self._take = node, send, take
        self.parent, self.children = tree.parents[node], tree.children[node]
        self._leaves = {child for child in self.children if not tree.children[child]}
        self._way_to = {below: child for child in self.children for below in tree.subtree(child)}
        self._hub = Hub(len(tree.parents), epoch, self.pass_down) if self.parent is None else None
        self._reported = Applied(0, EVERYONE, 0)
        self._applied = dict.fromkeys(self.children, self._reported)
        self._applied |= {each: Applied(0, each) for each in (node, *self._leaves)}
        self._drops = Counter[int]()  # by file: how many of this node and its children have reported it
        self._shared: dict[int, list[bool]] = defaultdict(list)  # by file: their answers so far

    def pass_up(self, sender: int, note: Note) -> None:
        if isinstance(note, Applied):
            self._applied[sender] = note
            if (note := self._sum_up_applied()) == self._reported:
                return
            sender, self._reported = self._node, note
        elif isinstance(note, Batch) and note.dropped and self.children:
            note = replace(note, dropped=self._dropped_by_all(note.dropped))
        elif isinstance(note, Shared):
            self._shared[note.id].append(note.is_granted)
            if len(self._shared[note.id]) <= len(self.children):
                return
            note = Shared(note.id, all(self._shared.pop(note.id)))
        if self._hub:
            self._hub.receive(sender, note)
        elif self.parent is not None:
            self._send(self.parent, (sender, note))

    def _sum_up_applied(self) -> Applied:
        slowest, *rest = sorted(self._applied.values(), key=lambda applied: applied.batches)
        by_others = min(slowest.by_others, rest[0].batches) if rest else slowest.by_others
        return Applied(slowest.batches, slowest.slowest if slowest.batches < by_others else EVERYONE, by_others)

    def _dropped_by_all(self, file_ids: list[int]) -> list[int]:
        self._drops.update(file_ids)
        by_all = [file_id for file_id in file_ids if self._drops[file_id] > len(self.children)]
        for file_id in by_all:
            del self._drops[file_id]
        return by_all

    def pass_down(self, receiver: int, note: Note) -> None:
        if receiver not in (EVERYONE, self._node):
            return self._send(self._way_to[receiver], (receiver, note))
        for child in self.children if receiver == EVERYONE else ():
            if isinstance(note, Batch) and note.origin == child and child in self._leaves:
                self._send(child, (receiver, replace(note, changes=b"")))
            else:
                self._send(child, (receiver, note))
        self._take(note)
