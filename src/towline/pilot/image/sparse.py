"""Copies files without filling their holes, which in shared memory would cost memory. Blocking, so for threads."""

import errno
import os
from typing import BinaryIO

import numpy as np

from towline.pilot.process.layout import PAGE_BYTES

_STEP_BYTES = 1 << 20


def next_data(fd: int, offset: int) -> int:
    """The first offset from this one on that is in no hole, or else the file's size. Moves the descriptor."""
    try:
        return os.lseek(fd, offset, os.SEEK_DATA)
    except OSError as error:
        return os.fstat(fd).st_size if error.errno == errno.ENXIO else offset


def write_at(file: BinaryIO, data: bytes | bytearray | memoryview, offset: int) -> None:
    """Leaves out whole pages of zeros, so the file must have nothing there yet, and be given its size afterwards."""
    view, pages = memoryview(data), len(data) // PAGE_BYTES
    in_use = np.frombuffer(view[: pages * PAGE_BYTES], np.uint64).reshape(pages, PAGE_BYTES // 8).any(axis=1)
    edges = np.flatnonzero(np.diff(np.concatenate(([0], in_use, [1, 0])))) * PAGE_BYTES
    for start, end in edges.reshape(-1, 2).tolist():
        file.seek(offset + start)
        file.write(view[start:end])


def copy(source: str | bytes, target: BinaryIO) -> None:
    with open(source, "rb", buffering=0) as original:
        fd, offset = original.fileno(), 0
        size_bytes = os.fstat(fd).st_size
        while data := os.pread(fd, min(_STEP_BYTES, max(0, size_bytes - (offset := next_data(fd, offset)))), offset):
            write_at(target, data, offset)
            offset += len(data)
    target.truncate(size_bytes)
    target.seek(0)
