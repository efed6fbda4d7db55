"""Decides, for a parked process, how each mapping comes back and which pages must be saved."""

import mmap
import os
import stat
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from towline.pilot.files.replica.mounts import MOUNTS_TABLE
from towline.pilot.image.cell_memory import CellMemory, overlaps
from towline.pilot.image.open_files import NodeFiles
from towline.pilot.image.pagemap import MemoryMap, Run, shared_pages_in_use
from towline.pilot.image.records import Mapping, Place
from towline.pilot.image.refusals import UnknownState, Unsupported
from towline.pilot.image.regions import Regions, Rows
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


@lru_cache(maxsize=1 << 10)
def _arguments_for(permissions: bytes, vm_flags: bytes) -> Mapping:
    """Those that recreate such a region, without its place, file and pages. The result is cached: do not change it."""
    for flag in set(vm_flags.split()) - _KNOWN_FLAGS:
        what = _REFUSED_FLAGS.get(flag, f"the kernel's flag {flag.decode()!r}")
        raise UnknownState(f"has memory with {what}, which no checkpoint can hold. Run without it")
    protection = sum(1 << bit for bit in range(3) if permissions[bit] != ord("-"))
    flags = mmap.MAP_PRIVATE | sum(flag for name, flag in _FLAGS.items() if name in vm_flags)
    advice = [advice for name, advice in _ADVICE.items() if name in vm_flags]
    lock = int(b"lf" in vm_flags) if b"lo" in vm_flags else None
    return Mapping(0, 0, protection, flags, advice, lock=lock, sealed=b"sl" in vm_flags)


def _is_device(region: Region) -> bool:
    return b"io" in region.flags or b"pf" in region.flags or region.path.startswith((b"anon_inode:", b"/[aio]"))


def _has_file(region: Region) -> bool:
    return bool(region.inode) and region.path != b"/dev/zero"


