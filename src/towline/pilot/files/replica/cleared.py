"""The paths from which the job has removed a file, or has tried to, as with `rm -f`.

A new file at such a path starts afresh, even if the job only appends to it. So a fetch must not add its lines to a file
that the submitter has there by then. Each node keeps what its own processes did, and a cut stores that.
"""

import os
import stat

from towline.pilot.files.replica.changes import NameChange, Removed, Renamed
from towline.pilot.files.replica.model import Model
from towline.store.paged.names import OUTPUT_TOPS

MOST_PATHS = 5000  # of one node. A script clears up before it starts, so the first are kept


class Cleared:
    def __init__(self, model: Model) -> None:
        self._model = model
        self.paths: set[bytes] = set()

    def note(self, directory: int, path: bytes) -> None:
        if len(self.paths) < MOST_PATHS and directory in self._model.inodes:
            path = os.path.normpath(self._model.path(directory, path))
            if path.startswith(OUTPUT_TOPS):
                self.paths.add(path)

    def note_change(self, change: NameChange) -> None:
        """Call it before the model has the change. Files that were not just appended to are mostly temporary ones."""
        if not isinstance(change, (Removed, Renamed)):
            return
        inode = self._model.inodes[change.id]
        if stat.S_ISDIR(inode.mode) or not inode.is_rewritten:
            self.note(change.parent, change.name)
        if stat.S_ISDIR(inode.mode) and isinstance(change, Renamed):
            self.note(change.new_parent, change.new_name)
