"""Reads every chunk back from the disk, slowly and for ever, to find damage that left no other trace."""

import asyncio
import logging

from towline.store.api import StoreError
from towline.store.server.chunk_store import ChunkStore

SCRUB_BYTES_S = 50e6
_LEAST_CHUNK_S = 0.001  # so that a disk that fails at once is not hammered
_LEAST_REST_LEASES = 30  # ten minutes by default; the lab's shorter leases speed it up
_MOST_REST_LEASES = 30_000  # a week
_CHUNKS_PER_LEASE_OF_REST, _BYTES_PER_LEASE_OF_REST = 10, 100e6
_CHUNKS_PER_STEP = 256

log = logging.getLogger(__name__)


def _rest_leases(store: ChunkStore) -> float:
    """The more a pass costs, the rarer it is."""
    leases = store.index.chunk_count / _CHUNKS_PER_LEASE_OF_REST + store.room.stored_bytes / _BYTES_PER_LEASE_OF_REST
    return min(max(leases, _LEAST_REST_LEASES), _MOST_REST_LEASES)


async def _rest(store: ChunkStore, lease_s: float, metered: bool) -> None:
    """Waits between two passes. The time waited is stored, so a restart does not begin the wait again.

    Damage ends the wait early, since where there is some there is often more.
    """
    index = store.index
    while index.facts.get("rested_leases", 0) < (_MOST_REST_LEASES if metered else _rest_leases(store)):
        await asyncio.sleep(_LEAST_REST_LEASES * lease_s)
        if store.has_seen_damage and not metered:
            break
        await index.put_fact("rested_leases", index.facts.get("rested_leases", 0) + _LEAST_REST_LEASES)
    store.has_seen_damage = False
    await index.note("rested_leases", 0)


async def scrub(store: ChunkStore, lease_s: float, *, metered: bool) -> None:
    """`metered`: reads cost money, and the service checks its own disks, so passes are a week apart."""
    after = store.index.facts.get("scrubbed_to", "")
    while True:
        try:
            if not after:
                await _rest(store, lease_s, metered)
                await store.index.check()
            digests = await store.table.digests_after(after, _CHUNKS_PER_STEP)
            for digest in digests:
                found = await store.read([digest], cached=False)
                await asyncio.sleep(max(len(found.get(digest, b"")) / SCRUB_BYTES_S, _LEAST_CHUNK_S))
            after = str(digests[-1]) if digests else ""
            await store.index.note("scrubbed_to", after)
        except StoreError as error:
            log.warning("the scrub is held up: %s", error)
            await asyncio.sleep(lease_s)
