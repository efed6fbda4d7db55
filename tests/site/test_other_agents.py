"""A pilot finds an agent that is newer than its own file."""

import asyncio

from msgspec.structs import replace

from towline.embedded import describe_local
from towline.host.home import Home
from towline.net.channel import Channel
from towline.net.network import Network
from towline.pilot.proxy.uplink import Uplink
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.identity import Identity
from towline.protocol.pilot import RELEASED, Join
from towline.protocol.site import NodeInfo
from towline.site.agent import Agent


class Node:
    def join(self):
        return Join(
            pilot="p", node=0, instance="i", info=NodeInfo(endpoint=Endpoint("a", "unix:none"), slots=1), up_s=0.0
        )


async def test_a_standby_tells_a_proxy_of_the_agent_that_was_listed_before_it(tmp_path):
    def release(*_):
        raise Refusal("the new agent has answered", RELEASED)

    before, after = describe_local(tmp_path, "a"), Home(tmp_path)
    proxy = Network(before, Identity("proxy", "node", "a"))
    [old] = after.deployment.sites["a"].agents
    new = replace(old, address="unix:run/new-agent")
    after.deployment.sites["a"].agents.append(new)
    standby, acting = Agent(after, "a", 0), Network(after, Identity("agent", "0", "a"))
    with (
        await acting.listen(old.address, standby._serve),
        await acting.listen(new.address, lambda link: Channel(link, Join, release).wait_closed()),
    ):
        async with asyncio.timeout(100):
            assert await Uplink(proxy, Node()).run() == "the new agent has answered"
