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
    until: int | None = None  # the size when the next job's append began


class Lines(msgspec.Struct, array_like=True):
    end: int  # up to which size of the job's file its lines are here
    pieces: list[Piece] = []
    pending: Pending | None = None
    sent: tuple[int, int] | None = None  # the size and time of the submitted file, once lines have been added
    # Set if the file has begun again from some job's input, of this size. Only those bytes may still hold the lines.
    only_below: int | None = None


class Table(msgspec.Struct, array_like=True):
    unknown_bytes: int  # the ledger began when the file had this size, so fetches that it has not seen may lie below
    jobs: dict[str, Lines] = {}
    found: list[tuple[int, int]] = []  # the ranges below that size that have turned out to be some job's


class Ledger(msgspec.Struct):
    version: int
    directory: bytes
    tables: dict[bytes, Table] = {}  # by real path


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
        if (directory := os.path.dirname(real)) not in self._loaded:
            self._loaded[directory] = load_ledger(directory)
        return self._loaded[directory].tables.get(real)
