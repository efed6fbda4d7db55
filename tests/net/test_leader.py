"""Waiting for a leader costs the replicas one handshake, however long it takes."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from towline.client.output import changes
from towline.embedded import describe_local
from towline.net import leader
from towline.net.channel import Channel
from towline.net.handshake import OtherRelease
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobStatus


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


@pytest.mark.parametrize(("upgraded", "replicas"), [(1, 1), (2, 3), (1, 3)])
async def test_a_wait_ends_once_most_replicas_run_another_release(upgraded, replicas):
    async def dial(endpoint, **_):
        raise OtherRelease("upgraded") if int(endpoint.site) < upgraded else ConnectionRefusedError()

    job = JobStatus(id="1", state="running", reason=None, ranks=1, incarnations=[], checkpoints=[])
    places = [Mock(endpoint=Mock(site=str(number))) for number in range(replicas)]
    connection = leader.LeaderConnection(Mock(dial=dial, deployment=Mock(coordinators=places)), patience_s=1)
    answers = [job, None, replace(job, state="completed")]

    async def call(request, reply):
        if not (answer := answers.pop(0)):
            await connection.call(request, reply)
        return reply(cursor="1", jobs=[answer])

    with pytest.raises(OtherRelease) if 2 * upgraded > replicas else contextlib.nullcontext():
        assert [jobs[0].state async for jobs in changes(Mock(leader=Mock(call=call)), ["1"])][-1] == "completed"
