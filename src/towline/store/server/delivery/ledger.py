"""The list of what a job and its reruns have delivered to one directory. It lies there, and shares the files' fate.

A batch that a crash has torn was never acted on. Each batch names its try and that try's count of seals. What was
entered under another try or count is *sealed*: other jobs may have learnt its address, so it must stay readable.
"""

import contextlib
import errno
import functools
import operator
import os
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import msgspec

from towline.host.tasks import batches
from towline.protocol.base import Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import StoreError, invalid
from towline.store.server.checked_batches import framed, read_batches
from towline.store.server.site_files import (
    closing,
    names_in,
    open_directory,
    open_file,
    open_top,
    real_path,
    sync_names,
)
from towline.store.tree_out import write_all

LEDGER_VERSION = 2
LEDGER_NAME = b"ledger"
_NEW_NAME = LEDGER_NAME + b".new"
ENTRIES_PER_BATCH = 512
ALL_READERS = 0o044
_HEAD_BYTES = 24  # of a batch, which hold its length and its hash

Stamp = tuple[int, int]  # a file's size and modification time


class Entry(msgspec.Struct, array_like=True, gc=False):
    """Its `state` says what is known of the copy.

    - "drafted": it may or may not have got its name.
    - "named": its checked bytes have had their name, durably. Only this lets the stores drop the file.
    - "inherited": the stores had dropped the file before, so nobody has looked at it.
    """

    path: bytes
    stamp: Stamp
    mode: int
    pieces: bytes  # as in `DeliveredFile`
    marks: tuple[bytes, bytes]  # of the extents that it was written from, and of those that name this copy
    is_own: bool  # otherwise an equal file was there already, and the job may not replace it
    earlier: Stamp | None = None  # only in version 1, where it stood for `replaces`
    sealed: bytes = b""  # the pieces of the last sealed version that lay here
    state: Literal["drafted", "named", "inherited"] = "named"
    replaces: bytes | None = None  # while it is drafted: the pieces of the version that may still lie at its name
    changed_ns: int = 0  # the `st_ctime_ns` of the file at its name, when that was last known to be the job's own
    readers: int = 0  # of ALL_READERS, those who could read the file at its name


class Author(NamedTuple):
    job: int
    seals: int  # as in `Round`
    user: str


NOBODY = Author(0, -1, "")


class _Batch(Versioned):
    job: int
    entries: list[Entry]
    seals: int = NOBODY.seals
    user: str = NOBODY.user
    is_last: bool = False  # of a try that has completed


@dataclass
class LedgerIndex:
    """Says where the entries are, in eight bytes for each."""

    batches: list[tuple[int, "array[int]"]] = field(default_factory=list)  # each one's offset, and its paths' `hash`
    size_bytes: int = 0
    author: Author = NOBODY  # of the last batch
    is_closed: bool = False
    version: tuple[int, ...] = ()  # of the file


class Witness(NamedTuple):
    """Recognises a ledger again, even if it has grown."""

    path: bytes
    inode: int
    offset: int
    head: bytes  # of the batch there

    def is_intact(self) -> bool:
        with (
            contextlib.suppress(OSError),
            closing(open_top()) as top,
            closing(open_file(top, real_path(self.path))) as fd,
        ):
            return (os.fstat(fd).st_ino, os.pread(fd, len(self.head), self.offset)) == (self.inode, self.head)
        return False


def _version(fd: int) -> tuple[int, ...]:
    status = os.fstat(fd)
    return status.st_ino, status.st_size, status.st_ctime_ns


def _decode(data: bytes) -> _Batch:
    return decode_versioned("a list of delivered files", data, _Batch, LEDGER_VERSION, oldest=1, error=invalid)


def _batch(author: Author, entries: Iterable[Entry], *, is_last: bool = False) -> _Batch:
    return _Batch(LEDGER_VERSION, author.job, list(entries), author.seals, author.user, is_last)


def _has_changed() -> OSError:
    return OSError(errno.EIO, "Its list of delivered files has changed meanwhile")


