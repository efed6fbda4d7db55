"""Remembers what fetches have written to a directory. It is kept apart, so the directory holds nothing of Towline's.

Losing a record loses no data: a file that no record knows counts as the user's. Appends are in `ledger.py`.
"""

import asyncio
import contextlib
import enum
import fcntl
import functools
import math
import os
import random
import stat
import struct
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus
from towline.protocol.versions import decode_versioned
from towline.store.api import StoreError, invalid
from towline.store.times import mtime_of
from towline.store.tree import File, Symlink, Tree, parents_of

RECORD_VERSION = 1
_CHECKED_FOR_PRUNING = 8
_LOCK_POLL_S = 0.02
_LOCK = struct.Struct("hhqqi4x")  # struct flock
_RETIRED = ".runs"

T = TypeVar("T")


class Written(msgspec.Struct, array_like=True):
    entry: File | Symlink  # under its real path
    job: str
    mtime_ns: int  # as the disk shows it, which may be coarser
    is_merged: bool = False  # the job's lines were appended to others, so the file is not `entry`
    ctime_ns: int = 0  # programs cannot set this time, though a write through a mapping may not move it
    fingerprint: str = ""  # see `contents.fingerprint`
    origin: int = -1  # if the file is the very inode that was submitted: its index among the job's inputs
    is_rewritten: bool = False  # it was not written as a file that the job had only appended to
    is_filled: bool = False  # it is what a template had become
    is_from_run: bool = False  # so it may be the only copy
    is_interim: bool = False  # see `following.py`
    deployment: str = ""  # the job's, as in its receipt
    author: JobId = ""  # the earlier job that has made this version, if the job has only passed it on


@dataclass(frozen=True)
class Descent:
    """Whose files a job's own descend from. It may replace those, and no other job's."""

    job: str
    rerun_of: Sequence[JobId] = ()
    deployment: str = ""  # as in the job's receipt
    earlier: frozenset[JobId] = frozenset()  # the jobs whose changes its inputs hold, such as a chain's earlier legs
    branched_from: JobId = ""  # it shares that job's first lines, but does not replace its results
    identities: Mapping[JobId, str] = field(default_factory=dict)  # of those `earlier`: a lost job may share an id
    authors: Mapping[tuple[bytes, int], JobId] = field(default_factory=dict)  # see `authors_of`

    def author_of(self, entry: File | Symlink) -> JobId:
        return self.authors.get((os.path.basename(entry.path), entry.mtime_ns), "")

    def repeats(self, job: str) -> bool:
        return is_earlier_try(job, self.job, self.rerun_of)

    def id_of_writer(self, written: Written) -> int:
        """0 for another deployment's job."""
        id = written.job.partition(" ")[0]
        return int(id) if id.isdecimal() and written.deployment == self.deployment else 0

    def includes(self, written: Written) -> bool:
        id = written.job.partition(" ")[0]
        is_that_job = (self.identities.get(id) or written.job).split()[:2] == written.job.split()[:2]
        # Earlier releases recorded no deployment, but the time of a job's submission tells it from any other.
        is_here = written.deployment == self.deployment or (not written.deployment and bool(self.identities.get(id)))
        is_earlier = id in self.earlier and is_here and is_that_job
        is_earlier |= written.author in self.earlier and written.deployment == self.deployment
        return is_earlier or written.job == self.job or self.repeats(written.job)


def authors_of(inputs: Tree) -> dict[tuple[bytes, int], JobId]:
    """Which earlier job has last written each input, by its name and time. Those are the same in every place."""
    top = inputs.paths.directory if inputs.paths else b""
    histories = ((each, inputs.history.get(os.path.join(top, each.path))) for each in inputs.entries if inputs.history)
    return {
        (os.path.basename(entry.path), entry.mtime_ns): str(history.writes[-1].job)
        for entry, history in histories
        if history and isinstance(entry, File | Symlink)
    }


