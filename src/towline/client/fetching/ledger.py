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
_UNREACHED_SUFFIX = f".unreached{LEDGER_VERSION}"


class Piece(msgspec.Struct, array_like=True):
    """A range of the job's file, and its hash. That shows whether a later version still has these lines."""

    start: int
    end: int
    digest: str


class Pending(msgspec.Struct, array_like=True):
    """An append that was about to begin. Only the file can tell how far it got."""

    end: int  # in the job's file
    at: int  # the size of the file here, before it
    until: int | None = None  # the size when it failed, or when the next job's append began


class Lines(msgspec.Struct, array_like=True):
    end: int  # up to which size of the job's file its lines are here
    pieces: list[Piece] = []
    pending: Pending | None = None
    sent: tuple[int, int] | None = None  # the size and time of the submitted file, once lines have been added
    # Set if the file has begun again from some job's input, of this size. Only those bytes may still hold the lines.
    only_below: int | None = None


class Table(msgspec.Struct, array_like=True):
    unused: int = 0  # it keeps the place of a field in the stored format
    jobs: dict[str, Lines] = {}


class Ledger(msgspec.Struct):
    version: int
    directory: bytes
    tables: dict[bytes, Table] = {}  # by real path
    # The size and time of each file that has begun again, for as long as only fetches have added to it.
    left: dict[bytes, tuple[int, int]] = {}


def load_ledger(directory: bytes) -> Ledger:
    with contextlib.suppress(OSError, StoreError):
        ledger = read_state(directory, _SUFFIX, Ledger, LEDGER_VERSION)
        job, *names = Unreached.read(directory)
        for table in filter(None, map(ledger.tables.get, names)):
            if (lines := table.jobs.get(os.fsdecode(job))) and lines.pending:
                lines.pending.until = lines.pending.at
        return ledger
    return Ledger(LEDGER_VERSION, directory)


def save_ledger(ledger: Ledger) -> None:
    """Raises OSError."""
    write_state(ledger.directory, _SUFFIX, ledger)


class Unreached:
    """The files whose pending appends have not begun, so that after a kill nothing in them passes for the job's.

    Saving the ledger before each append would be too slow. This list has the job and then the names, the last first,
    each ended by a null byte. One call cuts a name off.
    """

    def __init__(self, directory: bytes) -> None:
        self._directory, self._size_bytes = directory, 0

    @staticmethod
    def read(directory: bytes) -> list[bytes]:
        with contextlib.suppress(OSError):
            return state_file(directory, _UNREACHED_SUFFIX).read_bytes().split(b"\0")[:-1] or [b""]
        return [b""]

    def write(self, job: str, names: list[bytes]) -> None:
        """Call it once the ledger has the intentions. Raises OSError."""
        data = b"".join(each + b"\0" for each in (os.fsencode(job), *reversed(names)))
        self._size_bytes = state_file(self._directory, _UNREACHED_SUFFIX).write_bytes(data)

    def reach(self, name: bytes) -> None:
        """Call it for each of the names in turn, just before the append."""
        self._size_bytes -= len(name) + 1
        try:
            os.truncate(state_file(self._directory, _UNREACHED_SUFFIX), max(0, self._size_bytes))
        except OSError:
            self.remove()

    def remove(self) -> None:
        remove_state(self._directory, _UNREACHED_SUFFIX)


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
