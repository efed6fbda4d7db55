"""The jobs that one person has submitted through the stand-ins: a file for each, in `open/` and then in `ended/`."""

import contextlib
import fcntl
import os
import struct
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from towline.batch.tables import Row
from towline.client.workflows.identity import Identity, Presence, presence_of
from towline.host.disk import replace_file
from towline.net.handshake import WIRE_VERSION
from towline.protocol.base import JobId, Record
from towline.protocol.jobs import JobStatus
from towline.protocol.versions import decode_versioned

ENTRY_VERSION = 1
KEPT_S = 30 * 86400  # after the job's end
UNENDED = ("PENDING", "RUNNING", "COMPLETING")
_WATCHERS_POLL_S = 30.0
_LOCK = struct.Struct("hhqqi4x")


class Entry(Record, kw_only=True):
    version: int = ENTRY_VERSION
    id: JobId
    row: Row  # what never changes of it
    directory: str  # to which its files come back
    identities: list[Identity] = []  # of that directory
    has_lost_directory: bool = False  # it was once seen to be gone, so one of that name is another
    submitted_at: float
    made_at: float = 0.0  # its `JobStatus.submitted_at`, once seen. After a restore, another job may have its id
    follows: list[JobId] = []
    must_complete: list[JobId] = []  # those of them that it follows with `afterok`
    builds_on: list[JobId] = []  # others whose changes it has had if it has run, so that they must come back first
    fetched: list[tuple[int, int]] = []  # as in `spans_of`: unended entries whose files its directory had by `fetch`
    is_of_tool: bool = msgspec.field(default=False, name="has_all_inputs")  # Cylc or Snakemake has submitted it
    status_file: str = ""  # Cylc's, within `directory`
    state: str = "PENDING"  # as Slurm names it
    reason: str = ""
    exit_status: int = 0
    started_at: float | None = None  # when a poll first saw it run
    ended_at: float | None = None
    job_ended_at: float | None = None  # its `JobStatus.ended_at`. After a restore, the job may end a second time
    reopened_ns: int = 0  # when a poll found that a restore had undone its end, or that of an earlier leg
    cancel_was_asked: bool = False
    returning_since_ns: int = 0  # when a poll first began to bring its files back
    copied_at: float = 0.0  # just before the directory was read for it, or for the first job of its chain, if known

    @property
    def has_ended(self) -> bool:
        return self.state not in UNENDED

    def look_for_directory(self) -> Presence:
        return Presence.GONE if self.has_lost_directory else presence_of(self.directory, self.identities)

    def is_of(self, job: JobStatus) -> bool:
        return self.id == job.id and self.made_at in (0.0, job.submitted_at)


class Cursor(Record, kw_only=True):
    """The newest job that has been looked at, to see whether one of the ledger's has submitted it."""

    version: int = ENTRY_VERSION
    id: JobId
    made_at: float  # as in `Entry`


