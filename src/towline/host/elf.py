"""What an ELF file asks of the dynamic loader, and where the loader looks for it.

A node reads hundreds of libraries as a job starts. pyelftools takes 10 ms for each, so the few fields are read here.
"""

import functools
import itertools
import mmap
import os
import re
import struct
import subprocess
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

ELF_MAGIC = b"\x7fELF"
X86_64 = 62
# glibc travels whole or not at all, and a process finds it beside its loader.
GLIBC = re.compile(r"ld-linux.*|lib(c|m|mvec|dl|rt|pthread|util|resolv|anl|nss_\w+)\.so\.\d+")
SYSTEM_LIBRARY_DIRS = ("/lib/x86_64-linux-gnu", "/usr/lib/x86_64-linux-gnu", "/lib64", "/usr/lib64", "/lib", "/usr/lib")
TUNED_BUILDS = "glibc-hwcaps"  # in each directory, the loader tries the builds below this for the processor first
_LEVELS = {
    "x86-64-v2": "cx16 popcnt pni sse4_1 sse4_2 ssse3",
    "x86-64-v3": "avx avx2 bmi1 bmi2 f16c fma abm movbe",
    "x86-64-v4": "avx512f avx512bw avx512cd avx512dq avx512vl",
}

_HEADER, _SEGMENT, _TAG = struct.Struct("<4xB11xHH12xQ14xHH"), struct.Struct("<IIQQ8xQ"), struct.Struct("<qQ")
_SECTIONS, _SECTION = struct.Struct("<40xQ10xHH"), struct.Struct("<8xQ8xQQ")
VERSION_DEFINITION, VERSION_NAME = struct.Struct("<4H3I"), struct.Struct("<2I")
DT_VERDEF = 0x6FFFFFFC
_CLASS_64, _ET_DYN, _PF_X, _SHF_EXECINSTR = 2, 3, 1, 4
_PT_LOAD, _PT_DYNAMIC, _PT_INTERP = 1, 2, 3
_DT_NEEDED, _DT_STRTAB, _DT_RPATH, _DT_RUNPATH, _DT_FLAGS_1, _DF_1_PIE = 1, 5, 15, 29, 0x6FFFFFFB, 0x8000000
_DT_STRSZ, _DT_SONAME, _DT_INIT_ARRAYSZ, _DT_FINI_ARRAYSZ = 10, 14, 27, 28
_ORIGIN = re.compile(r"\$(ORIGIN\b|\{ORIGIN\})")
_GLIBC_VERSION = re.compile(rb"\0GLIBC_2\.(\d{1,3})")
_CACHE_LINE = re.compile(r"^\s+(\S+) \(libc6,x86-64(?:, OS ABI[^)]*)?\) => (/.*)$", re.MULTILINE)


class Segment(NamedTuple):
    kind: int
    flags: int
    offset: int
    address: int
    size_bytes: int  # in the file

    @property
    def is_code(self) -> bool:
        return self.kind == _PT_LOAD and bool(self.flags & _PF_X)


@dataclass(frozen=True)
class Linkage:
    machine: int  # 0 for a file that is not for 64 bits
    loader: str | None = None  # None in a static program, and in most libraries
    is_library: bool = False
    needed: tuple[str, ...] = ()
    rpath: tuple[str, ...] = ()  # DT_RPATH, which is searched before the library path, also for its libraries' needs
    runpath: tuple[str, ...] = ()  # DT_RUNPATH, which is searched after it
    opens_libraries: bool = False  # it calls dlopen
    soname: str = ""
    glibc_release: int = 0  # N of the newest GLIBC_2.N among its symbols' versions
    versions: tuple[str, ...] = ()  # those that it defines
    makes_shared_windows: bool = False  # it calls MPI_Win_allocate_shared, from any language

    @property
    def uses_origin(self) -> bool:
        return any(map(_ORIGIN.search, (*self.rpath, *self.runpath)))

    @property
    def has_fixed_rpath(self) -> bool:
        return any(entry.startswith("/") for entry in self.rpath)


@dataclass(frozen=True)
class Loaded:
    """A program or library on its way into a process."""

    path: str  # as the loader finds it: a program's real path, and a library's name in the directory that was searched
    linkage: Linkage
    needed_by: "Loaded | None" = None

    def search_path(self, library_path: Sequence[str]) -> list[str]:
        """Where the loader looks for what this file needs, before it turns to the system's directories."""
        inherited = [] if self.linkage.runpath else self._inherited_rpath()
        return [*inherited, *library_path, *self._expanded(self.linkage.runpath)]

    def users(self) -> list["Loaded"]:
        """The file that needs it, the one that needs that, and so on."""
        return [self.needed_by, *self.needed_by.users()] if self.needed_by else []

    def _inherited_rpath(self) -> list[str]:
        return [*self._expanded(self.linkage.rpath), *(self.needed_by._inherited_rpath() if self.needed_by else ())]

    def _expanded(self, entries: Sequence[str]) -> list[str]:
        return [_ORIGIN.sub(lambda _: os.path.dirname(self.path), entry) or "." for entry in entries]


@functools.cache
def system_libraries() -> dict[str, str]:
    """This machine's ld.so.cache: paths by name."""
    try:
        listing = subprocess.run(["/sbin/ldconfig", "-p"], env={}, capture_output=True, check=False).stdout
    except OSError:
        return {}
    return dict(reversed(_CACHE_LINE.findall(os.fsdecode(listing))))


def system_places(name: str) -> Iterator[str]:
    """Where this machine's loader looks for a library last."""
    if cached := system_libraries().get(name):
        yield cached
    yield from (f"{directory}/{name}" for directory in SYSTEM_LIBRARY_DIRS)


