"""For a long-lived process: finds silent servers before a request has to, and keeps connections open.

Each server is probed on the shared connection, which costs one dial in all. A store server also keeps streams to two
servers of each other site, so that a move's copy begins with no dial. Streams to all of them would be thousands.
"""

import asyncio
import itertools
from collections.abc import Callable

from towline.host.tasks import Tasks
from towline.net.network import Network, rotated
from towline.store.remote import Server

WARM_CONNECTIONS = 4  # to each of those two
_WARM_SERVERS = 2


async def watch_servers(network: Network, current: Callable[[], dict[str, list[Server]]], background: Tasks) -> None:
    """`current` gives the servers by site. Returns once each is being watched."""
    me = network.identity
    start = int(me.name) if me.role == "store" else 0  # so that servers which start together dial different ones
    sites = {site: rotated(servers, start) for site, servers in current().items()}
    far = [servers for site, servers in sites.items() if site != me.site and me.role == "store"]
    warm = [server for servers in far for server in servers[:_WARM_SERVERS]]

    async def watch(server: Server) -> None:
        while server in current().get(server.site, ()):
            await asyncio.sleep(network.silence_s / 2)
            await server.probe()
            if server in warm and not server.is_suspect():
                await server.probe(oldest=True)
                server.connections.open(min(server.connections.count_idle() + 1, WARM_CONNECTIONS))

    # One at a time. If every server dialled every other at once, the gateways' handshakes would time out, and be
    # repeated and sent round third sites until none got through.
    for server in itertools.chain(*sites.values()):
        await asyncio.wait([background.start(server.probe())], timeout=network.silence_s)
        background.start(watch(server))
    for count, server in itertools.product(range(1, WARM_CONNECTIONS + 1), warm):
        if not server.is_suspect():
            await asyncio.gather(*server.connections.open(count))
