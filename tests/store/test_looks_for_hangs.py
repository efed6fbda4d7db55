"""How many servers a caller asks, to learn whether a whole site is hung."""

import asyncio
import math

import pytest

from towline.host.clock import now_s
from towline.store import hangs


class Server:
    def __init__(self, disk_hung_s=0.0):
        self.disk_hung_s, self.hung_s, self.probes = disk_hung_s, 0.0, 0
        self.heard_at_s = self.asked_at_s = -math.inf

    def is_hung(self):
        return self.hung_s > 0

    def is_suspect(self):
        return False

    def refresh(self):
        async def probe():
            self.probes, self.hung_s, self.heard_at_s = self.probes + 1, self.disk_hung_s, now_s()

        return asyncio.create_task(probe())


async def test_only_the_server_in_use_is_asked_while_it_is_well():
    servers = [Server() for _ in range(15)]
    servers[7].asked_at_s = now_s()
    looking = asyncio.create_task(hangs.until_hung(servers))
    while servers[7].probes < 2:
        await asyncio.sleep(0.05)
    looking.cancel()
    assert [server for server in servers if server.probes] == [servers[7]]


@pytest.mark.parametrize("count", [1, 15])
async def test_one_look_shows_that_all_are_hung(count):
    servers = [Server(disk_hung_s=3.0) for _ in range(count)]
    assert await hangs.until_hung(servers) is servers[0]
    assert [server.probes for server in servers] == [1] * count
