"""Reading a moving job's chunks ahead at its next node."""

import asyncio
import sys

import pytest

from towline.pilot.node.arrivals import Arrivals
from towline.pilot.node.prefetch import PrimedReader
from towline.protocol.base import Endpoint
from towline.protocol.orders import Exited, Started
from towline.store.carrying import Cargo

HOLD = """if True:
    import hashlib, os, sys, time
    state = os.urandom(80 << 20)
    digest = hashlib.md5(state).digest()
    open(sys.argv[1] + "/ready", "w").close()
    while not os.path.exists(sys.argv[1] + "/go"):
        time.sleep(0.05)
    print(hashlib.md5(state).digest() == digest)
"""


def stored_bytes(rig, site):
    return sum(path.stat().st_size for path in (rig.home.path / "sites" / site / "store-0").rglob("*"))


@pytest.mark.parametrize("guess", ["right", "wrong", "dead"])
async def test_a_move_is_right_whatever_became_of_the_guess(two_sites, tmp_path, guess):
    rig = two_sites
    source, next_node, other = await rig.add_nodes("a", "b", "b")
    (gates := tmp_path / "gates").mkdir()
    spec = await rig.spec(1, sys.executable, "-c", HOLD, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
    run = rig.launch(spec, [source])
    await run.report(Started)
    while not (gates / "ready").exists():
        await asyncio.sleep(0.05)
    endpoint = Endpoint("b", "unix:run/nobody") if guess == "dead" else next_node.joins[0].info.endpoint
    checkpoint = await run.cut(stay_parked=True, copy_to=["a", "b"], next_nodes=[endpoint])
    async with asyncio.timeout(60):
        while stored_bytes(rig, "b") < 64 << 20:
            await asyncio.sleep(0.1)
    await run.stop()
    (gates / "go").touch()
    exited = await rig.launch(spec, [next_node if guess == "right" else other], checkpoint).report(Exited)
    assert await rig.printed(exited) == "True\n"


async def test_a_chunk_that_was_read_ahead_is_given_up_when_used():
    class Store:
        async def get(self, chunk):
            return b"from the store"

    reader, cargo = PrimedReader(Store(), Arrivals(None)), Cargo(None, 100)
    cargo.keep({"x": b"read ahead"})
    reader.take_over(cargo)
    reader.stop_waiting()
    assert [await reader.get("x"), await reader.get("x")] == [b"read ahead", b"from the store"]
