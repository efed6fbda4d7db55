"""Writers that send the same chunk at the same time."""

import asyncio
import os

from tests.store.steps import CUT, failure
from towline.host.tasks import Tasks
from towline.store.api import digest_of
from towline.store.server.blobs import DiskBlobs
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.own_packs import OwnPacks
from towline.store.server.puts import Puts


def chunk(size_bytes):
    data = os.urandom(size_bytes)
    return {digest_of(data): data}


async def test_they_need_room_for_one_copy(tmp_path):
    store = ChunkStore(tmp_path, DiskBlobs(tmp_path / "chunks"), 3 << 19)
    puts, same = Puts(store, OwnPacks(store, Tasks())), chunk(1 << 20)
    await asyncio.gather(*(puts.take(same, CUT) for _ in range(4)))
    assert await store.claim(list(same), None) == dict.fromkeys(same, 1 << 20)
    assert (await failure(puts.take(chunk(1 << 20), CUT))).code == "full"
    await store.close()
