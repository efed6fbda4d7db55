"""What real ranks report for the slowdown of a job across sites. Each bound holds however busy the machine is."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.mesh import Mesh, spec_of
from towline.host.clock import now_s
from towline.scheduler.components import components_of

STEPS = 100  # so that the waits at the start count for little
TWO_SITES = [("a", [0, 1]), ("b", [2, 3])]


@pytest.fixture(scope="module")
def waits(tmp_path_factory):
    program, source = (
        tmp_path_factory.mktemp("waits") / "waits",
        Path(__file__).parents[2] / "benchmarks/programs/waits.c",
    )
    subprocess.run(["mpicc.mpich", "-O2", "-o", program, source], check=True)
    return program


async def delay_messages(mesh):
    while True:
        for relay in mesh.relays:
            relay.flowing.set()  # which lets through only what is held already
            relay.flowing.clear()
        await asyncio.sleep(0.02)


@pytest.mark.parametrize(("how", "crossings_per_step"), [("wait", 1), ("poll", 1), ("get", 2), ("server", 1)])
async def test_the_rank_that_sets_the_pace_counts_its_waits(tmp_path, waits, how, crossings_per_step):
    began_s = now_s()
    async with Mesh(tmp_path, spec_of(4, waits, how, 5, STEPS), TWO_SITES) as mesh:
        mesh.tasks.append(asyncio.create_task(delay_messages(mesh)))
        await mesh.finish()
        reported = min((fabric.profile() for fabric in mesh.fabrics), key=lambda traffic: traffic.waited_s)
        own = [[float(word) for word in mesh.printed(rank).split()] for rank in range(3 if how == "server" else 4)]
    computed_s, waited_s, waited_cpu_s = map(min, zip(*own, strict=True))
    assert 0 <= reported.exchanges - STEPS * crossings_per_step < STEPS  # a server makes three times as many
    # A rank that polls cannot tell time without a core from computing.
    assert (waited_cpu_s if how == "poll" else waited_s) / 1.3 < reported.waited_s < now_s() - began_s - computed_s


async def test_naps_between_empty_polls_count_as_waiting_for_the_pace(tmp_path):
    script = """if 1:
        import time
        from mpi4py import MPI
        for _ in range(1000):
            MPI.COMM_WORLD.Iprobe()
            time.sleep(0.003)
    """
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", script), [("a", [0, 1])]) as mesh:
        await mesh.finish()
        assert min(waited_s for _, waited_s in mesh.fabrics[0].counts().values()) > 2


@pytest.mark.parametrize(("sums_over", "groups"), [("model", [[0, 2], [1, 3]]), ("world", None)])
async def test_components_show_in_the_waits_whatever_the_bytes(tmp_path, sums_over, groups):
    script = f"""if 1:
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        model = world.Split(world.rank % 2)
        for step in range(400):
            model.Sendrecv_replace(bytearray(1000), 1 - model.rank)
            {sums_over}.Allreduce(MPI.IN_PLACE, bytearray(1), MPI.BOR)
            if step % 20 == 0: world.Sendrecv_replace(bytearray(100_000), world.rank ^ 1)
    """
    async with Mesh(tmp_path, spec_of(4, sys.executable, "-c", script), [("a", [0, 1]), ("a", [2, 3])]) as mesh:
        await mesh.finish()
        found = components_of(4, [pair for fabric in mesh.fabrics for pair in fabric.profile().pairs])
    assert (found and found.groups) == groups
