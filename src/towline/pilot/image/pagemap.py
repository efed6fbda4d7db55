"""Which pages of a mapping hold something of the process's own, from /proc/PID/pagemap."""

import contextlib
import fcntl
import mmap
import os
import re
import struct
from functools import cache, lru_cache
from typing import BinaryIO

import numpy as np

from towline.host.descriptors import memfd_create
from towline.pilot.process import procfs
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.procfs import Region
from towline.pilot.process.remote_process import Call, RemoteProcess

Run = tuple[int, int]  # address and length
Stretch = tuple[int, int]  # start and end

_STEP_BYTES = 256 << 20
_SMALL_BYTES, _LARGE_BYTES = 4 << 20, 16 << 20
_LEAST_SPARSE_BYTES = 1 << 20
_NEGLIGIBLE_PART = 100
# By the top byte of a page's entry. An own page is in memory or swapped out, and is neither a file's nor a guard.
_IS_OWN_PAGE = bytes(top >= 0x40 and not top & 0x24 for top in range(256))
_IS_GUARD_PAGE = bytes(bool(top & 0x04) for top in range(256))
_IS_RESIDENT = bytes(answer & 1 for answer in range(256))
_MARKED = re.compile(b"\x01\x01*")  # starting with a literal makes the search many times faster

_PAGEMAP_SCAN, _SCAN = 0xC0606610, struct.Struct("12Q")
_IS_FILE, _IS_PRESENT, _IS_SWAPPED = 4, 8, 16
_STRETCHES_A_SCAN = 4096
_WORTH_SPLITTING_BYTES, _MOST_SLICES = 8 << 30, 1024
_NEGLIGIBLE_GAP_BYTES = 4 << 20  # reading its entries takes no longer than one more call


def is_nearly_full(pagemap: int, region: Region) -> bool:
    """Whether so few of the region's pages are untouched that copying them, as zeros, is quicker than finding them.

    Before Linux 6.18 no flag shows guard pages, so the place where a stack has one is looked at.
    """
    if b"gu" in region.flags or region.size_bytes - region.own_bytes > region.size_bytes // _NEGLIGIBLE_PART:
        return False
    return not _IS_GUARD_PAGE[_read_tops(pagemap, region.start, PAGE_BYTES)[0]]


def open_pagemap(pid: int) -> BinaryIO:
    return open(f"/proc/{pid}/pagemap", "rb", buffering=0)


class MemoryMap:
    """A parked process's regions, and the pages of its large regions, which the kernel lists at 8 ms a GB."""

    def __init__(self, remote: RemoteProcess) -> None:
        self.regions = procfs.regions(procfs.read_smaps(remote.pid))
        self.own_and_guard_pages: dict[int, tuple[list[Run], list[Run]]] = {}  # by the region's start
        for region in self.regions:
            if _LARGE_BYTES <= region.own_bytes < region.size_bytes:
                with open_pagemap(remote.pid) as pagemap:
                    if not is_nearly_full(pagemap.fileno(), region):
                        self.own_and_guard_pages[region.start] = own_and_guard_pages(remote, pagemap.fileno(), region)


def own_and_guard_pages(remote: RemoteProcess, pagemap: int, region: Region) -> tuple[list[Run], list[Run]]:
    if region.size_bytes <= _SMALL_BYTES:
        return _runs_in_small(region.start, _read_tops(pagemap, region.start, region.size_bytes))
    own: list[Run] = []
    guards: list[Run] = []
    for start, end in _stretches_in_use(remote, pagemap, region):
        for at in range(start, end, _STEP_BYTES):
            more_own, more_guards = _runs_in(at, _read_tops(pagemap, at, min(end - at, _STEP_BYTES)))
            own += more_own
            guards += more_guards
    return own, guards


