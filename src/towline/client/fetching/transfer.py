"""Fills the drafts of a plan, and asks the store only for what no file on this machine is known to hold."""

import asyncio
import contextlib
import errno
import os
import stat
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from towline.client.fetching.plan import FileStep, Way
from towline.host.tasks import for_each
from towline.protocol.base import Digest, Refusal
from towline.store.api import Reader, digest_of
from towline.store.in_place import digest_in
from towline.store.times import mtime_of
from towline.store.tree import Extent, File, cut_extent
from towline.store.tree_out import CHUNKS_AT_ONCE, write_all

_COPY_BYTES = 4 << 20
_CANNOT_COPY_IN_KERNEL = (errno.EXDEV, errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP)

_Piece = tuple[Digest, int, int]  # a chunk, and an offset and a length in it
_Use = tuple[FileStep, Extent]


@contextlib.contextmanager
def naming(real: bytes) -> Iterator[None]:
    """Reports an OSError under the file's real name. The error itself names a draft, or no file at all."""
    try:
        yield
    except OSError as error:
        raise Refusal(f"cannot write {os.fsdecode(real)}: {error.strerror}", "cannot_write") from None


@contextlib.contextmanager
def opened(real: bytes, flags: int) -> Iterator[int]:
    fd = os.open(real, flags | os.O_NOFOLLOW, 0o600)
    try:
        yield fd
    finally:
        os.close(fd)


@contextlib.contextmanager
def opened_to_write(real: bytes, flags: int) -> Iterator[int]:
    """Opens a file for writing even if it is read-only, since the job may have made its own copy writable."""
    with contextlib.ExitStack() as stack:
        if not os.access(real, os.W_OK):
            mode = stat.S_IMODE(os.lstat(real).st_mode)
            os.chmod(real, mode | 0o200)
            stack.callback(os.chmod, real, mode)
        yield stack.enter_context(opened(real, flags))


def status_of(real: bytes) -> os.stat_result | None:
    try:
        return os.lstat(real)
    except (FileNotFoundError, NotADirectoryError):
        return None


def changed_meanwhile(real: bytes) -> Refusal:
    """The fetch then plans again."""
    return Refusal(f"{os.fsdecode(real)} changed while it was being fetched", "changed_meanwhile")


def copy_range(source: int, start: int, to: int, offset: int, length: int) -> None:
    """Raises EOFError if the source is too short."""
    end = start + length
    while start < end:
        try:
            moved = os.copy_file_range(source, to, end - start, start, offset)
        except OSError as error:
            if error.errno not in _CANNOT_COPY_IN_KERNEL:
                raise
            moved = os.pwrite(to, os.pread(source, min(end - start, _COPY_BYTES), start), offset)
        if not moved:
            raise EOFError
        start, offset = start + moved, offset + moved


def _piece_of(extent: Extent) -> _Piece:
    return extent.chunk, extent.chunk_offset, extent.length


@dataclass(slots=True)
class _Copy:
    real: bytes
    offset: int
    version: tuple[int, int]  # the file's size and time


class LocalCopies:
    """Where pieces of chunks can be found in local files. All jobs of a fetch share it, so each piece is sent once."""

    def __init__(self) -> None:
        self._copies: dict[_Piece, _Copy] = {}
        self._coming: dict[_Piece, asyncio.Event] = {}
        self.downloaded_bytes = 0

    def add(self, file: File, real: bytes, mtime_ns: int) -> None:
        version = file.size_bytes, mtime_ns
        self._copies.update((_piece_of(extent), _Copy(real, extent.offset, version)) for extent in file.extents)

    def has(self, piece: _Piece) -> bool:
        return piece in self._copies

    def claim(self, piece: _Piece, done: asyncio.Event) -> asyncio.Event:
        """Returns the event of the job that will download the piece: `done`, unless another job claimed it first."""
        if piece not in self._coming or self._coming[piece].is_set():
            self._coming[piece] = done
        return self._coming[piece]

    def copy_to(self, extent: Extent, fd: int) -> bool:
        """Copies the extent from a local file. Returns False if there is none, or it has changed or gone."""
        if (copy := self._copies.get(_piece_of(extent))) is None:
            return False
        with contextlib.ExitStack() as stack:
            try:
                source = stack.enter_context(opened(copy.real, os.O_RDONLY | os.O_NONBLOCK))
                copy_range(source, copy.offset, fd, extent.offset, extent.length)
            except (EOFError, OSError):  # if it was the draft that failed, the download will say so
                return False
            status = os.fstat(source)
            return (status.st_size, mtime_of(status)) == copy.version


