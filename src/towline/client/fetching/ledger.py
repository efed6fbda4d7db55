"""Remembers which jobs' lines have been appended to the files of a directory.

It is kept by the directory that holds the file, and not by the one that is fetched to, since runs in many directories
may append to one table through links.
"""

import contextlib
import os

import msgspec

from towline.client.fetching.record import read_state, write_state
from towline.store.api import StoreError

LEDGER_VERSION = 1
VOID = -1  # as the `end` of Lines: the file is being replaced by another version, so it cannot be appended to
_SUFFIX = ".appended"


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
        return read_state(directory, _SUFFIX, Ledger, LEDGER_VERSION)
    return Ledger(LEDGER_VERSION, directory)


def save_ledger(ledger: Ledger) -> None:
    """Raises OSError."""
    write_state(ledger.directory, _SUFFIX, ledger)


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
