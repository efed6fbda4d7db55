import asyncio
import random
import socket

import pytest

from towline.embedded import describe_local
from towline.net.channel import Channel
from towline.net.link import TAG_BYTES, Cipher, Link
from towline.net.network import Network
from towline.pilot.node import peer_connections
from towline.pilot.node.peer_connections import GREETING_BYTES, PeerConnections
from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.gang import Search
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec
from towline.protocol.orders import Assignment, Launch

PROXY = Identity("proxy", "node", "local")


def launch(epoch):
    nodes = [Assignment(pilot="p", node=n, endpoint=Endpoint("local", f"unix:{n}"), held=[n]) for n in range(2)]
    spec = JobSpec(programs=[], inputs="")
    return Launch(incarnation=Incarnation("1", epoch), user="ada", spec=spec, nodes=nodes, input_sites=[])


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(peer_connections, "EARLY_LIMIT_S", 1.0)
    return Network(describe_local(tmp_path), PROXY)


async def test_only_the_same_epoch_and_purpose_gets_through(network):
    called, heard = PeerConnections(network), []

    async def accept(node, link):
        await Channel(link, Search, lambda _, request: heard.append((node, request.text))).wait_closed()

    async def say(epoch, purpose):
        channel = Channel(await PeerConnections(network).open(launch(epoch), 0).dial(1, purpose))
        try:
            await channel.call(Search(text=f"{purpose} {epoch}"))
        finally:
            channel.close()

    with await network.listen("unix:1", called.answer):
        calls = asyncio.gather(say(2, "files"), say(1, "files"), say(2, "fabric"), return_exceptions=True)
        await asyncio.sleep(0.1)  # all three come before the Launch
        called.open(launch(2), 1).listen("files", accept)
        outcomes = await calls
    assert heard == [(0, "files 2")]
    assert [isinstance(outcome, OSError) for outcome in outcomes] == [False, True, True]


async def test_a_node_that_does_not_answer_on_the_faster_network_is_called_on_the_other(network):
    called, planned, heard = PeerConnections(network), launch(2), asyncio.Event()
    for node in planned.nodes:
        node.fast_address = f"unix:fast-{node.node}"

    async def accept(node, link):
        link.close()
        heard.set()

    called.open(planned, 1).listen("files", accept)
    with await network.listen("unix:1", called.answer):
        link = await PeerConnections(network).open(planned, 0).dial(1, "files")
        await heard.wait()
        link.close()


async def test_a_damaged_greeting_is_refused(network, monkeypatch):
    monkeypatch.setattr(peer_connections, "EARLY_LIMIT_S", 0.01)
    draw, key = random.Random(1), bytes(32)
    whole = b'{"incarnation":{"job":"1","epoch":2},"caller":0,"called":1,"purpose":"files"}'.ljust(GREETING_BYTES)
    for _ in range(300):
        plain, sealed = bytearray(whole), bytearray(GREETING_BYTES + TAG_BYTES)
        plain[draw.randrange(len(whole))] = draw.randrange(256)
        Cipher(key).seal_into(plain, sealed)
        ours, theirs = socket.socketpair()
        with ours, theirs, pytest.raises(OSError):
            ours.setblocking(False)
            theirs.sendall(sealed[: draw.choice([len(sealed), len(sealed), draw.randrange(len(sealed))])])
            theirs.shutdown(socket.SHUT_WR)
            await PeerConnections(network).answer(Link(ours, PROXY, key, key))
