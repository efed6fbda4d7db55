"""Where a server keeps the bytes of its chunks. Every call blocks, and fails with OSError."""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import re
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, Protocol

from towline.host.disk import sync_directory
from towline.host.holes import punch_holes
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.pack import MAX_PACK_BYTES, OpenPack, PackFile, hold_of, place_in_name, read_range
from towline.store.pool import borrow
from towline.store.server.index import INDEX_FILE

_FILES_PER_DIRECTORY = 4096
_LEAST_DIRECT_BYTES = 1 << 20
_BLOB_NAME = re.compile(r"(?:[0-9a-f]+-[0-9]+/)?([0-9a-f]{64})\.[0-9a-f]+")


@contextlib.contextmanager
def as_store_error() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise StoreError(f"its disk is full ({error.strerror})", "full") from None
        raise StoreError(str(error)) from None


class Row(NamedTuple):
    """One chunk in the index."""

    digest: Digest
    size: int
    blob: str | None
    stamp: str | None = None
    data: Data | None = None

    @property
    def owns_blob(self) -> bool:
        """A damaged row may name another chunk's file, or no file at all."""
        return isinstance(self.blob, str) and digest_in_name(self.blob) == self.digest

    @property
    def plausible_size(self) -> int:
        """A damaged row may hold anything. Reading it then shows that."""
        return self.size if isinstance(self.size, int) and 0 <= self.size <= MAX_CHUNK_BYTES else MAX_CHUNK_BYTES

    @property
    def pack(self) -> str | None:
        return self.blob.partition("@")[0] if isinstance(self.blob, str) and "@" in self.blob else None


class PackFiles(Protocol):
    """Directories that nodes or the server itself write packs in. A file's name is `DIRECTORY/FILE`."""

    least_packed_bytes: int  # a smaller copy or write is not written as a pack
    full_pack_bytes: int  # a pack of the server's own takes no more fetches once it has so much

    def create_pack(self, name: str) -> OpenPack: ...

    def make_directory(self, name: str) -> None: ...

    def list_directory(self, name: str) -> list[str]: ...

    def remove_if_empty(self, directory: str) -> None: ...

    def open_pack(self, name: str) -> tuple[int, str]:
        """Its size and stamp. Opening a file is what makes NFS fetch them afresh."""

    def read_part(self, name: str, offset: int, size_bytes: int, *, cached: bool = False) -> Data: ...

    def hollow_out(self, name: str, ranges: Sequence[tuple[int, int]]) -> int | None:
        """Frees these ranges of a pack in place, where that can be done. Returns the bytes that it then takes."""

    def adopt(self, names: Iterable[str]) -> None: ...

    def delete(self, name: str) -> None: ...


class Blobs(Protocol):
    """A blob's name ends in `DIGEST.NONCE` and is never used twice, so a deletion cannot hit a newer copy.

    Or it is a `Place` in a pack, which can be read and stamped, and goes only with the pack.
    """

    inline_below_bytes: int  # smaller chunks are kept in the index
    checks_itself: bool  # it finds silent damage on its own, and reads cost money

    @property
    def pack_files(self) -> PackFiles: ...

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        """Returns the blob's name and stamp. The blob is durable after `settle`."""

    def settle(self, names: Iterable[str]) -> None: ...

    def read(self, name: str, *, cached: bool = True) -> Data:
        """FileNotFoundError if it is gone."""

    def stamp(self, name: str) -> str:
        """Changes if the blob is rewritten. FileNotFoundError if it is gone."""

    def delete(self, name: str) -> None: ...

    def listing(self) -> dict[str, tuple[int, str]]:
        """The size and the stamp of every blob and pack. The stamp is empty if they cannot be read.

        It also lists the empty directories of packs, and as `DIRECTORY/` each directory that cannot be listed.
        """

    def adopt(self, names: Iterable[str]) -> None:
        """Syncs blobs that an earlier run wrote but did not index."""

    def free_bytes(self) -> int | None: ...


def blob_name(digest: Digest) -> str:
    return f"{digest}.{secrets.token_hex(6)}"


def digest_in_name(name: str) -> Digest | None:
    if place := place_in_name(name):
        return place.digest
    return match[1] if (match := _BLOB_NAME.fullmatch(name)) else None


def _open_unnoticed(path: str, flags: int) -> int:
    """Leaves the access time alone: a centre may take a scrub that renews it for a way round its purge."""
    try:
        return os.open(path, flags | os.O_NOATIME)
    except PermissionError:  # the file is another account's
        return os.open(path, flags)


def _stamp(status: os.stat_result) -> str:
    return f"{status.st_size}:{status.st_mtime_ns}"


def _move_directly(fd: int, move: Callable[[int, list[memoryview], int], int], view: memoryview) -> int:
    """Reads or writes whole pages past the page cache, which costs more than the disk. Returns how many bytes.

    That is 0 where the file system cannot or the memory is not aligned. The caller moves the rest in the usual way.
    """
    if len(view) < _LEAST_DIRECT_BYTES:
        return 0
    try:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT)
        return move(fd, [view[: len(view) - len(view) % mmap.PAGESIZE]], 0)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return 0
    finally:
        fcntl.fcntl(fd, fcntl.F_SETFL, 0)


