"""The list of what a job has delivered to one directory. It lies there too, so it shares the files' fate.

A batch that a crash has torn was never acted on.
"""

import errno
import os
import stat
from array import array
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from towline.protocol.base import Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import invalid
from towline.store.server.checked_batches import framed, read_batches
from towline.store.server.site_files import closing, open_file, sync_names
from towline.store.times import both_times
from towline.store.tree_out import write_all

LEDGER_VERSION = 1
LEDGER_NAME = b"ledger"

Stamp = tuple[int, int]  # a file's size and modification time


class Entry(msgspec.Struct, array_like=True, gc=False):
    path: bytes
    stamp: Stamp
    mode: int
    pieces: bytes  # as in `DeliveredFile`
    marks: tuple[bytes, bytes]  # of the extents that it was written from, and of those that name this copy
    is_own: bool  # otherwise an equal file was there already, and the job may not replace it
    earlier: Stamp | None = None  # of the job's own version before, which a crash may have left in place
    taken_over: bytes = b""  # the pieces of an earlier job's version that lay here, which must stay readable


class _Batch(Versioned):
    job: int
    entries: list[Entry]


def has_stamp(status: os.stat_result, stamp: Stamp | None) -> bool:
    """Some file systems keep only whole seconds."""
    if stamp is None or not stat.S_ISREG(status.st_mode):
        return False
    return status.st_size == stamp[0] and 0 <= both_times(stamp[1])[1] - status.st_mtime_ns < 10**9


@dataclass
class LedgerIndex:
    """Says where the entries are, in eight bytes for each."""

    batches: list[tuple[int, "array[int]"]] = field(default_factory=list)  # each one's offset, and its paths' `hash`
    size_bytes: int = 0
    newest_job: int = 0
    version: tuple[int, ...] = ()  # of the file


def _version(fd: int) -> tuple[int, ...]:
    status = os.fstat(fd)
    return status.st_ino, status.st_size, status.st_ctime_ns


def _decode(data: bytes) -> _Batch:
    return decode_versioned("a list of delivered files", data, _Batch, LEDGER_VERSION, error=invalid)


class Ledger:
    """Its calls block."""

    def __init__(self, at: int, job: int, index: LedgerIndex) -> None:
        """It makes `index` anew unless the file is as that was left."""
        self._at, self._job, self._index = at, job, index
        self.entries: dict[bytes, Entry] = {}  # only those that have been loaded or added
        self.of_earlier_tries: set[bytes] = set()  # the entries that were made before this rerun
        with open(open_file(at, LEDGER_NAME, os.O_RDONLY | os.O_CREAT), "rb") as file:
            self.is_as_left = index.version == _version(file.fileno())
            if not self.is_as_left:
                index.batches, index.size_bytes, index.newest_job = [], 0, 0
                for batch in map(_decode, read_batches(file)):
                    self._note_batch(batch, file.tell())
                index.version = _version(file.fileno())
        self.newest_job = max(job, index.newest_job)

    def load(self, paths: Iterable[bytes] | None) -> None:
        """Adds the newest entries of these paths to `entries`. None stands for all."""
        wanted = None if paths is None else set(paths).difference(self.entries)
        hashes = Counter(map(hash, wanted or ()))
        with open(open_file(self._at, LEDGER_NAME), "rb") as file:
            for offset, held in reversed(self._index.batches):
                if wanted is not None and (not hashes or hashes.keys().isdisjoint(held)):
                    continue
                file.seek(offset)
                if (data := next(read_batches(file), None)) is None:
                    raise OSError(errno.EIO, "Its list of delivered files has changed meanwhile")
                for entry in reversed((batch := _decode(data)).entries):
                    if entry.path not in self.entries and (wanted is None or entry.path in wanted):
                        self._note(batch.job, entry)
                        hashes[key := hash(entry.path)] -= 1
                        if hashes[key] <= 0:
                            del hashes[key]

    def add(self, entries: Sequence[Entry]) -> None:
        """Returns once they are synced."""
        index, batch = self._index, _Batch(LEDGER_VERSION, self._job, list(entries))
        data = framed(msgspec.msgpack.encode(batch))
        with closing(open_file(self._at, LEDGER_NAME, os.O_WRONLY)) as fd:
            os.ftruncate(fd, index.size_bytes)
            write_all(fd, memoryview(data), index.size_bytes)
            os.fsync(fd)
            version = _version(fd)
        if not index.size_bytes:
            sync_names(self._at)
        self._note_batch(batch, index.size_bytes + len(data))
        index.version = version
        for entry in entries:
            self._note(self._job, entry)

    def _note_batch(self, batch: _Batch, end: int) -> None:
        index = self._index
        index.batches.append((index.size_bytes, array("q", [hash(entry.path) for entry in batch.entries])))
        index.size_bytes, index.newest_job = end, max(index.newest_job, batch.job)

    def _note(self, job: int, entry: Entry) -> None:
        self.entries[entry.path] = entry
        if job == self._job:
            self.of_earlier_tries.discard(entry.path)
        else:
            self.of_earlier_tries.add(entry.path)
