"""Reads files to tell the user's changes from those of a fetch, where sizes and times are not enough."""

import asyncio
import contextlib
import errno
import mmap
import os
import stat
from bisect import bisect_left
from collections.abc import Sequence

from blake3 import blake3

from towline.client.fetching.ledger import Piece
from towline.client.fetching.plan import changed_ranges
from towline.client.fetching.record import Changing, Record, Written, is_as
from towline.client.fetching.transfer import opened
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError, digest_of
from towline.store.in_place import digest_in
from towline.store.times import mtime_of
from towline.store.tree import File
from towline.store.tree_content import StoredContent, extents_within, ranges_of


def fingerprint(real: bytes, file: File, *, is_fresh: bool = False) -> str:
    """A hash of what lies at `real`, which is laid out as `file`. Empty if it cannot be read.

    It lets a later fetch compare the file when no store has this version any more. If the file `is_fresh` from the
    store, the names of its full chunks stand for their content.
    """
    with contextlib.suppress(OSError), opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
        hashed = blake3()
        for start, end in ranges_of(file.size_bytes, file):
            if extents := extents_within(file, start, end):
                is_named = is_fresh and end - start == MAX_CHUNK_BYTES
                hashed.update(
                    (digest_in(extents[0].chunk) if is_named else digest_of(os.pread(fd, end - start, start))).encode()
                )
            elif not (is_fresh or _is_zeros(fd, start, end)):
                hashed.update(b"a hole has been filled")
        return hashed.hexdigest(16)
    return ""


class _LineSum:
    """A hash of some lines that does not depend on their order."""

    def __init__(self) -> None:
        self._sum, self._open_line = 0, blake3()

    def add(self, data: bytes) -> None:
        *lines, rest = data.split(b"\n")
        for line in lines:
            self._sum += int.from_bytes(self._open_line.update(line).digest())
            self._open_line = blake3()
        self._open_line.update(rest)

    def result(self) -> tuple[int, bytes]:
        return self._sum, self._open_line.digest()


