"""A process's regions and their pages, as tables, by native/pages/regions.c. Blocking, so for threads."""

import contextlib
import ctypes
import functools
import os
from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from towline.host.layouts import image as native
from towline.host.native import NATIVE_DIR
from towline.pilot.process.procfs import Region

Rows = npt.NDArray[np.int64]

_REGION = np.dtype([(name, np.int64) for name, *_ in native.Region._fields_])
_native = ctypes.CDLL(str(NATIVE_DIR / "libtowline-pages.so"))
_free = ctypes.PyDLL(None).free  # it keeps the interpreter's lock
_free.argtypes, _free.restype = [ctypes.c_void_p], None
_native.list_regions.argtypes = [ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
_native.list_pages.argtypes = [ctypes.c_long, ctypes.c_char_p, ctypes.c_long, ctypes.c_void_p]


@contextlib.contextmanager
def _output() -> Iterator[native.Output]:
    output = native.Output()
    try:
        yield output
    finally:
        _free(output.data)


def _check(result: int) -> None:
    if result < 0:
        raise OSError(-result, os.strerror(-result))


@functools.lru_cache(maxsize=1 << 10)
def _words_of(kind: bytes) -> tuple[bytes, bytes, int, bytes, bytes]:
    text, _, flags = kind.rpartition(b"|")
    region = Region.of(0, 0, 0, text)
    return region.permissions, region.device_numbers, region.inode, region.path, flags


class Regions:
    """By rising address. Those that differ only in their place and offset are of one kind, which is a line of text."""

    def __init__(self, pid: int) -> None:
        with _output() as rows, _output() as lines:
            _check(_native.list_regions(pid, ctypes.byref(rows), ctypes.byref(lines)))
            self.rows = np.frombuffer(ctypes.string_at(rows.data, rows.size_bytes), _REGION)
            self.kinds = ctypes.string_at(lines.data, lines.size_bytes).split(b"\n")[:-1]

    def __getitem__(self, index: int) -> Region:
        start, end, offset, own_bytes, *_ = self.rows[index].item()
        permissions, device, inode, path, flags = _words_of(self.kinds[index])
        return Region(start, end, permissions, offset, device, inode, path, own_bytes, flags)


def list_pages(pid: int, stretches: Rows) -> Rows:
    """For each run of own pages or of guards in the stretches: its address, its length, and whether it is of guards."""
    with _output() as rows:
        _check(_native.list_pages(pid, stretches.tobytes(), len(stretches), ctypes.byref(rows)))
        return np.frombuffer(ctypes.string_at(rows.data, rows.size_bytes), np.int64).reshape(-1, 3)
