"""Remembers what fetches have written to a directory. It is kept apart, so the directory holds nothing of Towline's.

Losing a record loses no data: a file that no record knows counts as the user's.
"""

import asyncio
import contextlib
import fcntl
import os
import random
import stat
import struct
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.protocol.versions import decode_versioned
from towline.store.api import StoreError, invalid
from towline.store.tree import File, Symlink

RECORD_VERSION = 1
_CHECKED_FOR_PRUNING = 8
_LOCK_POLL_S = 0.02


class Written(msgspec.Struct, array_like=True):
    entry: File | Symlink  # under its real path
    job: str
    mtime_ns: int  # as the disk shows it, which may be coarser
    is_merged: bool = False  # the job's lines were appended to others, so the file is not `entry`
    ctime_ns: int = 0  # programs cannot set this time, so the file need not be read while it is unchanged


class Appending(msgspec.Struct, array_like=True):
    real: bytes
    job: str
    draft: bytes
    start: int  # of the job's lines, in the draft
    end: int
    size_before: int


class Record(msgspec.Struct):
    version: int
    directory: bytes
    written: dict[bytes, Written] = {}
    directories: set[bytes] = set()  # the directories that fetches have made
    appended: dict[bytes, dict[str, int]] = {}  # by file and job: up to which size that job's lines are in it
    # Saved before the work, for the next fetch to clear up if this one is killed:
    draft_directories: list[bytes] = []
    being_written: dict[bytes, Written] = {}
    being_changed: list[tuple[File, File]] = []  # in place, from the first to the second
    being_appended: list[Appending] = []
    # The version of a job's files that is complete here, if `written` alone can show that; otherwise empty.
    whole: str = ""


def is_as(entry: File | Symlink, mtime_ns: int, status: os.stat_result, real: bytes) -> bool:
    """Whether what lies at `real` is this entry, as far as that shows without reading it."""
    if isinstance(entry, Symlink):
        return stat.S_ISLNK(status.st_mode) and os.readlink(real) == entry.target
    return stat.S_ISREG(status.st_mode) and (status.st_size, status.st_mtime_ns) == (entry.size_bytes, mtime_ns)


def _folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "towline", "fetched")


def _file_of(directory: bytes) -> Path:
    return _folder() / blake3(directory).hexdigest(16)


def _read(path: Path) -> Record:
    return decode_versioned(str(path), path.read_bytes(), Record, RECORD_VERSION, error=invalid)


@contextlib.asynccontextmanager
async def taking_turns(directory: bytes) -> AsyncIterator[None]:
    """Locks out other fetches to the same directory, as when several runs end together.

    The lock is not on the directory itself, which the caller's own script may have locked.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # no place for records, or no locks there
            _folder().mkdir(0o700, parents=True, exist_ok=True)
            locks = stack.enter_context((_folder() / "locks").open("ab"))
            byte = int.from_bytes(blake3(directory).digest(7))
            while not _try_lock(locks.fileno(), byte):
                await asyncio.sleep(_LOCK_POLL_S)
        yield


def _try_lock(fd: int, byte: int) -> bool:
    """The lock belongs to the open file, so it also keeps out another client in the same process."""
    try:
        fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))
    except (BlockingIOError, PermissionError):
        return False
    return True


def has_record(directory: bytes) -> bool:
    return os.path.exists(_file_of(directory))


def load_record(directory: bytes) -> Record:
    try:
        record = _read(_file_of(directory))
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
        _folder().mkdir(0o700, parents=True, exist_ok=True)
        draft = _file_of(record.directory).with_suffix(".draft")  # fetches to one directory take turns
        draft.write_bytes(msgspec.msgpack.encode(record))
        draft.replace(_file_of(record.directory))


def drop_record(directory: bytes) -> None:
    with contextlib.suppress(OSError):
        _file_of(directory).unlink()


def prune_records() -> None:
    """Checks a few records at random, and drops those whose directory has been deleted.

    A directory whose nearest existing parent is empty may merely be unmounted, so its record is kept.
    """
    with contextlib.suppress(OSError):
        files = list(_folder().iterdir())
        for file in random.sample(files, min(len(files), _CHECKED_FOR_PRUNING)):
            with contextlib.suppress(OSError, StoreError):
                existing = directory = _read(file).directory
                while not os.path.lexists(existing):
                    existing = os.path.dirname(existing)
                if existing != directory and os.listdir(existing):
                    file.unlink()
