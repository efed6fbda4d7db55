"""Proof that this machine's records have seen every fetch of a job to the directory that it was submitted from.

A receipt is written at submission, and lists each file to which lines of the job or its reruns have been added. A
missing ledger entry alone proves nothing, since the ledger may be lost. Losing a receipt only makes a fetch ask.

Only the submitter has the receipt. Anyone else, such as another account, gives the directory a new stamp before adding
lines. A receipt from before that stamp proves nothing any more.
"""

import contextlib
import itertools
import os
import secrets
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.client.fetching.record import changing_files_in, read_state, remove_state, write_state
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.base import JobId
from towline.store.api import StoreError
from towline.store.tree_scan import STAMP_NAME

RECEIPTS_VERSION = 1
_SUFFIX = ".receipts"
_MOST_KEPT = 20_000  # for one directory
_STAMP_ATTRIBUTE = "user.towline.fetched"


class _Receipts(msgspec.Struct):
    version: int
    directory: bytes
    # By deployment and id, oldest first. For each file: the try whose lines were added last.
    jobs: dict[str, dict[bytes, str]] = {}
    stamp: bytes = b""  # the directory's, when it was last looked at
    outdated: set[str] = set()  # the jobs that were submitted before someone else's stamp


def deployment_of(home: Home) -> str:
    """Tells deployments apart, since each has a job 1."""
    return blake3(home.authority.read_bytes()).hexdigest(8) + "/"


def _stamp_of(directory: bytes) -> bytes:
    stamp = b""
    with contextlib.suppress(OSError):
        stamp += os.getxattr(directory, _STAMP_ATTRIBUTE)
    with contextlib.suppress(OSError):
        stamp += Path(os.fsdecode(directory + b"/" + STAMP_NAME)).read_bytes()
    return stamp


def _give_new_stamp(directory: bytes) -> None:
    stamp = secrets.token_hex(8).encode()
    try:
        os.setxattr(directory, _STAMP_ATTRIBUTE, stamp)
    except OSError:  # many network file systems have no extended attributes
        replace_file(path := Path(os.fsdecode(directory + b"/" + STAMP_NAME)), stamp)
        path.chmod(0o644)  # whatever the umask is


def _load(directory: bytes) -> _Receipts:
    receipts = _Receipts(RECEIPTS_VERSION, directory)
    with contextlib.suppress(OSError, StoreError):
        receipts = read_state(directory, _SUFFIX, _Receipts, RECEIPTS_VERSION)
    if (stamp := _stamp_of(directory)) != receipts.stamp:
        receipts.stamp, receipts.outdated = stamp, set(receipts.jobs)
    return receipts


def write_receipts(jobs: Iterable[tuple[JobId, Path]], deployment: str = "") -> None:
    """For jobs that have just been made, each with the real path of its input directory."""
    keys = defaultdict(list)
    for id, directory in jobs:
        keys[os.fsencode(directory)].append(deployment + id)
    for real, of_directory in keys.items():
        _add(real, of_directory)


def _add(directory: bytes, keys: list[str]) -> None:
    with changing_files_in(directory + b"\0receipts"), contextlib.suppress(OSError):
        receipts = _load(directory)
        for key in keys:
            receipts.jobs.pop(key, None)  # a deployment that has lost its jobs counts from 1 again
            receipts.jobs[key] = {}
        receipts.jobs = dict(itertools.islice(receipts.jobs.items(), max(0, len(receipts.jobs) - _MOST_KEPT), None))
        receipts.outdated = receipts.outdated.difference(keys).intersection(receipts.jobs)
        write_state(directory, _SUFFIX, receipts)


class Receipt:
    """One job's. A rerun shares that of the job which was submitted."""

    def __init__(self, directory: bytes, job: str, rerun_of: Sequence[JobId], deployment: str) -> None:
        self.directory, self._job, receipts = directory, job, _load(directory)
        keys = (deployment + id for id in (*rerun_of, job.partition(" ")[0]))
        self._key = next((key for key in keys if key in receipts.jobs), None)
        self._added = receipts.jobs[self._key] if self._key else {}
        self._stamp = receipts.stamp
        self.is_outdated = self._key in receipts.outdated

    @property
    def exists(self) -> bool:
        return self._key is not None

    def has_been_overtaken(self) -> bool:
        """Whether someone else has stamped the directory since this was read."""
        return _stamp_of(self.directory) != self._stamp

    def tries_in(self, names: Iterable[bytes]) -> set[str]:
        """Those whose lines were last added to the file of these names."""
        return {self._added[name] for name in names if name in self._added}

    def note(self, files: Iterable[bytes]) -> None:
        """Call it before adding lines to the files. Raises OSError."""
        if self._key and (news := {real: self._job for real in files if self._added.get(real) != self._job}):
            with changing_files_in(self.directory + b"\0receipts"):
                receipts = _load(self.directory)
                receipts.jobs.get(self._key, {}).update(news)
                write_state(self.directory, _SUFFIX, receipts)

    def void(self) -> None:
        """For when lines are added that cannot be recorded. Removing a file needs no room."""
        self._key = None
        remove_state(self.directory, _SUFFIX)

    def tell_its_holder(self) -> None:
        """Call it before adding lines without the receipt. This account's own receipts stay good. Raises OSError."""
        with changing_files_in(self.directory + b"\0receipts"):
            receipts = _load(self.directory)
            _give_new_stamp(self.directory)
            self._stamp = receipts.stamp = _stamp_of(self.directory)
            if receipts.jobs:
                with contextlib.suppress(OSError):
                    write_state(self.directory, _SUFFIX, receipts)
