"""Tells which other processes hold the pipe that is this one's standard input.

A process is given as its folder in /proc.
"""

import contextlib
import os
import re
import stat
import sys
from pathlib import Path

from towline.shell.shell_text import SHELL

_FIRST_PRIVATE = 10  # a shell keeps its own descriptors from this number on


def may_be_read_by_a_caller() -> bool:
    """Whether a process above this one can read it too, other than a wrapper such as `timeout`. True if in doubt."""
    process = Path(f"/proc/{os.getppid()}")
    with contextlib.suppress(OSError):  # such as another user's process
        while process.name != "0" and _has_stdin(process, stat.S_IRUSR):
            if not _is_wrapper(process):
                return True
            process = _parent_of(process)
        return False
    return True


def is_output_of(process: Path) -> bool:
    """Whether it is that process's stdout, or that of a shell in the pipeline which has redirected one step."""
    with contextlib.suppress(OSError):
        if os.readlink(process / "fd/1") == os.readlink("/proc/self/fd/0"):
            return True
        if _is_shell(process) and _has_stdin(process, stat.S_IWUSR, _FIRST_PRIVATE):
            return not _is_above(process) and not _has_stdin(process, stat.S_IRUSR)
    return False


def _is_above(process: Path) -> bool:
    each = Path(f"/proc/{os.getppid()}")
    while each.name not in ("0", process.name):
        each = _parent_of(each)
    return each == process


def _has_stdin(process: Path, access: int, first: int = 0) -> bool:
    """A shell that redirects a builtin's input keeps its own under another number meanwhile."""
    own = os.fstat(0)
    for descriptor in (each for each in (process / "fd").iterdir() if int(each.name) >= first):
        with contextlib.suppress(OSError):
            if descriptor.lstat().st_mode & access and os.path.samestat(own, descriptor.stat()):
                return True
    return False


def _is_wrapper(process: Path) -> bool:
    """Whether it was started only to run this command."""
    words, command = os.fsdecode((process / "cmdline").read_bytes()).split("\0")[:-1], sys.argv[1:]
    return bool(command) and words[-len(command) :] == command and not _is_shell(process)


def _is_shell(process: Path) -> bool:
    return bool(re.fullmatch(SHELL, (process / "exe").readlink().name))


def _parent_of(process: Path) -> Path:
    return Path("/proc", (process / "stat").read_bytes().rpartition(b")")[2].split()[1].decode())
