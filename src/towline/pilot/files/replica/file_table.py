"""The proxy's side of the memory that it shares with a job's processes. Mirrors native/files/file_table.h."""

import asyncio
import ctypes
import enum
import functools
import itertools
import mmap
import os
import secrets
import struct
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from ctypes import c_char, c_char_p, c_int16, c_int32, c_int64, c_uint8, c_uint64, c_void_p
from pathlib import Path
from typing import Final

from towline.host.holes import punch_holes
from towline.host.native import NATIVE_DIR
from towline.store.times import mtime_of
from towline.store.tree import SOUGHT_NAME_BYTES

SLOTS, FIRST_FILES, MORE_SLOTS, MAX_FILES = 1 << 20, 750_000, 1 << 21, 2_200_000
LOG_BYTES, BLOCK_BYTES, MAX_NODES = 8 << 20, 1 << 16, 1 << 14
STALE, FOREIGN, QUIET, SOLE, OUTSIDE, UNLOCKED, MAPPED, WRITABLE, UNREAD, BROUGHT = (1 << bit for bit in range(10))
MAPPED_ELSEWHERE, KEEPS_UNFETCHED, MAY_RUN, INCOMPLETE = (1 << bit for bit in range(10, 14))
NO_SLOT = 2**31 - 1  # of a file that is not on the disk yet: see `deferred.py`
USED, USED_BITS, ALL_UNFETCHED = 1, 0b11, (2**31 - 1) << 33  # of `used`: see native/files/data.h
CREATED, LINKED, REMOVED, RENAMED, WROTE, APPENDED, RESIZED, TOUCHED, NOT_FOUND = range(9)
TIMED, AFRESH, UNCHANGED = 0x100, 1 << 16, -(2**63)

_LOG_AT: Final = 12288 + 8 * MAX_NODES  # the header, to a whole page
_ENTRIES_AT: Final = _LOG_AT + LOG_BYTES
_RECORD = struct.Struct("HHIQqqqQ")
_SPINS, _NAME_BYTES, _SLOTS_PER_MARK, _DEFERRED_NAMES = 50, 256, 64, 1 << 21

# kind, id, a, b, time_ns, slot, first string, second string
Record = tuple[int, int, int, int, int, int, bytes, bytes]


class Token(enum.IntEnum):
    """All nodes may hold SHARED at once, and create plain files. Any other change of names needs EXCLUSIVE."""

    NONE = 0
    SHARED = 1
    EXCLUSIVE = 2


class Doorbell(enum.IntEnum):
    OFF = 0
    IF_URGENT = 1
    ALWAYS = 2


@functools.cache
def _library() -> ctypes.PyDLL:
    library = ctypes.PyDLL(str(NATIVE_DIR / "libtowline-file-table.so"))
    library.find_slot.argtypes = [c_void_p, c_void_p, c_uint64, c_uint64]
    library.add_slot.argtypes = [c_void_p, c_void_p, c_uint64, c_uint64, c_uint64, c_uint64]
    library.file_table_remove.argtypes = [c_void_p, c_void_p]
    library.file_table_note_link.argtypes = [c_void_p, c_char_p, c_char_p]
    library.file_table_has_dead_writer.argtypes = library.file_table_count_change.argtypes = [c_void_p]
    library.hash_name.argtypes, library.hash_name.restype = [c_uint64, c_char_p], c_uint64
    library.note_deferred.argtypes = [c_void_p, c_uint64, c_char_p]
    return library


def hash_name(seed: int, name: bytes) -> int:
    return int(_library().hash_name(seed, name))


class Lock(ctypes.Structure):
    """`async with` takes it without blocking the event loop. It is not reentrant."""

    _fields_ = (("owner", c_int32), ("wanted", c_int16), ("torn", c_int16))

    async def __aenter__(self) -> None:
        try_lock, address, thread = _library().file_table_try_lock, ctypes.byref(self), threading.get_native_id()
        if try_lock(address, thread, 0):
            return
        self.wanted += 1
        try:
            for _ in range(_SPINS):
                await asyncio.sleep(0)
                if try_lock(address, thread, 0):
                    return
            while not try_lock(address, thread, 1):
                await asyncio.sleep(0.001)
        finally:
            self.wanted -= 1

    async def __aexit__(self, *_: object) -> None:
        self.owner = 0