class Transfer:
    def __init__(self, reader: Reader, copies: LocalCopies, advance: Callable[[int], None]) -> None:
        self._reader, self._copies, self._advance = reader, copies, advance
        self.done = asyncio.Event()  # for the caller to set, once the files are in place or have failed

    async def fill(self, steps: Sequence[FileStep]) -> None:
        uses = await asyncio.to_thread(lambda: [(step, extent) for step in steps for extent in _start(step)])
        self._advance(sum(e.length for step in steps for e in step.needed) - sum(e.length for _, e in uses))
        own, copied, awaited = [], [], set()
        for use in uses:
            piece = _piece_of(use[1])
            if self._copies.has(piece):
                copied.append(use)
            elif (event := self._copies.claim(piece, self.done)) is not self.done:
                copied.append(use)
                awaited.add(event)
            else:
                own.append(use)
        await self._download(own)
        for event in awaited:  # no deadlock: those jobs made their claims earlier, so none waits for this job
            await event.wait()
        await self._download(await self._copy(copied))

    async def _copy(self, uses: list[_Use]) -> list[_Use]:
        """Copies extents from local files, and returns the ones that could not be copied."""
        failed = []

        def copy(batch: list[_Use]) -> int:
            copied_bytes = 0
            for step, extent in batch:
                with naming(step.names[0]), opened(step.draft, os.O_WRONLY) as fd:
                    if self._copies.copy_to(extent, fd):
                        copied_bytes += extent.length
                    else:
                        failed.append((step, extent))
            return copied_bytes

        async def copy_aside(batch: list[_Use]) -> None:
            self._advance(await asyncio.to_thread(copy, batch))

        await for_each(_by_chunk(uses).values(), copy_aside, CHUNKS_AT_ONCE)
        return failed

    async def _download(self, uses: list[_Use]) -> None:
        by_chunk = _by_chunk(uses)

        def write(data: memoryview, batch: list[_Use]) -> None:
            for step, extent in batch:
                with naming(step.names[0]), opened(step.draft, os.O_WRONLY) as fd:
                    write_all(fd, cut_extent(data, extent), extent.offset)

        async def bring(chunk: Digest) -> None:
            data = memoryview(await self._reader.get(chunk))
            self._copies.downloaded_bytes += len(data)
            await asyncio.to_thread(write, data, by_chunk[chunk])
            self._advance(sum(extent.length for _, extent in by_chunk[chunk]))

        await for_each(by_chunk, bring, CHUNKS_AT_ONCE)


def _by_chunk(uses: list[_Use]) -> dict[Digest, list[_Use]]:
    by_chunk = defaultdict(list)
    for use in uses:
        by_chunk[use[1].chunk].append(use)
    return by_chunk


def _start(step: FileStep) -> list[Extent]:
    """Makes the draft, or takes up one that a killed fetch left. Returns the extents that it lacks."""
    with naming(step.names[0]):
        if os.path.lexists(step.draft) and (os.lstat(step.draft).st_nlink > 1 or not os.access(step.draft, os.W_OK)):
            os.unlink(step.draft)
        with opened(step.draft, os.O_RDWR | os.O_CREAT) as fd:
            size = os.fstat(fd).st_size
            lacking = [extent for extent in step.needed if not (size and _holds_chunk(fd, extent, size))]
            if step.way is Way.NEW and size != step.file.size_bytes > sum(extent.length for extent in step.needed):
                os.ftruncate(fd, step.file.size_bytes)
    return lacking


def _holds_chunk(fd: int, extent: Extent, size: int) -> bool:
    """Whether the draft already holds the extent. Only whole chunks, as in large files, can be checked by hash."""
    if extent.chunk_offset or extent.offset + extent.length > size:
        return False
    return digest_of(os.pread(fd, extent.length, extent.offset)) == digest_in(extent.chunk)
