"""Decides, for a parked process, how each mapping comes back and which pages must be saved."""

import bisect
import mmap
import os
import stat
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec

from towline.pilot.files.replica.mounts import MOUNTS_TABLE
from towline.pilot.image.cell_memory import CellMemory, overlaps
from towline.pilot.image.open_files import NodeFiles
from towline.pilot.image.pagemap import (
    MemoryMap,
    Run,
    is_nearly_full,
    open_pagemap,
    own_and_guard_pages,
    shared_pages_in_use,
)
from towline.pilot.image.records import Mapping, Place
from towline.pilot.image.refusals import UnknownState, Unsupported
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.procfs import Region
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.run_directory import RunPath

MAP_GROWSDOWN, _MAP_NORESERVE, MADV_WIPEONFORK = 0x100, 0x4000, 18
_FLAGS = {b"gd": MAP_GROWSDOWN, b"nr": _MAP_NORESERVE}
_ADVICE = {
    b"hg": mmap.MADV_HUGEPAGE,
    b"nh": mmap.MADV_NOHUGEPAGE,
    b"dc": mmap.MADV_DONTFORK,
    b"wf": MADV_WIPEONFORK,
    b"dd": mmap.MADV_DONTDUMP,
    b"sr": mmap.MADV_SEQUENTIAL,
    b"rr": mmap.MADV_RANDOM,
}
# Every flag that smaps may show is named here, or the cut is refused. The first row follows from how a mapping is made,
# the second changes only speed or accounting, and AddressSpace sees to the third.
_KNOWN_FLAGS = {
    *(b"rd", b"wr", b"ex", b"sh", b"mr", b"mw", b"me", b"ms", b"dw", b"de", b"ac", b"mm", b"ar"),
    *(b"sd", b"ht", b"mg", b"dp"),
    *(b"io", b"pf", b"gu", b"lo", b"lf", b"sl", *_FLAGS, *_ADVICE),
}
_REFUSED_FLAGS = {b"pk": "a protection key", b"ss": "a shadow stack"} | dict.fromkeys(
    (b"um", b"uw", b"ui"), "userfaultfd"
)
_NOT_INHERITED = b"dc"
_FROM_KERNEL = (b"[vvar", b"[vdso", b"[vsyscall", b"[uprobes")


class SavedRun(NamedTuple):
    address: int
    length: int
    keeps_zeros: bool  # a page of zeros that hides a page of a file must be kept


@lru_cache(maxsize=1 << 15)  # nearly all regions are as they were at the last cut
def _mapping_for(region: Region) -> Mapping:
    """The arguments that recreate the region, without its file and pages. The result is cached: do not change it."""
    permissions, vm_flags = region.permissions, region.flags
    for flag in set(vm_flags.split()) - _KNOWN_FLAGS:
        what = _REFUSED_FLAGS.get(flag, f"the kernel's flag {flag.decode()!r}")
        raise UnknownState(f"has memory with {what}, which no checkpoint can hold. Run without it")
    protection = sum(1 << bit for bit in range(3) if permissions[bit] != ord("-"))
    flags = mmap.MAP_PRIVATE | sum(flag for name, flag in _FLAGS.items() if name in vm_flags)
    advice = [advice for name, advice in _ADVICE.items() if name in vm_flags]
    lock = int(b"lf" in vm_flags) if b"lo" in vm_flags else None
    return Mapping(region.start, region.size_bytes, protection, flags, advice, lock=lock, sealed=b"sl" in vm_flags)


@lru_cache(maxsize=1 << 15)
def _mapping_of_file(region: Region, source: Place) -> Mapping:
    """For a private mapping of a file. The result is cached: do not change it."""
    return msgspec.structs.replace(_mapping_for(region), source=source, offset=region.offset)


class MappedFiles:
    """Finds the file behind a mapping, once for all the processes of a cut."""

    def __init__(self, node: NodeFiles, run_dir: RunPath) -> None:
        self.status: dict[bytes, os.stat_result] = {}
        self._node, self._roots = node, node.roots
        self._places: dict[tuple[bytes, int], Place | None] = {}
        self._run_dir = bytes(run_dir.top.resolve()) + b"/"

    def is_towlines(self, region: Region) -> bool:
        """Whether it shows one of the files that the proxy shares with the job's processes."""
        if not region.permissions.endswith(b"s"):
            return False
        return region.path.startswith(self._run_dir) or self.place(region) == Place("job", MOUNTS_TABLE)

    def is_made_in_shared_memory(self, region: Region) -> bool:
        return region.path in self._node.made_in_shared_memory

    def place(self, region: Region) -> Place | None:
        """None if the file can no longer be reached by any name."""
        key = (region.path, region.inode)
        is_shared = region.permissions.endswith(b"s")
        if is_shared and self._node.is_saved_shared_memory(region.path, writable=b"mw" in region.flags):
            return None  # its contents are saved, and its name with them
        if key not in self._places:
            try:
                found = os.stat(region.path)
            except OSError:
                found = None
            if found and stat.S_ISREG(found.st_mode) and found.st_ino == region.inode:
                self.status[region.path] = found
                self._places[key] = self._roots.place(region.path)
            else:
                self._places[key] = self._roots.place_of_unlinked(region.device, region.inode)
        return self._places[key]


