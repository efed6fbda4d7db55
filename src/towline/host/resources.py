"""The cores and the memory that this process has really been given, and what kind of disk a path is on."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

IN_MEMORY = ("tmpfs", "ramfs")


def first_thread_of(cpu: int) -> int:
    """The first hardware thread of this CPU's core, which identifies the core."""
    with contextlib.suppress(OSError):
        siblings = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text()
        return int(siblings.replace("-", ",").split(",")[0])
    return cpu


def core_count() -> int:
    return len(set(map(first_thread_of, os.sched_getaffinity(0))))


def memory_limit_bytes(root: Path = Path("/")) -> int:
    """The least of the machine's memory, and the limits of this process's control groups."""
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_group_limits(root)])


def _group_limits(root: Path) -> Iterator[int]:
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            mount, name = ("memory", "memory.limit_in_bytes") if controllers else ("", "memory.max")
            for group in (own := Path(path.lstrip("/")), *own.parents):
                with contextlib.suppress(OSError, ValueError):  # no limit reads as "max"
                    yield int((root / "sys/fs/cgroup" / mount / group / name).read_text())


def file_system(directory: Path) -> str:
    directory, kind = directory.resolve(), "unknown"
    for line in Path("/proc/self/mounts").read_text(errors="surrogateescape").splitlines():
        _, point, point_kind, *_ = line.split(" ")
        if directory.is_relative_to(re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), point)):
            kind = point_kind  # a later mount covers an earlier one
    return kind
