"""When this node's processes first read each input, and last looked in vain for each path.

The job works on a copy of its inputs. From these times a client tells whether one shared directory would have shown it
something else (client/late_inputs.py). native/files/uses.c logs them.
"""

import os
import stat
import time
from collections import deque
from collections.abc import Iterable, Mapping, Sequence

from towline.host.layouts.files import APPENDED, CREATED, FIRST_READ, RESIZED, SOUGHT, TIMED, TOUCHED, UNCHANGED, WROTE
from towline.pilot.files.replica.file_table import Record
from towline.pilot.files.replica.model import Model, is_changed_input
from towline.store.looks import add_look
from towline.store.paged.names import OUTPUT_TOPS, input_index, is_input, path_in_tree
from towline.store.tree import WAS_PUT

_MOST_RECENT_LOOKS = 64  # that a `touch` can answer


def first_reads(parts: Iterable[Mapping[int, int]]) -> dict[int, int]:
    reads: dict[int, int] = {}
    for part in parts:
        reads |= {index: min(time_ns, reads.get(index, time_ns)) for index, time_ns in part.items()}
    return reads


class Uses:
    def __init__(self, model: Model) -> None:
        self._model = model
        self.directory = b""  # the submitter's, if that is known
        self.keeps_reads = False
        self.looks: dict[bytes, int] = {}  # these two are as in `Tree`
        self.reads: dict[int, int] = {}
        self._recent = deque[bytes](maxlen=_MOST_RECENT_LOOKS)  # keys of `looks`

    def note_reads(self, records: Sequence[Record]) -> None:
        """Call it before the model has these records' changes."""
        overwritten = set()
        for kind, file_id, start, _, time_ns, _, _, _ in records if self.keeps_reads else ():
            if kind == FIRST_READ | TIMED and file_id not in overwritten:
                self.note_read(file_id, time_ns)
            elif start == 0 and kind & ~TIMED in (WROTE, RESIZED):
                overwritten.add(file_id)

    def note_read(self, file_id: int, time_ns: int = 0) -> None:
        """It does not count if the job has overwritten the file, and so reads its own version."""
        if not (self.keeps_reads and is_input(file_id)) or input_index(file_id) in self.reads:
            return
        if (inode := self._model.peek(file_id)) and not (inode.is_rewritten and is_changed_input(inode)):
            self.reads[input_index(file_id)] = time_ns or time.time_ns()

    def note_looks(self, records: Sequence[Record]) -> None:
        """Call it once the model has these records' changes."""
        last = {(record[1], record[7]): record[4] for record in records if record[0] == SOUGHT | TIMED}
        for (start, path), time_ns in last.items():
            if start in self._model.inodes:
                self._note_look(self._model.path(start, path), time_ns)

    def touched_while_empty(self, records: Sequence[Record]) -> set[int]:
        """Call it before the model has these records' changes."""
        touched, is_empty = set[int](), dict[int, bool]()
        for kind, file_id, mode, _, _, _, _, _ in records if self.keeps_reads else ():
            if kind == TOUCHED | TIMED and mode == UNCHANGED and not is_input(file_id):
                inode = self._model.peek(file_id)
                if is_empty.get(file_id, inode and not inode.size):
                    touched.add(file_id)
            elif kind & ~TIMED in (CREATED, WROTE, APPENDED, RESIZED):
                is_empty[file_id] = kind & ~TIMED == CREATED
        return touched

    def forget_looks_for(self, touched: Iterable[int]) -> None:
        """`[ -f log ] || touch log` leaves a shared file as it is, so it does not matter what the test has found."""
        for inode in filter(None, map(self._model.peek, touched)):
            if stat.S_ISREG(inode.mode) and inode.links and not inode.is_rewritten:
                for key in (key for key in self._recent if key.endswith(inode.links[0][1])):
                    is_its = os.path.normpath(key) == self._key_of(self._model.path(inode.id))
                    if is_its and self.looks.get(key) != WAS_PUT:
                        self.looks.pop(key, None)

    def note_put(self, path_in_job: bytes) -> None:
        """The job may well remove that file, and look for it again."""
        self._note_look(path_in_job, WAS_PUT)

    def _note_look(self, path_in_job: bytes, time_ns: int) -> None:
        if key := self._key_of(path_in_job):
            add_look(self.looks, key, time_ns)
            self._recent.append(key)

    def _key_of(self, path_in_job: bytes) -> bytes:
        """Empty for a path that does not come back."""
        comes_back = self.directory and path_in_job.startswith(OUTPUT_TOPS)
        return os.path.join(self.directory, path_in_tree(path_in_job)) if comes_back else b""
