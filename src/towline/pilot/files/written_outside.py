"""Remembers what the job has written below TOWLINE_WRITABLE, where a site's software may lie beside it.

All that lies in a directory which the job has made counts too. Every node knows the same, also after a move, since the
disk may be shared.
"""

import hashlib
import os
from collections import deque
from collections.abc import Iterable

from towline.pilot.files.changes import SoughtInMemory
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.outside import Outside

_MOST_FIRST = _MOST_LATEST = 10_000


def _key_of(path: bytes) -> bytes:
    return hashlib.blake2b(path, digest_size=8).digest()


class WrittenOutside:
    def __init__(self, outside: Outside, exchange: Exchange) -> None:
        self._outside, self._exchange = outside, exchange
        self.keys: dict[bytes, None] = {}  # of the first paths and the latest, in their order
        self._latest: deque[bytes] = deque()

    def add(self, keys: Iterable[bytes]) -> None:
        for key in keys:
            if key not in self.keys and len(self.keys) >= _MOST_FIRST:
                self._latest.append(key)
            self.keys[key] = None
            if len(self._latest) > _MOST_LATEST:
                del self.keys[self._latest.popleft()]

    def note(self, real_path: bytes) -> None:
        """A process on this node is about to make, replace or empty the path. `mv` tries that on a folder, in vain."""
        if self._outside.is_below_named(real_path) and not (self._is_noted(real_path) or os.path.isdir(real_path)):
            self.add([key := _key_of(real_path)])
            self._exchange.flush(SoughtInMemory(0, b"", written=key))

    async def includes(self, real_path: bytes) -> bool:
        if self._outside.is_below_named(real_path) and not self._is_noted(real_path):
            await self._exchange.round_trip()
        return self._is_noted(real_path)

    def _is_noted(self, path: bytes) -> bool:
        while self._outside.is_below_named(path):
            if _key_of(path) in self.keys:
                return True
            path = os.path.dirname(path)
        return False
