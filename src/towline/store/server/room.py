"""How much more a server may store, by its quota and by its disk."""

import contextlib
import math
from collections.abc import Iterator

from towline.store.api import StoreError
from towline.store.server.blobs import Blobs, as_store_error
from towline.store.server.index import Index


class Room:
    def __init__(self, index: Index, blobs: Blobs, quota_bytes: int | None) -> None:
        self._index, self._blobs, self._quota_bytes = index, blobs, quota_bytes
        self.arriving_bytes = 0  # reserved, and not yet in the index
        self.yielding_bytes = 0  # of a cache on the same disk, which shrinks as the store grows

    @property
    def stored_bytes(self) -> int:
        return max(0, self._index.size_bytes)

    def free_bytes(self) -> int:
        with as_store_error():
            on_disk = self._blobs.free_bytes()
        return int(
            max(0, min(1 << 60 if on_disk is None else on_disk + self.yielding_bytes, self.unused_quota_bytes()))
        )

    def unused_quota_bytes(self) -> float:
        return math.inf if self._quota_bytes is None else self._quota_bytes - self.stored_bytes

    def require(self, size_bytes: int) -> int:
        """Raises StoreError unless there is room for `size_bytes`. Returns how many bytes are free."""
        free_bytes = self.free_bytes()
        if size_bytes + self.arriving_bytes > free_bytes:
            over_quota = self._quota_bytes is not None and self._quota_bytes - self.stored_bytes <= free_bytes
            limit = f"its quota of {self._quota_bytes:,} bytes is used up" if over_quota else "its disk is full"
            raise StoreError(limit, "full")
        return free_bytes - self.arriving_bytes

    @contextlib.contextmanager
    def reserving(self, size_bytes: int, *, is_written: bool = False) -> Iterator[None]:
        """`is_written`: it has its room on the disk already, and only the quota can refuse it."""
        needed_bytes = self.stored_bytes + self.arriving_bytes + size_bytes
        if not is_written or (self._quota_bytes is not None and needed_bytes > self._quota_bytes):
            self.require(size_bytes)
        self.arriving_bytes += size_bytes
        try:
            yield
        finally:
            self.arriving_bytes -= size_bytes
