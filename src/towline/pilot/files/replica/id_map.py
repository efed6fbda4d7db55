"""A table from files' ids to numbers, in 16 bytes an entry. A dict takes over 100."""

import struct

_ID, _ENTRY = struct.Struct("Q"), struct.Struct("QQ")
_ENTRY_BYTES = _ENTRY.size
_BUCKETS = 16381  # so that one has about a hundred entries in the largest job


class IdMap:
    def __init__(self) -> None:
        self._buckets: dict[int, bytearray] = {}

    def _find(self, file_id: int) -> tuple[bytearray, int] | None:
        if bucket := self._buckets.get(file_id % _BUCKETS):
            at = bucket.find(key := _ID.pack(file_id))
            while at > 0 and at % _ENTRY_BYTES:
                at = bucket.find(key, at + 1)
            if at >= 0:
                return bucket, at
        return None

    def get(self, file_id: int) -> int | None:
        found = self._find(file_id)
        return _ENTRY.unpack_from(*found)[1] if found else None

    def add(self, file_id: int, value: int = 0) -> None:
        """For an id that is not in the table."""
        if (bucket := self._buckets.get(file_id % _BUCKETS)) is None:
            bucket = self._buckets[file_id % _BUCKETS] = bytearray()
        bucket += _ENTRY.pack(file_id, value)

    def discard(self, file_id: int) -> None:
        if found := self._find(file_id):
            del found[0][found[1] : found[1] + _ENTRY_BYTES]
