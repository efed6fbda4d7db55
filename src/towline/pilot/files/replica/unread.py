"""Knows which of a branch's changed files no process of this node has read.

Their content stays in the store until a process asks for it, and that request is the proof. Unlike an access time it
outlasts the file, and does not count when the job first overwrites the file and then reads its own version.

A program that only copies the file proves nothing. The file's readers then go on asking, and a read of the copy counts
too. Where such a read cannot be ruled out, it is taken to have happened.
"""

import contextlib
import os
from collections.abc import Mapping

from towline.pilot.access_times import is_unread
from towline.pilot.files.replica.copiers import copies_being_made
from towline.pilot.files.replica.replica import Replica


class Unread:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.paths: dict[int, bytes] = {}  # as in `Snapshot.unread`
        self._brought: set[int] = set()
        self.has_unseen_readers = False  # such as a static program
        self.never_brought: set[int] = set()  # files that were put in this incarnation, and that nobody here has needed

    def note_asked_for(self, file_id: int) -> None:
        if self._has_branchs_content(file_id):
            self.forget(self.paths[file_id])
        elif -file_id in self.paths:
            self.forget(self.paths[-file_id])
        self._replica.stop_asking_for(file_id)

    async def note_reader(self, file_id: int, thread: int) -> None:
        outputs = await copies_being_made(thread) if self._has_branchs_content(file_id) else []
        copies = list(filter(None, map(self._replica.id_of, outputs)))
        if not copies or len(copies) < len(outputs) or file_id not in self.paths:
            return self.note_asked_for(file_id)
        for copy in copies:  # writing it anew may wipe out the traces of a read
            if -copy in self.paths and not self._is_unread_copy(copy):
                return self.note_asked_for(file_id)
        self._replica.always_asked_for.add(file_id)
        for copy in copies:
            self._add_copy(-copy, self.paths[file_id])

    def _add_copy(self, key: int, names: bytes) -> None:
        self.paths[key] = b"\0".join(sorted({*self.paths.get(key, names).split(b"\0"), *names.split(b"\0")}))

    def add_copies(self, paths: Mapping[int, bytes]) -> None:
        """Those that another node knows of."""
        for key in (key for key in paths if key < 0):
            self._add_copy(key, paths[key])

    def forget(self, names: bytes) -> None:
        """These have been read."""
        for file_id in [key for key, path in self.paths.items() if key > 0 and path in names.split(b"\0")]:
            del self.paths[file_id]
            self._replica.stop_asking_for(file_id)
        if all(key < 0 for key in self.paths):
            self.paths.clear()

    def note_brought(self, file_id: int) -> None:
        """Readers need not ask from now on, as when it came for a static program."""
        self.never_brought.discard(file_id)
        if self._has_branchs_content(file_id) and file_id not in self._replica.always_asked_for:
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
        self._replica.stop_asking_for(file_id)
        return is_listed and not (file_id in self._brought and self._may_have_been_read(file_id))

    def remaining(self) -> dict[int, bytes]:
        self._replica.drain()
        for names in [names for key, names in self.paths.items() if key < 0 and not self._is_unread_copy(-key)]:
            self.forget(names)
        for file_id in [each for each in self._brought & self.paths.keys() if self._may_have_been_read(each)]:
            del self.paths[file_id]
        return dict(self.paths)

    def _is_unread_copy(self, file_id: int) -> bool:
        replica = self._replica
        if self.has_unseen_readers or replica.keeps_all_current or not replica.is_file(file_id):
            return False
        inode = replica.model.inodes[file_id]
        if inode.is_nameless or replica.read_ns(file_id) or inode.atime_ns > inode.btime_ns:
            return False
        originals = filter(None, map(replica.model.inodes.get, (key for key in self.paths if key > 0)))
        if inode.atime_ns != inode.btime_ns and all(each.mtime_ns != inode.mtime_ns for each in originals):
            return False  # its times have been set since, which hides any read
        with contextlib.suppress(OSError):  # it is not on this node's disk
            status = os.stat(replica.model.path(file_id), dir_fd=replica.root_fd)
            return status.st_atime_ns <= status.st_ctime_ns  # which shows a mapping too
        return True

    def _may_have_been_read(self, file_id: int) -> bool:
        replica = self._replica
        if replica.is_file(file_id) and not replica.read_ns(file_id):
            with contextlib.suppress(OSError):  # it has just lost its name
                return not is_unread(os.stat(replica.model.path(file_id), dir_fd=replica.root_fd))
        return True
