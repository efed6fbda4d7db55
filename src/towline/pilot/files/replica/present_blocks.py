"""Shows processes which blocks of a stale file are on this node, so that they read those without asking.

A file's entry has room for one range. Ranks that read in several places also look here (native/files/present_blocks.c).
The table is only a cache, and what it says of a file holds for one version of it.
"""

import ctypes
import mmap

from towline.host.layouts import files as native
from towline.host.layouts.files import BLOCK_BYTES, STRETCH_BLOCKS, STRETCH_STEP, STRETCHES

TABLE_BYTES = ctypes.sizeof(native.PresentBlocks)
_STRETCH_BYTES = STRETCH_BLOCKS * BLOCK_BYTES
_MOST_AT_ONCE = 64  # stretches for one read. Beside a longer one, asking costs nothing


class PresentBlocks:
    def __init__(self, fd: int, offset: int) -> None:
        self._stretches = native.PresentBlocks.from_buffer(mmap.mmap(fd, TABLE_BYTES, offset=offset)).stretches

    def show(self, file_id: int, version: int, present: tuple[int, int], read: tuple[int, int]) -> None:
        """Of the range that is `present`, it shows the stretches that the read has reached."""
        first, end = -(-present[0] // BLOCK_BYTES), present[1] // BLOCK_BYTES
        for number in range(read[0] // _STRETCH_BYTES, read[1] // _STRETCH_BYTES + 1)[:_MOST_AT_ONCE]:
            low, high = max(first - number * STRETCH_BLOCKS, 0), min(end - number * STRETCH_BLOCKS, STRETCH_BLOCKS)
            if low < high:
                self._add(file_id, version, number, (1 << high) - (1 << low))

    def _add(self, file_id: int, version: int, number: int, blocks: int) -> None:
        stretch = self._stretches[(file_id * STRETCH_STEP + number) % STRETCHES]
        if (stretch.id, stretch.version, stretch.number) == (file_id, version, number):
            stretch.blocks |= blocks
            return
        stretch.changes += 1
        stretch.id, stretch.version, stretch.number, stretch.blocks = file_id, version, number, blocks
        stretch.changes += 1
