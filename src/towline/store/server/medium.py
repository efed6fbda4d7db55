"""Whether a server can write chunks. Its index says nothing of that: a bucket or a folder may refuse them by itself."""

import asyncio
import contextlib
import secrets
from collections.abc import Iterator

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.server.blobs import Blobs, as_store_error
from towline.store.server.chunk_table import ChunkTable

_SLOW_WRITE_S = 2.0
_TRIAL_WAIT_S = 0.5


class Medium:
    """It makes a trial write only after a real one has failed or stalled, since requests to a bucket have a price."""

    def __init__(self, blobs: Blobs, table: ChunkTable) -> None:
        self._blobs, self._table = blobs, table
        self._failure: StoreError | None = None
        self._writing_since_s: dict[object, float] = {}  # oldest first
        self._trial: asyncio.Task[None] | None = None
        self._trial_began_s = 0.0

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._writing_since_s[write := object()] = now_s()
        try:
            yield
        except StoreError as error:
            self._failure = StoreError(f"it cannot write: {error}", error.code)
            raise
        finally:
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

    async def _try_write(self) -> None:
        """A small write may fit where a chunk does not."""
        is_full = self._failure is not None and self._failure.code == "full"
        digest = digest_of(data := secrets.token_hex(8).encode().ljust(MAX_CHUNK_BYTES if is_full else 0))
        with contextlib.suppress(StoreError), self._table.changing_files([digest]):
            with self.writing(), as_store_error():
                name, _ = await asyncio.to_thread(self._blobs.write, digest, data)
            self._failure = None
            await self._table.off_loop(self._blobs.delete, name)
