"""Memory that a parked process copies its pages into, and from which the proxy stores them.

A first touch of a page costs several times as much as the copy, so buffers are kept from one cut to the next for as
long as the node can spare them.
"""

import contextlib
import os
import re
import weakref
from pathlib import Path


class Buffer:
    """Goes only with its last reference, since the thread of a cancelled cut may still be using it."""

    def __init__(self) -> None:
        self.fd = os.memfd_create("towline-image")
        weakref.finalize(self, os.close, self.fd)

    @property
    def used_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512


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
