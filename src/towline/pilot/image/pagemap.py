"""Which pages of a mapping hold something of the process's own, from /proc/PID/pagemap."""

import contextlib
import fcntl
import mmap
import os
import re
import struct
from functools import cache

import numpy as np

from towline.host.descriptors import memfd_create
from towline.pilot.image.regions import Regions, Rows, list_pages
from towline.pilot.process import procfs
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.procfs import Region
from towline.pilot.process.remote_process import Call, RemoteProcess

Run = tuple[int, int]  # address and length
Stretch = tuple[int, int]  # start and end

_STEP_BYTES = 256 << 20
_LARGE_BYTES, _MANY_REGIONS = 16 << 20, 1000
_LEAST_SPARSE_BYTES = 1 << 20
_NEGLIGIBLE_PART = 100
_IS_RESIDENT = bytes(answer & 1 for answer in range(256))
_MARKED = re.compile(b"\x01\x01*")  # starting with a literal makes the search many times faster

_PAGEMAP_SCAN, _SCAN = 0xC0606610, struct.Struct("12Q")
_IS_FILE, _IS_PRESENT, _IS_SWAPPED = 4, 8, 16
_STRETCHES_A_SCAN = 4096
_WORTH_SPLITTING_BYTES, _MOST_SLICES = 8 << 30, 1024
_NEGLIGIBLE_GAP_BYTES = 4 << 20  # reading its entries takes no longer than one more call


class MemoryMap:
    """A parked process's regions. Where they are many or large, it also lists their pages at once, at 8 ms a GB."""

    def __init__(self, remote: RemoteProcess) -> None:
        self._remote, self.regions = remote, Regions(remote.pid)
        is_slow = len(self.regions.kinds) > _MANY_REGIONS or sum(self.regions.rows["own_bytes"].tolist()) > _LARGE_BYTES
        self._pages = self._list_pages() if is_slow else None

    def own_and_guard_pages(self) -> tuple[Rows, Rows]:
        """Each has a row for each run of pages, in no order: its address, its length and its region's index."""
        return self._pages or self._list_pages()

    def _list_pages(self) -> tuple[Rows, Rows]:
        remote = self._remote
        starts, ends, own_bytes = (self.regions.rows[name] for name in ("start", "end", "own_bytes"))
        sizes, spans = ends - starts, np.column_stack((starts, ends))
        has_own = (own_bytes > 0) & (self.regions.rows["is_shared"] == 0)
        is_used, is_whole = has_own | (self.regions.rows["has_guards"] > 0), has_own & (own_bytes == sizes)
        is_large = sizes >= _LARGE_BYTES
        stretches = [spans[is_used & ~is_whole & ~is_large]]
        for index in np.flatnonzero(is_used & ~is_whole & is_large).tolist():
            if _is_nearly_full(remote.pid, region := self.regions[index]):
                is_whole[index] = True
            else:
                stretches.append(np.array(_stretches_in_use(remote, region), np.int64).reshape(-1, 2))
        listed = list_pages(remote.pid, np.concatenate(stretches))
        is_guard, runs = listed[:, 2] > 0, listed.copy()
        runs[:, 2] = starts.view(np.uint64).searchsorted(runs[:, 0].view(np.uint64), "right") - 1
        whole = np.column_stack((starts[is_whole], sizes[is_whole], np.flatnonzero(is_whole)))
        return np.concatenate((runs[~is_guard], whole)), runs[is_guard]


def _is_nearly_full(pid: int, region: Region) -> bool:
    """Whether so few of the region's pages are untouched that copying them, as zeros, is quicker than finding them.

    Before Linux 6.18 no flag shows guard pages, so the place where a stack has one is looked at.
    """
    untouched_bytes = region.size_bytes - region.own_bytes
    if region.inode or b"gu" in region.flags or untouched_bytes > region.size_bytes // _NEGLIGIBLE_PART:
        return False
    return not list_pages(pid, np.array([(region.start, region.start + PAGE_BYTES)]))[:, 2].any()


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
                again = Regions(remote.pid).rows
                if not again["own_bytes"][again["start"] == region.start].any():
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


def _marked_runs(address: int, marks: bytes) -> list[Run]:
    """`marks` has a byte for each page from `address` on: 1 or 0."""
    spans = (stretch.span() for stretch in _MARKED.finditer(marks))
    return [(address + first * PAGE_BYTES, (end - first) * PAGE_BYTES) for first, end in spans]


def _stretches_in_use(remote: RemoteProcess, region: Region) -> list[Stretch]:
    """Reading an entry for every page takes 6 s for 1 TiB."""
    unused_bytes = region.size_bytes - region.own_bytes
    if unused_bytes >= _STEP_BYTES:
        with contextlib.suppress(OSError), open(f"/proc/{remote.pid}/pagemap", "rb", buffering=0) as pagemap:
            return _scan(pagemap.fileno(), region)  # a kernel before 6.7 cannot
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
            slices = Regions(remote.pid).rows
        finally:
            remote.call(Call.MADVISE, region.start, region.size_bytes, as_it_is)
    used = slices[slices["own_bytes"] > 0][["start", "end"]].tolist()
    stretches = ((max(start, region.start), min(end, region.end)) for start, end in used)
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
