"""A gang's tree, several levels deep with few nodes: first the branches alone, and then real proxies and ranks."""

import asyncio
import signal
import socket
from collections import Counter
from types import SimpleNamespace

import pytest

from tests.pilot.test_moves import follow
from towline.host.tasks import Tasks, Wakeup
from towline.net.link import Link
from towline.pilot.fabric import in_flight
from towline.pilot.image.restore import read_nodes
from towline.pilot.lead import gang as lead_gang
from towline.pilot.node.branch import Branch
from towline.pilot.node.snapshot_index import share_of
from towline.protocol import gang
from towline.protocol.base import Refusal
from towline.protocol.causes import NodeSilent
from towline.protocol.gang_tree import FAN_OUT, GangTree
from towline.protocol.identity import Identity
from towline.protocol.orders import Exited, Stalled, Started


def test_a_wide_gang_has_few_connections_a_node_and_one_between_sites():
    sites = ["a", "b"] * 235
    tree = GangTree(sites)
    assert max(map(len, tree.children)) == FAN_OUT + 1 and sorted(tree.subtree(0)) == list(range(470))
    assert sum(sites[node] != sites[tree.parents[node]] for node in range(1, 470)) == 1


class Branches:
    """Fifteen nodes in four levels, so that 0, 1, 3 and 7 are a path. Each answers a Search with `answer`."""

    def __init__(self):
        self.tree, self.tasks, self.changes = GangTree(["a"] * 15, 2), Tasks(lambda e: self.errors.append(e)), Wakeup()
        self.accepts, self.sockets, self.cut_off, self.heard, self.errors = {}, {}, set(), Counter(), []
        self.states = [gang.NodeState() for _ in range(15)]
        self.all = [self.branch(node) for node in range(15)]
        launch = SimpleNamespace(nodes=[SimpleNamespace(name=node) for node in range(15)])
        own = SimpleNamespace(context=SimpleNamespace(launch=launch), branch=self.all[0], handle=self.all[0]._handle)
        self.gang = lead_gang.Gang(own)

    def branch(self, node):
        async def dial(child, purpose):
            assert self.tree.parents[child] == node
            if child in self.cut_off:
                raise ConnectionError
            self.sockets[child] = pair = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            ours, theirs = (Link(each, Identity("proxy", "node", "a"), bytes(32), bytes(32), 600) for each in pair)
            await self.accepts[child](node, theirs)
            return ours

        async def handle(request):
            if isinstance(request, gang.Watch):
                await self.changes.until(lambda: self.states[node].version != request.since, request.wait_s)
                return self.states[node]
            self.heard[node, request.text] += 1
            self.changes.notify()
            return await self.answer(node)

        peers = SimpleNamespace(dial=dial, listen=lambda _, accept: self.accepts.update({node: accept}))
        home = SimpleNamespace(deployment=SimpleNamespace(timing=SimpleNamespace(heartbeat_s=0.05)))
        return Branch(SimpleNamespace(node=node, tree=self.tree, home=home, peers=peers), handle, self.tasks)

    async def answer(self, node):
        return node

    def ask_all(self, text):
        return asyncio.ensure_future(self.gang.ask_all(gang.Search(text=text), int | bytes))

    def cut(self, node):
        self.cut_off.add(node)
        self.sockets[node][0].shutdown(socket.SHUT_RDWR)

    async def news(self, condition):
        news = await self.all[0].news(-1, 0)
        while not condition(news):
            news = await self.all[0].news(news.version, None)
        return news


@pytest.fixture
async def nodes():
    nodes = Branches()
    assert await nodes.ask_all("first") == list(range(15))
    yield nodes
    for branch in nodes.all:
        branch.close()
    await nodes.tasks.close()
    assert not nodes.errors


async def test_a_request_reaches_only_the_nodes_that_it_names(nodes):
    assert await nodes.gang.ask_some([3, 8, 14], gang.Search(text="some"), int) == [3, 8, 14]
    assert {node for node, text in nodes.heard if text == "some"} == {3, 8, 14}


@pytest.mark.parametrize("refuser", [0, 1, 3, 7])
async def test_a_refusal_names_its_node_and_waits_for_no_other(nodes, refuser):
    over = asyncio.Event()

    async def answer(node):
        if node == refuser:
            raise Refusal("its disk is full", gang.NO_ROOM)
        await over.wait()

    nodes.answer = answer
    with pytest.raises(Refusal, match="its disk is full") as raised:
        await nodes.ask_all("cut")
    over.set()
    assert (raised.value.code, nodes.gang.refusers[raised.value]) == (gang.NO_ROOM, refuser)