class Contents:
    """Compares files with stored versions. A whole chunk is checked by its hash, and a part is read from the store."""

    def __init__(self, readers: Sequence[Reader]) -> None:
        self._stored = StoredContent(readers)

    async def edited(self, files: list[File], record: Record) -> list[bytes]:
        """Those of the files that have other content here, though they have the same size and time."""
        written = {file.path: each for file in files if (each := record.written.get(file.path)) and each.entry is file}
        hashed = [file for file in files if file.path in written and written[file.path].fingerprint]
        prints = await asyncio.to_thread(lambda: {file.path: fingerprint(file.path, file) for file in hashed})
        return [file.path for file in files if not await self._is_intact(file, written.get(file.path), prints)]

    async def _is_intact(self, file: File, written: Written | None, prints: dict[bytes, str]) -> bool:
        if written and prints.get(file.path):
            return prints[file.path] == written.fingerprint
        with contextlib.suppress(OSError, StoreError):
            return await self._common_bytes(file.path, file) == file.size_bytes
        with contextlib.suppress(OSError):  # it cannot be compared, but programs cannot set this time
            return written is not None and written.ctime_ns == os.lstat(file.path).st_ctime_ns
        return False

    async def begins_with(self, real: bytes, file: File) -> bool:
        """False if that is unknown."""
        with contextlib.suppress(OSError, StoreError):
            return await self._common_bytes(real, file) == file.size_bytes
        return False

    async def has_lines_of(self, real: bytes, file: File) -> bool:
        """Whether the file here has just the lines of that version, in any order. False if that is unknown."""
        here, stored = _LineSum(), _LineSum()
        with contextlib.suppress(OSError, StoreError), opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
            for start in range(0, file.size_bytes, MAX_CHUNK_BYTES):
                end = min(start + MAX_CHUNK_BYTES, file.size_bytes)
                await asyncio.to_thread(stored.add, bytes(await self._stored.read(file, start, end)))
                await asyncio.to_thread(here.add, os.pread(fd, end - start, start))
            return os.fstat(fd).st_size == file.size_bytes and here.result() == stored.result()
        return False

    async def holds(self, real: bytes, status: os.stat_result, file: File) -> bool:
        """Whether the file here is that version. If they can never be compared, their sizes and times decide."""
        try:
            return status.st_size == file.size_bytes and await self._common_bytes(real, file) == file.size_bytes
        except (OSError, StoreError) as error:
            if isinstance(error, StoreError) and error.code not in ("lost", "moved"):
                raise
            return is_as(file, file.mtime_ns, status, real)

    async def still_has(self, file: File, pieces: list[Piece]) -> bool:
        """Whether this stored version has the lines that an earlier one had."""
        for piece in pieces:
            hashed = blake3()
            for start in range(piece.start, piece.end, MAX_CHUNK_BYTES):
                hashed.update(await self._stored.read(file, start, min(start + MAX_CHUNK_BYTES, piece.end)))
            if hashed.hexdigest(16) != piece.digest:
                return False
        return True

    async def _common_bytes(self, real: bytes, file: File) -> int:
        """How far the file here begins as the stored one does. Within a hole, the answer is the hole's start."""
        with opened(real, os.O_RDONLY | os.O_NONBLOCK) as fd:
            size = min(os.fstat(fd).st_size, file.size_bytes)
            for start, end in ranges_of(size, file):
                if not (extents := extents_within(file, start, end)):
                    if not await asyncio.to_thread(_is_zeros, fd, start, end):
                        return start
                    continue
                data = await asyncio.to_thread(os.pread, fd, end - start, start)
                if (
                    await asyncio.to_thread(digest_of, data) == digest_in(extents[0].chunk)
                    and not extents[0].chunk_offset
                ):
                    continue
                if data != (stored := await self._stored.read(file, start, end)):
                    return start + common_length(data, stored)
            return size

    async def settle(self, record: Record) -> None:
        """Notes how far a fetch that was killed had got with the files whose sizes and times do not show it."""
        for real, written in record.being_rewritten.items():
            with contextlib.suppress(OSError):
                status, file = os.lstat(real), written.entry
                assert isinstance(file, File)
                if is_as(file, written.mtime_ns, status, real) and await self.begins_with(real, file):
                    file.mode, record.written[real] = stat.S_IMODE(status.st_mode), written
                    written.fingerprint = await asyncio.to_thread(fingerprint, real, file)
        for changing in record.being_changed:
            with contextlib.suppress(OSError, StoreError):
                status, known = os.lstat(real := changing.old.path), record.written.get(changing.old.path)
                is_whole = known and is_as(known.entry, known.mtime_ns, status, real)
                if is_whole or mtime_of(status) == changing.old.mtime_ns or not stat.S_ISREG(status.st_mode):
                    continue
                if torn := await self._as_left(changing, status):
                    written = Written(torn, changing.job, mtime_of(status), origin=changing.origin)
                    written.is_rewritten, written.is_interim = not changing.appends, bool(known and known.is_interim)
                    written.fingerprint = await asyncio.to_thread(fingerprint, real, torn)
                    record.written[real] = written
        record.being_rewritten, record.being_changed = {}, []

    async def _as_left(self, changing: Changing, status: os.stat_result) -> File | None:
        """Describes the file, if it is the new version up to where a write can have stopped, and the old from there."""
        old, new, size = changing.old, changing.new, status.st_size
        common = await self._common_bytes(old.path, new)
        edges = [edge for changed in changed_ranges(new, old) for edge in changed if edge <= common]
        tear = common if common == new.size_bytes else max([common - common % mmap.PAGESIZE, *edges])
        if not (size == tear == new.size_bytes or size == max(old.size_bytes, tear)):
            return None
        extents = extents_within(new, 0, tear) + extents_within(old, tear, size)
        torn = File(old.path, stat.S_IMODE(status.st_mode), mtime_of(status), size, extents)
        return torn if await self._common_bytes(old.path, torn) == size else None


def common_length(one: bytes, other: bytes) -> int:
    return bisect_left(range(len(one)), True, key=lambda at: not other.startswith(one[: at + 1]))


def _is_zeros(fd: int, start: int, end: int) -> bool:
    try:
        while (start := os.lseek(fd, start, os.SEEK_DATA)) < end:
            data = os.pread(fd, min(end - start, MAX_CHUNK_BYTES), start)
            if data.count(0) != len(data):
                return False
            start += len(data)
    except OSError as error:
        return error.errno == errno.ENXIO  # no data follows
    return True