class MappedFiles:
    """Finds the file behind a mapping, once for all the processes of a cut."""

    def __init__(self, node: NodeFiles, run_dir: RunPath) -> None:
        self.status: dict[bytes, os.stat_result] = {}
        self._node, self._roots = node, node.roots
        self._places: dict[tuple[bytes, int], Place | None] = {}
        self._plain: dict[bytes, Mapping | None] = {}  # by kind
        self._run_dir = bytes(run_dir.top.resolve()) + b"/"

    def plain_like(self, regions: Regions, index: int) -> Mapping | None:
        """What all of the region's kind have in common, if they are plain: private, with no file or a named one."""
        if (kind := regions.kinds[index]) not in self._plain:
            region, like = regions[index], None
            if region.permissions.endswith(b"p") and not (region.path.startswith(_FROM_KERNEL) or _is_device(region)):
                like = _arguments_for(region.permissions, region.flags)
                if _has_file(region):
                    like = replace(like, source=source) if (source := self.place(region)) else None
            self._plain[kind] = like
        return self._plain[kind]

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
        self.shared: list[tuple[Region, Mapping]] = []  # views of files that have no name
        self.outside_files: dict[bytes, os.stat_result] = {}
        self._remote, self._files, self._cell = remote, files, cell
        regions, left_out = memory.regions, _indices_to_leave_out(memory.regions, excluded, files)
        own, guards = memory.own_and_guard_pages()
        is_filled = np.zeros(len(regions.kinds), np.bool_)
        is_filled[own[:, 2]] = True
        by_index = self._plain_mappings(regions, is_filled.tolist(), left_out)
        is_listed = np.ones(len(by_index), np.bool_)  # whether the pages to save are those in `own`
        others: list[tuple[int, int, int]] = []
        for index in [index for index, mapping in enumerate(by_index) if not mapping]:
            region, is_listed[index] = regions[index], False
            if region.path.startswith(_FROM_KERNEL) and region.start != vdso:
                continue
            like = _arguments_for(region.permissions, region.flags)
            mapping = by_index[index] = replace(like, start=region.start, size_bytes=region.size_bytes)
            if index in left_out:
                mapping.flags |= _MAP_NORESERVE
                mapping.lock, mapping.sealed = None, False  # Towline's library maps over the region again
            elif chosen := self._choose_pages(region, mapping):
                mapping.filled = True
                others += ((*run, index) for run in chosen)
            is_listed[index] = mapping.source is not None
        for address, length, index in guards[is_listed[guards[:, 2]]].tolist():
            if guarded := by_index[index]:
                guarded.guards = [*guarded.guards, (address, length)]
        self.mappings: list[Mapping] = list(filter(None, by_index))
        self.of_job_files = [each for each in self.mappings if each.source and each.source.root == "job"]
        # With pages to save, so they must be opened up for the copy.
        self.unreadable = [each for each in self.mappings if each.filled and not each.protection & mmap.PROT_READ]
        runs = np.concatenate((own[is_listed[own[:, 2]]], np.array(others, np.int64).reshape(-1, 3)))
        runs[:, 2] = np.array([bool(each and each.source) for each in by_index])[runs[:, 2]]
        # By rising address: that, the length, and whether zeros must be kept, since they hide the pages of a file.
        self.runs: Rows = runs[np.argsort(runs[:, 0], kind="stable")]
        self.size_bytes = int(runs[:, 1].sum())

    def _plain_mappings(self, regions: Regions, is_filled: list[bool], left_out: set[int]) -> list[Mapping | None]:
        """None for each of the other regions. There may be thousands, and the ranks stand still meanwhile."""
        kinds: list[bytes | None] = list(regions.kinds)
        for index in left_out:
            kinds[index] = None
        indices = dict(zip(kinds, range(len(kinds)), strict=True))
        likes = {kind: self._files.plain_like(regions, index) if kind else None for kind, index in indices.items()}
        for like in likes.values():
            if like and like.source and not like.source.root:
                self.outside_files[like.source.path] = self._files.status[like.source.path]
        starts, offsets = regions.rows["start"], regions.rows["offset"].tolist()
        columns = map(likes.get, kinds), starts.tolist(), (regions.rows["end"] - starts).tolist(), offsets, is_filled
        return [
            like and replace(like, start=start, size_bytes=size, offset=offset if like.source else 0, filled=filled)
            for like, start, size, offset, filled in zip(*columns, strict=True)
        ]

    def _choose_pages(self, region: Region, mapping: Mapping) -> list[Run]:
        """For a region that is not plain."""
        everything = [(region.start, mapping.size_bytes)]
        if region.path == b"[vdso]":
            return everything
        if _is_device(region):
            raise UnknownState(f"has mapped the device {os.fsdecode(region.path)}. Run without it")
        mapping.offset = region.offset
        if region.permissions.endswith(b"p"):  # of a file that has no name
            return everything if mapping.protection or region.own_bytes else []
        mapping.source, mapping.opened_for_writing = self._files.place(region), b"mw" in region.flags
        if not mapping.source or mapping.source.root:
            mapping.flags ^= mmap.MAP_PRIVATE | mmap.MAP_SHARED
        if not mapping.source:
            self.shared.append((region, mapping))
            return self._shared_pages(region)
        if not mapping.source.root:
            if mapping.opened_for_writing:
                raise Unsupported(
                    f"shares memory through {os.fsdecode(region.path)}. Use private memory or MPI's windows"
                )
            self.outside_files[region.path] = self._files.status[region.path]
        return []

    def _shared_pages(self, region: Region) -> list[Run]:
        if not self._cell:
            return shared_pages_in_use(self._remote, region)
        if self._files.is_made_in_shared_memory(region) or not (own := self._cell.take_pages(region)):
            return []  # the first is stored as a file
        return list(overlaps(shared_pages_in_use(self._remote, region), own))


def _indices_to_leave_out(regions: Regions, excluded: Sequence[Run], files: MappedFiles) -> set[int]:
    """Of the regions that the process lists as Towline's, and that are seen to be so.

    A child inherits the list but not the network's file, so its own memory can come to lie in a listed range. Private
    memory is Towline's only if it is a provider's, and so only in the process that has that file. No child inherits
    either of them. What a restore has put in the place of a file has no pages, so it costs nothing to save.
    """
    starts, ends = _joined(excluded)
    nearest = np.searchsorted(starts, regions.rows["start"], "right") - 1
    is_listed = (regions.rows["start"] >= 0) & (regions.rows["end"] <= np.take(ends, nearest))  # [vsyscall] is negative
    listed = {index: regions[index] for index in np.flatnonzero(is_listed).tolist()}
    shared = {index: region for index, region in listed.items() if files.is_towlines(region)}
    return set(listed if any(_NOT_INHERITED in region.flags for region in shared.values()) else shared)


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
