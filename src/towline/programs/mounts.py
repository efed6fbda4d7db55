"""This machine's mounts, and which of them answer. Any look at a mount whose server is gone waits for ever."""

import contextlib
import os
import re
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from towline.host.clock import now_s

ANSWER_WITHIN_S = 2.0


class Mount(NamedTuple):
    path: bytes
    device: bytes
    kind: bytes


def read_mounts() -> list[Mount]:
    def unescaped(path: bytes) -> bytes:
        return re.sub(rb"\\([0-7]{3})", lambda found: bytes([int(found[1], 8)]), path)

    rows = (line.split(b" ") for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line)
    return [Mount(unescaped(row[4]), row[2], row[row.index(b"-", 6) + 1]) for row in rows]


class MountProbes:
    """Asks each mount once, in a thread that is left behind if it gets no answer."""

    def __init__(self) -> None:
        mounts = read_mounts()
        self._mounted = {os.fsdecode(each.path) for each in mounts}
        self._automatic = {os.fsdecode(each.path) for each in mounts if each.kind == b"autofs"}
        self._probes: dict[str, tuple[threading.Thread, float]] = {}  # with the instant at which each is given up

    def silent_among(self, paths: Iterable[str]) -> set[str]:
        """Those that are mount points, and do not answer."""
        return self._silent(self._mounted.intersection(paths))

    def can_list(self, directory: str) -> bool:
        """Listing a folder of the automounter's mounts it."""
        may_hang = directory in self._mounted or os.path.dirname(directory) in self._automatic
        return not (may_hang and self._silent({directory}))

    def _silent(self, paths: set[str]) -> set[str]:
        for path in paths - self._probes.keys():
            probe = threading.Thread(target=_look_at, args=(path,), daemon=True)
            self._probes[path] = probe, now_s() + ANSWER_WITHIN_S
            probe.start()
        for probe, until_s in (self._probes[path] for path in paths):
            probe.join(max(0.0, until_s - now_s()))
        return {path for path in paths if self._probes[path][0].is_alive()}


def _look_at(path: str) -> None:
    """A cache may answer `stat`, but only the server can answer `statvfs`."""
    with contextlib.suppress(OSError):
        os.stat(path)
        os.statvfs(path)
