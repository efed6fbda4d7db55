"""Tells whether a process that reads a file only copies or packs it, and where to."""

import asyncio
import contextlib
import os
import re
import stat

from towline.host.layouts.image import JOB_DIR_FD
from towline.pilot.process import procfs

_COPIERS = {b"cp", b"install"}
_PACKERS = {b"gzip", b"pigz", b"bzip2", b"xz", b"zstd", b"zip"}
_MAKES_ARCHIVE = re.compile(
    rb"[^\0]*\0(?:[A-Za-z]*[cru]|(?:[^\0]*\0)*(?:-[a-eg-zJ]*[cru]|--(?:create|append|update)\0))"
)
_WAITS_S = (0.0, 0.01, 0.04, 0.15, 0.3, 0.5)  # for the packer behind `tar` to start


async def copies_being_made(thread: int) -> list[os.stat_result]:
    """All that it writes to. Empty for any other program, which may well use what it reads."""
    with contextlib.suppress(OSError):  # it has gone
        if (program := _program_of(thread)) in _COPIERS:
            return _opened_for_writing(thread)
        if program in _PACKERS:
            return _outputs_of(thread)
        if program == b"tar" and _MAKES_ARCHIVE.match(procfs.read(thread, "cmdline")):
            outputs = _outputs_of(thread)
            is_piped = len(outputs) == 1 and stat.S_ISFIFO(outputs[0].st_mode)
            return await _outputs_behind(thread, outputs[0]) if is_piped else outputs
    return []


def _program_of(pid: int) -> bytes:
    return procfs.read(pid, "comm").strip()


def _opened_for_writing(pid: int) -> list[os.stat_result]:
    """By itself, and besides the socket on which it waits for the proxy."""
    parent = procfs.stat(pid).parent
    own = (fd for fd in procfs.descriptors(pid) if 2 < fd < JOB_DIR_FD and not _is_inherited(pid, parent, fd))
    opened = (os.stat(link) for fd in own if os.lstat(link := f"/proc/{pid}/fd/{fd}").st_mode & stat.S_IWUSR)
    return [each for each in opened if not stat.S_ISSOCK(each.st_mode)]


def _is_inherited(pid: int, parent: int, fd: int) -> bool:
    return os.path.exists(theirs := f"/proc/{parent}/fd/{fd}") and os.path.samefile(theirs, f"/proc/{pid}/fd/{fd}")


def _outputs_of(pid: int) -> list[os.stat_result]:
    """An unpacker has none, since it may read before it makes its file."""
    if _program_of(pid) != b"tar" and re.search(rb"\0(?:-\w*d|--(?:de|un)compress)", procfs.read(pid, "cmdline")):
        return []
    return _opened_for_writing(pid) or [os.stat(f"/proc/{pid}/fd/1")]


async def _outputs_behind(tar: int, pipe: os.stat_result) -> list[os.stat_result]:
    """As for `tar czf`, or `tar cf - | gzip`."""
    for wait_s in _WAITS_S:
        await asyncio.sleep(wait_s)
        children = procfs.children(tar)
        for pid in (pid for parent in (tar, *children, procfs.stat(tar).parent) for pid in procfs.children(parent)):
            with contextlib.suppress(OSError):
                if _program_of(pid) in _PACKERS and os.path.samestat(os.stat(f"/proc/{pid}/fd/0"), pipe):
                    return _outputs_of(pid)
    return []
