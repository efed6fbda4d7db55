"""Waiting for a leader costs the replicas one handshake, however long it takes."""

import asyncio

from towline.embedded import describe_local
from towline.net import leader
from towline.net.channel import Channel
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity


async def test_a_client_keeps_its_connection_while_there_is_no_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(leader, "_RETRY_S", 0.001)
    home, channels, asked = describe_local(tmp_path, ["a"]), [], []

    def answer(channel, request):
        asked.append(channel)
        if len(asked) == 5:
            channel.close()
        if len(asked) < 10:
            raise Refusal("it does not lead", leader.NOT_LEADER)
        return []

    async def serve(link):
        channels.append(channel := Channel(link, api.Request, answer))
        await channel.wait_closed()

    replica = Network(home, Identity("coordinator", "0", "a"))
    with await replica.listen(home.deployment.coordinators[0].address, serve):
        client = leader.LeaderConnection(Network(home, Identity("agent", "0", "a")))
        assert await client.call(api.GetSites(), list[api.SiteStatus]) == []
        assert asked == 5 * channels[:1] + 5 * channels[1:]
        client.close()
        await asyncio.wait_for(channels[1].wait_closed(), 30)
