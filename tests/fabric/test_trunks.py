"""A wide job's messages pass from node to node on trunks. Two trunks a node make a job of a few nodes wide."""

import itertools
import os
import random
import signal
import sys
from collections import defaultdict

import pytest

from tests.fabric.test_cuts import bytes_in_flight
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from tests.support.processes import family
from towline.pilot.fabric import part
from towline.pilot.fabric.router.busy_streams import BusyStreams
from towline.pilot.fabric.router.control import Routes
from towline.pilot.fabric.router.envelopes import LABEL, Batch, envelopes_in
from towline.pilot.fabric.router.ordered_stream import Sender
from towline.pilot.fabric.router.trunk_lanes import TrunkLanes
from towline.pilot.fabric.router.trunk_map import TrunkMap


@pytest.fixture(autouse=True)
def few_trunks(monkeypatch):
    monkeypatch.setattr(part, "TRUNKS", 2)


def one_rank_each(sites):
    return [(site, [rank]) for rank, site in enumerate(sites)]


@pytest.mark.parametrize(("sizes", "most_hops"), [([1, 9], 3), ([64, 64], 3), ([3, 65, 20], 4), ([235], 3)], ids=str)
def test_every_node_is_a_few_trunks_from_every_other(sizes, most_hops):
    nodes = iter(random.Random(1).sample(range(1000), sum(sizes)))
    sites = [list(itertools.islice(nodes, size)) for size in sizes]
    trunk_map = TrunkMap(sites, 8)
    neighbours = {node: trunk_map.neighbours(node) for site in sites for node in site}
    assert max(map(len, neighbours.values())) <= 8 + len(sites) - 1
    for node, target in itertools.permutations(neighbours, 2):
        path = [*trunk_map.path(node, target), target]
        assert len(path) - 1 <= most_hops and all(hop in neighbours[at] for at, hop in itertools.pairwise(path))


@pytest.mark.parametrize("size", [5, 24, 40])
def test_no_node_lies_on_both_the_usual_way_and_the_detour(size):
    trunk_map = TrunkMap([range(size), range(size, 2 * size)], 8)
    for ends in itertools.combinations(range(2 * size), 2):
        usual = {hop for one, other in (ends, ends[::-1]) for hop in trunk_map.path(one, other)}
        for one, other in (ends, ends[::-1]):
            assert usual.isdisjoint(trunk_map.path(trunk_map.detour(one, other), other))


def test_only_streams_that_stand_out_get_lanes():
    streams = BusyStreams(far=range(64, 128))
    for _ in range(100):
        for node in range(128):
            streams.note_packet(node, 100, 100.0)
    assert not streams.nodes
    for node in [1, 2, 70, 71] * 100:
        streams.note_packet(node, 100, 100.0)
    assert streams.nodes == {1, 2, 70, 71}
    for node in [*range(128)] * 16:
        streams.note_packet(node, 256 << 10, 100.0)
    assert streams.nodes == {*range(64), 70, 71}, "bulk inside the site"


def test_few_streams_to_other_sites_have_lanes_and_idle_ones_give_them_up_slowly():
    streams = BusyStreams(far=range(100))

    def burst(nodes, now_s):
        return {streams.note_packet(node, 100, now_s) for node in nodes for _ in range(64)} - {None}

    assert not burst(range(100), 100.0) and streams.nodes == set(range(8))
    assert burst(range(1, 100), 106.0) == {0} and streams.nodes == set(range(1, 9))


def test_a_node_that_acknowledges_nothing_gets_one_window_and_holds_up_no_other():
    posted, senders = [], defaultdict(Sender)
    batch = Batch(lambda sent: posted.extend(label for label, _ in envelopes_in(memoryview(sent))))
    lanes = TrunkLanes(batch, senders, Routes(node=0, node_of=[], sites=[list(range(256))], gateways=2, planes=1), 0)
    for node in [1, 2] * 50:
        lanes.open(node, 0.0)
        senders[node].send(bytearray(64 << 10), 0.0)
    for source, target, plane, lane, count, _ in posted:  # which grows meanwhile
        if target == 2:
            lanes.acknowledge(memoryview(LABEL.pack(target, source, plane, lane, count, 0)))
        batch.send()
    assert [label[1] for label in posted].count(1) == 2
    assert (senders[1].pending, senders[2].pending, senders[2].lanes) == (50, 0, [])


