"""A parked cut that needs a server which has gone is taken again, from ranks that have not run meanwhile."""

import asyncio
import sys

import pytest

from tests.support.rig import Rig
from towline.protocol.orders import Exited, Unpark

RANKS, RANK_BYTES = 4, 32 << 20
# Messages are always in flight, and a few pages in each chunk change at every step.
MODEL = f"""if True:
    import os, sys, numpy
    from mpi4py import MPI
    world, gates = MPI.COMM_WORLD, sys.argv[1]
    rank, size = world.rank, world.size
    first = lambda: numpy.random.default_rng(rank).integers(0, 1 << 62, ({RANK_BYTES} // 4096, 512))
    state, step = first(), 0
    world.send(0, (rank + 1) % size)
    while not world.bcast(os.path.exists(gates + "/go")):
        assert world.recv(source=(rank - 1) % size) == step
        world.send(step := step + 1, (rank + 1) % size)
        state[::200, 0] += 1
        if step == 10:
            open(gates + "/ready", "w").close()
    assert world.recv(source=(rank - 1) % size) == step
    state[::200, 0] -= step
    print((state == first()).all())
"""


@pytest.mark.parametrize("is_moved", [True, False], ids=["restored", "released"])
async def test_the_second_try_writes_what_was_lost_and_the_ranks_go_on_rightly(tmp_path, is_moved):
    (gates := tmp_path / "gates").mkdir()
    rig = Rig(tmp_path, stores=2)
    for store in rig.home.deployment.sites["a"].stores:
        store.direct = False  # so that each node writes to both
    rig.home.save(rig.home.deployment)
    async with rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(RANKS, sys.executable, "-c", MODEL, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
        run = rig.launch(spec, nodes)
        while not (gates / "ready").exists():
            await asyncio.sleep(0.05)
        await run.cut()
        await run.cut()
        rig.kill_daemons("store-a-1")
        checkpoint = await run.cut(stay_parked=True, copy_to=["a"])
        if is_moved:
            await run.stop()
            await rig.spec(RANKS, sys.executable)  # the inputs too may have been on that server
            run = rig.launch(spec, nodes[::-1], checkpoint)
        else:
            nodes[0].order(Unpark(incarnation=run.incarnation, cut=3))
        (gates / "go").touch()
        exited = await run.report(Exited)
        assert exited.failure is None and await rig.printed(exited) == "True\n" * RANKS