class Ledger:
    def __init__(self, path: Path) -> None:
        self._path, self._open, self._ended = path, path / "open", path / "ended"
        self.rivals = path / "rivals"  # see client/stale/rivals.py
        for folder in (path, self._open, self._ended):
            folder.mkdir(0o700, parents=True, exist_ok=True)

    def get(self, id: JobId) -> Entry | None:
        """`open/` is read first, since an entry may be moving from there. One in `ended/` overrides it."""
        unended = self._read(self._open / id)
        return self._read(self._ended / id) or unended

    def entries(self, ended_since_at: float | None = None) -> list[Entry]:
        """In order of submission: those that have not ended, and those that have since that time."""
        ids = set(os.listdir(self._open))
        if ended_since_at is not None:
            ids.update(name for name, at in self._end_times() if at >= ended_since_at)
        return [entry for id in sorted(filter(str.isdecimal, ids), key=int) if (entry := self.get(id))]

    def ids(self) -> list[JobId]:
        """Of all entries, in order."""
        return sorted(filter(str.isdecimal, {*os.listdir(self._open), *os.listdir(self._ended)}), key=int)

    def unended_ids(self) -> list[JobId]:
        return list(filter(str.isdecimal, os.listdir(self._open)))

    def save(self, entry: Entry) -> None:
        replace_file((self._ended if entry.has_ended else self._open) / entry.id, msgspec.msgpack.encode(entry))
        if entry.has_ended:
            (self._open / entry.id).unlink(missing_ok=True)

    def add(self, entry: Entry) -> None:
        """For a job that has not ended. After a restore, it or a lost one with its id may have ended before."""
        self.save(entry)
        (self._ended / entry.id).unlink(missing_ok=True)

    def cursor(self) -> Cursor | None:
        with contextlib.suppress(FileNotFoundError):
            return decode_versioned(str(path := self._path / "cursor"), path.read_bytes(), Cursor, ENTRY_VERSION)
        return None

    def save_cursor(self, cursor: Cursor | None) -> None:
        if cursor:
            return replace_file(self._path / "cursor", msgspec.msgpack.encode(cursor))
        (self._path / "cursor").unlink(missing_ok=True)

    def moving_cursor(self) -> contextlib.AbstractContextManager[bool]:
        return self._locked(fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, [0], 1, "cursor-lock")

    def watching(self) -> contextlib.AbstractContextManager[bool]:
        """Yields False if a watcher of this release runs. No coordinator answers one of another release."""
        return self._locked(fcntl.F_OFD_SETLK, fcntl.F_WRLCK, [WIRE_VERSION], 1, "watcher-lock")

    def watchers_turn(self) -> contextlib.AbstractContextManager[bool]:
        """Yields False if anybody is `without_watcher`."""
        return self._locked(fcntl.F_OFD_SETLK, fcntl.F_WRLCK, [1], 1, "watcher-lock")

    @contextlib.contextmanager
    def without_watcher(self, wait_s: float = _WATCHERS_POLL_S) -> Iterator[bool]:
        """Waits until the watcher's poll is over, and keeps it from the next.

        Yields False if that poll is a long one, as with much output. It is then like any other poll that is under way.
        """
        until_s = time.monotonic() + wait_s
        while True:
            with self._locked(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, [1], 1, "watcher-lock") as is_alone:
                if is_alone or time.monotonic() >= until_s:
                    yield is_alone
                    return
            time.sleep(0.05)

    def forget_old_jobs(self) -> None:
        for name, at in self._end_times():
            for folder in (self._open, self._ended) if at < time.time() - KEPT_S else ():
                (folder / name).unlink(missing_ok=True)

    def changing(self, id: JobId) -> contextlib.AbstractContextManager[bool]:
        """Locks one job, and yields False if another process is at work on it."""
        return self._locked(fcntl.F_OFD_SETLK, fcntl.F_WRLCK, [int(id)], 1)

    def taking_over(self, ids: Iterable[JobId]) -> contextlib.AbstractContextManager[bool]:
        """Waits until no other process is at work on these jobs, and locks them."""
        return self._locked(fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, map(int, ids), 1)

    def holding_still(self) -> contextlib.AbstractContextManager[bool]:
        """Waits until no job's files are on their way back, and keeps it so."""
        return self._locked(fcntl.F_OFD_SETLKW, fcntl.F_RDLCK, [0], 0)

    @contextlib.contextmanager
    def _locked(
        self, command: int, kind: int, starts: Iterable[int], length: int, name: str = "locks"
    ) -> Iterator[bool]:
        with (self._path / name).open("a+b") as file:
            is_locked = False
            with contextlib.suppress(BlockingIOError, PermissionError):
                for start in sorted(starts):
                    fcntl.fcntl(file, command, _LOCK.pack(kind, os.SEEK_SET, start, length, 0))
                is_locked = True
            yield is_locked

    def _end_times(self) -> Iterator[tuple[str, float]]:
        for name in os.listdir(self._ended):
            with contextlib.suppress(FileNotFoundError):
                yield name, (self._ended / name).stat().st_mtime

    def _read(self, path: Path) -> Entry | None:
        try:
            return decode_versioned(str(path), path.read_bytes(), Entry, ENTRY_VERSION)
        except FileNotFoundError:
            return None
