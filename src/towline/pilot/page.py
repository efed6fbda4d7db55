"""The page that a proxy shares with an incarnation's ranks. It is `struct node_page` in native/shim.h."""

import mmap
import os

from towline.host.clock import now_s
from towline.host.layouts import image as native
from towline.pilot.run_directory import RunPath
from towline.protocol.levels import LEVEL


class NodePage:
    def __init__(self, run_dir: RunPath, level: int = LEVEL) -> None:
        fd = (run_dir / "node.page").open(os.O_RDWR | os.O_CREAT)
        try:
            os.posix_fallocate(fd, 0, mmap.PAGESIZE)
            self._page = native.NodePage.from_buffer(mmap.mmap(fd, mmap.PAGESIZE))
        finally:
            os.close(fd)
        self._page.level = level

    def lease_until(self, instant_s: float) -> None:
        self._page.lease_until_ns = int(instant_s * 1e9)

    @property
    def leased(self) -> bool:
        return bool(now_s() * 1e9 < self._page.lease_until_ns)

    def note_unseen_masks(self) -> None:
        self._page.sets_masks_unseen = 1
