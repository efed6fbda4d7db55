"""Whether a server can take chunks: its storage must write them, read them back, and answer for its index.

A server that may be hung says so in each reply, and its callers then try elsewhere too (`hangs.py`). One that is sure
refuses new chunks, so that no caller needs fresh news of it.
"""

import asyncio
import contextlib
import math
import secrets
from collections.abc import Awaitable, Iterator
from typing import NoReturn

from towline.host.clock import now_s
from towline.host.tasks import Tasks, first_of
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.hangs import HUNG_AFTER_S, SURELY_HUNG_S, TIMES_SLOWER
from towline.store.server.blobs import Blobs, as_store_error
from towline.store.server.chunk_table import ChunkTable
from towline.store.server.reads import Reads

_SLOW_WRITE_S = 2.0
_TRIAL_WAIT_S = 0.5
_LATE_WRITE_S = 0.15  # a caller that asks after such a write should hear whether the disk has become slow
_LOOK_EVERY_S = 0.25
_READS_HANG = "it is hung, since its storage does not answer a read"


class Medium:
    """It makes a trial write only after a real one has failed or stalled, since requests to a bucket have a price."""

    def __init__(self, blobs: Blobs, table: ChunkTable, reads: Reads) -> None:
        self._blobs, self._table, self._reads = blobs, table, reads
        self._failure: StoreError | None = None
        self._writing_since_s: dict[object, float] = {}  # oldest first
        self._trial: asyncio.Task[None] | None = None
        self._trial_began_s = 0.0
        self._trial_read: asyncio.Task[None] | None = None
        self._trial_reads_since_s, self._trial_read_ended_s = math.inf, -math.inf
        self._wrote_at_s = -math.inf
        self.doubts_reads = False  # a chunk could not be read, or was damaged, since the last trial
        self._read_failure = ""

    @property
    def hung_s(self) -> float:
        return max(self.writes_hung_s, self._reads.hung_s, self._table.index.queries_hung_s)

    @property
    def writes_hung_s(self) -> float:
        """For how long a commit or a trial has been under way with no write ending, if that is too long; or else 0."""
        index, is_trying = self._table.index, self._trial and not self._trial.done()
        since_s = min(index.committing_since_s, self._trial_began_s if is_trying else math.inf)
        stalled_s = now_s() - max(since_s, self._wrote_at_s)
        return stalled_s if stalled_s > max(HUNG_AFTER_S, TIMES_SLOWER * index.longest_recent_commit_s) else 0.0

    async def until_not_hung(self) -> None:
        while self.writes_hung_s:
            await asyncio.sleep(_LOOK_EVERY_S)

    async def unless_surely_hung(self, work: Awaitable[None]) -> None:
        async def give_up() -> NoReturn:
            while self.writes_hung_s < SURELY_HUNG_S:
                await asyncio.sleep(_LOOK_EVERY_S)
            raise StoreError("it is hung, since its storage finishes no write")

        await first_of(work, give_up)

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._writing_since_s[write := object()] = now_s()
        late = asyncio.get_running_loop().call_later(_LATE_WRITE_S, self._table.index.measure_lag)
        try:
            yield
            self._wrote_at_s = now_s()
        except StoreError as error:
            self._failure = StoreError(f"it cannot write: {error}", error.code)
            raise
        finally:
            late.cancel()
            del self._writing_since_s[write]

    async def require_writable(self, background: Tasks, silence_s: float) -> None:
        """Raises StoreError unless the last write or a trial since has worked. A trial may take `silence_s`."""
        oldest_s = next(iter(self._writing_since_s.values()), now_s())
        # A disk that stalls holds up the index too, which shows as lag. A service of its own does not.
        has_stalled = self._blobs.checks_itself and now_s() > oldest_s + _SLOW_WRITE_S
        if (self._failure or has_stalled) and (self._trial is None or self._trial.done()):
            self._trial, self._trial_began_s = background.start(self._try_write()), now_s()
            await asyncio.wait([self._trial], timeout=_TRIAL_WAIT_S)
        if self._failure:
            raise StoreError(str(self._failure), self._failure.code)
        if self._trial and not self._trial.done() and now_s() > self._trial_began_s + silence_s:
            raise StoreError("it cannot write: its storage does not answer")
        self.doubts_reads |= self._reads.hung_s > self._reads.limit_s
        await self._require_readable(background)
        if self._reads.hung_s > SURELY_HUNG_S:  # no copy counts until it has been read
            raise StoreError(_READS_HANG)

    async def require_able(self, background: Tasks) -> None:
        """Before it takes chunks. While a read hangs, a trial shows whether only that file does, as on a tape."""
        self.doubts_reads |= bool(self._reads.hung_s) and now_s() > self._trial_read_ended_s + HUNG_AFTER_S
        await self._require_readable(background)
        while self._table.index.queries_hung_s or (self._reads.hung_s and self._is_trying_read()):
            await asyncio.sleep(_LOOK_EVERY_S)
            self._raise_unless_readable()

    def _is_trying_read(self) -> bool:
        return self._trial_read is not None and not self._trial_read.done()

    async def _require_readable(self, background: Tasks) -> None:
        if (self.doubts_reads or self._read_failure) and not self._is_trying_read():
            self.doubts_reads, self._trial_read = False, background.start(self._try_read())
            await asyncio.wait([self._trial_read], timeout=_TRIAL_WAIT_S)
        self._raise_unless_readable()

    def _raise_unless_readable(self) -> None:
        """No copy that cannot be found and read back would ever count."""
        self._table.index.require_answers()
        if self._read_failure:
            raise StoreError(f"it cannot read what it writes: {self._read_failure}")
        if now_s() > self._trial_reads_since_s + max(SURELY_HUNG_S, self._reads.hung_after_s):
            raise StoreError(_READS_HANG)

    async def _try_read(self) -> None:
        """If a new file can be read, the server can take copies, also in place of those that hang."""
        digest = digest_of(data := secrets.token_hex(8).encode())
        with contextlib.suppress(StoreError), self._table.changing_files([digest]), as_store_error():
            name, _ = await asyncio.to_thread(self._blobs.write, digest, data)
            self._trial_reads_since_s = now_s()
            try:
                is_whole = await asyncio.to_thread(self._blobs.read, name, cached=False) == data
                self._read_failure = "" if is_whole else "other bytes come back"
            except OSError as error:
                self._read_failure = error.strerror or repr(error)
            finally:
                self._trial_reads_since_s, self._trial_read_ended_s = math.inf, now_s()
            if not self._read_failure:
                self._reads.excuse_overdue()
            await self._table.off_loop(self._blobs.delete, name)

    async def _try_write(self) -> None:
        """A small write may fit where a chunk does not."""
        is_full = self._failure is not None and self._failure.code == "full"
        digest = digest_of(data := secrets.token_hex(8).encode().ljust(MAX_CHUNK_BYTES if is_full else 0))
        with contextlib.suppress(StoreError), self._table.changing_files([digest]):
            with self.writing(), as_store_error():
                name, _ = await asyncio.to_thread(self._blobs.write, digest, data)
            self._failure = None
            await self._table.off_loop(self._blobs.delete, name)
