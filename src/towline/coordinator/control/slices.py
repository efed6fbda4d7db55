"""Long work on the records takes turns with the event loop, or its peers would take this replica for gone."""

import asyncio
import itertools
from collections.abc import AsyncIterator

from towline.coordinator.control.api import Changes

SLICE_RECORDS = 1000


async def in_slices(changes: Changes) -> AsyncIterator[Changes]:
    items = iter(changes.items())
    while some := dict(itertools.islice(items, SLICE_RECORDS)):
        yield some
        if len(some) == SLICE_RECORDS:
            await asyncio.sleep(0)
