"""Which pages of a mapping hold something of the process's own, from /proc/PID/pagemap."""

import errno
import fcntl
import os
import re
import struct

import numpy as np

from towline.pilot.image.layout import PAGE_BYTES
from towline.pilot.image.procfs import Region

Run = tuple[int, int]  # address and length

_STEP_BYTES = 256 << 20
_NEGLIGIBLE_PART = 100
# By the top byte of a page's entry. An own page is in memory or swapped out, and is neither a file's nor a guard.
_IS_OWN_PAGE = bytes(top >= 0x40 and not top & 0x24 for top in range(256))
_IS_GUARD_PAGE = bytes(bool(top & 0x04) for top in range(256))
_MARKED = re.compile(b"\x01+")

_PAGEMAP_SCAN, _SCAN = 0xC0606610, struct.Struct("12Q")
_IS_FILE, _IS_PRESENT, _IS_SWAPPED = 4, 8, 16
_STRETCHES_A_SCAN = 4096
_NEGLIGIBLE_GAP_BYTES = 4 << 20  # reading its entries takes no longer than one more call


def is_nearly_full(pagemap: int, region: Region) -> bool:
    """Then copying its few untouched pages, which read as zeros, is quicker than finding them.

    Before Linux 6.18 no flag shows guard pages, so the place where a stack has one is looked at.
    """
    if b"gu" in region.flags or region.size_bytes - region.own_bytes > region.size_bytes // _NEGLIGIBLE_PART:
        return False
    return not _IS_GUARD_PAGE[os.pread(pagemap, 8, region.start // PAGE_BYTES * 8)[7]]


def own_and_guard_pages(pagemap: int, region: Region) -> tuple[list[Run], list[Run]]:
    own: list[Run] = []
    guards: list[Run] = []
    for start, end in _stretches_in_use(pagemap, region):
        for at in range(start, end, _STEP_BYTES):
            tops = os.pread(pagemap, min(end - at, _STEP_BYTES) // PAGE_BYTES * 8, at // PAGE_BYTES * 8)[7::8]
            own += _marked_runs(at, tops.translate(_IS_OWN_PAGE))
            guards += _marked_runs(at, tops.translate(_IS_GUARD_PAGE))
    return own, guards


def _marked_runs(address: int, marks: bytes) -> list[Run]:
    """`marks` has a byte for each page from `address` on: 1 or 0."""
    spans = (stretch.span() for stretch in _MARKED.finditer(marks))
    return [(address + first * PAGE_BYTES, (end - first) * PAGE_BYTES) for first, end in spans]


def _stretches_in_use(pagemap: int, region: Region) -> list[tuple[int, int]]:
    """Reading an entry for every page takes 6 s for 1 TiB. From Linux 6.7 the kernel can step over what is empty."""
    if region.size_bytes - region.own_bytes < _STEP_BYTES:
        return [(region.start, region.end)]
    found = np.empty((_STRETCHES_A_SCAN, 3), np.uint64)
    stretches: list[tuple[int, int]] = []
    at = region.start
    while at < region.end:
        wanted = (_IS_FILE, _IS_FILE, _IS_PRESENT | _IS_SWAPPED, 0)  # to invert, to have, to have any of, to report
        request = bytearray(_SCAN.pack(_SCAN.size, 0, at, region.end, 0, found.ctypes.data, len(found), 0, *wanted))
        try:
            count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, request)
        except OSError as error:
            if error.errno != errno.ENOTTY:
                raise
            return [(region.start, region.end)]
        for start, end, _ in found[:count].tolist():
            if stretches and start - stretches[-1][1] < _NEGLIGIBLE_GAP_BYTES:
                start = stretches.pop()[0]
            stretches.append((start, end))
        # The kernel's own `walk_end` can lie before stretches that it has reported, which would then come twice.
        at = stretches[-1][1] if count == len(found) else region.end
    return stretches
