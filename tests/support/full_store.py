"""A store that two packs have filled, of which the first is no longer needed but for one chunk."""

import os

from towline.host.tasks import Tasks
from towline.store.api import MAX_CHUNK_BYTES, digest_of
from towline.store.server.blobs import DiskBlobs
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.own_packs import OwnPacks


async def chunks_worth_after_a_collection(path, *, keeps_second):
    store = ChunkStore(path, DiskBlobs(path / "chunks"), 8 * MAX_CHUNK_BYTES + (1 << 20))
    try:
        packs = OwnPacks(store, Tasks())
        first, second = ({digest_of(data): data for data in map(os.urandom, [MAX_CHUNK_BYTES] * 4)} for _ in range(2))
        for chunks in (first, second):
            await packs.write(chunks, None)
        collection = store.collector.begin()
        collection.touched.update([needed := next(iter(first)), *(second if keeps_second else ())])
        await store.collector.sweep(collection, [])
        assert await store.read([needed]) == {needed: first[needed]}
        return store.room.stored_bytes // MAX_CHUNK_BYTES
    finally:
        await store.close()
