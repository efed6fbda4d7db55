"""Keeps Python's cycle collector from walking a large state, which would keep every request waiting for a second.

Whatever has survived a full collection is frozen, so that the next looks only at newer objects. A frozen object is
still freed when nothing refers to it. Those in cycles wait until the heap has doubled, or a term has ended.
"""

import gc
import sys

_LEAST_BLOCKS = 2_000_000


class _Freezer:
    def __init__(self) -> None:
        self._thaw_above_blocks = _LEAST_BLOCKS
        self._is_thawed = False

    def thaw(self) -> None:
        gc.unfreeze()
        self._is_thawed = True

    def start_afresh(self) -> None:
        self._thaw_above_blocks, self._is_thawed = max(_LEAST_BLOCKS, 2 * sys.getallocatedblocks()), False
        gc.freeze()

    def __call__(self, phase: str, info: dict[str, int]) -> None:
        if phase != "stop" or info["generation"] < 2:
            return
        if self._is_thawed:
            self.start_afresh()
        elif sys.getallocatedblocks() > self._thaw_above_blocks:
            self.thaw()
        else:
            gc.freeze()


_freezer = _Freezer()


def keep_collections_short() -> None:
    gc.freeze()
    gc.set_threshold(10_000, 2, 2)
    gc.callbacks.append(_freezer)


def spare_the_new_term() -> None:
    """What a standby has loaded is no garbage, and a failover is the worst time to find that out."""
    if _freezer in gc.callbacks:
        _freezer.start_afresh()


def free_the_last_term() -> None:
    """Or its state would stay in memory beside the next one's."""
    if _freezer in gc.callbacks:
        _freezer.thaw()
        gc.collect()
