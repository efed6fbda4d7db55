"""The proxy's side of the memory that it shares with a job's processes. See native/files/file_table.h."""

import asyncio
import ctypes
import enum
import functools
import itertools
import mmap
import os
import secrets
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from ctypes import c_char_p, c_uint64, c_void_p
from pathlib import Path
from typing import Final

from towline.host.holes import punch_holes
from towline.host.layouts import files as native
from towline.host.layouts import packer
from towline.host.layouts.files import (
    BLOCK_BYTES,
    FIRST_FILES,
    LOG_BYTES,
    MAX_FILES,
    MORE_SLOTS,
    OUTSIDE,
    SLOTS,
    SLOTS_PER_MARK,
    UNREAD,
    Attributes,
    WriteIntent,
)
from towline.host.native import NATIVE_DIR
from towline.pilot.files.replica import present_blocks
from towline.store.times import mtime_of

NO_SLOT = 2**31 - 1  # of a file that is not on the disk yet: see `deferred.py`
USED_BITS = native.USED | native.USED_SHARED_MAPPING
ALL_UNFETCHED = (2**31 - 1) << native.UNFETCHED_END_AT  # of `used`: see native/files/data.h

_LOG_AT: Final = native.FileTable.log.offset
_ENTRIES_AT: Final = native.FileTable.entries.offset
_ATTRIBUTES_END: Final = native.FileTable.attributes.offset + SLOTS * ctypes.sizeof(Attributes)
_MORE_AT: Final = ctypes.sizeof(native.FileTable)
_RECORD = packer(native.Record, "kind first_bytes second_bytes id a b time_ns slot")
_SPINS = 50

# kind, id, a, b, time_ns, slot, first string, second string
Record = tuple[int, int, int, int, int, int, bytes, bytes]


class Token(enum.IntEnum):
    """All nodes may hold SHARED at once, and create plain files. Any other change of names needs EXCLUSIVE."""

    NONE = native.NO_TOKEN
    SHARED = native.SHARED_TOKEN
    EXCLUSIVE = native.EXCLUSIVE_TOKEN


class Doorbell(enum.IntEnum):
    OFF = native.DOORBELL_OFF
    IF_URGENT = native.DOORBELL_IF_URGENT
    ALWAYS = native.DOORBELL_ALWAYS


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


class Lock(native.Lock):
    """`async with` takes it without blocking the event loop. It is not reentrant."""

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

    _fields_ = [(name, Lock if kind is native.Lock else kind) for name, kind, *_ in native.Entry._fields_]

    def note(self, status: os.stat_result) -> None:
        self.size, self.mtime_ns, self.unstamped = status.st_size, mtime_of(status), False

    def is_as_noted(self, status: os.stat_result) -> bool:
        has_its_time = self.unstamped or self.mtime_ns == mtime_of(status) or self.flags & native.HELD
        return bool(self.size == status.st_size and has_its_time)


class _MoreFiles(ctypes.Structure):
    _fields_ = [
        (name, Entry * MORE_SLOTS if name == "entries" else kind) for name, kind, *_ in native.MoreFiles._fields_
    ]


_PRESENT_AT: Final = _MORE_AT + ctypes.sizeof(_MoreFiles)


