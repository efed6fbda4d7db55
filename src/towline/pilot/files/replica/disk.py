"""Opening, reading and writing the files of a directory that other processes change meanwhile."""

import asyncio
import ctypes
import errno
import fcntl
import functools
import os
import shutil
import signal
import stat
import threading
from collections.abc import Callable
from ctypes import c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from typing import TypeVar

from towline.host.native import NATIVE_DIR
from towline.pilot.files.errors import CannotFollow, readable

_IN_THREAD_ABOVE_BYTES = 256 << 10
_MOVED = (errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP)
_OBSTACLES = {
    errno.ETXTBSY: "was overwritten on one node while another was running it",
    errno.ENAMETOOLONG: "has too long a path",
}

_MOST_RESERVED_BYTES = 256 << 20

_T = TypeVar("_T")
_Transfer = Callable[[int, list[memoryview], int], int]
_under_way: set[threading.Event] = set()  # one for each transfer that a thread has begun. It is set at the end


@functools.cache
def library(kind: type[ctypes.CDLL]) -> ctypes.CDLL:
    loaded = kind(str(NATIVE_DIR / "libtowline-file-table.so"))
    loaded.stage_files.argtypes = [c_int, c_void_p, c_int64, c_char_p]
    loaded.place_staged.argtypes = [c_void_p, c_void_p, c_int, c_void_p, c_int, c_char_p, c_int64]
    loaded.make_laid_files.argtypes = [c_int, c_void_p, c_int64, c_char_p, c_int64]
    loaded.enter_laid_files.argtypes = [c_void_p, c_void_p, c_void_p, c_int64, c_int64, c_void_p]
    return loaded


def checked(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def open_if_same(at: int, path: bytes, flags: int, inode: int) -> int | None:
    """None: the path no longer leads to that inode. Raises PermissionError if a mode forbids it."""
    try:
        fd = os.open(path, flags | os.O_NOATIME | os.O_NONBLOCK | os.O_NOFOLLOW, dir_fd=at)
    except OSError as error:
        if error.errno in _MOVED:
            return None
        if error.errno in _OBSTACLES:
            raise CannotFollow(f"{readable(path)} {_OBSTACLES[error.errno]}") from None
        raise
    if os.fstat(fd).st_ino == inode:
        return fd
    os.close(fd)
    return None


def past_sockets(change: Callable[[], _T], at: int, path: bytes) -> _T:
    """Makes another node's change of a name. That node knew of no socket at the path, or in a directory there."""
    while True:
        try:
            return change()
        except OSError as error:
            if error.errno not in (errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR):
                raise
            real = b"/proc/self/fd/%d/%b" % (at, path)
            paths = [real + b"/" + name for name in os.listdir(real)] if error.errno == errno.ENOTEMPTY else [real]
            if not (sockets := [each for each in paths if stat.S_ISSOCK(os.lstat(each).st_mode)]):
                raise
        for each in sockets:
            os.unlink(each)


def spare_bytes(directory: Path) -> int:
    """The free room on its disk, beyond a reserve for the program and the proxy."""
    disk = shutil.disk_usage(directory)
    return disk.free - min(disk.total // 8, _MOST_RESERVED_BYTES)


def is_in_use(fd: int, lease: int) -> bool:
    """Whether the file is open elsewhere: for writing with F_RDLCK, in any way with F_WRLCK. `fd` is read-only."""
    try:
        fcntl.fcntl(fd, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO, for a broken lease, would end this process
        fcntl.fcntl(fd, fcntl.F_SETLEASE, lease)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return True
    return False


def is_open_elsewhere(at: int, path: bytes) -> bool:
    """Of a regular file. Raises PermissionError if its mode forbids reading."""
    fd = os.open(path, os.O_RDONLY | os.O_NOATIME | os.O_NONBLOCK, dir_fd=at)
    try:
        return is_in_use(fd, fcntl.F_WRLCK)
    finally:
        os.close(fd)


def write_now(fd: int, data: bytes, offset: int) -> None:
    _transfer(os.pwritev, fd, memoryview(data), offset)


async def read_at(fd: int, into: memoryview, offset: int) -> None:
    """Raises EOFError if the file is too short."""
    await _transfer_aside(os.preadv, fd, into, offset)


async def write_at(fd: int, data: memoryview, offset: int) -> None:
    await _transfer_aside(os.pwritev, fd, data, offset)


def _transfer(call: _Transfer, fd: int, buffer: memoryview, offset: int) -> None:
    while buffer:
        if not (moved := call(fd, [buffer], offset)):
            raise EOFError
        buffer, offset = buffer[moved:], offset + moved


async def _transfer_aside(call: _Transfer, fd: int, buffer: memoryview, offset: int) -> None:
    if len(buffer) <= _IN_THREAD_ABOVE_BYTES:
        return _transfer(call, fd, buffer, offset)
    # The thread has a descriptor of its own: the caller's may be closed, and its number reused, while it runs.
    running = asyncio.get_running_loop().run_in_executor(None, _transfer_and_close, call, os.dup(fd), buffer, offset)
    try:
        await asyncio.shield(running)
    except asyncio.CancelledError:
        await asyncio.wait([running])  # the caller is about to release the file's lock
        raise


def _transfer_and_close(call: _Transfer, fd: int, buffer: memoryview, offset: int) -> None:
    _under_way.add(has_ended := threading.Event())
    try:
        _transfer(call, fd, buffer, offset)
    finally:
        _under_way.remove(has_ended)
        has_ended.set()
        os.close(fd)


def await_transfers() -> None:
    """Blocks until those that are under way now have ended. One file may hang on a disk where all others work."""
    for has_ended in _under_way.copy():
        has_ended.wait()