def tuned_levels(cpu_flags: Collection[str]) -> list[str]:
    """The directories below TUNED_BUILDS that the loader tries on such a processor, in its order."""
    return list(itertools.takewhile(lambda level: set(_LEVELS[level].split()).issubset(cpu_flags), _LEVELS))[::-1]


def is_elf(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == ELF_MAGIC


def read_linkage(path: Path | str) -> Linkage:
    """Raises ValueError for a file that is damaged, or is no ELF file."""
    status = os.stat(path)
    return _read(os.fspath(path), (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns))


@functools.lru_cache(maxsize=16384)
def _read(path: str, version: tuple[int, ...]) -> Linkage:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        try:
            return parse_linkage(data)
        except (struct.error, OverflowError) as error:
            raise ValueError(str(error)) from None


def segments_of(data: mmap.mmap | bytes) -> list[Segment]:
    """Empty for a file that is not for x86-64. Raises ValueError for one that is damaged, or is no ELF file."""
    try:
        width, _, machine, table_at, entry_bytes, count = _HEADER.unpack_from(data)
        if data[:4] != ELF_MAGIC:
            raise ValueError("it is no ELF file")
        if width != _CLASS_64 or machine != X86_64:
            return []
        segments = [Segment(*_SEGMENT.unpack_from(data, table_at + number * entry_bytes)) for number in range(count)]
    except (struct.error, OverflowError) as error:
        raise ValueError(str(error)) from None
    if any(each.offset + each.size_bytes > len(data) for each in segments if each.size_bytes):
        raise ValueError("a segment runs past the end of the file")
    return segments


def code_of(data: mmap.mmap | bytes) -> list[range]:
    """The offsets that hold instructions. A segment of code can hold constants too, which only the sections tell."""
    loaded = [range(each.offset, each.offset + each.size_bytes) for each in segments_of(data) if each.is_code]
    table_at, entry_bytes, count = _SECTIONS.unpack_from(data)
    if not loaded or not count or entry_bytes < _SECTION.size or table_at + count * entry_bytes > len(data):
        return loaded
    sections = (_SECTION.unpack_from(data, table_at + number * entry_bytes) for number in range(count))
    return [range(at, at + size) for flags, at, size in sections if flags & _SHF_EXECINSTR and at + size <= len(data)]


def without_constructors(library: bytes) -> bytes:
    """A copy whose constructors and destructors the loader does not run. Raises ValueError, as `segments_of` does."""
    copy = bytearray(library)
    for segment in (each for each in segments_of(library) if each.kind == _PT_DYNAMIC):
        for at in range(segment.offset, segment.offset + segment.size_bytes - _TAG.size, _TAG.size):
            if (tag := _TAG.unpack_from(library, at)[0]) in (_DT_INIT_ARRAYSZ, _DT_FINI_ARRAYSZ):
                _TAG.pack_into(copy, at, tag, 0)
    return bytes(copy)


def parse_linkage(data: mmap.mmap | bytes) -> Linkage:
    segments = segments_of(data)
    width, kind, machine, *_ = _HEADER.unpack_from(data)
    if width != _CLASS_64 or machine != X86_64:
        return Linkage(0 if machine == X86_64 else machine)

    def text_at(offset: int) -> str:
        return os.fsdecode(data[offset : data.find(b"\0", offset)])

    loader = next((text_at(offset) for what, _, offset, _, _ in segments if what == _PT_INTERP), None)
    tags: dict[int, list[int]] = {}
    for _, _, offset, _, size in (segment for segment in segments if segment.kind == _PT_DYNAMIC):
        for tag, value in _TAG.iter_unpack(data[offset : offset + size]):
            if not tag:
                break
            tags.setdefault(tag, []).append(value)
    if _DT_STRTAB not in tags:
        return Linkage(machine, loader)
    if not (places := _offsets_of(tags[_DT_STRTAB][0], segments)):
        raise ValueError("its table of names lies in no segment")

    def texts(tag: int) -> list[str]:
        return [text_at(places[0] + value) for value in tags.get(tag, ())]

    rpath, runpath = (
        tuple(entry for text in texts(tag) for entry in text.split(":")) for tag in (_DT_RPATH, _DT_RUNPATH)
    )
    is_library = kind == _ET_DYN and not loader and not tags.get(_DT_FLAGS_1, [0])[0] & _DF_1_PIE
    end = places[0] + tags.get(_DT_STRSZ, [0])[0]
    opens = any(data.find(name, places[0], end) >= 0 for name in (b"dlopen\0", b"dlmopen\0"))
    needed, soname = tuple(texts(_DT_NEEDED)), "".join(texts(_DT_SONAME))
    release = max(map(int, _GLIBC_VERSION.findall(data, places[0], end)), default=0)
    tables = (at for address in tags.get(DT_VERDEF, ()) for at in _offsets_of(address, segments))
    versions = tuple(text_at(places[0] + name) for at in tables for name in _version_names(data, at))
    rpath = () if runpath else rpath
    shares = any(data.find(name, places[0], end) >= 0 for name in (b"in_allocate_shared", b"WIN_ALLOCATE_SHARED"))
    return Linkage(machine, loader, is_library, needed, rpath, runpath, opens, soname, release, versions, shares)


def _offsets_of(address: int, segments: Sequence[Segment]) -> list[int]:
    return [
        each.offset + address - each.address
        for each in segments
        if each.kind == _PT_LOAD and 0 <= address - each.address < each.size_bytes
    ]


def _version_names(data: mmap.mmap | bytes, at: int) -> Iterator[int]:
    """Their offsets in the table of names."""
    while True:
        *_, to_name, to_next = VERSION_DEFINITION.unpack_from(data, at)
        yield VERSION_NAME.unpack_from(data, at + to_name)[0]
        if not to_next:
            return
        at += to_next
