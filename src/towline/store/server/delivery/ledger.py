"""The list of what a job has delivered to one directory. It lies there too, so it shares the files' fate.

It is a file of batches, each with its length and its hash. A batch that a crash has torn was never acted on.
"""

import os
import stat
from collections.abc import Sequence

import msgspec
from blake3 import blake3

from towline.protocol.base import Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import invalid
from towline.store.server.site_files import closing, open_file, sync_names
from towline.store.times import both_times
from towline.store.tree_out import write_all

LEDGER_VERSION = 1
LEDGER_NAME = b"ledger"
_LENGTH_BYTES, _HASH_BYTES = 8, 16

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


class Ledger:
    """Its calls block."""

    def __init__(self, at: int, job: int) -> None:
        self._at, self._job, self._size_bytes = at, job, 0
        self.entries: dict[bytes, Entry] = {}
        self.of_earlier_tries: set[bytes] = set()  # the entries that were made before this rerun
        self.newest_job = job
        with open(open_file(at, LEDGER_NAME, os.O_RDONLY | os.O_CREAT), "rb") as file:
            most_bytes = os.fstat(file.fileno()).st_size
            while 0 < (length := int.from_bytes(file.read(_LENGTH_BYTES))) < most_bytes:
                if file.read(_HASH_BYTES) != blake3(data := file.read(length)).digest(_HASH_BYTES):
                    break
                batch = decode_versioned("a list of delivered files", data, _Batch, LEDGER_VERSION, error=invalid)
                self._note(batch.job, batch.entries)
                self.newest_job, self._size_bytes = max(self.newest_job, batch.job), file.tell()

    def add(self, entries: Sequence[Entry]) -> None:
        """Returns once they are synced."""
        data = msgspec.msgpack.encode(_Batch(LEDGER_VERSION, self._job, list(entries)))
        data = len(data).to_bytes(_LENGTH_BYTES) + blake3(data).digest(_HASH_BYTES) + data
        with closing(open_file(self._at, LEDGER_NAME, os.O_WRONLY)) as fd:
            os.ftruncate(fd, self._size_bytes)
            write_all(fd, memoryview(data), self._size_bytes)
            os.fsync(fd)
        if not self._size_bytes:
            sync_names(self._at)
        self._size_bytes += len(data)
        self._note(self._job, entries)

    def _note(self, job: int, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self.entries[entry.path] = entry
            if job == self._job:
                self.of_earlier_tries.discard(entry.path)
            else:
                self.of_earlier_tries.add(entry.path)