def test_an_envelope_that_is_cut_short_is_refused():
    batch = memoryview(LABEL.pack(1, 2, 0, 4, 1, 3) + b"abc")
    for size in range(1, len(batch)):
        with pytest.raises(ValueError, match="cut short"):
            list(envelopes_in(batch[:size]))


async def test_all_talk_to_all_with_no_lane_but_the_trunks_and_sealed_between_sites(tmp_path):
    script = """if 1:
        from mpi4py.MPI import COMM_WORLD as world
        got = world.alltoall([(world.rank, peer, b"salinity" * 99) for peer in range(world.size)])
        assert got == [(peer, world.rank, b"salinity" * 99) for peer in range(world.size)]
    """
    async with Mesh(tmp_path, spec_of(10, sys.executable, "-c", script), one_rank_each("ababababab")) as mesh:
        await mesh.finish()
        seen = b"".join(relay.sample for relay in mesh.relays)
        assert len(seen) > 50 * 8 * 99 and b"salinity" not in seen
        assert not mesh.dialled["fabric-lane-0"] and len(mesh.relays) >= 10


async def test_trunks_that_break_stall_or_corrupt_lose_nothing(tmp_path, programs, stop):
    chance = random.Random(1)
    mesh = Mesh(tmp_path, spec_of(8, programs / "chatter", env=stop), one_rank_each("aaaaabbb"))
    mesh.silence_s = 0.5
    async with mesh:
        for node in range(8):  # so that no stream can leave the trunks
            del mesh.listeners[node, "fabric-lane-0"]
        for _ in range(15):
            await mesh.rounds(1)
            await until(lambda: not all(relay.task.done() for relay in mesh.relays))
            relay = chance.choice([relay for relay in mesh.relays if not relay.task.done()])
            match chance.randrange(3):
                case 0:
                    relay.task.cancel()
                case 1:
                    relay.flowing.clear()
                case 2:
                    relay.damage_next = True
        await mesh.finish()


async def test_cuts_catch_what_is_in_trunks_and_what_moves_to_lanes(tmp_path, programs, stop):
    store, spec, saved, carried = MemoryStore(), spec_of(8, programs / "chatter", env=stop), None, 0
    two_planes = [("a", [0, 7]), ("b", [1, 2]), ("a", [3]), ("c", [4, 5]), ("a", [6])]
    for layout in (one_rank_each("aaaaabbb"), two_planes, one_rank_each("aaaaaaaa")):
        async with Mesh(tmp_path, spec, layout, store, saved) as mesh:
            for _ in range(2):
                await mesh.rounds(1)
                saved = await mesh.cut()
                carried += bytes_in_flight(store, saved)
    assert carried, "no cut caught a message in flight"
    async with Mesh(tmp_path, spec, two_planes, store, saved) as mesh:
        await until(lambda: mesh.check_health() or mesh.dialled["fabric-lane-0"])
        await mesh.rounds(3)
        await mesh.finish()


async def test_the_others_talk_on_while_a_node_between_them_is_frozen(tmp_path, monkeypatch):
    monkeypatch.setattr(part, "TRUNKS", 4)  # with two, some nodes have only one that leads elsewhere
    script = """if 1:
        import os, sys, time
        from mpi4py.MPI import COMM_WORLD as world
        world.barrier()
        print("ready", flush=True)
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.01)
        others = [peer for peer in range(world.size) if peer not in (1, world.rank)] if world.rank != 1 else []
        sends = [world.isend((world.rank, peer), peer) for peer in others]
        assert [world.recv(source=peer) for peer in others] == [(peer, world.rank) for peer in others]
        print("done", flush=True)
        for send in sends:
            send.wait()
    """
    spec = spec_of(8, sys.executable, "-c", script, tmp_path / "go")
    async with Mesh(tmp_path, spec, one_rank_each("aaaabbbb")) as mesh:
        await until(lambda: mesh.check_health() or all("ready" in mesh.printed(rank) for rank in range(8)))
        frozen = family(mesh.fabrics[1]._routing._process.pid)
        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            (tmp_path / "go").touch()
            await until(lambda: mesh.check_health() or all("done" in mesh.printed(rank) for rank in range(8)))
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)
        await mesh.finish()
