"""The access times on a node's disk, which keep a purge of scratch space away from what a running pilot uses.

A job is shown the times in the file table, so those on the disk are free for two other uses:

- They are always recent. A purge takes files that have been neither read nor changed for some days.
- They tell whether a file has been read (see `files/tracing/unwatched.py`). That of an unread file is a whole hour
  which lies before its change time. A read cannot give such a time, and `relatime` always replaces it.
"""

import asyncio
import contextlib
import ctypes
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

RENEW_EVERY_S = 6 * 3600.0
_SECOND_NS = 10**9
_HOUR_NS = 3600 * _SECOND_NS
_OLD_NS = 24 * _HOUR_NS
_FILES_PER_TURN = 32
_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _UTIME_OMIT = -100, 0x100, (1 << 30) - 2

_libc = ctypes.CDLL(None)


def unread_ns(now_ns: int) -> int:
    """The access time for a file that has not been read. `now_ns` comes from the disk, whose clock may differ."""
    return (now_ns - _SECOND_NS) // _HOUR_NS * _HOUR_NS


def is_unread(status: os.stat_result) -> bool:
    return status.st_atime_ns % _HOUR_NS == 0 and status.st_atime_ns < status.st_ctime_ns


async def keep_renewing(top: Path) -> None:
    while True:
        await asyncio.sleep(RENEW_EVERY_S)
        with contextlib.suppress(OSError):
            await renew(top)


async def renew(top: Path) -> None:
    """Renews each access time under `top` that is over a day old, and keeps what it says about reads."""
    os.utime(top)
    paths = _old_paths(top, now_ns := top.stat().st_ctime_ns)
    while some := await asyncio.to_thread(lambda: list(itertools.islice(paths, _FILES_PER_TURN))):
        for path in some:  # on the event loop, where nothing can mark the file as unread between the two calls
            with contextlib.suppress(OSError):
                _set_access_time(path, unread_ns(now_ns) + (0 if is_unread(os.lstat(path)) else _SECOND_NS))


def _old_paths(top: Path, now_ns: int) -> Iterator[bytes]:
    for directory, subdirectories, files in os.walk(bytes(top)):
        for name in (*subdirectories, *files):
            with contextlib.suppress(OSError):
                if os.lstat(path := os.path.join(directory, name)).st_atime_ns < now_ns - _OLD_NS:
                    yield path


def _set_access_time(path: bytes, time_ns: int) -> None:
    """`os.utime` would set the modification time too, and so undo that of a write which came in between."""
    times = (ctypes.c_long * 4)(*divmod(time_ns, _SECOND_NS), 0, _UTIME_OMIT)
    _libc.utimensat(_AT_FDCWD, path, times, _AT_SYMLINK_NOFOLLOW)
