"""Brings other nodes' writes at once, for the files that are read here without any call that could wait for them."""

from collections import defaultdict
from collections.abc import Sequence

from towline.host.layouts.files import MAPPED
from towline.pilot.files.coherence.content import Content, Piece
from towline.pilot.files.replica.changes import Change, Linked, NameChange, Renamed, Resized, Wrote
from towline.pilot.files.replica.model import is_library
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import END, Spans


class KeptCurrent:
    """Such content must be on the disk before anything that came after it can be seen."""

    def __init__(self, replica: Replica, content: Content) -> None:
        self._replica, self._content = replica, content
        self._owed: list[Piece] = []  # ranges of files, in the order in which they were written
        self._waited: Change | None = None  # the last change that was held back for content

    def includes(self, file_id: int) -> bool:
        replica = self._replica
        if file_id not in replica.slots:
            return False
        links = replica.model.inodes[file_id].links
        return replica.may_be_mapped(file_id) or any(is_library(name) for _, name in links)

    def must_come_before(self, change: Change) -> bool:
        """Whether to `catch_up` before applying this change, which a process might otherwise see too early."""
        if change is self._waited:
            return False
        new_name = (
            change.new_name if isinstance(change, Renamed) else change.name if isinstance(change, Linked) else b""
        )
        if new_name and change.id in self._replica.missing and is_library(new_name):
            self._owed.append((change.id, 0, END))
        if not self._owed:
            return False
        self._waited = change
        if isinstance(change, (Wrote, Resized)) and self.includes(change.id):
            may_be_flag = isinstance(change, Resized) or change.data or change.id != self._owed[-1][0]
            if may_be_flag and self._replica.entry(change.id).flags & MAPPED:
                return True
            if isinstance(change, Wrote):
                change.data = b""  # its bytes are fetched with those that are owed already
        return isinstance(change, NameChange)

    def on_applied(self, change: Wrote | Resized) -> None:
        if change.id in self._replica.missing and self.includes(change.id):
            start, end = (change.start, change.end) if isinstance(change, Wrote) else (change.size, END)
            self._owed.append((change.id, start, end))

    async def catch_up(self) -> None:
        """The caller holds no lock."""
        if self._owed:
            owed, self._owed = self._owed, []
            await self._content.bring_once(_by_last_write(owed))


def _by_last_write(pieces: Sequence[Piece]) -> list[Piece]:
    """A fetch gets the bytes that were written last, so they take that write's place in the order."""
    files: dict[int, Spans[int]] = defaultdict(Spans)
    for turn, (file_id, start, end) in enumerate(pieces):
        files[file_id].set(start, end, turn)
    parts = [(turn, file_id, start, end) for file_id, spans in files.items() for start, end, turn in spans.within()]
    return [(file_id, start, end) for _, file_id, start, end in sorted(parts)]
