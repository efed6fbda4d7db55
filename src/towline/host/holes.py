"""Gives the room of a part of a file back to its file system."""

import ctypes
from collections.abc import Iterable

_PUNCH_HOLE = 0x01 | 0x02  # FALLOC_FL_KEEP_SIZE and FALLOC_FL_PUNCH_HOLE
_libc = ctypes.CDLL(None)


def punch_holes(fd: int, ranges: Iterable[tuple[int, int]]) -> None:
    """Blocks. Each range, from its start to its end, then reads as zeros, unless the file system has no holes."""
    for start, end in ranges:
        _libc.fallocate(fd, _PUNCH_HOLE, ctypes.c_int64(start), ctypes.c_int64(end - start))
