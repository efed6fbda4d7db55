"""Knows the standard tools that need not be waited for, since they have nothing left to do.

`sleep` writes nothing. `tail` only copies, and waits only once it has copied all that there is. `timeout` only
waits for its child. A process counts as one of them by the code that it runs, and never by its name, which any
script or program may have.
"""

import contextlib
import functools
import os
import re
import stat
from collections.abc import Iterator, Mapping
from pathlib import Path

from towline.pilot.process import procfs

# The tool's own help text in GNU's and uutils' coreutils, or BusyBox's. A file of many tools goes by argv[0].
_HELP_TEXTS = {
    b"sleep": (b"Pause for NUMBER seconds", b"BusyBox is a multi-call binary"),
    b"timeout": (b"Start COMMAND, and kill it if still running",),
    b"tail": (b"lines of each FILE to standard output.\nWith more than", b"BusyBox is a multi-call binary"),
}
_NO_FILE = re.compile(rb"-|\+?[\d.]+$")  # an option of `tail`, or its number
_WRITE_CALL = b"1 "
_PARENT_FIELD = 4  # of /proc/PID/stat
_AWK_MAY_ACT_AT_END = re.compile(rb"\b(END|getline)\b|^-f|^(-W *)?e(xec)?$")
_TEXT_FILTER = re.compile(rb"[ef]?grep|sed|cat|tee|cut|tr|sort|uniq|wc|gzip|bzip2|xz|zstd")
_BY_NAME = re.compile(rb"-\w*F|--retry|--follow=n")


@functools.lru_cache(maxsize=256)
def _has_help_of(tool: bytes, path: bytes, inode: int) -> bool:
    """`inode` keeps the answer for a file that has been replaced from being used again."""
    code = Path(os.fsdecode(path)).read_bytes()
    return any(text in code for text in _HELP_TEXTS[tool])


def _tool_of(pid: int) -> bytes | None:
    """A restored process, or one that the job's own loader started, has its program only among its mappings."""
    words = procfs.read(pid, "cmdline").split(b"\0")
    tool = words[1] if (name := os.path.basename(words[0])) == b"busybox" and words[1:] else name
    if tool not in _HELP_TEXTS:
        return None
    code = (each for each in procfs.regions(pid) if each.inode and b"x" in each.permissions)
    return (
        tool if any(_has_help_of(tool, each.path, each.inode) for each in code if os.path.exists(each.path)) else None
    )


def _files_read_by(pid: int) -> Iterator[tuple[int, int, int]]:
    """Each descriptor, with its position and its file's size."""
    for fd in procfs.descriptors(pid):
        info, status = procfs.table(pid, f"fdinfo/{fd}"), os.stat(f"/proc/{pid}/fd/{fd}")
        if stat.S_ISREG(status.st_mode) and int(info[b"flags"], 8) & os.O_ACCMODE == os.O_RDONLY:
            yield fd, int(info[b"pos"]), status.st_size


def _has_read_all(pid: int) -> bool:
    """Whether it is at the end of every file that it reads."""
    is_at_end = {fd: at >= size_bytes for fd, at, size_bytes in _files_read_by(pid)}
    names_files = any(word and not _NO_FILE.match(word) for word in _arguments(pid))
    return all(at_end for fd, at_end in is_at_end.items() if fd or not names_files)


def _arguments(pid: int) -> list[bytes]:
    words = procfs.read(pid, "cmdline").split(b"\0")
    return words[1 + (os.path.basename(words[0]) == b"busybox") :]


def _follows(pid: int) -> bool:
    """Whether this `tail` was told never to end."""
    options = [word for word in _arguments(pid) if word.startswith(b"-")]
    if any(word.startswith(b"--pid") for word in options):
        return False
    return any(word.startswith(b"--f") if word.startswith(b"--") else b"f" in word.lower() for word in options)


def is_idle_tool(pid: int) -> bool:
    """Whether it is `sleep`, a `tail` that follows its files for ever, or `timeout` around one of those."""
    with contextlib.suppress(OSError):
        if (tool := _tool_of(pid)) == b"timeout":
            return bool(children := procfs.children(pid)) and all(map(is_idle_tool, children))
        return tool == b"sleep" or (tool == b"tail" and _follows(pid))
    return False


def is_tail(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return _tool_of(pid) == b"tail"
    return False


def is_timed(pid: int) -> bool:
    """Whether its parent is a `timeout`, which would end it."""
    with contextlib.suppress(OSError):
        return _tool_of(int(procfs.stat(pid).field(_PARENT_FIELD))) == b"timeout"
    return False


def is_text_filter(pid: int) -> bool:
    """Whether the end of its input only makes it write what it has held back."""
    with contextlib.suppress(OSError):
        name = os.path.basename(procfs.read(pid, "cmdline").partition(b"\0")[0])
        if name.endswith(b"awk"):
            return not any(map(_AWK_MAY_ACT_AT_END.search, _arguments(pid)))
        return bool(_TEXT_FILTER.fullmatch(name))
    return False


def follows_names(pid: int) -> bool:
    """Whether it is a `tail` that may have yet to notice a new file."""
    with contextlib.suppress(OSError):
        return _tool_of(pid) == b"tail" and any(map(_BY_NAME.match, _arguments(pid)))
    return False


def is_copier(pid: int) -> bool:
    """Whether it copies a batch script's files to the job's output. See native/launcher/script.c."""
    with contextlib.suppress(OSError):
        return procfs.read(pid, "cmdline").startswith(b"towline-script\0")
    return False


def sizes_to_copy(pid: int) -> dict[int, int]:
    """By descriptor, the present size of each file that a copier reads."""
    with contextlib.suppress(OSError):
        return {fd: size_bytes for fd, _, size_bytes in _files_read_by(pid)}
    return {}


def has_copied(pid: int, sizes: Mapping[int, int]) -> bool:
    """Whether it has passed on that much. Unlike `is_behind`, this comes true even if the script goes on writing."""
    with contextlib.suppress(OSError):
        has_read = all(at >= min(size_bytes, sizes.get(fd, 0)) for fd, at, size_bytes in _files_read_by(pid))
        return has_read and procfs.stat(pid).state in (b"S", b"Z")
    return True


def is_behind(pid: int) -> bool:
    """Whether it is a `tail` or a script's copier that has yet to copy some of what its files hold."""
    with contextlib.suppress(OSError):
        copies = is_copier(pid) or _tool_of(pid) == b"tail"
        if copies and procfs.read(pid, "syscall").startswith(_WRITE_CALL):
            return True
        return copies and not (_has_read_all(pid) and procfs.stat(pid).state == b"S")
    return False
