"""When this node's processes last read or found each input, listed each folder, and looked in vain for each path.

The job works on a copy of its inputs. From these times a client tells whether one shared directory would have shown it
something else (client/stale/late_inputs.py). native/files/uses.c logs them.
"""

import contextlib
import itertools
import os
import re
import stat
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

from towline.host.layouts.files import (
    APPENDED,
    CREATED,
    FIRST_READ,
    FOUND,
    LISTED,
    PRINTS_TO_DEVICE,
    PRINTS_TO_LOG,
    RESIZED,
    SOUGHT,
    TIMED,
    TO_APPEND,
    TOUCHED,
    UNCHANGED,
    WAS_OPENED,
    WAS_REWOUND,
    WROTE,
)
from towline.pilot.files.replica.file_table import Record
from towline.pilot.files.replica.model import Inode, Model, is_changed_input
from towline.pilot.run_directory import RunPath
from towline.shell.given_values import with_given_values
from towline.store.looks import MOST_PATHS, add_look, joined_looks
from towline.store.paged.names import OUTPUT_TOPS, input_index, is_input, path_in_tree
from towline.store.tree import MOST_GIVEN, WAS_PUT, Lister, Sights

_MOST_RECENT_LOOKS = 64  # that a `touch` can answer
_MOST_SHELLS = 200  # that are told apart for one folder
_MOST_SCRIPT_BYTES = 1 << 16
_SHELL = re.compile(rb"(ba|da|k|z|t?c)?sh")
_TIDYING = (b"rm", b"du", b"chmod", b"chgrp", b"chown", b"make")  # `make` also looks for the names that it needs
_SHOWING = (b"ls", b"tree")
_LISTERS: dict[bytes, Lister] = {b"ls": "ls", b"find": "find"}

_Key = TypeVar("_Key")


def last_times(parts: Iterable[Mapping[_Key, int]]) -> dict[_Key, int]:
    times_ns: dict[_Key, int] = {}
    for part in parts:
        times_ns |= {key: max(time_ns, times_ns.get(key, 0)) for key, time_ns in part.items()}
    return times_ns


def joined_sights(of_nodes: Iterable[Sights | None]) -> Sights | None:
    if not (parts := list(filter(None, of_nodes))):
        return None
    sights = Sights(last_times(part.found for part in parts), touched=joined_looks(part.touched for part in parts))
    sights.opened = last_times(part.opened for part in parts)
    sights.removed = last_times(part.removed for part in parts)
    given = sorted(last_times(part.given for part in parts).items(), key=lambda item: item[1])
    sights.given = dict(given[-MOST_GIVEN:])
    for part in parts:
        sights.script = sights.script or part.script
        sights.appending |= part.appending
        sights.shells |= {path: last_times([each, sights.shells.get(path, {})]) for path, each in part.shells.items()}
        sights.listed |= {path: last_times([each, sights.listed.get(path, {})]) for path, each in part.listed.items()}
    return sights


def _lister(program: bytes) -> Lister:
    if _SHELL.fullmatch(program):
        return "shell"
    return "python" if program.startswith(b"python") else _LISTERS.get(program, "other")


def _script_among(arguments: Sequence[bytes]) -> bytes:
    """The file that a shell runs. Empty if its text came after `-c`, or from its input."""
    for before, word in itertools.pairwise([b"", *arguments]):
        if re.fullmatch(rb"-[a-z]*[cs][a-z]*", word):
            break
        if not (word.startswith((b"-", b"+")) or re.fullmatch(rb"[-+][a-z]*o", before)):
            return word
    return b""


def _lists_idly(program: bytes, output: int) -> bool:
    return program in _TIDYING or (program in _SHOWING and output in (PRINTS_TO_LOG, PRINTS_TO_DEVICE))


