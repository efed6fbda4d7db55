"""Knows which of a branch's changed files no process of this node has read.

Their content stays in the store until a process asks for it, and that request is the proof. Unlike an access time it
outlasts the file, and does not count when the job first overwrites the file and then reads its own version.
"""

import contextlib
import os

from towline.pilot.access_times import is_unread
from towline.pilot.files.replica.replica import Replica


class Unread:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.paths: dict[int, bytes] = {}  # as in `Snapshot.unread`
        self._brought: set[int] = set()
        self.never_brought: set[int] = set()  # files that were put in this incarnation, and that nobody here has needed

    def note_asked_for(self, file_id: int) -> None:
        if self._has_branchs_content(file_id):
            del self.paths[file_id]

    def note_brought(self, file_id: int) -> None:
        """Readers need not ask from now on, as when it came for a static program."""
        self.never_brought.discard(file_id)
        if self._has_branchs_content(file_id):
            self._brought.add(file_id)

    def _has_branchs_content(self, file_id: int) -> bool:
        """A process also asks for its own version: after a restart, or before the proxy has heard of its write."""
        if file_id not in self.paths:
            return False
        self._replica.drain()
        inode = self._replica.model.inodes.get(file_id)
        return not (inode and inode.was_emptied)

    def take(self, file_id: int) -> bool:
        """For a file that a put is about to replace. Returns whether it had yet to be read."""
        is_listed = self.paths.pop(file_id, None) is not None
        return is_listed and not (file_id in self._brought and self._may_have_been_read(file_id))

    def remaining(self) -> list[int]:
        self._replica.drain()
        for file_id in [each for each in self._brought & self.paths.keys() if self._may_have_been_read(each)]:
            del self.paths[file_id]
        return list(self.paths)

    def _may_have_been_read(self, file_id: int) -> bool:
        replica = self._replica
        if replica.is_file(file_id) and not replica.read_ns(file_id):
            with contextlib.suppress(OSError):  # it has just lost its name
                return not is_unread(os.stat(replica.model.path(file_id), dir_fd=replica.root_fd))
        return True
