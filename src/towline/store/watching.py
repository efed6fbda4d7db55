"""For a store server: finds silent servers before a request has to, and keeps open the connections that a move needs.

It watches the servers of its own site. At each other site it watches the first, which deals out that site's copies, and
the two that it is asked to fetch from first, to which it also keeps streams. Only a site's first server watches all.
So the connections grow with the number of servers, and not with its square. Any other is dialled when it is needed.
"""

import asyncio
import itertools
from collections.abc import Callable

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.net.network import Network, rotated
from towline.store.remote import Server

WARM_CONNECTIONS = 4  # to each of those two
_WARM_SERVERS = 2


async def watch_servers(network: Network, current: Callable[[], dict[str, list[Server]]], background: Tasks) -> None:
    """`current` gives the servers by site. Returns once each is being watched."""
    here, index = network.identity.site, int(network.identity.name)
    sites = {site: rotated(servers, index) for site, servers in current().items()}
    warm = [server for site, servers in sites.items() if site != here for server in servers[:_WARM_SERVERS]]

    async def watch(server: Server) -> None:
        while server in current().get(server.site, ()):
            await asyncio.sleep(every_s := network.silence_s / 2)
            if now_s() - server.heard_at_s > every_s / 2:
                await server.probe()
            if server in warm and not server.is_suspect():
                await server.probe(oldest=True)
                server.connections.open(min(server.connections.count_idle() + 1, WARM_CONNECTIONS))

    # One at a time. If every server made all its dials at once, the gateways' handshakes would time out, and be
    # repeated and sent round third sites until none got through.
    for server in itertools.chain(*sites.values()):
        if server.site == here or server in warm or 0 in (index, server.index):
            await asyncio.wait([background.start(server.probe())], timeout=network.silence_s)
            background.start(watch(server))
    for count, server in itertools.product(range(1, WARM_CONNECTIONS + 1), warm):
        if not server.is_suspect():
            await asyncio.gather(*server.connections.open(count))
