"""Millions of chunks in little memory. A chunk's key is the first 8 bytes of its hash.

Two chunks may have one key, so a key is only ever a reason to keep a chunk, or to look at its row.
"""

import threading
from collections import deque
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from towline.protocol.base import Digest

KEY_DIGITS = 16
_LONGEST_RUN = 1 << 21  # keys. It bounds the memory that a merge needs

Keys = NDArray[np.uint64]
_Run = tuple[Keys, NDArray[np.int32]]  # sorted keys, and their counts


def pack_keys(digests: Iterable[Digest]) -> bytes:
    """As keys are stored and sent."""
    return bytes.fromhex("".join(digest[:KEY_DIGITS] for digest in digests))


def keys_of_raw(digests: bytes) -> bytes:
    return np.frombuffer(digests, np.uint64)[::4].tobytes()


def unpack_keys(*parts: bytes) -> Keys:
    return np.frombuffer(b"".join(parts), ">u8").astype(np.uint64)


def packed(keys: Keys) -> bytes:
    return keys.astype(">u8").tobytes()


def distinct(keys: Keys) -> Keys:
    """Sorted. With counts NumPy sorts, and lets other threads run meanwhile."""
    return np.unique(keys, return_counts=True)[0]


def _search(keys: Keys, among: Keys) -> tuple[NDArray[np.bool_], NDArray[np.intp]]:
    places = among.searchsorted(keys)
    return among.take(places, mode="clip") == keys if len(among) else np.zeros(len(keys), bool), places


def are_among(keys: Keys, among: Keys) -> NDArray[np.bool_]:
    """`among` is sorted."""
    return _search(keys, among)[0]


def _merged(*runs: _Run) -> _Run:
    keys = np.concatenate([keys[counts > 0] for keys, counts in runs])
    order = keys.argsort(kind="stable")
    return keys[order], np.concatenate([counts[counts > 0] for _, counts in runs])[order]


class KeyCounts:
    """How many times each key is named, in 12 bytes a key. A change costs about as much as its own keys.

    `add` and `remove` only take note. All the other calls block, and may come from any thread.
    """

    def __init__(self) -> None:
        self._runs: list[_Run] = []  # a key is in only one
        self._changes = deque[tuple[bytes, bool]]()
        self._freed: list[bytes] = []
        self._lock = threading.RLock()

    def add(self, keys: bytes) -> None:
        if keys:
            self._changes.append((keys, True))

    def remove(self, keys: bytes) -> None:
        if keys:
            self._changes.append((keys, False))

    def settle(self) -> None:
        with self._lock:
            if not self._changes:
                return
            changes = [self._changes.popleft() for _ in range(len(self._changes))]
            for is_added, apply in ((True, self._add), (False, self._remove)):
                changed = unpack_keys(*(keys for keys, kind in changes if kind == is_added))
                for at in range(0, len(changed), _LONGEST_RUN):
                    keys, counts = np.unique(changed[at : at + _LONGEST_RUN], return_counts=True)
                    apply(keys, counts.astype(np.int32))

    def _add(self, keys: Keys, counts: NDArray[np.int32]) -> None:
        for old_keys, old_counts in (runs := self._runs):
            found, places = _search(keys, old_keys)
            old_counts[places[found]] += counts[found]
            keys, counts = keys[~found], counts[~found]
        runs.append((keys, counts))
        while len(runs) > 1 and len(runs[-2][0]) <= min(2 * (last := len(runs[-1][0])), _LONGEST_RUN - last):
            runs[-2:] = [_merged(*runs[-2:])]

    def _remove(self, keys: Keys, counts: NDArray[np.int32]) -> None:
        for at, (old_keys, old_counts) in enumerate(self._runs):
            found, places = _search(keys, old_keys)
            old_counts[places[found]] -= counts[found]
            self._freed.append(packed(keys[found][old_counts[places[found]] == 0]))
            if found.any() and 2 * np.count_nonzero(old_counts) < len(old_counts):
                self._runs[at] = _merged(self._runs[at])
        self._runs = sorted((run for run in self._runs if len(run[0])), key=lambda run: -len(run[0]))

    def take_freed(self) -> bytes:
        """The keys whose counts have fallen to 0 since the last call."""
        with self._lock:
            self.settle()
            freed, self._freed = self._freed, []
            return b"".join(freed)

    def not_named(self, keys: Keys) -> Keys:
        with self._lock:
            self.settle()
            for old_keys, counts in self._runs:
                found, places = _search(keys, old_keys)
                found[found] = counts[places[found]] > 0
                keys = keys[~found]
            return keys

    def named_but_not_in(self, sets: Iterable[Keys]) -> Keys:
        """Each of `sets` is sorted, and so is the answer."""
        with self._lock:
            self.settle()
            parts, sets = [], list(sets)
            for keys, counts in self._runs:
                left = keys[counts > 0]
                for among in sets:
                    left = left[~are_among(left, among)]
                parts.append(packed(left))
            return np.sort(unpack_keys(*parts))
