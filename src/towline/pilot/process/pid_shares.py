"""Process ids for a job with more nodes than free generations (see `pids.py`). Each node then gets a *share* of one.

No share holds the id of a live process. A node whose kernel has given out more ids than its share holds must not go on.
"""

import secrets
import threading
from collections.abc import Collection, Iterable

from towline.pilot.process.pids import NOBODY, Window, generations_after

_BLOCK_IDS = 1 << 13  # of the smallest share


def blocks_of(ids: Iterable[int]) -> set[int]:
    return {each // _BLOCK_IDS for each in ids}


def shares_for(nodes: int, last: int, left_out: Collection[int], blocks_alive: Collection[int]) -> list[range]:
    """The largest that will do, from the generations after `last` that are not `left_out`. Empty if none will."""
    generations, size = [each for each in generations_after(last) if each not in left_out], NOBODY
    while size >= _BLOCK_IDS:
        taken = {block * _BLOCK_IDS // size for block in blocks_alive}
        starts = (start for each in generations for start in range(each * NOBODY, (each + 1) * NOBODY, size))
        if len(free := [start for start in starts if start // size not in taken]) >= nodes:
            return [range(start + 1, start + size) for start in free[:nodes]]  # NOBODY itself is no id
        size //= 2
    return []


def with_share(window: Window, share: range) -> Window:
    """Its start is random, or a node would give out the very ids that ended processes of the share have had."""
    share = share[secrets.randbelow(len(share) // 4) :]
    return window._replace(share_first=share.start, share_size=min(len(share), window.host_limit))


def newest_host_id() -> int:
    (thread := threading.Thread()).start()
    thread.join()
    assert thread.native_id
    return thread.native_id


class ShareUse:
    def __init__(self, window: Window) -> None:
        self._window, self._used = window, 0

    def excess(self) -> str | None:
        """Why the node cannot go on, if so. It must be asked more often than the kernel's ids go round."""
        window = self._window
        if window.share_size < window.host_limit:
            self._used += (newest_host_id() - window.first_host - self._used) % window.host_limit
        if self._used < window.share_size:
            return None
        return (
            f"the node has started over {window.share_size:,} processes and threads, which is its share of the job's"
            " process ids. If this recurs, checkpoint the job more often, or run it on fewer nodes"
        )
