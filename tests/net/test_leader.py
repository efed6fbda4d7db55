"""Waiting for a leader costs the replicas one handshake, however long it takes."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from towline.client import session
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


class _Replica:
    """Holds each request for the next of `holds_s` and loses it, on a clock of its own. With None it is unreachable."""

    def __init__(self, monkeypatch, holds_s):
        self.now_s, self._holds_s = 0.0, iter(holds_s)
        self.deployment = Mock(coordinators=[Mock()], timing=Mock(mirror_wait_s=2.5))
        loop = SimpleNamespace(time=lambda: self.now_s)
        monkeypatch.setattr(leader, "asyncio", SimpleNamespace(get_running_loop=lambda: loop, sleep=self._sleep))
        monkeypatch.setattr(leader, "Channel", lambda *_, **__: Mock(call=self._call))
        monkeypatch.setattr(session, "Network", lambda *_: self)

    async def _sleep(self, seconds):
        self.now_s += seconds

    async def dial(self, *_, **__):
        self._hold_s = next(self._holds_s, "answer")
        if self._hold_s is None:
            self.now_s += 5
            raise TimeoutError("no handshake")

    async def _call(self, *_):
        if self._hold_s == "answer":
            return ["1"]
        self.now_s += self._hold_s
        raise ConnectionError("it fell silent")


@pytest.mark.parametrize(
    ("holds_s", "is_answered"),
    [
        ([40, None, None], True),
        ([None, 20, None, 20, None, 20, None], True),
        ([400, *7 * [None]], False),
        (20 * [2], False),
    ],
)
async def test_the_time_for_which_a_leader_holds_a_request_is_no_outage(monkeypatch, holds_s, is_answered):
    connection = leader.LeaderConnection(_Replica(monkeypatch, holds_s), patience_s=30)
    with contextlib.nullcontext() if is_answered else pytest.raises(ConnectionError, match="no coordinator answers"):
        assert await connection.call(api.GetSites()) == ["1"]


async def test_a_coordinator_that_waits_long_for_its_mirrors_before_each_refusal_is_given_up(monkeypatch):
    (replica := _Replica(monkeypatch, 20 * [15])).deployment.timing.mirror_wait_s = 15
    with pytest.raises(ConnectionError, match="no coordinator answers"):
        await leader.LeaderConnection(replica, patience_s=30).call(api.GetSites())


@pytest.mark.parametrize(
    ("message", "doubt"),
    [
        (api.Submit(key="k", specs=[], uploaded_to="a"), "the job may start all the same"),
        (api.Rerun(key="k", ids=["1"]), "the job may start all the same"),
        (api.Branch(key="k", parent="1", members=[], name="b", root="r"), "the job may start all the same"),
        (api.Withdraw(key="k", once="k"), "the job may start all the same"),
        (api.SendSignal(key="k", ids=["1"], number=10), "may take effect all the same"),
        (api.PutFiles(key="k", ids=["1"], files="f", what="", uploaded_to="a"), "may take effect all the same"),
        (api.Cancel(ids=["1"]), "may take effect all the same"),
        (api.Submit(key="k", specs=[], uploaded_to="", dry_run=True), ""),
        (api.Branch(key="k", parent="1", members=[], name="b"), ""),
        (api.GetJobs(), ""),
    ],
)
async def test_an_unconfirmed_request_says_that_it_may_take_effect(monkeypatch, message, doubt):
    _Replica(monkeypatch, [1, *7 * [None]])
    monkeypatch.setattr(session, "StoreClient", Mock())
    with pytest.raises(ConnectionError, match="no coordinator answers") as raised:
        await session.Session(Mock(), Mock(), 30).leader.call(message)
    assert doubt in str(raised.value) and ("may" in str(raised.value)) == bool(doubt)


@pytest.mark.parametrize("is_confirmed", [True, False])
async def test_the_wait_for_a_confirmed_request_outlasts_an_outage_at_its_start(is_confirmed):
    job = JobStatus(id="1", state="running", reason=None, ranks=1, incarnations=[], checkpoints=[])
    answers = [ConnectionError(), api.Changes(cursor="1", jobs=[replace(job, state="cancelled")])]
    updates = changes(Mock(leader=Mock(call=AsyncMock(side_effect=answers))), ["1"], seen=[job] * is_confirmed)
    with contextlib.nullcontext() if is_confirmed else pytest.raises(ConnectionError):
        assert [jobs[0].state async for jobs in updates] == ["cancelled"]
