"""On the path of the daemons of `benchmarks.copies --fetch-delay-s`: each store server waits before each fetch."""

import os
import sys

if "towline.store" in sys.orig_argv:
    import asyncio

    from towline.store.server.copies.fetcher import Fetcher

    async def fetch_late(fetcher, request, fetch=Fetcher.fetch):
        await asyncio.sleep(float(os.environ["FETCH_DELAY_S"]))
        return await fetch(fetcher, request)

    Fetcher.fetch = fetch_late
