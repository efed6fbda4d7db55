"""Brings a server's index into line with its disk or bucket."""

import functools
import itertools

from towline.host.tasks import batches
from towline.protocol.base import Digest
from towline.store.api import StoreError
from towline.store.server.blobs import Row, digest_in_name
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.packs import COVERS_DISK, ROWS_OF_PACK

_ADOPTED_AT_ONCE = 4096
_RETRIED_AT_ONCE = 16
_STAMPS_OF_PACKS = "SELECT DISTINCT substr(blob, 1, instr(blob, '@') - 1), stamp FROM chunks WHERE instr(blob, '@')"
_IN_NO_PACK = (
    "(blob >= '' AND blob < 'p-') OR (blob >= 'p.' AND blob < x'')"  # two ranges, so that no other row is read
)


async def reconcile(store: ChunkStore, *, verify: bool = True) -> None:
    """Compares the index with one listing of the blobs, and indexes those that it lacks.

    `verify`: also looks at each chunk whose file is absent or has been rewritten.
    """
    table = store.table
    with table.watching_files() as busy:
        strays, changed, pack_names, unlisted = await table.off_loop(_compare, store, verify)
        strays = [row for row in strays if row.digest not in busy]
    with table.changing_files([row.digest for row in strays]):
        for batch in batches(strays, _ADOPTED_AT_ONCE):
            await table.off_loop(store.blobs.adopt, [row.blob for row in batch])
            async with store.collector.adopting():
                await store.insert(list(batch), None, proven=False)
    if unlisted and COVERS_DISK not in store.index.facts:  # a new index knows nothing of what lies there
        raise StoreError(f"the folder chunks/{unlisted[0]} cannot be listed")
    await store.packs.note_listing(pack_names)
    await store.packs.find_thin(only_empty=not verify)
    store.is_sure = True
    if verify:
        await store.sizes([*changed, *(row.digest for row in strays)])


def _compare(store: ChunkStore, verify: bool) -> tuple[list[Row], list[Digest], list[str], list[str]]:
    """Blocks. Returns the files that have no row, the chunks whose files differ from their rows, and the packs.

    Last come the folders that cannot be listed. Their chunks count as differing, so each of those is looked at.
    """
    listed = store.blobs.listing()
    unlisted = [name for name in listed if name.endswith("/")]
    pack_names = [name for name in listed if name.startswith("p-")]
    query, changed = functools.partial(store.index.query, slow=True), []
    for pack, stamp in query(_STAMPS_OF_PACKS) if verify else ():
        if pack not in listed or listed[pack][1] != stamp:
            changed += [row[0] for row in query(f"SELECT digest {ROWS_OF_PACK} AND stamp IS ?2", (pack, stamp))]
    others = "NOT instr(blob, '@') OR substr(blob, -64) != digest" if verify else _IN_NO_PACK
    for row in itertools.starmap(Row, query(f"SELECT digest, size, blob, stamp FROM chunks WHERE {others}")):
        if (listed.pop(row.blob, None) if row.blob and row.owns_blob else None) != (row.size, row.stamp):
            changed.append(row.digest)
    # With no stamp, each is hashed before it is relied on.
    readable = ((digest_in_name(name), size, name) for name, (size, stamp) in listed.items() if stamp)
    strays = [Row(digest, size, name) for digest, size, name in readable if digest]
    # An index that has yet to be checked may find a row by its hash, and not by its file.
    sql = "SELECT blob FROM chunks WHERE digest IN ({})"
    known = {row[0] for row in store.index.query_each(sql, [row.digest for row in strays])}
    return [row for row in strays if row.blob not in known], changed, pack_names, unlisted


async def retry_unreadable(store: ChunkStore) -> None:
    """Stops at the first batch of which nothing can be read, and begins with another next time."""
    unreadable = store.table.unreadable
    for batch in batches(list(unreadable), _RETRIED_AT_ONCE):
        before = {digest: unreadable[digest] for digest in batch if digest in unreadable}
        await store.sizes(batch)
        for digest in [digest for digest in before if digest in unreadable]:
            if (finding := unreadable.pop(digest)) is not before[digest]:  # else it has no row any more
                unreadable[digest] = finding
        if all(digest in unreadable for digest in batch):
            return
