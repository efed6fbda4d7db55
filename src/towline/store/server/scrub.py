"""Reads every chunk back from the disk, slowly and for ever, to find damage that left no other trace."""

import asyncio
import logging

from towline.store.api import StoreError
from towline.store.server.shelf import Shelf

_BYTES_S = 50e6
_LEASES_BETWEEN_PASSES = 30  # ten minutes by default; the lab's shorter leases speed it up
_CHUNKS_PER_STEP = 256

log = logging.getLogger(__name__)


async def scrub(shelf: Shelf, lease_s: float, *, metered: bool) -> None:
    """`metered`: reads cost money, and the service checks its own disks, so passes are a week apart."""
    rest_s = 7 * 86400 if metered else _LEASES_BETWEEN_PASSES * lease_s
    after = shelf.index.fact("scrubbed_to", "")
    while True:
        if not after:
            await asyncio.sleep(rest_s)
        try:
            digests = await shelf.digests_after(after, _CHUNKS_PER_STEP)
            for digest in digests:
                found = await shelf.read([digest], cached=False)
                await asyncio.sleep(len(found.get(digest, b"")) / _BYTES_S)
            after = digests[-1] if digests else ""
            await shelf.index.note("scrubbed_to", after)
        except StoreError as error:
            log.warning("the scrub is held up: %s", error)
            await asyncio.sleep(lease_s)
