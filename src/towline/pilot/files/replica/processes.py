"""Looks at the job's processes on this node. Each has the job's directory open as descriptor 800."""

import contextlib
import os
import stat
from collections.abc import Container, Iterator

_MOST_SEARCHES = 10


def processes_in(root: bytes) -> Iterator[bytes]:
    """Their directories in /proc."""
    for process in (b"/proc/" + name for name in os.listdir(b"/proc") if name.isdigit()):
        with contextlib.suppress(OSError):  # another user's, or it has ended
            if os.readlink(process + b"/fd/800") == root:
                yield process


def pipes_open_in(process: bytes) -> list[tuple[os.stat_result, bool]]:
    """Each with whether it is open for writing."""
    found = []
    with contextlib.suppress(OSError):
        for link in (process + b"/fd/" + name for name in os.listdir(process + b"/fd")):
            with contextlib.suppress(OSError):
                if stat.S_ISFIFO((status := os.stat(link)).st_mode):
                    found.append((status, bool(os.lstat(link).st_mode & stat.S_IWUSR)))
    return found


def shared_mappings(process: bytes, root: bytes) -> list[tuple[int, int, int, bytes]]:
    """Of files below `root`: the first address, the one after the last, the inode, and the path."""
    found = []
    with contextlib.suppress(OSError), open(process + b"/maps", "rb") as maps:
        for line in (line for line in maps if root + b"/" in line):
            addresses, rights, _, _, inode, path = line.rstrip(b"\n").split(None, 5)
            start, _, end = addresses.partition(b"-")
            if rights.endswith(b"s") and not path.startswith(root + b"/."):
                found.append((int(start, 16), int(end, 16), int(inode), path))
    return found


def mapped_inodes(root: bytes, *, to_write: bool, may_be_made_writable: Container[int] = ()) -> set[int]:
    """Of the files below `root` that a process has mapped; with `to_write`, so that it can change them.

    For those in `may_be_made_writable`, any shared mapping counts.

    A process may hand a mapping to a new child and end, so the search goes on until it finds no new process.
    """
    inodes, seen = set[int](), set[bytes]()
    for _ in range(_MOST_SEARCHES):
        if not (new := set(processes_in(root)) - seen):
            break
        seen |= new
        for process in new:
            rows = _rows_below(process + b"/maps", root)
            for rights, inode in ((row[1], int(row[4])) for row in rows):
                if not to_write or (rights.endswith(b"s") and (b"w" in rights or inode in may_be_made_writable)):
                    inodes.add(inode)
    return inodes


def _rows_below(maps: bytes, root: bytes) -> list[list[bytes]]:
    with contextlib.suppress(OSError), open(maps, "rb") as lines:
        return [line.split(None, 5) for line in lines if root + b"/" in line and root + b"/." not in line]
    return []


def runs_code_of(process: bytes, root: bytes, inode: int) -> bool:
    """Whether it has an executable mapping of that file below `root`."""
    with contextlib.suppress(OSError), open(process + b"/maps", "rb") as maps:
        rows = (line.split(None, 5) for line in maps if root + b"/" in line)
        return any(b"x" in row[1] and int(row[4]) == inode for row in rows)
    return False
