"""Recognises the dynamic loader's system calls. It opens files by itself, and the proxy has prepared them for it.

A seccomp filter outlives `exec`, so it cannot know the loader's address. But the place of each call within its page is
the same in every process. A call that is missed here costs a trip to the proxy, which then recognises its file.
"""

import contextlib
import functools
import mmap
import os
import re

from towline.host.elf import parse_linkage

SYSTEMS_LOADER = b"/lib64/ld-linux-x86-64.so.2"
_NUMBERS = (2, 4, 21, 89, 257, 262, 267, 269)  # open, stat, access, readlink, and their forms with a directory
_SYSCALL, _MOVE_TO_EAX, _WITHIN_BYTES = b"\x0f\x05", b"\xb8", 48
_MOST_BYTES = 8 << 20


@functools.lru_cache(maxsize=256)
def _code_of_loader(path: bytes) -> bytes:
    """Empty if it is none. A copy that a restore has brought has another name."""
    with contextlib.suppress(OSError, ValueError):
        if os.path.getsize(path) < _MOST_BYTES:
            with open(path, "rb") as file:
                code = file.read()
            if b"\0_rtld_global\0" in code and (linkage := parse_linkage(code)).is_library and not linkage.needed:
                return code
    return b""


def is_loader(path: bytes) -> bool:
    return bool(_code_of_loader(path))


@functools.lru_cache(maxsize=64)
def calls_of(loader: bytes) -> frozenset[tuple[int, int]]:
    """The number of each call that takes a path, and the offset in its page of the instruction that follows it."""
    code = _code_of_loader(loader)
    return frozenset(
        (number, call.end() % mmap.PAGESIZE)
        for call in re.finditer(_SYSCALL, code)
        for number in _NUMBERS
        if _MOVE_TO_EAX + number.to_bytes(4, "little") in code[max(0, call.start() - _WITHIN_BYTES) : call.start()]
    )
