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
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Protocol

from towline.host.disk import sync_directory
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data
from towline.store.pool import borrow

_FILES_PER_DIRECTORY = 4096
_LEAST_DIRECT_BYTES = 1 << 20
_BLOB_NAME = re.compile(r"(?:[0-9a-f]+-[0-9]+/)?([0-9a-f]{64})\.[0-9a-f]+")


class Blobs(Protocol):
    """A blob's name ends in `DIGEST.NONCE` and is never used twice, so a deletion cannot hit a newer copy."""

    inline_below_bytes: int  # smaller chunks are kept in the index
    checks_itself: bool  # it finds silent damage on its own, and reads cost money

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        """Returns the blob's name and stamp. It is durable after `settle`."""

    def settle(self, names: Iterable[str]) -> None: ...

    def read(self, name: str, *, cached: bool = True) -> Data:
        """FileNotFoundError if it is gone."""

    def stamp(self, name: str) -> str:
        """Changes if the blob is rewritten. FileNotFoundError if it is gone."""

    def delete(self, name: str) -> None: ...

    def listing(self) -> dict[str, tuple[int, str]]:
        """The size and the stamp of every blob. The stamp is empty if they cannot be read."""

    def adopt(self, names: Iterable[str]) -> None:
        """Syncs blobs that an earlier run wrote but did not index."""

    def free_bytes(self) -> int | None: ...


def blob_name(digest: Digest) -> str:
    return f"{digest}.{secrets.token_hex(6)}"


def digest_in_name(name: str) -> Digest | None:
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

    def __init__(self, path: Path) -> None:
        self._path = path
        self._run = secrets.token_hex(4)
        self._count = itertools.count()
        self._settled: set[str] = set()
        path.mkdir(mode=0o700, exist_ok=True)
        sync_directory(path.parent)
        for directory in path.iterdir():
            with contextlib.suppress(OSError):
                directory.rmdir()

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        name = f"{self._run}-{next(self._count) // _FILES_PER_DIRECTORY}/{blob_name(digest)}"
        path = self._path / name
        if not path.parent.is_dir():
            self._settled.clear()
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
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
        return _stamp(os.stat(f"{self._path}/{name}"))

    def delete(self, name: str) -> None:
        (self._path / name).unlink(missing_ok=True)

    def listing(self) -> dict[str, tuple[int, str]]:
        found = {}
        for directory in filter(Path.is_dir, self._path.iterdir()):
            for name in os.listdir(directory):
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
