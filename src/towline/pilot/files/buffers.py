"""With `--checkpoint files`, says when a process must flush its buffers, which native/files/streams.c then does.

What it holds back from before its restart state, no restart writes again. But what it holds back from after that state
must stay out of the capture, or it would come twice. So it flushes as it closes a marker or a file of its share, and
not when it is stopped.
"""

import contextlib
import os
from collections import Counter
from collections.abc import Collection, Mapping

from towline.pilot.files.model import OUTPUT_TOPS
from towline.pilot.files.replica import Replica
from towline.pilot.files.restart_sets import Rule, without_numbers
from towline.pilot.files.snapshot import is_input

_CLOSES_A_SET = 2  # a state may be written at the start too. A file that is closed more often is written at each step

# It must suit any Python 3, and import only what is built in. A wrapper around anything else than a plain file is left
# alone: flushing would change a compressed file's bytes. The search is one call, so that no other thread runs while it
# refers to every object. The C reads at most 4 KiB of it.
_PYTHON_CODE = """
import _io, _weakref, gc, posix, sys
from itertools import chain, compress, starmap, tee
KINDS, known = {_io.TextIOWrapper, _io.BufferedWriter, _io.BufferedRandom}, {}

def descriptor(file):
    try:
        file = file.buffer if type(file) is _io.TextIOWrapper else file
        file = file.raw if type(file) in KINDS else file
        return file.fileno() if type(file) is _io.FileIO else None
    except (AttributeError, ValueError):
        return None

def files_of(fd):
    inode = posix.fstat(fd).st_ino
    known_inode, references = known.get(fd, (None, ()))
    if known_inode != inode or any(descriptor(each()) != fd for each in references):
        objects, again = tee(chain.from_iterable(starmap(gc.get_objects, [()])))
        files = list(compress(objects, map(set(map(id, KINDS)).__contains__, map(id, map(type, again)))))
        references = [_weakref.ref(file) for file in files if descriptor(file) == fd]
        known[fd] = inode, references
    files = [each() for each in references] + [getattr(sys, name, None) for name in ("stdout", "stderr")]
    return [file for file in files if descriptor(file) == fd]

def flush(fd):
    collects, is_text = gc.isenabled(), False
    try:
        gc.disable()
        for file in files_of(fd):
            file.flush()
            is_text |= type(file) is _io.TextIOWrapper
        return is_text
    except Exception as error:
        trace = error.__traceback__
        while trace.tb_next:
            trace = trace.tb_next
        if trace.tb_frame.f_globals is not globals():  # a signal handler has raised it
            raise
    finally:
        if collects:
            gc.enable()
"""


class Buffers:
    def __init__(self, rule: Rule, replica: Replica) -> None:
        self._rule, self._replica = rule, replica
        self._closes = Counter[tuple[int, bytes]]()  # since the last set, by rank and path without its numbers
        self._flushed: dict[int, set[int | None]] = {}  # by rank: the files, at its last marker

    def start(self) -> None:
        (self._replica.root / ".flush").write_text(_PYTHON_CODE)

    def is_due(self, path: bytes, rank: int) -> bool:
        """Ask once each time that the rank closes a changed file."""
        if self._rule.has_files or self._rule.is_marker(path):
            return self._rule.names(path)
        self._closes[key := (rank, without_numbers(path))] += 1
        return self._closes[key] <= _CLOSES_A_SET

    def on_whole_set(self) -> None:
        self._closes.clear()

    def on_marker(self, rank: int, thread: int, flushed: int) -> None:
        """`flushed` has a bit for each descriptor."""
        files = self._flushed[rank] = set()
        for fd in (fd for fd in range(flushed.bit_length()) if flushed >> fd & 1):
            with contextlib.suppress(OSError):
                files.add(self._replica.id_of(os.stat(f"/proc/{thread}/fd/{fd}")))

    def unflushed(self, writers: Mapping[int, Collection[int]]) -> list[bytes]:
        """The open outputs of which a buffer may hold a part. Fortran opens inputs for writing too."""
        model = self._replica.model
        paths = (
            model.path(file_id)
            for file_id, ranks in writers.items()
            if file_id in model.inodes and (model.inodes[file_id].changed_ns or not is_input(file_id))
            if any(file_id not in self._flushed.get(rank, ()) for rank in ranks)
        )
        return [path for path in paths if path.startswith(OUTPUT_TOPS) and not self._rule.names(path)]
