"""Messages in flight at a cut arrive exactly once: in the incarnation that goes on, and in one restored elsewhere."""

import asyncio
import random

import msgspec
import pytest

from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from towline.pilot.fabric import in_flight


def shuffled_layout(chance, ranks):
    order = chance.sample(range(ranks), ranks)
    nodes = chance.randint(1, 3)
    return [(chance.choice("aab"), sorted(order[index::nodes])) for index in range(nodes)]


def bytes_in_flight(store, saved):
    return sum(len(store.chunks[chunk]) for manifest in saved[0] for chunk in store.manifests[manifest][1])


@pytest.mark.parametrize("program", [["chatter"], ["handles"], ["cases", "threads"]], ids=" ".join)
async def test_restores_under_changing_placements(tmp_path, programs, stop, program):
    chance, store, saved, carried = random.Random(3), MemoryStore(), None, 0
    spec = spec_of(4, programs / program[0], *program[1:], env=stop)
    for _ in range(8):
        async with Mesh(tmp_path, spec, shuffled_layout(chance, 4), store, saved) as mesh:
            await mesh.rounds(chance.choice([0, 1, 12]) if saved else 2)
            await mesh.cut(give_up=True)
            await asyncio.sleep(chance.random() / 100)
            saved = await mesh.cut()
            carried += bytes_in_flight(store, saved)
            await mesh.rounds(1)
    assert carried, "no cut caught a message in flight"
    async with Mesh(tmp_path, spec, shuffled_layout(chance, 4), store, saved) as mesh:
        await mesh.rounds(2)
        await mesh.finish()


async def test_cuts_with_messages_in_direct_sockets(tmp_path, programs, stop):
    store, spec = MemoryStore(), spec_of(4, programs / "chatter", env=stop)
    apart, caught = [("a", [rank]) for rank in range(4)], []
    async with Mesh(tmp_path, spec, apart, store) as mesh:
        await mesh.rounds(1)
        while len(caught) < 3:  # the early cuts fall while streams are moving to their sockets
            saved = await mesh.cut()
            if len(mesh.pair_sockets()) == 6 and bytes_in_flight(store, saved) > 100_000:
                caught.append(saved)
            await mesh.rounds(1)
        await mesh.finish()
    for saved in caught:
        async with Mesh(tmp_path, spec, [("a", [0, 1, 2, 3])], store, saved) as mesh:
            await mesh.finish()


async def test_a_cut_may_fall_in_init_or_among_exits(tmp_path, programs):
    """Rank 1 starts only once a cut has found the others in MPI_Init, and rank 0 leaves only after one at the end."""
    gates = {(1, 0, 1): tmp_path / "begin", (2, 2, 2): tmp_path / "leave"}
    script = f"""
        wait_for() {{ while [ $PMI_RANK = $1 ] && [ ! -e {tmp_path}/$2 ]; do sleep 0.05; done; }}
        wait_for 1 begin && {programs}/chatter && wait_for 0 leave
    """
    store, spec, cuts = MemoryStore(), spec_of(3, "sh", "-c", script), {}
    async with Mesh(tmp_path, spec, [("a", [0, 1]), ("b", [2])], store) as mesh:
        while mesh.rank_processes[0].pids():
            saved = await mesh.cut()
            receivers = (msgspec.msgpack.decode(store.manifests[each][0])["receivers"] for each in saved[0])
            cuts[tuple(receiver["phase"] for node in receivers for receiver in node)] = saved
            for phases in gates.keys() & cuts.keys():
                gates[phases].touch()
            await asyncio.sleep(0.01)
        await mesh.finish()
    assert gates.keys() <= cuts.keys()
    for saved in cuts.values():
        async with Mesh(tmp_path, spec, [("a", [0]), ("a", [1, 2])], store, saved) as mesh:
            await mesh.finish()


async def test_a_cut_does_not_wait_for_a_receiver_that_never_reads(tmp_path, programs):
    store = MemoryStore()
    spec = spec_of(3, programs / "cases", "deaf", env={"STOP": str(tmp_path / "stop")})
    async with Mesh(tmp_path, spec, [("a", [0, 1]), ("b", [2])], store) as mesh:
        await until(lambda: all(fabric.profile().sent_bytes > 500_000 for fabric in mesh.fabrics))
        saved = await mesh.cut()
    assert bytes_in_flight(store, saved) > 1_000_000
    async with Mesh(tmp_path, spec, [("a", [0]), ("b", [1, 2])], store, saved) as mesh:
        await mesh.finish()


async def test_an_unknown_format_is_refused(tmp_path):
    store = MemoryStore()
    manifest = await store.put_manifest(msgspec.msgpack.encode({"version": in_flight.VERSION + 1}))
    with pytest.raises(ValueError, match=f"version {in_flight.VERSION + 1}"):
        await in_flight.read([manifest], store, [0])
