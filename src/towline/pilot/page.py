"""The page that a proxy shares with an incarnation's ranks. Mirrors `struct node_page` in native/shim.h."""

import mmap
import os
from pathlib import Path

from towline.host.clock import now_s
from towline.protocol.levels import LEVEL

_LEASE_UNTIL, _LEVEL = 0, 1  # in 64-bit words


class NodePage:
    def __init__(self, run_dir: Path, level: int = LEVEL) -> None:
        fd = os.open(run_dir / "node.page", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            os.ftruncate(fd, mmap.PAGESIZE)
            self._words = memoryview(mmap.mmap(fd, mmap.PAGESIZE)).cast("q")
        finally:
            os.close(fd)
        self._words[_LEVEL] = level

    def lease_until(self, instant_s: float) -> None:
        self._words[_LEASE_UNTIL] = int(instant_s * 1e9)

    @property
    def leased(self) -> bool:
        return now_s() * 1e9 < self._words[_LEASE_UNTIL]
