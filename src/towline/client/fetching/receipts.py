"""Proof that this machine's records have seen every fetch of a job to the directory that it was submitted from.

A receipt is written at submission, and lists each file to which lines of the job or its reruns have been added. A
missing ledger entry alone proves nothing, since the ledger may be lost. Losing a receipt only makes a fetch ask.
"""

import contextlib
import itertools
import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.client.fetching.record import changing_files_in, read_state, remove_state, write_state
from towline.protocol.base import JobId
from towline.store.api import StoreError

RECEIPTS_VERSION = 1
_SUFFIX = ".receipts"
_MOST_KEPT = 20_000  # for one directory


class _Receipts(msgspec.Struct):
    version: int
    directory: bytes
    jobs: dict[JobId, dict[bytes, str]] = {}  # oldest first. For each file: the try whose lines were added last


def _load(directory: bytes) -> _Receipts:
    with contextlib.suppress(OSError, StoreError):
        return read_state(directory, _SUFFIX, _Receipts, RECEIPTS_VERSION)
    return _Receipts(RECEIPTS_VERSION, directory)


def write_receipts(jobs: Iterable[tuple[JobId, Path]]) -> None:
    """For jobs that have just been submitted, each with the real path of its input directory."""
    ids = defaultdict(list)
    for id, directory in jobs:
        ids[os.fsencode(directory)].append(id)
    for real, of_directory in ids.items():
        _add(real, of_directory)


def _add(directory: bytes, ids: list[JobId]) -> None:
    with changing_files_in(directory + b"\0receipts"), contextlib.suppress(OSError):
        receipts = _load(directory)
        for id in ids:
            receipts.jobs.pop(id, None)  # it may be that of an earlier deployment's job
            receipts.jobs[id] = {}
        receipts.jobs = dict(itertools.islice(receipts.jobs.items(), max(0, len(receipts.jobs) - _MOST_KEPT), None))
        write_state(directory, _SUFFIX, receipts)


class Receipt:
    """One job's. A rerun shares that of the job which was submitted."""

    def __init__(self, directory: bytes, job: str, rerun_of: Sequence[JobId]) -> None:
        self._directory, self._job, jobs = directory, job, _load(directory).jobs
        self._id = next((id for id in (*rerun_of, job.partition(" ")[0]) if id in jobs), None)
        self._added = jobs[self._id] if self._id else {}
        self._attribute = "user.towline." + blake3(job.encode()).hexdigest(8)

    @property
    def exists(self) -> bool:
        return self._id is not None

    def tries_in(self, names: Iterable[bytes]) -> set[str]:
        """Those whose lines were last added to the file of these names."""
        return {self._added[name] for name in names if name in self._added}

    def note(self, files: Iterable[bytes]) -> None:
        """Call it before adding lines to the files. Raises OSError."""
        if self._id and (news := {real: self._job for real in files if self._added.get(real) != self._job}):
            with changing_files_in(self._directory + b"\0receipts"):
                receipts = _load(self._directory)
                receipts.jobs.get(self._id, {}).update(news)
                write_state(self._directory, _SUFFIX, receipts)

    def void(self) -> None:
        """For when lines are added that cannot be recorded. Removing a file needs no room."""
        self._id = None
        remove_state(self._directory, _SUFFIX)

    def mark(self, real: bytes) -> None:
        """Tells whoever has the receipt, such as another account, that the job's lines were added without it."""
        with contextlib.suppress(OSError):
            os.setxattr(real, self._attribute, b"")

    def is_marked(self, real: bytes) -> bool:
        with contextlib.suppress(OSError):
            return self._attribute in os.listxattr(real)
        return False