class Ledger:
    """Its calls block."""

    def __init__(self, at: int, author: Author, index: LedgerIndex) -> None:
        """It makes `index` anew unless the file is as that was left. With NOBODY as the author, it only reads."""
        self._at, self._author, self.index = at, author, index
        self._reserved_bytes = 0
        self.entries: dict[bytes, Entry] = {}  # only those that have been loaded or added
        self.of_earlier_tries: set[bytes] = set()  # the entries that were made before this rerun
        self.sealed: set[bytes] = set()
        with open(open_file(at, LEDGER_NAME, os.O_RDONLY | os.O_CREAT * (author != NOBODY)), "rb") as file:
            self.is_as_left = index.version == (version := _version(file.fileno()))
            if not self.is_as_left:
                index.batches, index.size_bytes, index.author, index.is_closed = [], 0, NOBODY, False
                for batch in map(_decode, read_batches(file)):
                    self._note_batch(batch, file.tell())
                index.version = version
            if author != NOBODY and index.is_closed and os.fstat(file.fileno()).st_mode & ALL_READERS:
                file.seek(0)
                index.version = self._write_anew(file.read(), readers=0)  # someone may hold the old one open

    def load(self, paths: Iterable[bytes] | None) -> None:
        """Adds the newest entries of these paths to `entries`. None stands for all."""
        wanted = None if paths is None else set(paths).difference(self.entries)
        hashes = Counter(map(hash, wanted or ()))
        with open(open_file(self._at, LEDGER_NAME), "rb") as file:
            for offset, held in reversed(self.index.batches):
                if wanted is not None and (not hashes or hashes.keys().isdisjoint(held)):
                    continue
                file.seek(offset)
                if (data := next(read_batches(file), None)) is None:
                    raise _has_changed()
                for entry in reversed((batch := _decode(data)).entries):
                    if entry.path not in self.entries and (wanted is None or entry.path in wanted):
                        self._note(batch, entry)
                        hashes[key := hash(entry.path)] -= 1
                        if hashes[key] <= 0:
                            del hashes[key]

    def drafted_by_version_1(self, has_draft: Callable[[Entry], bool]) -> list[Entry]:
        """That version recorded no naming. An entry without a draft has to count, since its file may be on tape."""
        drafted, versions = dict[bytes, Entry](), dict[tuple[bytes, Stamp], bytes]()
        with open(open_file(self._at, LEDGER_NAME), "rb") as file:
            for batch in map(_decode, read_batches(file)):
                if batch.version > 1:
                    return []
                for entry in batch.entries:
                    drafted.pop(entry.path, None)
                    if has_draft(entry):
                        replaces = versions.get((entry.path, entry.earlier), entry.sealed) if entry.earlier else None
                        drafted[entry.path] = msgspec.structs.replace(entry, state="drafted", replaces=replaces)
                    versions[entry.path, entry.stamp] = entry.pieces
        return list(drafted.values())

    def add(self, entries: Sequence[Entry]) -> None:
        """Returns once they are synced. Zeros hold the room for recording the drafts' names, should the disk fill."""
        index, batch = self.index, _batch(self._author, entries)
        data, drafts = framed(msgspec.msgpack.encode(batch)), sum(entry.state == "drafted" for entry in entries)
        reserved_bytes = drafts and len(data) + 8 * drafts
        with closing(open_file(self._at, LEDGER_NAME, os.O_WRONLY)) as fd:
            if _version(fd)[:2] != index.version[:2]:
                raise _has_changed()
            os.ftruncate(fd, index.size_bytes + min(self._reserved_bytes, len(data)))
            write_all(fd, memoryview(data + bytes(reserved_bytes)), index.size_bytes)
            os.fsync(fd)
            version = _version(fd)
        if not index.size_bytes:
            sync_names(self._at)
        self._note_batch(batch, index.size_bytes + len(data))
        index.version, self._reserved_bytes = version, reserved_bytes
        for entry in entries:
            self._note(batch, entry)

    def close(self) -> None:
        """Leaves only what shows which files are the job's own. Otherwise each leg would list all earlier output.

        Whoever can copy all those files can copy it with them. Nobody else may, since a digest is the right to read.
        """
        self.load(None)
        own = [msgspec.structs.replace(entry, sealed=b"") for entry in self.entries.values() if entry.is_own]
        kept = [_batch(NOBODY, some) for some in batches(own, ENTRIES_PER_BATCH)]
        data = b"".join(map(framed, map(msgspec.msgpack.encode, [*kept, _batch(self._author, [], is_last=True)])))
        self._write_anew(data, functools.reduce(operator.and_, (entry.readers for entry in own), ALL_READERS))

    def _write_anew(self, data: bytes, readers: int) -> tuple[int, ...]:
        """Gives the new file's version."""
        with contextlib.suppress(FileNotFoundError):
            os.unlink(_NEW_NAME, dir_fd=self._at)
        with closing(open_file(self._at, _NEW_NAME, os.O_WRONLY | os.O_CREAT | os.O_EXCL)) as fd:
            write_all(fd, memoryview(data), 0)
            os.fchmod(fd, 0o600 | readers)
            os.fsync(fd)
            os.rename(_NEW_NAME, LEDGER_NAME, src_dir_fd=self._at, dst_dir_fd=self._at)
            sync_names(self._at)
            return _version(fd)

    def witness(self, folder: bytes) -> Witness:
        """`folder` is the absolute path of the one that it lies in."""
        offset, length = (self.index.batches[-1][0], _HEAD_BYTES) if self.index.batches else (0, 0)
        with closing(open_file(self._at, LEDGER_NAME)) as fd:
            return Witness(folder + b"/" + LEDGER_NAME, self.index.version[0], offset, os.pread(fd, length, offset))

    def _note_batch(self, batch: _Batch, end: int) -> None:
        index = self.index
        index.batches.append((index.size_bytes, array("q", [hash(entry.path) for entry in batch.entries])))
        index.size_bytes, index.author, index.is_closed = end, Author(batch.job, batch.seals, batch.user), batch.is_last

    def _note(self, batch: _Batch, entry: Entry) -> None:
        self.entries[entry.path] = entry
        self.of_earlier_tries.discard(entry.path)
        self.sealed.discard(entry.path)
        if batch.job != self._author.job:
            self.of_earlier_tries.add(entry.path)
        if (batch.job, batch.seals) != self._author[:2]:
            self.sealed.add(entry.path)


def open_ledgers_with(states: int, path: bytes, readers: int) -> Iterator[tuple[bytes, Entry]]:
    """The entries of a path in those ledgers of a `.towline-delivery` which some of `readers` can read.

    Each comes with the name of its ledger's folder.
    """
    for name in names_in(states):
        with (
            contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError, StoreError),
            closing(open_directory(states, name)) as at,
        ):
            if os.lstat(LEDGER_NAME, dir_fd=at).st_mode & os.fstat(at).st_mode << 2 & readers:
                (ledger := Ledger(at, NOBODY, LedgerIndex())).load([path])
                yield from ((name, entry) for entry in ledger.entries.values())
