"""Looks at one copy of a chunk on a server's disk, and remembers when it last hashed each. Its calls block."""

import contextlib
import errno
import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from towline.host.clock import now_s
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data, digest_of
from towline.store.server.blobs import Blobs, Row
from towline.store.server.read_batch import ReadBatch
from towline.store.server.reads import Reads

TRUSTED_S = 6 * 3600.0  # no older hash check is relied on, nor one from before the server started
TRUSTED_FOR_CUTS_S = 24 * 3600.0  # but a cut relies on the checks of a day, which the index records
_MOST_UNRECORDED = 1 << 16
_MOST_REMEMBERED = 1 << 19  # copies; it forgets the older half when it knows twice as many


class Finding(NamedTuple):
    row: Row
    data: Data | None = None
    hashed_at: str | None = None  # the file's stamp, if its bytes have just been hashed
    absent: bool = False
    damaged: bool = False
    error: OSError | None = None

    @property
    def is_whole(self) -> bool:
        return not (self.absent or self.damaged or self.error)


class Inspector:
    def __init__(self, blobs: Blobs, reads: Reads, is_awaited: Callable[[Digest], bool]) -> None:
        """`is_awaited` tells whether a confirmation needs the chunk hashed."""
        self._blobs, self._reads, self._is_awaited = blobs, reads, is_awaited
        self._unrecorded = deque[tuple[Row, float]](maxlen=_MOST_UNRECORDED)
        self._hashed_at_s = dict[int, float](), dict[int, float]()  # the newer half, and the older

    def is_trusted(self, row: Row, hashed_since_s: float, *, afresh: bool) -> bool:
        """Whether the copy may be relied on without being read, so long as its stamp has not changed."""
        return not row.blob or (self._blobs.checks_itself and not afresh) or self._last_hashed_s(row) >= hashed_since_s

    def hash_age_s(self, row: Row) -> float:
        """Infinite if it remembers no check, and 0 for a copy that needs none."""
        return 0.0 if self.is_trusted(row, math.inf, afresh=False) else now_s() - self._last_hashed_s(row)

    def take_unrecorded(self) -> list[tuple[Row, float]]:
        """The checks since the last call, with their times."""
        return [self._unrecorded.popleft() for _ in range(len(self._unrecorded))]

    def _last_hashed_s(self, row: Row) -> float:
        key, (newer, older) = hash((row.blob, row.stamp)), self._hashed_at_s
        return newer.get(key) or older.get(key, -math.inf)

    def _note_hashed(self, row: Row, at_s: float) -> None:
        """Only a read past the cache is a check of the copy. The hash on receipt checks only the network."""
        if len(self._hashed_at_s[0]) > _MOST_REMEMBERED:
            self._hashed_at_s = {}, self._hashed_at_s[0]
        self._hashed_at_s[0][hash((row.blob, row.stamp))] = at_s
        self._unrecorded.append((row, at_s))

    def read(self, row: Row, batch: ReadBatch | None = None, *, cached: bool = True) -> Finding:
        """Only the second try is believed: a cache may hold a wrong page, or a stale "no such file"."""
        if row.blob is None:
            is_whole = isinstance(row.data, bytes) and (digest_of(row.data), len(row.data)) == (row.digest, row.size)
            return Finding(row, row.data) if is_whole else Finding(row, damaged=True)
        finding = Finding(row, absent=True)
        for use_cache, shared in ((cached, batch), (False, None)) if row.owns_blob else ():
            source = shared or ReadBatch(self._blobs)
            try:
                with self._reads.timing(row.digest, row.pack or row.blob):
                    stamp = None if self._blobs.checks_itself else source.stamp(row.blob)
                    data, began_s = source.read(row.blob, cached=use_cache)
            except OSError as error:
                finding = Finding(row, absent=True) if error.errno == errno.ENOENT else Finding(row, error=error)
                continue
            if digest_of(data) == row.digest:
                if len(data) != row.size:
                    return Finding(row, absent=True)
                if not use_cache:
                    self._note_hashed(row._replace(stamp=stamp or row.stamp), began_s)
                return Finding(row, data, stamp)
            finding = Finding(row, damaged=True)
        return finding

    def read_unchecked(self, row: Row, batch: ReadBatch) -> Finding:
        """For a reader that hashes it anyway. It is hashed here too where that spares `check` a read of its own."""
        if row.blob and self._last_hashed_s(row) > -math.inf and not self._is_awaited(row.digest):
            with contextlib.suppress(OSError), self._reads.timing(row.digest, row.pack or row.blob):
                if len(data := batch.read(row.blob, cached=True)[0]) == row.size:
                    return Finding(row, data)
        return self.read(row, batch, cached=False)

    def check(self, row: Row, batch: ReadBatch, *, must_read: bool) -> Finding:
        """Without `must_read`, a blob is read only if it has been rewritten."""
        stamp = None
        if row.blob and row.owns_blob:
            if not (stamp := batch.known_stamp(row.blob)):
                with contextlib.suppress(OSError), self._reads.timing(row.digest, row.pack or row.blob):
                    stamp = batch.stamp(row.blob)
            is_plausible = isinstance(row.size, int) and 0 <= row.size <= MAX_CHUNK_BYTES
            if stamp and stamp == row.stamp and is_plausible and not must_read:
                return Finding(row)
        finding = self.read(row, batch, cached=False)
        return finding._replace(data=None, hashed_at=finding.hashed_at or stamp)
