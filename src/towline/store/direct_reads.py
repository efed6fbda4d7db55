"""Reads chunks straight from the site's shared file system. On any trouble, a server is asked instead."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.store import FindBlobs
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.fleet import Fleet
from towline.store.locating import holders_of
from towline.store.pack import place_in_name, read_range
from towline.store.pool import hash_once
from towline.store.remote import Server
from towline.store.shared_disk import READ_LIMIT_S

_LEAST_CHUNKS = 3  # of a manifest, for a look-up to be worth its round trip
_CHUNKS_AT_ONCE = 1024

_Found = dict[Digest, tuple[Path, str, int]]  # a server's directory, and a blob's name (or none) and size


@dataclass
class _LookUp:
    """Asks where the chunks of one manifest lie. The question is sent when the first of them is wanted."""

    digests: Sequence[Digest]
    task: asyncio.Task[_Found] | None = None


def _read(digest: Digest, top: Path, blob: str, size_bytes: int) -> Data | None:
    place = place_in_name(blob)
    data = read_range(top / (place.pack if place else blob), place.offset if place else 0, size_bytes)
    found, data = hash_once(data)
    return data if found == digest else None


class DirectReads:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._look_ups: dict[Digest, _LookUp | None] = {}

    def expect(self, digests: Sequence[Digest]) -> None:
        for batch in batches(digests, _CHUNKS_AT_ONCE):
            self._look_ups.update(dict.fromkeys(batch, _LookUp(batch) if len(digests) >= _LEAST_CHUNKS else None))

    async def get(self, digest: Digest) -> Data | None:
        if not (look_up := self._look_ups.get(digest, _LookUp([digest]))) or not await self.is_possible():
            return None
        look_up.task = look_up.task or self._fleet.background.start(self._find(look_up.digests))
        found = await asyncio.shield(look_up.task)
        if digest not in found:  # a copy may have brought it since
            found = await self._find([digest])
        if not ((where := found.get(digest)) and where[1]) or self._fleet.shared_disk.is_hung:
            return None
        with contextlib.suppress(OSError):
            return await self._fleet.on_shared_disk(READ_LIMIT_S, _read, digest, *where)
        return None

    async def _find(self, digests: Sequence[Digest]) -> _Found:
        found: _Found = {}
        site = self._fleet.network.identity.site

        async def ask(server: Server) -> None:
            with contextlib.suppress(StoreError):
                if not server.is_suspect() and (top := await self._fleet.shared_directory(server)):
                    asking = server.call(FindBlobs(digests=shares[server]), dict[Digest, tuple[str, int]])
                    for digest, (blob, size_bytes) in (await server.promptly(asking)).items():
                        if 0 <= size_bytes <= MAX_CHUNK_BYTES:
                            found[digest] = top, blob, size_bytes

        shares = await holders_of(self._fleet, site, digests)
        await for_each(shares, ask, len(shares))
        return found

    async def is_possible(self) -> bool:
        """Whether this node shares a file system with any of its site's servers."""
        for server in self._fleet.servers(self._fleet.network.identity.site):
            if await self._fleet.shared_directory(server):
                return True
        return False
