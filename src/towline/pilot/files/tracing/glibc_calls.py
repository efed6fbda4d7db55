"""Recognises the system calls that glibc's loader and C library make with a path, and that the shim does not see.

A seccomp filter outlives `exec`, so it cannot know where those files are mapped. But the offset of each call within its
page is the same in every process. The filter knows a call by that offset and its number.
"""

import contextlib
import enum
import functools
import mmap
import os
import re
from collections.abc import Iterable

from towline.host.elf import parse_linkage
from towline.pilot.files.tracing.filters import MARK, PATH_CALLS, CallSite

SYSTEMS_LOADER = b"/lib64/ld-linux-x86-64.so.2"
_SYSCALL, _MOVE_TO_EAX, _WITHIN_BYTES = b"\x0f\x05", b"\xb8", 80
_MOST_BYTES = 16 << 20


class Part(enum.Enum):
    LOADER = enum.auto()
    C_LIBRARY = enum.auto()
    SHIM = enum.auto()


@functools.lru_cache(maxsize=256)
def examine(path: bytes) -> tuple[Part | None, list[CallSite]]:
    """Which part of glibc the file is, and its calls. The name cannot tell, since a restore's copy has another."""
    with contextlib.suppress(OSError, ValueError):
        if os.path.getsize(path) < _MOST_BYTES:
            with open(path, "rb") as file:
                code = file.read()
            if MARK.to_bytes(8, "little") in code:
                return Part.SHIM, []
            if b"_rtld_global" in code and ((linkage := parse_linkage(code)).needed or linkage.is_library):
                return Part.C_LIBRARY if linkage.needed else Part.LOADER, _call_sites(code)
    return None, []


def part_at(thread: int, address: int) -> Part | None:
    if not (file := file_at(thread, address)):
        return None
    return Part.SHIM if os.path.basename(file).startswith(b"libtowline") else examine(file)[0]


def file_at(thread: int, address: int) -> bytes | None:
    with open(f"/proc/{thread}/maps", "rb") as maps:
        for line in maps:
            start, end = (int(edge, 16) for edge in line.partition(b" ")[0].split(b"-"))
            if start <= address < end:
                return b"/" + line.rstrip(b"\n").partition(b" /")[2]
    return None


def _call_sites(code: bytes) -> list[CallSite]:
    return [
        (number, call.end() % mmap.PAGESIZE)
        for call in re.finditer(_SYSCALL, code)
        for number in PATH_CALLS
        if _MOVE_TO_EAX + number.to_bytes(4, "little") in code[max(0, call.start() - _WITHIN_BYTES) : call.start()]
    ]


class GlibcCalls:
    """The calls of each glibc on which a job's processes run."""

    def __init__(self) -> None:
        self._paths: dict[bytes, None] = {}

    def add(self, paths: Iterable[bytes]) -> None:
        self._paths |= dict.fromkeys(map(os.path.realpath, paths))

    def of_loaders(self) -> list[CallSite]:
        return list(
            dict.fromkeys(site for part, sites in map(examine, self._paths) if part is Part.LOADER for site in sites)
        )

    def of_all(self) -> list[CallSite]:
        """A loader's C library lies beside it."""
        beside = (os.path.join(os.path.dirname(path), b"libc.so.6") for path in self._paths)
        return list(dict.fromkeys(site for path in (*self._paths, *beside) for site in examine(path)[1]))