class Changing(msgspec.Struct, array_like=True):
    """A change in place."""

    old: File  # under one of its names here
    new: File
    job: str = ""
    origin: int = -1
    appends: bool = False


class ModeSet(msgspec.Struct, array_like=True):
    """The mode that a fetch gave a directory."""

    job: str
    wanted: int  # the job's, or -1 while the directory is being filled
    shown: int


class Appending(msgspec.Struct, array_like=True):
    """An append that a release without a ledger had begun."""

    real: bytes
    job: str
    draft: bytes
    start: int  # of the job's lines, in the draft
    end: int
    size_before: int


class Owner(enum.Enum):
    """What the number in a folder's name stands for."""

    UNKNOWN = 0
    MEMBER = 1
    JOB = 2


class Record(msgspec.Struct):
    version: int
    directory: bytes
    written: dict[bytes, Written] = {}
    directories: set[bytes] = set()  # the directories that fetches have made
    modes: dict[bytes, ModeSet] = {}
    interim_directories: set[bytes] = set()  # those of them that were made to follow a checkpoint
    removed: dict[bytes, str] = {}  # submitted paths that were removed for that, each with the job
    owner: Owner = Owner.UNKNOWN
    # Only read, as a release without a ledger left them:
    appended: dict[bytes, dict[str, int]] = {}  # by file and job: up to which size that job's lines are in it
    being_appended: list[Appending] = []
    # Saved before the work, for the next fetch to clear up if this one is killed:
    draft_directories: list[bytes] = []
    being_written: dict[bytes, Written] = {}
    being_rewritten: dict[bytes, Written] = {}  # these had the new size and time already, so they must be read
    being_changed: list[Changing] = []
    opened: dict[bytes, int] = {}  # read-only directories that were made writable, with their modes
    # The version of a job's files that is complete here, if `written` alone can show that; otherwise empty.
    whole: str = ""


def is_as(entry: File | Symlink, mtime_ns: int, status: os.stat_result, real: bytes) -> bool:
    """Whether what lies at `real` is this entry, as far as that shows without reading it."""
    if isinstance(entry, Symlink):
        return stat.S_ISLNK(status.st_mode) and os.readlink(real) == entry.target
    return stat.S_ISREG(status.st_mode) and (status.st_size, mtime_of(status)) == (entry.size_bytes, mtime_ns)


def identity_of(job: JobStatus) -> str:
    """The name that records have for a job, and for all that go on from its checkpoints."""
    first_id, submitted_at = job.goes_on_from or (job.id, job.submitted_at)
    return f"{first_id} {submitted_at} {job.inputs.root if job.inputs else ''}"


def is_earlier_try(other: str, job: str, rerun_of: Sequence[JobId]) -> bool:
    """Each is an id, a time and the inputs. The id alone may be that of another deployment's job."""
    has_same_inputs = other.partition(" ")[0] in rerun_of and inputs_in(other) == inputs_in(job)
    return other != job and (has_same_inputs or other.rpartition(" ")[0] + " " in rerun_of)


def inputs_in(identity: str) -> str:
    return identity.split()[-1]


def tries_of(job: JobStatus) -> list[str]:
    """For `is_earlier_try`: their ids, and how the identities begin of those that may have had other inputs."""
    return [*job.rerun_of, *(try_named(id, at) for id, at in job.tries_submitted_at.items())]


def try_named(id: JobId, submitted_at: float) -> str:
    return f"{id} {submitted_at} "


def state_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "towline", "fetched")


def state_file(directory: bytes, suffix: str = "") -> Path:
    return state_folder() / (blake3(directory).hexdigest(16) + suffix)


def _read(path: Path, shape: type[T], version: int) -> T:
    return decode_versioned(str(path), path.read_bytes(), shape, version, error=invalid)


def read_state(directory: bytes, suffix: str, shape: type[T], version: int) -> T:
    return _read(state_file(directory, suffix), shape, version)


