"""A writer that stores nothing, for finding out the digests or the size of what a real one would be given."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor

from towline.protocol.base import Digest
from towline.protocol.store import BULK_BYTES
from towline.store.api import Data, digest_of
from towline.store.manifest import save_manifest


class NullWriter:
    async def put(self, data: Data) -> Digest:
        is_large = memoryview(data).nbytes >= BULK_BYTES
        return await asyncio.to_thread(digest_of, data) if is_large else digest_of(data)

    async def put_some(self, chunks: Iterator[Data], threads: Executor, rank: int = 0) -> list[tuple[Digest, int]]:
        data = await asyncio.get_running_loop().run_in_executor(threads, next, chunks, None)
        return [] if data is None else [(await self.put(data), memoryview(data).nbytes)]

    async def put_manifest(
        self, payload: bytes, chunks: Iterable[Digest] = (), manifests: Iterable[Digest] = ()
    ) -> Digest:
        return await save_manifest(self.put, payload, chunks, manifests)

    async def claim_anywhere(self, digests: Sequence[Digest]) -> set[Digest]:
        return set(digests)

    async def sync(self) -> None:
        pass
