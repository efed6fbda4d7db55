"""Which of a binary's own system calls could change a job's result, since they go round Towline's library.

Static and Go programs make all their calls so, and the proxy traces them instead.
"""

import functools
import mmap
import os
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

from towline.host.elf import GLIBC, code_of, read_linkage
from towline.host.layouts.image import SHIM_MARK
from towline.protocol.base import Refusal

if TYPE_CHECKING:
    from towline.host.inline_calls import InlineCall

REMEDY = "submit with --raw-calls allow if the result does not depend on it"
# The C library's functions give and take the job's own process ids, signals and directory, which last through a move.
# Ordinary Rust tools hold calls for the host's name, which is a site's under any launcher, and for user ids, which the
# proxy watches after a move to another account. So those are not here.
_TRANSLATED = (
    {39: "getpid", 110: "getppid", 186: "gettid", 111: "getpgrp", 121: "getpgid", 124: "getsid", 112: "setsid"}
    | {56: "clone", 435: "clone3", 57: "fork", 58: "vfork", 61: "wait4", 247: "waitid"}
    | {62: "kill", 200: "tkill", 234: "tgkill", 13: "rt_sigaction", 79: "getcwd"}
)
MARK = SHIM_MARK  # code that passes it means to ask the kernel itself
# The second is only in a sanitizer's runtime, which uses its ids only for itself.
_SIGNS_OF_EXEMPTION = (MARK.to_bytes(8, "little"), b"SanitizerTool\0")
_SIGNS_OF_GO = (b"\0.gopclntab\0", b"\0.data.rel.ro.gopclntab\0")  # the second in a PIE


def raw_calls(path: Path | str) -> frozenset["InlineCall"]:
    """Those of a dynamically linked program or a library. Empty for any other file, and for glibc."""
    try:
        status = os.stat(path)
        return _read(os.fspath(path), (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns))
    except (OSError, ValueError):  # the loader will say so
        return frozenset()


@functools.lru_cache(maxsize=16384)
def _read(path: str, version: tuple[int, ...]) -> frozenset["InlineCall"]:
    linkage = read_linkage(path)
    if GLIBC.fullmatch(linkage.soname) or not (linkage.loader or linkage.is_library):
        return frozenset()
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        if all(data.find(b"\x0f\x05", code.start, code.stop) < 0 for code in code_of(data)):
            return frozenset()
        if not linkage.is_library and any(data.find(sign) >= 0 for sign in _SIGNS_OF_GO):
            return frozenset()
        from towline.host.inline_calls import inline_calls  # only here, since the decoder takes 40 ms to import

        calls = inline_calls(data)
        return frozenset() if calls and any(data.find(sign) >= 0 for sign in _SIGNS_OF_EXEMPTION) else calls


def untranslated_call(path: Path | str, shown: Path | str) -> str | None:
    """Why the binary cannot run rightly on any node, if that is so. `shown` is its path as the user knows it."""
    numbers = {call.number for call in raw_calls(path)}
    names = [name for number, name in _TRANSLATED.items() if number in numbers]
    if not names and None not in numbers:
        return None
    what = f"the system call {names[0]}" if names else "a system call whose number its code does not show"
    return (
        f"{shown} makes {what} without the C library, so it would see a node's own ids, signals or directory, and not"
        f" the job's. Use the C library's function or syscall(), or {REMEDY}"
    )


def refuse_untranslated_calls(binaries: Iterable[Path]) -> None:
    for path in sorted(binaries):
        if reason := untranslated_call(path, path):
            raise Refusal(reason)
