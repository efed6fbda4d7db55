"""Tells without a query which chunks the index does not have. It is a Bloom filter, and is used only for hints.

A chunk may lie on any of a site's servers, so most questions reach a server that has none of their chunks. A query
takes a thread and the interpreter's lock several times, which costs ten times as much as the call itself.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence

import numpy as np

from towline.protocol.base import Digest
from towline.store.server.keys import KEY_DIGITS, Keys

_LEAST_BITS, _MOST_BITS = 1 << 22, 1 << 29
_BITS_PER_CHUNK = 32  # at the least, so that it takes at most one absent chunk in 250 for present


class _Bits:
    def __init__(self, count: int) -> None:
        self._bytes, self._mask = bytearray(count // 8), count - 1
        self.room = count // _BITS_PER_CHUNK

    def add(self, key: int) -> None:
        for bit in key & self._mask, key >> 32 & self._mask:
            self._bytes[bit >> 3] |= 1 << (bit & 7)
        self.room -= 1

    def add_all(self, keys: Keys) -> None:
        bits = (np.concatenate([keys, keys >> np.uint64(32)]) & np.uint64(self._mask)).astype(np.intp)
        np.bitwise_or.at(np.frombuffer(self._bytes, np.uint8), bits >> 3, (1 << (bits & 7)).astype(np.uint8))
        self.room -= len(keys)

    def may_have(self, digest: Digest) -> bool:
        try:
            key = int(digest[:KEY_DIGITS], 16)
        except ValueError:
            return True
        low, high = key & self._mask, key >> 32 & self._mask
        return bool(self._bytes[low >> 3] >> (low & 7) & self._bytes[high >> 3] >> (high & 7) & 1)


class Presence:
    """It forgets deleted chunks only when it is loaded again."""

    def __init__(self) -> None:
        self._bits: _Bits | None = None
        self._loading: _Bits | None = None

    def add(self, digests: Iterable[Digest]) -> None:
        """Call it once their rows are committed."""
        for digest in digests:
            with contextlib.suppress(ValueError):
                for bits in filter(None, (self._bits, self._loading)):
                    bits.add(int(digest[:KEY_DIGITS], 16))

    def possible(self, digests: Sequence[Digest]) -> Sequence[Digest]:
        """All of them until it has been loaded."""
        return list(filter(self._bits.may_have, digests)) if self._bits else digests

    @property
    def is_due(self) -> bool:
        return not self._bits or self._bits.room < 0

    async def load(self, chunk_count: int, keys_after: Callable[[str], Awaitable[tuple[Keys, str]]]) -> None:
        """With room for at least as many chunks again."""
        count = min(max(1 << (2 * chunk_count * _BITS_PER_CHUNK).bit_length(), _LEAST_BITS), _MOST_BITS)
        self._loading = bits = _Bits(count)
        try:
            after = None
            while after != "":
                keys, after = await keys_after(after or "")
                bits.add_all(keys)
            bits.room = max(bits.room, chunk_count)  # an index that has outgrown the largest filter
            self._bits = bits
        finally:
            self._loading = None
