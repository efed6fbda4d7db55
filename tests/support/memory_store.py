"""A Reader and a Writer in one object, in memory."""

import asyncio

import msgspec

from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of


class MemoryStore:
    def __init__(self):
        self.chunks = {}
        self.manifests = {}  # digest -> (payload, chunks, manifests)
        self.put_bytes = 0
        self.got_bytes = 0

    async def put(self, data):
        data = bytes(data)
        assert len(data) <= MAX_CHUNK_BYTES
        await asyncio.sleep(0)
        digest = digest_of(data)
        self.chunks[digest] = data
        self.put_bytes += len(data)
        return digest

    async def put_some(self, chunks, threads, rank=0):
        data = await asyncio.get_running_loop().run_in_executor(threads, next, chunks, None)
        return [] if data is None else [(await self.put(data), len(data))]

    async def put_manifest(self, payload, chunks=(), manifests=()):
        manifest = (bytes(payload), list(chunks), list(manifests))
        assert all(chunk in self.chunks for chunk in manifest[1]), "the manifest names an unknown chunk"
        assert all(child in self.manifests for child in manifest[2]), "the manifest names an unknown manifest"
        digest = digest_of(msgspec.msgpack.encode(manifest))
        self.manifests[digest] = manifest
        return digest

    async def sync(self):
        pass

    async def get(self, chunk):
        await asyncio.sleep(0)
        if chunk not in self.chunks:
            raise StoreError(f"no chunk {chunk}", "lost")
        self.got_bytes += len(self.chunks[chunk])
        return self.chunks[chunk]

    def expect(self, chunks):
        pass

    async def get_manifest(self, manifest):
        if manifest not in self.manifests:
            raise StoreError(f"no manifest {manifest}", "lost")
        return self.manifests[manifest][0]

    def keep_only(self, *roots):
        """Drops what the roots do not reach, as collection does. It shows up a manifest that forgot to name a chunk."""
        manifests, todo = {}, list(roots)
        while todo:
            digest = todo.pop()
            manifests[digest] = self.manifests[digest]
            todo += manifests[digest][2]
        self.manifests = manifests
        self.chunks = {chunk: self.chunks[chunk] for _, chunks, _ in manifests.values() for chunk in chunks}