class AddressSpace:
    def __init__(
        self,
        remote: RemoteProcess,
        memory: MemoryMap,
        vdso: int,
        excluded: Sequence[Run],
        files: MappedFiles,
        cell: CellMemory | None = None,
    ) -> None:
        self.mappings: list[Mapping] = []
        self.runs: list[SavedRun] = []  # by rising address
        self.unreadable: list[Mapping] = []  # with pages to save, so they must be opened up for the copy
        self.shared: list[tuple[Region, Mapping]] = []  # views of files that have no name
        self.outside_files: dict[bytes, os.stat_result] = {}
        self._remote, self._memory, self._files, self._cell = remote, memory, files, cell
        left_out = _starts_to_leave_out(memory.regions, excluded, files)
        with open_pagemap(remote.pid) as pagemap:
            self._pagemap = pagemap.fileno()
            for region in memory.regions:
                if region.path.startswith(_FROM_KERNEL) and region.start != vdso:
                    continue
                is_excluded = region.start in left_out
                # Most regions are the code and constants of libraries, and the ranks stand still meanwhile.
                if region.is_unchanged_file and not is_excluded and (source := self._place(region)):
                    self.mappings.append(_mapping_of_file(region, source))
                    continue
                mapping = msgspec.structs.replace(_mapping_for(region))
                self.mappings.append(mapping)
                if is_excluded:
                    mapping.flags |= _MAP_NORESERVE
                    mapping.lock, mapping.sealed = None, False  # Towline's library maps over the region again
                elif runs := self._choose_pages(region, mapping):
                    self._add_pages(mapping, runs)

    @property
    def size_bytes(self) -> int:
        return sum(run.length for run in self.runs)

    def _place(self, region: Region) -> Place | None:
        if (source := self._files.place(region)) and not source.root:
            self.outside_files[region.path] = self._files.status[region.path]
        return source

    def _choose_pages(self, region: Region, mapping: Mapping) -> list[Run]:
        everything = [(region.start, mapping.size_bytes)]
        if region.path == b"[vdso]":
            return everything
        if b"io" in region.flags or b"pf" in region.flags or region.path.startswith((b"anon_inode:", b"/[aio]")):
            raise UnknownState(f"has mapped the device {os.fsdecode(region.path)}. Run without it")
        is_shared = region.permissions.endswith(b"s")
        mapping.opened_for_writing = is_shared and b"mw" in region.flags
        if is_shared or (region.inode and region.path != b"/dev/zero"):
            mapping.source, mapping.offset = self._place(region), region.offset
            if is_shared and (not mapping.source or mapping.source.root):
                mapping.flags ^= mmap.MAP_PRIVATE | mmap.MAP_SHARED
            if not mapping.source:
                if is_shared:
                    self.shared.append((region, mapping))
                    return self._shared_pages(region)
                return everything if mapping.protection or region.own_bytes else []
            if mapping.opened_for_writing and not mapping.source.root:
                raise Unsupported(
                    f"shares memory through {os.fsdecode(region.path)}. Use private memory or MPI's windows"
                )
        if not region.own_bytes and b"gu" not in region.flags:
            return []
        if region.own_bytes == mapping.size_bytes or (not mapping.source and is_nearly_full(self._pagemap, region)):
            return everything
        known = self._memory.own_and_guard_pages.get(region.start)
        own, mapping.guards = known or own_and_guard_pages(self._remote, self._pagemap, region)
        return own

    def _shared_pages(self, region: Region) -> list[Run]:
        if not self._cell:
            return shared_pages_in_use(self._remote, region)
        if self._files.is_made_in_shared_memory(region) or not (own := self._cell.take_pages(region)):
            return []  # the first is stored as a file
        return list(overlaps(shared_pages_in_use(self._remote, region), own))

    def _add_pages(self, mapping: Mapping, runs: list[Run]) -> None:
        mapping.filled = True
        if not mapping.protection & mmap.PROT_READ:
            self.unreadable.append(mapping)
        self.runs += (SavedRun(*run, mapping.source is not None) for run in runs)


def _starts_to_leave_out(regions: Sequence[Region], excluded: Sequence[Run], files: MappedFiles) -> set[int]:
    """Of the regions that the process lists as Towline's, and that are seen to be so.

    A child inherits the list but not the network's file, so its own memory can come to lie in a listed range. Private
    memory is Towline's only if it is a provider's, and so only in the process that has that file. No child inherits
    either of them. What a restore has put in the place of a file has no pages, so it costs nothing to save.
    """
    starts, ends = _joined(excluded)
    listed = [region for region in regions if region.end <= ends[bisect.bisect(starts, region.start) - 1]]
    shared = list(filter(files.is_towlines, listed))
    has_provider = any(_NOT_INHERITED in region.flags for region in shared)
    return {region.start for region in (listed if has_provider else shared)}


def _joined(runs: Sequence[Run]) -> tuple[list[int], list[int]]:
    """The starts and ends of sorted runs, in whole pages and after an empty one at zero.

    Runs that touch are joined, since the kernel may have merged their mappings.
    """
    starts, ends = [0], [0]
    for start, length in runs:
        end = -(-(start + length) // PAGE_BYTES) * PAGE_BYTES
        if start <= ends[-1]:
            ends[-1] = max(ends[-1], end)
        else:
            starts.append(start)
            ends.append(end)
    return starts, ends
