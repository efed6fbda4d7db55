"""Lines up the nodes that read the same chunk, so that each gets it from the one before. See `pilot/node/sharing.py`.

A node is only ever sent to one that asked earlier, and each node gets one follower for a chunk. So no node sends more
than it has read, and the store sends a chunk once for each chain. All of this is only a hint, and is kept in memory.
"""

from collections import OrderedDict
from typing import NamedTuple

from towline.host.clock import now_s
from towline.protocol.base import Digest
from towline.protocol.store import JoinChains

MOST_NODES = 32  # of a chain that is still passing the chunk on, since each adds a delay
_PASSED_ON_S = 2.0  # after so long a chain has most likely finished, and the next node counts as the second
_REMEMBERED_S = 60.0  # a pilot may have ended since
_MOST_CHAINS = 1 << 16


class _Tail(NamedTuple):
    address: str
    place: int
    joined_at_s: float


class ReaderChains:
    def __init__(self) -> None:
        self._tails: OrderedDict[tuple[str, Digest], _Tail] = OrderedDict()  # by site and chunk, oldest first

    def join(self, site: str, request: JoinChains) -> dict[Digest, str]:
        before: dict[Digest, str] = {}
        for digest in request.digests:
            place = 0
            if (tail := self._tails.pop((site, digest), None)) and tail.address != request.address:
                age_s = now_s() - tail.joined_at_s
                place = (1 if age_s > _PASSED_ON_S else tail.place + 1) % MOST_NODES * (age_s < _REMEMBERED_S)
                before |= {digest: tail.address} if place else {}
            self._tails[site, digest] = _Tail(request.address, place, now_s())
        while len(self._tails) > _MOST_CHAINS:
            self._tails.popitem(last=False)
        return before
