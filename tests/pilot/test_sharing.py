"""Chunks that many nodes read pass from node to node."""

import asyncio
import contextlib
import os
from collections import Counter, defaultdict

import pytest

from tests.support.stores import Stores
from towline.pilot.node import sharing
from towline.pilot.node.peer_connections import PeerConnections
from towline.protocol.store import Hold, JoinChains, Locate
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError, digest_of
from towline.store.remote import Server
from towline.store.server import reader_chains

DATA = os.urandom(1_000_000)
DIGEST = digest_of(DATA)


class Node:
    def __init__(self, stores, number, memory_bytes):
        self._network, self.store_reads = stores.network("proxy", "a"), 0
        self._connections = PeerConnections(self._network)
        self.store = stores.client("a")
        self.chunks = sharing.SharedChunks(self.store, memory_bytes, self._connections)
        self.chunks.address = f"unix:run/node-{number}"

    async def listen(self):
        self.listener = await self._network.listen(self.chunks.address, self._connections.answer)
        return self.listener

    async def get(self, data=DATA, store_answers=None):
        async def from_store():
            self.store_reads += 1
            return await store_answers if store_answers else data

        return bytes(await self.chunks.get(digest_of(data), from_store))


@pytest.fixture
def patient_nodes(monkeypatch):
    monkeypatch.setattr(sharing, "_SILENCE_S", 600)  # so that a busy machine sends no node to the store
    monkeypatch.setattr(sharing, "_PATIENCE_S", 600)
    monkeypatch.setattr("towline.store.remote.Server.promptly", lambda server, call, *_: call)


@pytest.fixture
async def add_node(tmp_path, patient_nodes):
    async with Stores(tmp_path, ["a"], servers=1, lease_s=600) as stores, contextlib.AsyncExitStack() as stack:
        nodes = []

        async def add(memory_bytes=1 << 30):
            nodes.append(node := Node(stores, len(nodes), memory_bytes))
            stack.enter_context(await node.listen())
            stack.push_async_callback(node.chunks.close)
            return node

        yield add


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def test_nodes_that_start_together_read_the_store_once_and_keep_it_for_the_next_job(add_node):
    nodes = [await add_node() for _ in range(8)]
    assert await asyncio.gather(*(node.get() for node in nodes * 2)) == [DATA] * 16
    nodes.append(await add_node())
    assert [await node.get() for node in nodes] == [DATA] * 9
    assert sum(node.store_reads for node in nodes) == 1


async def test_wrong_bytes_from_a_node_are_never_used(add_node):
    first, second, third = [await add_node() for _ in range(3)]
    await first.get()
    first.chunks._chunks[DIGEST].data = DATA[:-1] + bytes([DATA[-1] ^ 1])
    assert await asyncio.gather(second.get(), third.get()) == [DATA] * 2
    assert second.store_reads + third.store_reads


@pytest.mark.parametrize("trouble", ["has gone", "cannot read it", "has forgotten it"])
async def test_a_node_reads_the_store_if_the_one_before(add_node, trouble):
    first, second = await add_node(memory_bytes=0 if trouble == "has forgotten it" else 1 << 30), await add_node()
    reading = asyncio.create_task(first.get(store_answers=(answer := asyncio.Future())))
    await until(lambda: first.store_reads)
    answer.set_exception(StoreError("away")) if trouble == "cannot read it" else answer.set_result(DATA)
    await asyncio.gather(reading, return_exceptions=True)
    if trouble == "has gone":
        first.listener.close()
    assert await second.get() == DATA and second.store_reads == 1


async def test_a_node_keeps_only_its_share_of_memory_and_what_was_used_last(add_node):
    node = await add_node(memory_bytes=int(2.5 * len(DATA) / sharing.MEMORY_SHARE))
    one, two, three = (os.urandom(len(DATA)) for _ in range(3))
    for data in (one, two, one, three, one, three):
        await node.get(data)
    assert node.store_reads == 3
    assert await node.get(two) == two and node.store_reads == 4


def test_a_chain_is_bounded_keeps_to_its_site_and_forgets_old_nodes(monkeypatch):
    chains, clock = reader_chains.ReaderChains(), [0.0]
    monkeypatch.setattr(reader_chains, "now_s", lambda: clock[0])

    def join(node, site="a"):
        return chains.join(site, JoinChains(digests=[DIGEST], address=str(node))).get(DIGEST)

    most = reader_chains.MOST_NODES
    assert [join(node) for node in range(2 * most)] == [
        str(node - 1) if node % most else None for node in range(2 * most)
    ]
    assert join("elsewhere", "b") is None
    clock[0] += 10
    assert join("later") == str(2 * most - 1)
    clock[0] += 3600
    assert join("much later") is None


@pytest.mark.parametrize(("node_limit", "groups"), [(3 * 128, 3), (10_000, 4)])
async def test_at_a_wide_site_each_server_hears_only_from_one_group_and_from_the_first_of_each_chain(
    tmp_path, monkeypatch, patient_nodes, node_limit, groups
):
    async with Stores(tmp_path, ["a"], servers=4, lease_s=600) as stores, contextlib.AsyncExitStack() as stack:
        writer = stores.client("a").writer("a", Hold.of_upload("small"))
        small = await writer.put(b"a small chunk")
        await writer.sync()
        callers, ask = defaultdict(set), Server._ask

        def noting_ask(server, call, *more, **options):
            if server._network.identity.role == "proxy":
                callers[type(call.request)].add((server._network, server.index))
            return ask(server, call, *more, **options)

        monkeypatch.setattr(Server, "_ask", noting_ask)
        for number in range(12):
            node = Node(stores, number, 1 << 30)
            stack.enter_context(await node.listen())
            stack.push_async_callback(node.chunks.close)
            fleet = node.store._fleet
            fleet.pack_key, fleet.network.deployment.sites["a"].node_limit = f"{number:08x}", node_limit
            reader = node.store.node_reader(["a"], Urgency.RESTART, node.chunks.get)
            assert bytes(await reader.get(small)) == b"a small chunk"
        assert sorted(Counter(index for _, index in callers[JoinChains]).values()) == [12 // groups] * groups
        assert len(callers[Locate]) == groups