class NamesLock:
    """If its last owner has died, `mend` is called as soon as the lock is taken."""

    def __init__(self, lock: Lock) -> None:
        self._lock = lock
        self.mend: Callable[[], None] | None = None

    @property
    def torn(self) -> bool:
        return bool(self._lock.torn)

    async def __aenter__(self) -> None:
        await self._lock.__aenter__()
        if self._lock.torn and self.mend:
            try:
                self.mend()
            except BaseException:
                self._lock.owner = 0
                raise
            self._lock.torn = 0

    async def __aexit__(self, *_: object) -> None:
        self._lock.owner = 0


class Entry(ctypes.Structure):
    """Only the proxy changes `flags`, `version` and `present`. The fields from `size` on are guarded by `lock`."""

    _fields_ = (
        *((name, c_uint64) for name in ("inode", "device", "id")),
        ("lock", Lock),
        ("flags", c_uint64),
        ("version", c_int64),
        ("present", c_uint64),
        ("used", c_uint64),
        *(
            (name, c_int64)
            for name in ("size", "mtime_ns", "safe_cut", "safe_from", "safe_to", "lock_turn", "lock_uses")
        ),
        ("unstamped", c_int64),
    )

    def note(self, status: os.stat_result) -> None:
        self.size, self.mtime_ns, self.unstamped = status.st_size, mtime_of(status), False

    def is_as_noted(self, status: os.stat_result) -> bool:
        return bool(self.size == status.st_size and (self.unstamped or self.mtime_ns == mtime_of(status)))

    def show_present(self, start: int, end: int) -> None:
        first, last = -(-start // BLOCK_BYTES), min(end // BLOCK_BYTES, 2**32 - 1)
        self.present = first << 32 | last if first < last else 0


class Attributes(ctypes.Structure):
    """What processes are shown of a file, in place of the disk's times and count of links."""

    _fields_ = (
        ("id", c_uint64),
        *((name, c_int64) for name in ("noted_ns", "atime_ns", "mtime_ns", "ctime_ns", "btime_ns", "read_ns")),
        ("nameless", c_uint8),
        ("excused", c_uint8),
        ("may_have_holes", c_uint8),
        ("readers", c_int32),
    )


class WriteIntent(ctypes.Structure):
    _fields_ = (("thread", c_int32), ("id", c_uint64), ("start", c_int64), ("end", c_int64), ("unused", c_uint8 * 32))


class SoughtName(ctypes.Structure):
    _fields_ = (("time_ns", ctypes.c_int64), ("name", ctypes.c_char * (SOUGHT_NAME_BYTES + 1)))


class _Filter(ctypes.Structure):
    _fields_ = (("flags", c_uint64), ("length", c_uint64), ("code", c_uint64 * 254))


class _Header(ctypes.Structure):
    _fields_ = (
        ("names", Lock),
        ("log_lock", Lock),
        *((name, c_uint64) for name in ("log_head", "log_tail", "doorbell", "token", "token_uses")),
        *((name, c_int64) for name in ("token_grants", "cut", "epoch")),
        *((name, c_uint64) for name in ("next_id", "files", "probes", "alone", "unused", "unwatched")),
        *((name, c_int64) for name in ("latest_ns", "applying_from", "small_bytes")),
        *((name, c_uint64) for name in ("node", "changes", "batches_begun", "batches_applied")),
        ("changes_applied", c_uint64 * MAX_NODES),
        ("root", c_char * 4096),
        ("not_data", ctypes.c_ubyte * 512),
        ("filters", _Filter * 2),
    )


class _Trailer(ctypes.Structure):
    _fields_ = (
        *((name, c_uint64) for name in ("widenings", "early_bytes", "caught_up")),
        *((name, c_uint64) for name in ("directory_moves", "has_raw_chdir", "has_outward_links")),
        ("changeable", c_uint8 * 4048),
        ("link_names", c_uint8 * (1 << 16)),
        ("path_facts", c_uint64 * (1 << 15)),
        ("write_intents", WriteIntent * 256),
        ("naming_intent", c_uint8 * (_RECORD.size + 2 * _NAME_BYTES)),
        ("sought", SoughtName * (1 << 12)),
        *((name, c_uint64) for name in ("most_files", "more_probes")),
        ("read_marks", c_uint8 * ((SLOTS + MORE_SLOTS) // _SLOTS_PER_MARK)),
        *((name, c_uint8 * (SLOTS + MORE_SLOTS)) for name in ("used_marks", "mapped_marks")),
        ("layings", c_int64),
        ("deferred_names", ctypes.c_uint32 * _DEFERRED_NAMES),
    )


class _MoreFiles(ctypes.Structure):
    _fields_ = (("entries", Entry * MORE_SLOTS), ("attributes", Attributes * MORE_SLOTS))


_ATTRIBUTES_AT: Final = _ENTRIES_AT + SLOTS * ctypes.sizeof(Entry)
_TRAILER_AT: Final = _ATTRIBUTES_AT + SLOTS * ctypes.sizeof(Attributes)
_MORE_AT: Final = -(-(_TRAILER_AT + ctypes.sizeof(_Trailer)) // mmap.PAGESIZE) * mmap.PAGESIZE


class FileTable:
    def __init__(self, path: Path, root: Path, epoch: int, *, alone: bool, most_files: int = MAX_FILES) -> None:
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        weakref.finalize(self, os.close, self._fd)
        os.ftruncate(self._fd, _MORE_AT + ctypes.sizeof(_MoreFiles))
        self._memory = mmap.mmap(self._fd, _MORE_AT)
        self.header = _Header.from_buffer(self._memory)
        self.names = NamesLock(self.header.names)
        self._entries = (Entry * SLOTS).from_buffer(self._memory, _ENTRIES_AT)
        self._attributes = (Attributes * SLOTS).from_buffer(self._memory, _ATTRIBUTES_AT)
        self.trailer = _Trailer.from_buffer(self._memory, _TRAILER_AT)
        self.used_marks = self.trailer.used_marks
        self.address = ctypes.addressof(self.header)
        self._stamp = self.header.epoch = first_stamp(epoch)
        self.trailer.directory_moves = self.trailer.caught_up = self._stamp
        self.trailer.most_files = most_files
        self.header.root, self.header.alone, self.header.next_id = bytes(root), alone, secrets.randbits(63)
        self.header.token = Token.EXCLUSIVE if alone else Token.SHARED
        self.header.token_grants, self.header.doorbell = self._stamp, Doorbell.ALWAYS

    def set_filters(self, filters: Iterable[tuple[int, bytes]]) -> None:
        """For the processes that are started or restored from now on."""
        for place, (flags, code) in zip(self.header.filters, filters, strict=False):
            place.flags, place.length = flags, len(code) // 8
            place.code[: place.length] = memoryview(code).cast("Q")

    def free_entries(self) -> None:
        """When the incarnation has ended. The mapping itself lasts until the garbage collector comes to it."""
        punch_holes(self._fd, [(_ENTRIES_AT, _TRAILER_AT), (_MORE_AT, _MORE_AT + ctypes.sizeof(_MoreFiles))])

    def stamp(self) -> int:
        """A number that no process of the job has seen on this file table, or on one of an earlier epoch."""
        self._stamp += 1
        return self._stamp

    def addresses(self, new_files: int = 1) -> tuple[int, int | None]:
        """Of the table's two parts, for a call into the C. The second is mapped once it may be needed."""
        is_needed = self.trailer.more_probes or self.header.files + new_files > FIRST_FILES
        return self.address, ctypes.addressof(self._more) if is_needed else None

    @functools.cached_property
    def _more(self) -> _MoreFiles:
        return _MoreFiles.from_buffer(mmap.mmap(self._fd, ctypes.sizeof(_MoreFiles), offset=_MORE_AT))

    def entry(self, slot: int) -> Entry:
        entry: Entry = self._entries[slot] if slot < SLOTS else self._more.entries[slot - SLOTS]
        return entry

    def attributes(self, slot: int) -> Attributes:
        attributes: Attributes = self._attributes[slot] if slot < SLOTS else self._more.attributes[slot - SLOTS]
        return attributes

    def attributes_of(self, entry: Entry) -> Attributes:
        slot = (ctypes.addressof(entry) - self.address - _ENTRIES_AT) // ctypes.sizeof(Entry)
        if not 0 <= slot < SLOTS:
            slot = SLOTS + (ctypes.addressof(entry) - ctypes.addressof(self._more)) // ctypes.sizeof(Entry)
        return self.attributes(slot)

    def find(self, device: int, inode: int) -> Entry | None:
        slot = _library().find_slot(*self.addresses(), device, inode)
        return self.entry(slot) if slot >= 0 else None

    def add(self, status: os.stat_result, file_id: int, flags: int = 0) -> int:
        """Needs the lock on names. Returns the slot."""
        slot: int = _library().add_slot(*self.addresses(), status.st_dev, status.st_ino, file_id, flags)
        entry = self.entry(slot)
        entry.note(status)
        entry.version, entry.inode = self.stamp(), status.st_ino
        return slot

    def add_key(self, device: int, inode: int) -> None:
        """An entry that stands for no file. Needs the lock on names."""
        self.entry(_library().add_slot(*self.addresses(), device, inode, 0, OUTSIDE | UNREAD)).inode = inode

    def remove(self, slot: int) -> None:
        """Needs the lock on names, unless the inode still exists."""
        _library().file_table_remove(self.address, ctypes.addressof(self.entry(slot)))

    def take_read(self) -> Iterator[list[int]]:
        """In groups, the files whose access times reads have moved since the last call, and some read before."""
        marks = self.trailer.read_marks
        for group in itertools.compress(itertools.count(), bytes(marks)):
            marks[group] = 0
            slots = range(group * _SLOTS_PER_MARK, (group + 1) * _SLOTS_PER_MARK)
            read = (self.entry(slot) for slot in slots if self.attributes(slot).read_ns)
            yield [entry.id for entry in read if not entry.flags & OUTSIDE]

    def take_used(self) -> Iterator[int]:
        """The files that processes have used since their marks were cleared, and those that they have ever mapped."""
        for marks in (_Trailer.used_marks, _Trailer.mapped_marks):
            start = at = _TRAILER_AT + marks.offset
            end = start + SLOTS + (MORE_SLOTS if self.trailer.more_probes else 0)
            while at := self._memory.find(b"\1", at, end) + 1:
                self.used_marks[slot := at - 1 - start] = 0
                if (entry := self.entry(slot)).inode and not entry.flags & OUTSIDE:
                    yield entry.id

    def note_deferred(self, directory: int, names: bytes) -> None:
        """Each name ends in a zero byte."""
        _library().note_deferred(self.address, directory, names)

    def note_link(self, name: bytes, text: bytes = b"") -> None:
        """Before a symbolic link gets this name. `text` is what a new one holds on the disk."""
        _library().file_table_note_link(self.address, name, text)

    def set_changeable(self, directories: Iterable[bytes]) -> None:
        """Each ends in a slash. Processes remember nothing about paths there, or anywhere if the list does not fit."""
        text = b"\0".join(directories)
        text = text if len(text) + 2 <= len(self.trailer.changeable) else b"/"
        self.trailer.changeable[: len(text)] = text

    @property
    def has_dead_writer(self) -> bool:
        return bool(_library().file_table_has_dead_writer(self.address))

    def intents_of_the_dead(self) -> list[WriteIntent]:
        is_dead = _library().file_table_is_dead
        intents = ((intent, intent.thread) for intent in self.trailer.write_intents)
        return [intent for intent, thread in intents if thread and is_dead(thread) and intent.thread == thread]

    def naming_intent(self) -> Record:
        kind, first_bytes, second_bytes, *numbers = _RECORD.unpack_from(noted := bytes(self.trailer.naming_intent))
        file_id, a, b, time_ns, slot = numbers
        first, second = noted[_RECORD.size :][:first_bytes], noted[_RECORD.size + _NAME_BYTES :][:second_bytes]
        return kind, file_id, a, b, time_ns, slot, first, second

    def count_change(self) -> None:
        """Makes later messages wait for a change that the proxy has made in a process's place."""
        _library().file_table_count_change(self.address)

    @property
    def has_records(self) -> bool:
        return bool(self.header.log_head != self.header.log_tail)

    def take_records(self) -> list[Record]:
        head, tail = self.header.log_head, self.header.log_tail
        start = _LOG_AT + tail % LOG_BYTES
        log = self._memory[start : min(start + head - tail, _ENTRIES_AT)]
        log += self._memory[_LOG_AT : _LOG_AT + head - tail - len(log)]
        self.header.log_tail, at = head, 0
        records, unpack, record_bytes, end = [], _RECORD.unpack_from, _RECORD.size, len(log)
        while at < end:
            kind, first_bytes, second_bytes, file_id, a, b, time_ns, slot = unpack(log, at)
            first = at + record_bytes
            second = first + first_bytes
            at = second + second_bytes
            records.append((kind, file_id, a, b, time_ns, slot, log[first:second], log[second:at]))
        return records


def first_stamp(epoch: int) -> int:
    """The first stamp of an epoch. It must fit in 63 bits, although an epoch may be as large as the Unix time."""
    return (epoch + 1) << 31