class DiskBlobs:
    """New files go to one directory at a time, so that one fsync of it covers a whole batch."""

    inline_below_bytes = 128 << 10
    checks_itself = False
    least_packed_bytes = 2 * MAX_CHUNK_BYTES
    full_pack_bytes = MAX_PACK_BYTES // 2

    def __init__(self, path: Path) -> None:
        self._path = path
        self._run = secrets.token_hex(4)
        self._count = itertools.count()
        self._settled: set[str] = set()
        path.mkdir(mode=0o700, exist_ok=True)
        sync_directory(path.parent)
        for directory in path.iterdir():
            if not hold_of(directory.name):
                self.remove_if_empty(directory.name)

    @property
    def pack_files(self) -> PackFiles:
        return self

    def create_pack(self, name: str) -> OpenPack:
        return PackFile(self._path / name)

    def make_directory(self, name: str) -> None:
        self._restore_top()
        (self._path / name).mkdir(mode=0o700, exist_ok=True)

    def _restore_top(self) -> None:
        """Makes `chunks` again after a purge. If the index has gone too, the file system may only be unmounted."""
        if not self._path.exists() and self._path.with_name(INDEX_FILE).exists():
            self._settled.clear()
            self._path.mkdir(mode=0o700, exist_ok=True)
            sync_directory(self._path.parent)

    def list_directory(self, name: str) -> list[str]:
        with contextlib.suppress(FileNotFoundError):
            return [f"{name}/{file}" for file in os.listdir(self._path / name)]
        return []

    def remove_if_empty(self, directory: str) -> None:
        with contextlib.suppress(OSError):
            (self._path / directory).rmdir()
            self._settled.discard(directory)

    def open_pack(self, name: str) -> tuple[int, str]:
        with (self._path / name).open("rb", buffering=0) as file:
            return (status := os.fstat(file.fileno())).st_size, _stamp(status)

    def read_part(self, name: str, offset: int, size_bytes: int, *, cached: bool = False) -> Data:
        path = f"{self._path}/{name}"
        with contextlib.suppress(PermissionError):
            return read_range(path, offset, size_bytes, 0 if cached else os.O_NOATIME, cached=cached)
        return read_range(path, offset, size_bytes, cached=cached)

    def hollow_out(self, name: str, ranges: Sequence[tuple[int, int]]) -> int:
        with (self._path / name).open("r+b", buffering=0) as file:
            punch_holes(file.fileno(), ranges)
            os.fsync(file.fileno())
            return os.fstat(file.fileno()).st_blocks * 512

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        name = f"{self._run}-{next(self._count) // _FILES_PER_DIRECTORY}/{blob_name(digest)}"
        path = self._path / name
        if not path.parent.is_dir():
            self._settled.clear()
            self.make_directory(path.parent.name)
        try:
            with path.open("xb") as file:
                if (done := _move_directly(file.fileno(), os.pwritev, view := memoryview(data))) < len(view):
                    file.seek(done)
                    file.write(view[done:])
                    file.flush()
                os.fdatasync(file.fileno())
                return name, _stamp(os.fstat(file.fileno()))
        except OSError:
            self.delete(name)
            raise

    def settle(self, names: Iterable[str]) -> None:
        directories = {os.path.dirname(name) for name in names}
        for directory in directories:
            sync_directory(self._path / directory)
        if not directories <= self._settled:
            sync_directory(self._path)
            self._settled |= directories

    def read(self, name: str, *, cached: bool = True) -> Data:
        if place := place_in_name(name):
            return self.read_part(place.pack, place.offset, place.size, cached=cached)
        with open(self._path / name, "rb", opener=None if cached else _open_unnoticed) as file:
            if not cached:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            if (size_bytes := os.fstat(file.fileno()).st_size) > MAX_CHUNK_BYTES:
                return b"too large"
            if (done := _move_directly(file.fileno(), os.preadv, view := borrow(size_bytes))) < size_bytes:
                file.seek(done)
                done += file.readinto(view[done:])
            return view[:done].toreadonly()

    def stamp(self, name: str) -> str:
        return _stamp(os.stat(f"{self._path}/{name.partition('@')[0]}"))

    def delete(self, name: str) -> None:
        (self._path / name).unlink(missing_ok=True)

    def listing(self) -> dict[str, tuple[int, str]]:
        found = {}
        self._restore_top()
        for directory in self._path.iterdir():
            try:
                names = self.list_directory(directory.name)
            except NotADirectoryError:
                continue
            except OSError:
                found[f"{directory.name}/"] = 0, ""
                continue
            if not names and hold_of(directory.name):
                found[directory.name] = 0, ""
            for name in (each.partition("/")[2] for each in names):
                try:
                    status = os.stat(f"{directory}/{name}")
                    found[f"{directory.name}/{name}"] = status.st_size, _stamp(status)
                except FileNotFoundError:
                    pass
                except OSError:
                    found[f"{directory.name}/{name}"] = 0, ""
        return found

    def adopt(self, names: Iterable[str]) -> None:
        for name in names:
            with contextlib.suppress(FileNotFoundError), (self._path / name).open("rb") as file:
                os.fsync(file.fileno())

    def free_bytes(self) -> int:
        """Leaves room for the index, which must be able to record deletions."""
        usage = shutil.disk_usage(self._path.parent)
        return max(0, usage.free - min(usage.total // 50, 256 << 20))
