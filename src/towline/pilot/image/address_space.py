"""Decides, for a parked process, how each mapping comes back and which pages must be saved."""

import mmap
import os
import re
import stat
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import lru_cache

from towline.pilot.image import procfs
from towline.pilot.image.layout import PAGE_BYTES
from towline.pilot.image.node_objects import is_shared_memory
from towline.pilot.image.paths import Roots
from towline.pilot.image.procfs import Region
from towline.pilot.image.records import Mapping, Place
from towline.pilot.image.refusals import Unsupported
from towline.store.api import MAX_CHUNK_BYTES

_MAP_GROWSDOWN, _MAP_NORESERVE, _MADV_WIPEONFORK = 0x100, 0x4000, 18
_FLAGS = {b"gd": _MAP_GROWSDOWN, b"nr": _MAP_NORESERVE}
_ADVICE = {
    b"hg": mmap.MADV_HUGEPAGE,
    b"nh": mmap.MADV_NOHUGEPAGE,
    b"dc": mmap.MADV_DONTFORK,
    b"wf": _MADV_WIPEONFORK,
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
_FROM_KERNEL = (b"[vvar", b"[vdso", b"[vsyscall", b"[uprobes")
_PAGEMAP_STEP_BYTES = 1 << 30
# By the top byte of a page's entry in pagemap. An own page is in memory or swapped out, and is neither a file's nor a
# guard.
_IS_OWN_PAGE = bytes(top >= 0x40 and not top & 0x24 for top in range(256))
_IS_GUARD_PAGE = bytes(bool(top & 0x04) for top in range(256))
_MARKED = re.compile(b"\x01+")
# From this size a mapping has chunks to itself, cut at fixed offsets, so that unchanged parts keep their digests.
_OWN_CHUNKS_BYTES = 1 << 20

Run = tuple[int, int]  # address and length


@dataclass
class Batch:
    """The memory that makes one chunk."""

    keep_zeros: bool  # a page of zeros that hides a page of a file must be kept
    runs: list[Run] = field(default_factory=list)
    size_bytes: int = 0


def marked_runs(address: int, marks: bytes) -> list[Run]:
    """`marks` has a byte for each page from `address` on: 1 or 0."""
    spans = (stretch.span() for stretch in _MARKED.finditer(marks))
    return [(address + first * PAGE_BYTES, (end - first) * PAGE_BYTES) for first, end in spans]


@lru_cache(maxsize=256)
def _attributes(permissions: bytes, vm_flags: bytes) -> tuple[int, int, list[int]]:
    """The protection, flags and advice that make such a mapping again."""
    for flag in set(vm_flags.split()) - _KNOWN_FLAGS:
        what = _REFUSED_FLAGS.get(flag, f"the kernel's flag {flag.decode()!r}")
        raise Unsupported(f"has memory with {what}, which no checkpoint can hold. Run without it")
    protection = sum(1 << bit for bit in range(3) if permissions[bit] != ord("-"))
    flags = mmap.MAP_PRIVATE | sum(flag for name, flag in _FLAGS.items() if name in vm_flags)
    return protection, flags, [advice for name, advice in _ADVICE.items() if name in vm_flags]


class MappedFiles:
    """Finds the file behind a mapping, once for all the processes of a cut."""

    def __init__(self, roots: Roots) -> None:
        self.status: dict[bytes, os.stat_result] = {}
        self._roots = roots
        self._places: dict[tuple[bytes, int], Place | None] = {}

    def place(self, region: Region) -> Place | None:
        """None if the file can no longer be reached by any name."""
        key = (region.path, region.inode)
        if region.permissions.endswith(b"s") and is_shared_memory(region.path):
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
    def __init__(self, pid: int, vdso: int, excluded: Sequence[Run], files: MappedFiles) -> None:
        self.mappings: list[Mapping] = []
        self.batches: list[Batch] = []
        self.unreadable: list[Mapping] = []  # with pages to save, so they must be opened up for the copy
        self.shared: list[tuple[Region, Mapping]] = []  # views of files that have no name
        self.outside_files: dict[bytes, os.stat_result] = {}
        self._files = files
        self._filling: dict[bool, Batch] = {}
        excluded = [(start, start + length + PAGE_BYTES - 1) for start, length in excluded]
        with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
            self._pagemap = pagemap.fileno()
            for region in procfs.regions(pid):
                if region.path.startswith(_FROM_KERNEL) and region.start != vdso:
                    continue
                mapping = Mapping(region.start, region.size_bytes, *_attributes(region.permissions, region.flags))
                self.mappings.append(mapping)
                if _is_covered(region, excluded):
                    mapping.flags |= _MAP_NORESERVE
                else:
                    if b"lo" in region.flags:
                        mapping.lock = int(b"lf" in region.flags)
                    mapping.sealed = b"sl" in region.flags
                    self._add_pages(mapping, self._choose_pages(region, mapping))

    @property
    def size_bytes(self) -> int:
        return sum(batch.size_bytes for batch in self.batches)

    def _choose_pages(self, region: Region, mapping: Mapping) -> list[Run]:
        everything = [(region.start, region.size_bytes)]
        if region.path == b"[vdso]":
            return everything
        if b"io" in region.flags or b"pf" in region.flags or region.path.startswith((b"anon_inode:", b"/[aio]")):
            raise Unsupported(f"has mapped the device {os.fsdecode(region.path)}. Run without it")
        is_shared = region.permissions.endswith(b"s")
        mapping.opened_for_writing = is_shared and b"mw" in region.flags
        if is_shared or (region.inode and region.path != b"/dev/zero"):
            mapping.source, mapping.offset = self._files.place(region), region.offset
            if mapping.source and not mapping.source.root:
                self.outside_files[region.path] = self._files.status[region.path]
            if is_shared and (not mapping.source or mapping.source.root):
                mapping.flags ^= mmap.MAP_PRIVATE | mmap.MAP_SHARED
            if not mapping.source:
                if is_shared:
                    self.shared.append((region, mapping))
                return everything if mapping.protection or is_shared or region.own_bytes else []
            if mapping.opened_for_writing and not mapping.source.root:
                raise Unsupported(
                    f"shares memory through {os.fsdecode(region.path)}. Use private memory or MPI's windows"
                )
        if region.own_bytes == region.size_bytes:
            return everything
        own: list[Run] = []
        if region.own_bytes or b"gu" in region.flags:
            for start in range(region.start, region.end, _PAGEMAP_STEP_BYTES):
                count = min(region.end - start, _PAGEMAP_STEP_BYTES) // PAGE_BYTES
                tops = os.pread(self._pagemap, count * 8, start // PAGE_BYTES * 8)[7::8]
                own += marked_runs(start, tops.translate(_IS_OWN_PAGE))
                mapping.guards += marked_runs(start, tops.translate(_IS_GUARD_PAGE))
        return own

    def _add_pages(self, mapping: Mapping, runs: list[Run]) -> None:
        if not runs:
            return
        mapping.filled = True
        if not mapping.protection & mmap.PROT_READ:
            self.unreadable.append(mapping)
        keep_zeros = mapping.source is not None
        own_chunks = mapping.size_bytes >= _OWN_CHUNKS_BYTES and not keep_zeros
        batch, slice_number = None if own_chunks else self._filling.get(keep_zeros), 0
        for address, length in runs:
            while length:
                number, within = divmod(address - mapping.start, MAX_CHUNK_BYTES)
                size = min(length, MAX_CHUNK_BYTES - within)
                if not batch or batch.size_bytes + size > MAX_CHUNK_BYTES or (own_chunks and number != slice_number):
                    batch, slice_number = Batch(keep_zeros), number
                    self.batches.append(batch)
                batch.runs.append((address, size))
                batch.size_bytes += size
                address, length = address + size, length - size
        if batch and not own_chunks:
            self._filling[keep_zeros] = batch


def _is_covered(region: Region, ranges: Sequence[tuple[int, int]]) -> bool:
    """Neighbouring mappings merge, so a region may take several ranges. `ranges` are sorted (start, end) pairs."""
    covered_to = region.start
    for start, end in ranges:
        if start <= covered_to < end:
            covered_to = end // PAGE_BYTES * PAGE_BYTES
    return covered_to >= region.end
