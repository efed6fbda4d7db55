"""In alltoallv, gatherv and scatterv, ranks pass on their neighbours' small blocks: see transport/relays.c."""

import asyncio
import random
import sys

import pytest

from tests.fabric.against_stock import any_layout
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from towline.pilot.fabric import part

TWO_NODES = [("a", [0, 1, 2]), ("a", [3, 4])]


@pytest.mark.parametrize("ring_bytes", [1 << 20, 16 << 10], ids=["large rings", "rings smaller than a block"])
async def test_relayed_blocks_arrive_once_through_moves(tmp_path, programs, stop, monkeypatch, ring_bytes):
    monkeypatch.setattr(part, "_MAX_RING_BYTES", ring_bytes)
    spec, store, saved, chance = spec_of(5, programs / "varied", env=stop), MemoryStore(), None, random.Random(1)
    for move in range(8):
        layout = any_layout(chance, 5) if move % 3 == 2 else TWO_NODES
        async with Mesh(tmp_path, spec, layout, store, saved) as mesh:
            await mesh.rounds(3)
            await asyncio.sleep(chance.random() / 20)
            saved = await mesh.cut()
    async with Mesh(tmp_path, spec, TWO_NODES, store, saved) as mesh:
        await mesh.finish()


@pytest.mark.parametrize("own_cores", [False, True])
async def test_no_rank_waits_for_one_that_is_outside_the_call(tmp_path, programs, stop, own_cores):
    async with Mesh(
        tmp_path, spec_of(5, programs / "varied", "late", env=stop), TWO_NODES, own_cores=own_cores
    ) as mesh:
        await mesh.rounds(5)
        await mesh.finish()


async def test_a_neighbour_that_waits_in_the_call_sends_for_the_root_from_level_5_on(tmp_path):
    script = """if 1:
        import time
        from mpi4py import MPI
        while True:
            MPI.COMM_WORLD.Barrier()
            if MPI.COMM_WORLD.rank == 0: time.sleep(0.005)
            MPI.COMM_WORLD.Scatterv([bytearray(150_000), [30_000] * 5], bytearray(30_000))
            print(".", flush=True)
    """

    def has_relayed(mesh):
        return mesh.fabrics[0].mailboxes()[1].sent_bytes().get(4, 0) >= 30_000

    async with Mesh(tmp_path, spec := spec_of(5, sys.executable, "-c", script), TWO_NODES) as mesh:
        await until(lambda: mesh.check_health() or has_relayed(mesh))
    async with Mesh(tmp_path, spec, TWO_NODES, level=4) as mesh:
        await mesh.rounds(20)
        assert not has_relayed(mesh)