class Uses:
    def __init__(self, model: Model) -> None:
        self._model = model
        self.directory = b""  # the submitter's, if that is known
        self.keeps_reads = False
        self.has_success_check = False  # which needs only `reads`
        self.looks: dict[bytes, int] = {}  # these two are as in `Tree`
        self.reads: dict[int, int] = {}
        self.sights = Sights()
        self.script: RunPath | None = None  # it exists once the script has started on this node
        self.script_names = set[bytes]()  # under which a shell may run it
        self.given: tuple[list[str], dict[str, str]] | None = None  # the script's arguments and variables
        self.read_earlier = set[int]()  # the indexes of the inputs that any node had read before the restore
        self._opened = set[int]()  # or rewound since the restore, after which a read that goes on is logged again
        self._recent = deque[bytes](maxlen=_MOST_RECENT_LOOKS)  # keys of `looks`
        model.on_name_lost, model.on_given = self._note_removal, self._note_given

    @property
    def _notes_reads(self) -> bool:
        return self.keeps_reads or self.has_success_check

    def sights_so_far(self) -> Sights | None:
        if self.script and (self.given or not self.sights.script):
            with contextlib.suppress(OSError), open(self.script.open(os.O_RDONLY), "rb") as file:
                text, given, self.given = os.fsdecode(file.read(_MOST_SCRIPT_BYTES)), self.given, None
                self.sights.script = os.fsencode(with_given_values(text, *given) if given else text)
        return joined_sights([self.sights]) if self.keeps_reads else None

    def split_at_appends(self, records: Sequence[Record]) -> Iterator[Sequence[Record]]:
        """What was written to a file before Fortran opened it at its end, or rewound it, is judged without that."""
        start = 0
        for at, record in enumerate(records) if self.keeps_reads else ():
            if record[0] == TO_APPEND | TIMED:
                yield records[start:at]
                start = at
        yield records[start:] if start else records

    def note_reads(self, records: Sequence[Record]) -> None:
        """Call it before the model has these records' changes."""
        overwritten = set()
        for kind, file_id, start, _, time_ns, _, _, program in records if self._notes_reads else ():
            if kind == FOUND | TIMED and is_input(file_id):
                self._note_found(input_index(file_id), start, program, time_ns)
            elif kind == TO_APPEND | TIMED and start == WAS_REWOUND:
                self.sights.appending.discard(file_id)
            elif kind == TO_APPEND | TIMED:
                self.sights.appending.add(file_id)
            elif kind == FIRST_READ | TIMED and file_id not in overwritten:
                self.note_read(file_id, time_ns)
            elif start == 0 and kind & ~TIMED in (WROTE, RESIZED):
                overwritten.add(file_id)

    def _note_found(self, index: int, detail: int, program: bytes, time_ns: int) -> None:
        if detail in (WAS_OPENED, WAS_REWOUND):
            self._opened.add(index)
        if detail == WAS_OPENED:
            self.sights.opened[index] = time_ns
        if program not in _TIDYING and detail not in (PRINTS_TO_LOG, WAS_REWOUND):
            self.sights.found[index] = time_ns

    def note_read(self, file_id: int, time_ns: int = 0) -> None:
        """It does not count if the job has overwritten the file, and so reads its own version.

        With no time it counts only as a first read, since it may be that of a restore, or go on with an earlier one.
        """
        if not (self._notes_reads and is_input(file_id)):
            return
        index = input_index(file_id)
        if (index in self.reads or index in self.read_earlier) and not (time_ns and index in self._opened):
            return
        if (inode := self._model.peek(file_id)) and not (inode.is_rewritten and is_changed_input(inode)):
            self.reads[index] = time_ns or time.time_ns()

    def note_looks(self, records: Sequence[Record]) -> None:
        """Call it once the model has these records' changes."""
        last = {(record[1], record[7]): record[4] for record in records if record[0] == SOUGHT | TIMED}
        for (start, path), time_ns in last.items():
            if start in self._model.inodes:
                self._note_look(self._model.path(start, path), time_ns)
        for kind, folder, output, _, time_ns, _, _, command in records if self.keeps_reads else ():
            if kind == LISTED | TIMED and not _lists_idly((words := command.split(b"/"))[0], output):
                self._note_listing(folder, _lister(words[0]), words[1:], time_ns)

    def _note_listing(self, folder: int, lister: Lister, arguments: list[bytes], time_ns: int) -> None:
        """A process of an earlier release gives no `arguments`, and any other at least an empty one."""
        key, listed = folder in self._model.inodes and self._key_of(self._model.path(folder, b".")), self.sights.listed
        if key and (is_input(folder) or len(listed) < MOST_PATHS or os.path.dirname(key) in listed):
            listed.setdefault(os.path.dirname(key), {})[lister] = time_ns
            if lister == "shell" and arguments and (script := _script_among(arguments)) not in self.script_names:
                shells = self.sights.shells.setdefault(os.path.dirname(key), {})
                shells[script if len(shells) < _MOST_SHELLS else b""] = time_ns

    def _note_removal(self, path_in_job: bytes, inode: Inode, time_ns: int) -> None:
        """Folders always find room, since the move of one ends all the paths below it once more."""
        removed = self.sights.removed
        is_wanted = is_input(inode.id) and (len(removed) < MOST_PATHS or stat.S_ISDIR(inode.mode))
        key = self.keeps_reads and (is_wanted or removed) and self._key_of(path_in_job)
        if key and (is_wanted or key in removed):
            removed[key] = max(time_ns, removed.get(key, 0))
            for below in [each for each in removed if each.startswith(key + b"/")] if inode.children else ():
                if self._holds(inode, below[len(key) + 1 :]):
                    removed[below] = max(time_ns, removed[below])

    def _holds(self, folder: Inode, path: bytes) -> bool:
        name, _, rest = path.partition(b"/")
        child = self._model.peek(folder.children[name]) if name in folder.children else None
        return child is not None and (not rest or self._holds(child, rest))

    def _note_given(self, file_id: int, name: bytes, time_ns: int) -> None:
        if self.keeps_reads:
            given = self.sights.given
            given[file_id, name] = max(time_ns, given.pop((file_id, name), 0))
            if len(given) > 2 * MOST_GIVEN:
                self.sights.given = dict(list(given.items())[-MOST_GIVEN:])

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
        """`[ -f log ] || touch log` leaves a shared file as it is. So such looks are kept apart from the others."""
        for inode in filter(None, map(self._model.peek, touched)):
            if stat.S_ISREG(inode.mode) and inode.links and not inode.is_rewritten:
                for key in (key for key in self._recent if key.endswith(inode.links[0][1])):
                    is_its = os.path.normpath(key) == self._key_of(self._model.path(inode.id))
                    if is_its and self.looks.get(key, WAS_PUT) != WAS_PUT:
                        add_look(self.sights.touched, key, self.looks.pop(key))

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
