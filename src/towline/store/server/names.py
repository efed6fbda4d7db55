"""What each manifest names, kept in the index so that a manifest is read only once.

A row follows from its manifest's hash alone, so it is never out of date, even in an index that is older than its disk.
A row that is missing or fails its checksum only means that the manifest is read again.
"""

import asyncio
import sqlite3
from collections.abc import Callable, Sequence
from typing import TypeVar

from blake3 import blake3

from towline.host.tasks import batches
from towline.host.threads import ThreadPool
from towline.protocol.base import Digest
from towline.protocol.store import Names
from towline.store.api import StoreError
from towline.store.manifest import Manifest, pack_digests
from towline.store.server.chunk_table import ROWS_PER_COMMIT
from towline.store.server.index import Index
from towline.store.server.keys import pack_keys

T = TypeVar("T")


def names_in(manifest: Manifest) -> Names:
    return Names(pack_keys(manifest.chunks), pack_digests(manifest.manifests))


def _checksum(manifest: Digest, names: Names) -> bytes:
    return blake3(f"{manifest} {len(names.keys)}".encode()).update(names.keys).update(names.manifests).digest(16)


class NameTable:
    def __init__(self, index: Index) -> None:
        self._index = index
        self._unstored: dict[Digest, Names] = {}  # for want of room
        self._thread = ThreadPool(1, "keys")

    async def compute(self, work: Callable[..., T], *args: object) -> T:
        """For work on many keys. It stays on one thread, since each thread keeps the memory that it has freed."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *args)

    def load(self, manifests: Sequence[Digest]) -> dict[Digest, Names]:
        """Blocks."""
        found = {manifest: names for manifest in manifests if (names := self._unstored.get(manifest))}
        sql = "SELECT manifest, keys, manifests, checksum FROM names WHERE manifest IN ({})"
        for manifest, keys, children, checksum in self._index.query_each(sql, manifests):
            is_typed = isinstance(keys, bytes) and isinstance(children, bytes)
            if is_typed and checksum == _checksum(manifest, Names(keys, children)):
                found[manifest] = Names(keys, children)
        return found

    async def store(self, new: dict[Digest, Names]) -> None:
        """A full disk must not stop the collection that would make room."""

        def insert(db: sqlite3.Connection) -> None:
            rows = [(manifest, each.keys, each.manifests, _checksum(manifest, each)) for manifest, each in new.items()]
            db.executemany("REPLACE INTO names VALUES (?, ?, ?, ?)", rows)

        try:
            if new:
                await self._index.change(insert)
        except StoreError as error:
            if error.code != "full":
                raise
            self._unstored |= new

    async def listed(self) -> list[Digest]:
        return [row[0] for row in await asyncio.to_thread(self._index.query, "SELECT manifest FROM names", slow=True)]

    async def forget(self, manifests: Sequence[Digest]) -> None:
        """On a full disk the rows stay until an audit."""
        for manifest in manifests:
            self._unstored.pop(manifest, None)
        sql = "DELETE FROM names WHERE manifest = ?"
        try:
            for batch in batches(manifests, ROWS_PER_COMMIT):
                await self._index.change(lambda db: db.executemany(sql, zip(batch)).rowcount)  # noqa: B023
        except StoreError as error:
            if error.code != "full":
                raise
