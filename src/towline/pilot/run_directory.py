"""Paths below a directory in which both the proxy and a job's processes write, above all the run directory.

A fenced job can put a link or a pipe at any name there, and the proxy is outside the fence. So nothing here follows a
link in any part of a path, and only regular files are opened. A `RunPath` is no `Path`, so that it cannot be given to
a function that would.
"""

import contextlib
import errno
import fnmatch
import os
import stat
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_FOLDER = os.O_PATH | os.O_DIRECTORY


@dataclass(frozen=True)
class RunPath:
    top: Path  # which the job cannot replace
    parts: tuple[str, ...] = ()

    def __truediv__(self, below: str) -> "RunPath":
        parts = tuple(below.split("/"))
        if not {"", ".", ".."}.isdisjoint(parts):
            raise OSError(errno.EINVAL, "not a plain path", below)
        return RunPath(self.top, self.parts + parts)

    @property
    def name(self) -> str:
        return self.parts[-1] if self.parts else "."

    @property
    def unchecked(self) -> Path:
        """To compare, or to give to the job's processes. The proxy must not open it."""
        return self.top.joinpath(*self.parts)

    @contextlib.contextmanager
    def _folder(self, parts: tuple[str, ...]) -> Iterator[int]:
        fd = os.open(self.top, _FOLDER)
        try:
            for part in parts:
                fd, above = os.open(part, _FOLDER | os.O_NOFOLLOW, dir_fd=fd), fd
                os.close(above)
            yield fd
        finally:
            os.close(fd)

    def _parent(self) -> contextlib.AbstractContextManager[int]:
        return self._folder(self.parts[:-1])

    def opened_folder(self) -> contextlib.AbstractContextManager[int]:
        return self._folder(self.parts)

    @contextlib.contextmanager
    def address(self) -> Iterator[str]:
        """A short path at which to bind a socket. That call follows no link at its end."""
        with self._parent() as at:
            yield f"/proc/self/fd/{at}/{self.name}"

    def open(self, flags: int, mode: int = 0o600) -> int:
        with self._parent() as at:
            fd = os.open(self.name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, mode, dir_fd=at)
        if not stat.S_ISREG(os.fstat(fd).st_mode):
            os.close(fd)
            raise OSError(errno.EINVAL, "not a regular file", str(self.unchecked))
        os.set_blocking(fd, True)
        return fd

    def read_bytes(self) -> bytes:
        with open(self.open(os.O_RDONLY), "rb") as file:
            return file.read()

    def write_bytes(self, data: bytes | bytearray | memoryview, how: int = os.O_TRUNC) -> None:
        """`how` may also be O_APPEND or O_EXCL."""
        with open(self.open(os.O_WRONLY | os.O_CREAT | how), "wb") as file:
            file.write(data)

    def touch(self, mode: int = 0o600) -> None:
        with open(self.open(os.O_RDONLY | os.O_CREAT, mode), "rb") as file:
            os.utime(file.fileno())

    def lstat(self) -> os.stat_result:
        with self._parent() as at:
            return os.lstat(self.name, dir_fd=at)

    def exists(self) -> bool:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            return bool(self.lstat())
        return False

    def names(self, pattern: str = "*") -> list[str]:
        """Those in this folder that match. There are none if it is absent."""
        with contextlib.suppress(FileNotFoundError), self.opened_folder() as fd:
            return fnmatch.filter(os.listdir(f"/proc/self/fd/{fd}"), pattern)
        return []

    def mkdir(self, *, exist_ok: bool = False) -> None:
        with self._parent() as at, contextlib.suppress(*[FileExistsError] * exist_ok):
            os.mkdir(self.name, dir_fd=at)

    def symlink_to(self, target: str | bytes | Path) -> None:
        with self._parent() as at:
            os.symlink(target, self.name, dir_fd=at)

    def readlink(self) -> str:
        with self._parent() as at:
            return os.readlink(self.name, dir_fd=at)

    def rename(self, new: "RunPath") -> None:
        with self._parent() as at, new._parent() as new_at:
            os.rename(self.name, new.name, src_dir_fd=at, dst_dir_fd=new_at)

    def unlink(self, *, missing_ok: bool = False) -> None:
        with contextlib.suppress(*[FileNotFoundError] * missing_ok), self._parent() as at:
            os.unlink(self.name, dir_fd=at)