@pytest.mark.parametrize("lost", [1, 3, 7])
async def test_silence_is_charged_to_the_silent_node_and_nothing_is_lost_through_it(nodes, lost):
    nodes.cut(lost)
    asking = nodes.ask_all("next")
    nodes.states[7] = gang.NodeState(version=1, must_save=True)
    assert (await nodes.news(lambda news: news.silence.node)).silence == gang.Silence(True, lost)
    assert not asking.done()
    nodes.cut_off.clear()
    assert await asking == list(range(15))
    await nodes.news(lambda news: news.states.get(7) == nodes.states[7])
    await nodes.news(lambda news: news.silence == gang.Silence())


@pytest.mark.parametrize("is_abandoned", [False, True])
async def test_an_inner_node_keeps_no_request_that_its_parent_no_longer_awaits(nodes, is_abandoned):
    def passing_on():
        return sum(task.get_coro().__qualname__ == "Branch._answer" for task in asyncio.all_tasks())

    nodes.cut(7)
    asking = asyncio.ensure_future(nodes.gang.ask_some([3, 7], gang.Search(text="old"), int))
    await nodes.changes.until(lambda: nodes.heard[3, "old"])
    assert passing_on() == 2
    asking.cancel() if is_abandoned else nodes.cut(1)
    while passing_on():
        await asyncio.sleep(0.01)
    nodes.cut_off.clear()
    await asyncio.wait([asking, nodes.ask_all("new")])
    assert nodes.heard[7, "old"] == (0 if is_abandoned else 1)


async def test_answers_that_would_not_fit_one_frame_come_singly(nodes, monkeypatch):
    async def answer(node):
        return bytes([node]) * 1000

    monkeypatch.setattr(lead_gang, "ALL_ANSWERS_BYTES", 2000)
    monkeypatch.setattr("towline.net.channel._MAX_PLAIN_BYTES", 4000)
    nodes.answer = answer
    assert await nodes.ask_all("large") == [bytes([node]) * 1000 for node in range(15)]


def launch_chain(rig, spec, nodes, resume=None, ranks=None):
    """Each site's nodes are one below the other."""
    launch = rig.plan(spec, nodes, resume)
    launch.fan_out = 1
    for node, held in zip(launch.nodes, ranks or (), strict=False):
        node.held = held
    return rig.send(launch, nodes)


async def await_lines(rig, run, count):
    while sum(piece.data.count(b"\n") for piece in await follow(rig, run, {})) < count:
        await asyncio.sleep(0.05)


async def test_a_deep_gang_outlasts_a_frozen_inner_node_and_moves_to_another_shape(two_sites):
    rig, go = two_sites, two_sites.path / "go"
    nodes = await rig.add_nodes("a", "a", "b", "b", "b")
    script = f"echo $PMI_RANK; until [ -e {go} ]; do sleep 0.2; done; echo $PMI_RANK"
    spec = await rig.spec(10, "sh", "-c", script, before="echo before", after="echo after")
    run = launch_chain(rig, spec, nodes)
    await run.report(Started)
    await await_lines(rig, run, 11)
    nodes[3].process.send_signal(signal.SIGSTOP)
    try:
        await run.report(Stalled, lambda report: report.cause == NodeSilent(run.launch.nodes[3].name))
    finally:
        nodes[3].process.send_signal(signal.SIGCONT)
    checkpoint = await run.cut(stay_parked=True)
    await run.stop()

    run = launch_chain(rig, spec, nodes[:1:-1], checkpoint, [[9, 4], [(0, 4)], [(5, 9)]])
    snapshot, reader = await rig._snapshot(checkpoint), rig.store.reader(checkpoint.sites)
    everyone = await read_nodes(reader, snapshot.parts["images"])
    for node, earlier in enumerate([[0, 2, 4], [0, 1], [2, 3, 4]]):
        share, ranks = share_of(snapshot, run.launch, node), run.launch.nodes[node].ranks
        assert share.output == [snapshot.output[each] for each in earlier]
        assert len(share.parts["images"]) == len(share.parts["fabric"]) == len(earlier) + 1
        own = await read_nodes(reader, share.parts["images"])
        assert own.manifests.keys() >= set(ranks) and vars(own) | {"manifests": everyone.manifests} == vars(everyone)
    go.touch()
    printed = "".join(f"{rank}\n{rank}\n" for rank in range(10))
    assert await rig.printed(await run.report(Exited)) == f"before\n{printed}after\n"


async def test_a_summary_brings_the_call_counts_of_nodes_that_are_not_read():
    def frozen(rank, calls):
        return in_flight.InFlight({rank: b""}, {rank: SimpleNamespace(phase=1, highest_calls=calls)}, {})

    async def same(payload, chunks=()):
        return payload

    store, all_nodes = SimpleNamespace(put_manifest=same, get_manifest=same), [frozen(0, [5, 1]), frozen(1, [2, 7])]
    saved = [await all_nodes[0].store(store), in_flight.sum_of(each.summary() for each in all_nodes)]
    assert [each.highest_calls for each in await in_flight.read(saved, store, [0])] == [[5, 7]]