def write_state(directory: bytes, suffix: str, state: msgspec.Struct) -> None:
    """The caller holds the lock that guards it."""
    state_folder().mkdir(0o700, parents=True, exist_ok=True)
    draft = state_file(directory, suffix + ".draft")
    draft.write_bytes(msgspec.msgpack.encode(state))
    draft.replace(state_file(directory, suffix))


def remove_state(directory: bytes, suffix: str) -> None:
    with contextlib.suppress(OSError):
        state_file(directory, suffix).unlink()


@contextlib.asynccontextmanager
async def taking_turns(directory: bytes) -> AsyncIterator[None]:
    """Locks out other fetches to the same directory, as when several runs end together.

    It does not use `flock` on the directory, with which the caller's own script may have locked it.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # no place for records, or no locks there
            locks = _open_locks(stack)
            while not _lock(locks, directory, fcntl.F_OFD_SETLK):
                await asyncio.sleep(_LOCK_POLL_S)
        with contextlib.suppress(OSError):
            stack.callback(os.close, fd := os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
            while not _is_only_reader(fd):
                await asyncio.sleep(random.uniform(0, 2 * _LOCK_POLL_S))
        yield


def _is_only_reader(directory_fd: int) -> bool:
    """Keeps out other accounts, which have their own file of locks. A directory can only be locked for reading."""
    fcntl.fcntl(directory_fd, fcntl.F_OFD_SETLK, _LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 1, 0))
    other = fcntl.fcntl(directory_fd, fcntl.F_OFD_GETLK, _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0))
    if is_shared := _LOCK.unpack(other)[0] != fcntl.F_UNLCK:
        fcntl.fcntl(directory_fd, fcntl.F_OFD_SETLK, _LOCK.pack(fcntl.F_UNLCK, os.SEEK_SET, 0, 1, 0))
    return not is_shared


@contextlib.contextmanager
def changing_files_in(directory: bytes) -> Iterator[None]:
    """Locks out fetches to any directory while files in this one are changed.

    Hold only one such lock at a time, apart from the receipts', which is taken last.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            _lock(_open_locks(stack), directory + b"\0files", fcntl.F_OFD_SETLKW)
        yield


def _open_locks(stack: contextlib.ExitStack) -> int:
    state_folder().mkdir(0o700, parents=True, exist_ok=True)
    return stack.enter_context((state_folder() / "locks").open("ab")).fileno()


def _lock(fd: int, name: bytes, command: int) -> bool:
    """The lock belongs to the open file, so it also keeps out another client in the same process."""
    byte = int.from_bytes(blake3(name).digest(7))
    try:
        fcntl.fcntl(fd, command, _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))
    except (BlockingIOError, PermissionError):
        return False
    return True


def has_record(directory: bytes) -> bool:
    return os.path.exists(state_file(directory))


class FetchedPaths:
    """Tells what fetches have made from what the user has. It reads each record once."""

    def __init__(self, submitted_directory: str) -> None:
        self._top = os.path.realpath(os.fsencode(submitted_directory))
        self._record_of = functools.cache(lambda directory: load_record(directory) if has_record(directory) else None)

    def __contains__(self, path: str) -> bool:
        above, name = os.path.split(os.fsencode(path))
        real = os.path.join(os.path.realpath(above), name)
        records = filter(None, map(self._record_of, (self._top, real, *parents_of(real))))
        return any(real == each.directory or real in each.written or real in each.directories for each in records)


def load_record(directory: bytes) -> Record:
    try:
        record = read_state(directory, "", Record, RECORD_VERSION)
    except (OSError, StoreError):
        return Record(RECORD_VERSION, directory)
    for real, written in record.being_written.items():
        with contextlib.suppress(OSError):
            if is_as(written.entry, written.mtime_ns, os.lstat(real), real):
                record.written[real] = written
    record.being_written = {}
    return record


