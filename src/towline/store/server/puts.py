"""Takes the chunks that writers send."""

import asyncio

from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.own_packs import OwnPacks
from towline.store.wire import Chunks


class Puts:
    def __init__(self, store: ChunkStore, packs: OwnPacks) -> None:
        self._store, self._packs = store, packs
        self._under_way: set[asyncio.Future[None]] = set()
        self._second_try = asyncio.Lock()

    async def take(self, chunks: Chunks, hold: Hold | None) -> None:
        try:
            await self._write(chunks, hold)
        except StoreError as error:
            if error.code != "full":
                raise
            await self._try_again(chunks, hold)

    async def _try_again(self, chunks: Chunks, hold: Hold | None) -> None:
        """Writers that send the same chunk together each reserve room for it, though only one copy is kept."""
        async with self._second_try:
            if self._under_way:
                await asyncio.wait(list(self._under_way))
            held = await self._store.claim(list(chunks), hold)
            if missing := {digest: data for digest, data in chunks.items() if digest not in held}:
                await self._write(missing, hold)

    async def _write(self, chunks: Chunks, hold: Hold | None) -> None:
        self._under_way.add(ended := asyncio.get_running_loop().create_future())
        try:
            await self._packs.write(chunks, hold)
        finally:
            self._under_way.discard(ended)
            ended.set_result(None)
