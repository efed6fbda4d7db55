import asyncio
import contextlib

import pytest

from towline.embedded import describe_local
from towline.net.channel import Channel
from towline.net.network import Network
from towline.protocol.base import Endpoint, Message, Refusal
from towline.protocol.identity import Identity
from towline.site.gateway.relay import Gateway


class Echo(Message):
    data: bytes


class Sites:
    """Three sites in one process: a store at `b` that echoes, and whichever gateways a test starts."""

    def __init__(self, path):
        self.home = describe_local(path, ["a", "b", "c"])
        self.echo = Endpoint("b", self.home.deployment.sites["b"].stores[0].address)
        self.gateways = {}
        self.callers = []

    def network(self, role, site):
        return Network(self.home, Identity(role, "node" if role == "proxy" else "0", site))

    async def start_gateways(self, *sites, indexes=(0, 1)):
        for site in sites:
            for index in indexes:
                self.gateways[site, index] = asyncio.create_task(Gateway(self.home, site, index).run())
        await asyncio.sleep(0)

    async def answer(self, channel, message):
        if message.data == b"refuse":
            raise Refusal("as asked", "asked")
        return message.data

    async def serve(self, link):
        self.callers.append(link.peer)
        await Channel(link, Echo, self.answer).wait_closed()

    async def round_trip(self, network, data=b"hello", **options):
        channel = Channel(await network.dial(self.echo, **options))
        try:
            return await channel.call(Echo(data=data), bytes)
        finally:
            channel.close()


@pytest.fixture
async def sites(tmp_path):
    sites = Sites(tmp_path / ("a-home-whose-path-is-too-long-for-a-socket" * 3))
    with await sites.network("store", "b").listen(sites.echo.address, sites.serve):
        yield sites
    for task in sites.gateways.values():
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
