"""The cores and the memory that this process has really been given, and what kind of disk a path is on."""

import contextlib
import functools
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

IN_MEMORY = ("tmpfs", "ramfs")
_NO_LIMIT_BYTES = 1 << 62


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
    machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([machine_bytes, *(limit_bytes for _, limit_bytes in _limited_groups(root))])


def spare_bytes(root: Path = Path("/")) -> int:
    """What can still be allocated, on the machine and within this process's control groups.

    A proxy asks several times a second, so it reads only what can lower the answer.
    """
    spare = _number_after("MemAvailable:", _read(f"{root}/proc/meminfo")) << 10
    for group, limit_bytes in _limited_groups(root):
        with contextlib.suppress(OSError, ValueError):
            if (unused_bytes := limit_bytes - int(_read(group.usage))) < spare:
                counts = _read(group.counts)
                cached_bytes = sum(_number_after(f"{group.prefix}{kind}active_file", counts) for kind in ("", "in"))
                spare = min(spare, unused_bytes + cached_bytes)
    return spare


class _Group(NamedTuple):
    """The files of a control group for memory."""

    limit: str
    usage: str
    counts: str
    prefix: str  # of the counts that include the groups below


def _limited_groups(root: Path) -> Iterator[tuple[_Group, int]]:
    for group in _groups(root, _read(f"{root}/proc/self/cgroup")):
        with contextlib.suppress(OSError, ValueError):  # no limit reads as "max", or as a huge number
            if (limit_bytes := int(_read(group.limit))) < _NO_LIMIT_BYTES:
                yield group, limit_bytes


@functools.lru_cache(maxsize=1)
def _groups(root: Path, membership: str) -> list[_Group]:
    groups = []
    for line in membership.splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            mount, prefix = ("memory", "total_") if controllers else ("", "")
            names = ("limit_in_bytes", "usage_in_bytes", "stat") if controllers else ("max", "current", "stat")
            for group in (own := Path(path.lstrip("/")), *own.parents):
                limit, usage, counts = (str(root / "sys/fs/cgroup" / mount / group / f"memory.{n}") for n in names)
                groups.append(_Group(limit, usage, counts, prefix))
    return groups


def _read(path: str) -> str:
    """A small file of the kernel's, without the objects and calls of `Path.read_text`."""
    fd = os.open(path, os.O_RDONLY)
    try:
        return os.fsdecode(os.read(fd, 1 << 16))
    finally:
        os.close(fd)


def _number_after(name: str, lines: str) -> int:
    return int(f"\n{lines}".partition(f"\n{name} ")[2].lstrip().partition("\n")[0].removesuffix(" kB"))


def file_system(directory: Path) -> str:
    directory, kind = directory.resolve(), "unknown"
    for line in Path("/proc/self/mounts").read_text(errors="surrogateescape").splitlines():
        _, point, point_kind, *_ = line.split(" ")
        if directory.is_relative_to(re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), point)):
            kind = point_kind  # a later mount covers an earlier one
    return kind