class FileTable:
    def __init__(self, path: Path, root: Path, epoch: int, *, alone: bool, most_files: int = MAX_FILES) -> None:
        self._fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        weakref.finalize(self, os.close, self._fd)
        os.ftruncate(self._fd, _PRESENT_AT + present_blocks.TABLE_BYTES)
        # A look at a page with no memory behind it kills the proxy if /dev/shm is full. So what it reads of its own
        # accord is allocated now, but for the large tables, which are read through the descriptor.
        intents_at = native.FileTable.write_intents.offset
        os.posix_fallocate(self._fd, intents_at, native.FileTable.sought.offset - intents_at)
        self._memory = mmap.mmap(self._fd, _MORE_AT)
        self.header = native.FileTable.from_buffer(self._memory)  # for all but the log and the files
        self.names = NamesLock(Lock.from_buffer(self.header.names))
        self._entries = (Entry * SLOTS).from_buffer(self._memory, _ENTRIES_AT)
        self._attributes = self.header.attributes
        self.used_marks = self.header.used_marks
        self.address = ctypes.addressof(self.header)
        self._stamp = self.header.epoch = first_stamp(epoch)
        self.header.directory_moves = self.header.caught_up = self._stamp
        self.header.most_files = most_files
        self.root = bytes(root)
        self.header.root[: len(self.root)] = self.root
        self.header.alone, self.header.next_id = alone, secrets.randbits(63)
        self.header.token = Token.EXCLUSIVE if alone else Token.SHARED
        self.header.token_grants, self.header.doorbell = self._stamp, Doorbell.ALWAYS

    def set_filters(self, filters: Iterable[tuple[int, bytes]]) -> None:
        """For the processes that are started or restored from now on."""
        for place, (flags, code) in zip(self.header.filters, filters, strict=False):
            place.flags, place.length = flags, len(code) // 8
            memoryview(place.code).cast("B")[: len(code)] = code

    def free_entries(self) -> None:
        """When the incarnation has ended. The mapping itself lasts until the garbage collector comes to it."""
        punch_holes(self._fd, [(_ENTRIES_AT, _ATTRIBUTES_END), (_MORE_AT, _PRESENT_AT)])

    def stamp(self) -> int:
        """A number that no process of the job has seen on this file table, or on one of an earlier epoch."""
        self._stamp += 1
        return self._stamp

    def addresses(self, new_files: int = 1) -> tuple[int, int | None]:
        """Of the table's two parts, for a call into the C. The second is mapped once it may be needed."""
        is_needed = self.header.more_probes or self.header.files + new_files > FIRST_FILES
        return self.address, ctypes.addressof(self._more) if is_needed else None

    @functools.cached_property
    def _more(self) -> _MoreFiles:
        return _MoreFiles.from_buffer(mmap.mmap(self._fd, ctypes.sizeof(_MoreFiles), offset=_MORE_AT))

    @functools.cached_property
    def _present_blocks(self) -> present_blocks.PresentBlocks:
        return present_blocks.PresentBlocks(self._fd, _PRESENT_AT)

    def show_present(self, entry: Entry, present: tuple[int, int], read: tuple[int, int]) -> None:
        """Of a stale file: the range that is here around a read."""
        first, last = -(-present[0] // BLOCK_BYTES), min(present[1] // BLOCK_BYTES, 2**32 - 1)
        entry.present = first << 32 | last if first < last else 0
        self._present_blocks.show(entry.id, entry.version, present, read)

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

    def note_read(self, slot: int, changed_ns: int) -> None:
        """For a read that the library has not seen. As there, only the first since the file's last change counts."""
        if max((shown := self.attributes(slot)).read_ns, shown.atime_ns) <= changed_ns:
            shown.read_ns = max(time.time_ns(), changed_ns + 1)
            self.header.read_marks[slot // SLOTS_PER_MARK] = 1

    def take_read(self) -> Iterator[list[int]]:
        """In groups, the files whose access times reads have moved since the last call, and some read before."""
        marks = self.header.read_marks
        seen = os.pread(self._fd, len(marks), native.FileTable.read_marks.offset)
        for group in itertools.compress(itertools.count(), seen):
            marks[group] = 0
            slots = range(group * SLOTS_PER_MARK, (group + 1) * SLOTS_PER_MARK)
            read = (self.entry(slot) for slot in slots if self.attributes(slot).read_ns)
            yield [entry.id for entry in read if not entry.flags & OUTSIDE]

    def take_used(self) -> Iterator[int]:
        """The files that processes have used since their marks were cleared, and those that they have ever mapped."""
        for marks in (native.FileTable.used_marks, native.FileTable.mapped_marks):
            seen, at = os.pread(self._fd, SLOTS + (MORE_SLOTS if self.header.more_probes else 0), marks.offset), 0
            while at := seen.find(b"\1", at) + 1:
                self.used_marks[slot := at - 1] = 0
                if (entry := self.entry(slot)).inode and not entry.flags & OUTSIDE:
                    yield entry.id

    def sought(self) -> dict[bytes, int]:
        """When the job's processes last looked for each name in vain."""
        field = native.FileTable.sought
        slots = type(self.header.sought).from_buffer_copy(os.pread(self._fd, field.size, field.offset))
        return {bytes(slot.name).partition(b"\0")[0]: slot.time_ns for slot in slots if slot.time_ns}

    def note_deferred(self, directory: int, names: bytes) -> None:
        """Each name ends in a zero byte."""
        _library().note_deferred(self.address, directory, names)

    def note_link(self, name: bytes, text: bytes = b"") -> None:
        """Before a symbolic link gets this name. `text` is what a new one holds on the disk."""
        _library().file_table_note_link(self.address, name, text)

    def set_changeable(self, directories: Iterable[bytes]) -> None:
        """Each ends in a slash. Processes remember nothing about paths there, or anywhere if the list does not fit."""
        text = b"\0".join(directories)
        text = text if len(text) + 2 <= len(self.header.changeable) else b"/"
        self.header.changeable[: len(text)] = text

    @property
    def has_dead_writer(self) -> bool:
        return bool(_library().file_table_has_dead_writer(self.address))

    def intents_of_the_dead(self) -> list[WriteIntent]:
        is_dead = _library().file_table_is_dead
        intents = ((intent, intent.thread) for intent in self.header.write_intents)
        return [intent for intent, thread in intents if thread and is_dead(thread) and intent.thread == thread]

    def naming_intent(self) -> Record:
        intent = native.NamingIntent.from_buffer_copy(self.header.naming_intent)
        kind, first_bytes, second_bytes, file_id, a, b, time_ns, slot = _RECORD.unpack(intent.what)
        first, second = bytes(intent.first)[:first_bytes], bytes(intent.second)[:second_bytes]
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
