"""Keeps a process that has seen another node's bytes from missing what that node did before it wrote them.

Bytes can reach this node's disk ahead of their turn. A fetch gets what the writer's disk holds now, and writes that
follow each other are joined in the place of the first. So the node's file calls and messages then wait until the
changes in between are applied.
"""

from collections import deque

from towline.pilot.files.replica.file_table import FileTable


class EarlyBytes:
    def __init__(self, file_table: FileTable) -> None:
        self._table = file_table
        self._awaited: deque[tuple[int, int, int]] = deque()  # a stamp, a node, and a count of that node's changes

    def expect(self, node: int, changes: int = 0) -> None:
        """Call this before another node's bytes are put on the disk.

        The node wrote them within its first `changes` changes, or in the batch that is being applied.
        """
        self._table.header.early_bytes = stamp = self._table.stamp()
        self._awaited.append((stamp, node, changes))
        self.release()

    def release(self) -> None:
        """Call this after each batch. It ends the waits whose changes have all been applied."""
        header = self._table.header
        while self._awaited and not header.applying_from:
            stamp, node, changes = self._awaited[0]
            if header.changes_applied[node] < changes:
                return
            self._table.header.caught_up = stamp
            self._awaited.popleft()
