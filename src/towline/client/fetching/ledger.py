"""Remembers which jobs' lines have been appended to the files of a directory.

It is kept by the directory that holds the file, and not by the one that is fetched to, since runs in many directories
may append to one table through links.
"""

import contextlib
import os

import msgspec

from towline.client.fetching.record import read_state, remove_state, state_file, write_state
from towline.store.api import StoreError

LEDGER_VERSION = 1
VOID = -1  # as the `end` of Lines: the file is being replaced by another version, so it cannot be appended to
_SUFFIX = ".appended"
_PROGRESS_SUFFIX = f".progress{LEDGER_VERSION}"


class Piece(msgspec.Struct, array_like=True):
    """A range of the job's file, and its hash. That shows whether a later version still has these lines."""

    start: int
    end: int
    digest: str


class Pending(msgspec.Struct, array_like=True):
    """An append that was about to begin. No call both appends and records that it has."""

    end: int  # in the job's file
    at: int  # the size of the file here, before it
    until: int | None = None  # the size when it failed, or when the next job's append began

    def may_be_in(self, size: int) -> bool:
        """Whether a file of this size may hold some of the append. Its bytes cannot tell: others may add equal ones."""
        return min(size, size if self.until is None else self.until) > self.at


class Lines(msgspec.Struct, array_like=True):
    end: int  # up to which size of the job's file its lines are here
    pieces: list[Piece] = []
    pending: Pending | None = None
    sent: tuple[int, int] | None = None  # the size and time of the submitted file, once lines have been added
    # Set if the file has begun again from some job's input, of this size. Only those bytes may still hold the lines.
    only_below: int | None = None
    branched_from: str = ""  # the id of the job's parent, with whose lines its own begin


class Table(msgspec.Struct, array_like=True):
    unused: int = 0  # it keeps the place of a field in the stored format
    jobs: dict[str, Lines] = {}

    def lines_of_kin(self, job: str, branched_from: str) -> Lines | None:
        """What may be here of a job's lines, as those of its parent, its branches or its parent's other branches."""
        parents, inputs = {job.partition(" ")[0], branched_from} - {""}, job.split()[-1]
        kin = [
            lines
            for other, lines in self.jobs.items()
            if other != job and other.split()[-1] == inputs and lines.only_below is None
            if lines.branched_from in parents or other.partition(" ")[0] == branched_from
        ]
        most = max(kin, key=lambda lines: lines.end, default=None)
        return most and Lines(VOID if most.pending else most.end, list(most.pieces))


class Ledger(msgspec.Struct):
    version: int
    directory: bytes
    tables: dict[bytes, Table] = {}  # by real path
    # The size and time of each file that has begun again, for as long as only fetches have added to it.
    left: dict[bytes, tuple[int, int]] = {}


def load_ledger(directory: bytes) -> Ledger:
    with contextlib.suppress(OSError, StoreError):
        ledger = read_state(directory, _SUFFIX, Ledger, LEDGER_VERSION)
        Progress(directory).apply_to(ledger)
        return ledger
    return Ledger(LEDGER_VERSION, directory)


def save_ledger(ledger: Ledger) -> None:
    """Raises OSError."""
    write_state(ledger.directory, _SUFFIX, ledger)


class Progress:
    """How far a fetch has got with a directory's pending appends, so that a kill leaves at most one of them in doubt.

    Saving the ledger at each append would be too slow. This file has the job and the names, with a null byte between
    them. It grows by one more null byte when an append begins, and by another when that is done.
    """

    def __init__(self, directory: bytes) -> None:
        self._directory, self._path = directory, state_file(directory, _PROGRESS_SUFFIX)
        self._size_before: dict[bytes, int] = {}  # of this file, by the name whose append is next

    def apply_to(self, ledger: Ledger) -> None:
        with contextlib.suppress(OSError):
            data = self._path.read_bytes()
            job, *names = (text := data.rstrip(b"\0")).split(b"\0")
            done, begun = divmod(len(data) - len(text), 2)
            for at, table in enumerate(map(ledger.tables.get, names)):
                if table and (lines := table.jobs.get(os.fsdecode(job))) and lines.pending:
                    if at < done:
                        lines.end, lines.pending = lines.pending.end, None
                    elif at >= done + begun:
                        lines.pending.until = lines.pending.at

    def start(self, ledger: Ledger, job: str, names: list[bytes]) -> None:
        """Saves the ledger with its intentions, to which an earlier list must never be applied. Raises OSError."""
        self._path.unlink(missing_ok=True)
        save_ledger(ledger)
        draft = state_file(self._directory, _PROGRESS_SUFFIX + ".draft")
        size = draft.write_bytes(b"\0".join((os.fsencode(job), *names)))
        draft.replace(self._path)
        self._size_before = {name: size + 2 * at for at, name in enumerate(names)}

    def note(self, name: bytes, *, is_done: bool) -> None:
        """Call it for each of the names in turn, just before the append and just after it."""
        try:
            if name in self._size_before:
                os.truncate(self._path, self._size_before[name] + 1 + is_done)
        except OSError:
            self.remove()

    def remove(self) -> None:
        remove_state(self._directory, _PROGRESS_SUFFIX)


class Ledgers:
    """Reads each directory's ledger once."""

    def __init__(self) -> None:
        self._loaded: dict[bytes, Ledger] = {}

    def table(self, real: bytes) -> Table | None:
        return self._of(real).tables.get(real)

    def is_as_left(self, real: bytes, status: os.stat_result) -> bool:
        return self._of(real).left.get(real) == (status.st_size, status.st_mtime_ns)

    def _of(self, real: bytes) -> Ledger:
        if (directory := os.path.dirname(real)) not in self._loaded:
            self._loaded[directory] = load_ledger(directory)
        return self._loaded[directory]
