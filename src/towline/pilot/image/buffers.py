"""Memory that a parked process copies its pages into, and from which the proxy stores them.

A first touch of a page costs several times as much as the copy, so buffers are kept from one cut to the next for as
long as the node can spare them.
"""

import contextlib
import mmap
import os
import re
from pathlib import Path


class Buffer:
    """Never shrinks, and goes only with its last reference: a cancelled write may still be reading from it."""

    def __init__(self) -> None:
        self._file = open(os.memfd_create("towline-image"), "r+b", buffering=0)  # noqa: SIM115
        self.view = memoryview(b"")

    def __del__(self) -> None:
        self._file.close()

    @property
    def fd(self) -> int:
        return self._file.fileno()

    @property
    def used_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    def reserve(self, size_bytes: int) -> None:
        if size_bytes > len(self.view):
            size_bytes *= 2  # costs nothing until it is touched, and saves mapping it anew at each cut
            self._file.truncate(size_bytes)
            self.view = memoryview(mmap.mmap(self.fd, size_bytes, prot=mmap.PROT_READ))


def spare_bytes() -> int:
    """What can still be allocated, on the node and within the pilot's control groups."""
    spare = [_numbers(Path("/proc/meminfo"))["MemAvailable"] << 10]
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if not controllers:
            spare += _spare_in_groups(Path("/sys/fs/cgroup"), group, "max", "current", "")
        elif "memory" in controllers.split(","):
            spare += _spare_in_groups(
                Path("/sys/fs/cgroup/memory"), group, "limit_in_bytes", "usage_in_bytes", "total_"
            )
    return min(spare)


def _spare_in_groups(mount: Path, group: str, limit: str, usage: str, prefix: str) -> list[int]:
    spare = []
    leaf = Path(group.lstrip("/"))
    for directory in (mount / path for path in (leaf, *leaf.parents)):
        with contextlib.suppress(OSError, ValueError, KeyError):  # no such controller here, or no limit
            limit_bytes = int((directory / f"memory.{limit}").read_text())
            counts = _numbers(directory / "memory.stat")
            cached_bytes = counts[f"{prefix}inactive_file"] + counts[f"{prefix}active_file"]
            spare.append(limit_bytes - int((directory / f"memory.{usage}").read_text()) + cached_bytes)
    return spare


def _numbers(path: Path) -> dict[str, int]:
    return {name: int(number) for name, number in re.findall(r"^(\w+):? +(\d+)", path.read_text(), re.MULTILINE)}