def shared_pages_in_use(remote: RemoteProcess, region: Region) -> list[Run]:
    """Reading a page of shared memory that nobody has touched would allocate it.

    mincore leaves out pages that are swapped out, or on a disk. So it counts only for memory that has none afterwards.
    """
    runs: list[Run] = []
    if region.size_bytes >= _LEAST_SPARSE_BYTES and region.device in _devices_of_shared_memory():
        with contextlib.suppress(OSError):  # the process has no room for the answer
            with remote.scratch_page(_STEP_BYTES // PAGE_BYTES) as answer:
                for at in range(region.start, region.end, _STEP_BYTES):
                    length = min(region.end - at, _STEP_BYTES)
                    remote.call(Call.MINCORE, at, length, answer)
                    runs += _marked_runs(at, remote.read(answer, length // PAGE_BYTES).translate(_IS_RESIDENT))
            if sum(length for _, length in runs) < region.size_bytes and not region.own_bytes:
                again = procfs.regions(procfs.read_smaps(remote.pid))
                if not any(each.own_bytes for each in again if each.start == region.start):
                    return runs
    return [(region.start, region.size_bytes)]


@cache
def _devices_of_shared_memory() -> set[int]:
    with open(memfd_create("probe"), "rb") as file:
        devices = {os.fstat(file.fileno()).st_dev}
    for mount in procfs.read(os.getpid(), "mountinfo").splitlines():
        if b" - tmpfs " in mount:
            devices.add(os.makedev(*map(int, mount.split()[2].split(b":"))))
    return devices


def _read_tops(pagemap: int, address: int, length: int) -> bytes:
    """The top byte of each page's entry."""
    return os.pread(pagemap, length // PAGE_BYTES * 8, address // PAGE_BYTES * 8)[7::8]


def _runs_in(address: int, tops: bytes) -> tuple[list[Run], list[Run]]:
    """The runs of own pages, and of guard pages."""
    own, guards = (_marked_runs(address, tops.translate(marks)) for marks in (_IS_OWN_PAGE, _IS_GUARD_PAGE))
    return own, guards


_runs_in_small = lru_cache(maxsize=1 << 12)(_runs_in)  # nearly all small regions are as they were at the last cut


def _marked_runs(address: int, marks: bytes) -> list[Run]:
    """`marks` has a byte for each page from `address` on: 1 or 0."""
    spans = (stretch.span() for stretch in _MARKED.finditer(marks))
    return [(address + first * PAGE_BYTES, (end - first) * PAGE_BYTES) for first, end in spans]


def _stretches_in_use(remote: RemoteProcess, pagemap: int, region: Region) -> list[Stretch]:
    """Reading an entry for every page takes 6 s for 1 TiB."""
    unused_bytes = region.size_bytes - region.own_bytes
    if unused_bytes >= _STEP_BYTES:
        with contextlib.suppress(OSError):  # a kernel before 6.7
            return _scan(pagemap, region)
    if unused_bytes >= _WORTH_SPLITTING_BYTES:
        with contextlib.suppress(OSError):  # the process has too many mappings already
            return _split(remote, region)
    return [(region.start, region.end)]


def _split(remote: RemoteProcess, region: Region) -> list[Stretch]:
    """Finds the stretches of a large mapping that are in use, on a kernel that cannot scan for them.

    smaps counts each mapping's pages, and is quick over empty ones. So a flag is set on alternate slices for a moment,
    which splits the mapping into many.
    """
    as_it_is, other = mmap.MADV_DODUMP, mmap.MADV_DONTDUMP
    if b"dd" in region.flags:
        as_it_is, other = other, as_it_is
    slice_bytes = -(-region.size_bytes // (_MOST_SLICES * _STEP_BYTES)) * _STEP_BYTES
    with remote.session():
        try:
            # At round addresses, so that no huge page is split.
            for start in range(-(-region.start // slice_bytes) * slice_bytes, region.end, 2 * slice_bytes):
                remote.post(Call.MADVISE, start, min(slice_bytes, region.end - start), other)
            remote.check()
            slices = procfs.regions(procfs.read_smaps(remote.pid))
        finally:
            remote.call(Call.MADVISE, region.start, region.size_bytes, as_it_is)
    stretches = ((max(each.start, region.start), min(each.end, region.end)) for each in slices if each.own_bytes)
    return [(start, end) for start, end in stretches if start < end]


def _scan(pagemap: int, region: Region) -> list[Stretch]:
    found = np.empty((_STRETCHES_A_SCAN, 3), np.uint64)
    stretches: list[Stretch] = []
    at = region.start
    while at < region.end:
        wanted = (_IS_FILE, _IS_FILE, _IS_PRESENT | _IS_SWAPPED, 0)  # to invert, to have, to have any of, to report
        request = bytearray(_SCAN.pack(_SCAN.size, 0, at, region.end, 0, found.ctypes.data, len(found), 0, *wanted))
        count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, request)
        for start, end, _ in found[:count].tolist():
            if stretches and start - stretches[-1][1] < _NEGLIGIBLE_GAP_BYTES:
                start = stretches.pop()[0]
            stretches.append((start, end))
        # The kernel's own `walk_end` can lie before stretches that it has reported, which would then come twice.
        at = stretches[-1][1] if count == len(found) else region.end
    return stretches