def count_if_whole(directory: bytes, version: str) -> int | None:
    """How many files the directory has of this version, if a fetch left all of it there and nothing has changed."""
    record = load_record(directory)
    with contextlib.suppress(OSError):
        if record.whole == version and all(map(os.path.isdir, record.directories)):
            written = record.written.items()
            if all(is_as(each.entry, each.mtime_ns, os.lstat(real), real) for real, each in written):
                return sum(isinstance(each.entry, File) for _, each in written)
    return None


def save_record(record: Record) -> None:
    with contextlib.suppress(OSError):  # such as a home that is full or read-only
        write_state(record.directory, "", record)


def retire_record(record: Record) -> None:
    """Leaves the directory with no record. What was written is kept apart, for the fetch of a rerun."""
    runs = written_by_runs(record.directory).items()
    earlier = {real: each for real, each in runs if not each.deployment or os.path.lexists(real)}
    remove_state(record.directory, "")
    with contextlib.suppress(OSError):
        if record.written:
            write_state(record.directory, _RETIRED, Record(RECORD_VERSION, record.directory, earlier | record.written))


def written_by_runs(directory: bytes) -> dict[bytes, Written]:
    with contextlib.suppress(OSError, StoreError):
        return read_state(directory, _RETIRED, Record, RECORD_VERSION).written
    return {}


def written_by_earlier_releases(directory: bytes) -> dict[bytes, Written]:
    """They left no marks in the receipts, and their records name no deployment."""
    written = written_by_runs(directory) | load_record(directory).written
    return {real: each for real, each in written.items() if not each.deployment}


def removed_since_fetch(directories: Iterable[bytes]) -> dict[bytes, tuple[int, int]]:
    """As in `Tree`."""
    removed = {}
    for directory in sorted(directories):
        for real, each in written_by_earlier_releases(directory).items():
            if not os.path.lexists(real):
                removed[real] = each.entry.mtime_ns, each.entry.size_bytes if isinstance(each.entry, File) else -1
    return dict(sorted(removed.items()))


def left_by_unmarked_checkpoints(directories: Iterable[bytes], jobs: Iterable[JobStatus]) -> dict[bytes, int]:
    """As in `Tree.from_checkpoints`, for the fetches of those jobs by earlier releases."""
    left, by_identity = {}, {identity_of(job): job for job in jobs}
    for directory in directories:
        early: dict[str, int] = {}
        for real, each in written_by_earlier_releases(directory).items():
            if job := by_identity.get(each.job):
                with contextlib.suppress(OSError):
                    status = os.lstat(real)
                    was_early = (each.ctime_ns or status.st_ctime_ns) / 1e9 < (job.ended_at or math.inf)
                    if each.is_interim or (was_early and os.path.realpath(os.fsencode(job.input_path)) == directory):
                        early[each.job] = int(job.id)
                        if not each.is_merged and is_as(each.entry, each.mtime_ns, status, real):
                            left[real] = int(job.id)
        if early:
            record = load_record(directory)
            made = ((real, mode.job) for real, mode in record.modes.items() if real in record.directories)
            left |= {real: early[job] for real, job in made if job in early and _is_directory(real)}
    return left


def _is_directory(real: bytes) -> bool:
    return os.path.isdir(real) and not os.path.islink(real)


def prune_records() -> None:
    """Checks a few records and ledgers at random, and drops those whose directory has been deleted.

    A directory whose nearest existing parent is empty may merely be unmounted, so its record is kept.
    """
    with contextlib.suppress(OSError):
        files = list(state_folder().iterdir())
        for file in random.sample(files, min(len(files), _CHECKED_FOR_PRUNING)):
            with contextlib.suppress(OSError, StoreError):
                existing = directory = _read(file, Record, RECORD_VERSION).directory
                while not os.path.lexists(existing):
                    existing = os.path.dirname(existing)
                if existing != directory and os.listdir(existing):
                    file.unlink()
