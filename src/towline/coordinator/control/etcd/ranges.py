"""Divides a long read of etcd's keys into requests.

etcd visits every key of a range, even beyond the request's limit. If each range ran to the last key, reading n records
would cost n squared. So a range covers only the keys that share a prefix with its first, and the prefix is made longer
or shorter until a range holds a few pages.
"""

from typing import NamedTuple

PAGE_BYTES = 2 << 20
_LEAST_RECORDS, _MOST_RECORDS = 16, 1000


class PageRead(NamedTuple):
    last_key: bytes
    records: int
    size_bytes: int
    keys_in_range: int


class Ranges:
    """The next request is for `limit` keys from `start`, up to but without `end`. All keys below `start` are read."""

    def __init__(self, start: bytes, end: bytes) -> None:
        self.start, self._last_end = start, end
        self.limit = 16 * _LEAST_RECORDS
        self._prefix_bytes = 0

    @property
    def is_done(self) -> bool:
        return self.start >= self._last_end

    @property
    def end(self) -> bytes:
        prefix = self.start[: self._prefix_bytes].rstrip(b"\xff")
        return min(prefix[:-1] + bytes([prefix[-1] + 1]), self._last_end) if prefix else self._last_end

    def advance(self, page: PageRead) -> None:
        self.start = page.last_key + b"\0" if page.keys_in_range > page.records else self.end
        if page.keys_in_range > 8 * _MOST_RECORDS:
            self._prefix_bytes += 1
        elif page.keys_in_range < _MOST_RECORDS // 8:
            self._prefix_bytes = max(0, min(self._prefix_bytes, len(self.start)) - 1)
        if page.records:
            fitting = PAGE_BYTES * page.records // max(1, page.size_bytes)
            self.limit = max(_LEAST_RECORDS, min(fitting, _MOST_RECORDS))
