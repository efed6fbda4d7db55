"""Large ranks whose memory is filled at their next node before the cut has a root."""

import asyncio
import contextlib
import sys

import psutil
import pytest
from msgspec.structs import replace

from tests.pilot.test_early_launches import rank_processes
from tests.support.patience import Patience
from tests.support.rig import Rig
from towline.protocol.deployment import Timing
from towline.protocol.orders import EarlyLaunch, Exited, FormerNodes, Started

# It changes its two large arrays when it is told to. It prints how often it has, and whether they are right.
CHANGING = """if True:
    import hashlib, os, sys, time
    def has_come(name):
        return os.path.exists(f"{sys.argv[1]}/{name}")
    def say(name):
        open(f"{sys.argv[1]}/{name}", "w").close()
    state, changes = [bytearray(os.urandom(30 << 20)), bytearray(bytes(range(256)) * (30 << 12))], 0
    digest = hashlib.md5(b"".join(state)).digest()
    say("ready")
    while not has_come("go"):
        if has_come("change") and not changes:
            for each in state:
                each[::4096] = os.urandom(len(each) // 4096)
            digest, changes = hashlib.md5(b"".join(state)).digest(), 1
            say("changed")
        time.sleep(0.05)
    print(changes, hashlib.md5(b"".join(state)).digest() == digest)
"""


@pytest.fixture
async def rig(tmp_path):
    async with Rig(tmp_path, timing=Timing(lease_s=600)) as rig:  # so that no early launch expires
        yield rig


async def until(condition):
    patience = Patience(90)
    while not (result := condition()):
        assert not patience.is_over
        await asyncio.sleep(0.02)
    return result


def half_filled(node):
    with contextlib.suppress(psutil.NoSuchProcess):
        return next((each for each in rank_processes([node]) if each.memory_info().rss > 20 << 20), None)
    return None


@pytest.mark.parametrize("start", ["from that cut", "after its restorer died", "from an earlier cut", "afresh"])
async def test_a_head_start_is_taken_over_only_for_the_cut_that_it_was_made_from(rig, tmp_path, start):
    old, new = await rig.add_nodes("a", "a")
    (gates := tmp_path / "gates").mkdir()
    spec = await rig.spec(1, sys.executable, "-c", CHANGING, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
    run = rig.launch(spec, [old])
    await until((gates / "ready").exists)
    earlier = await run.cut()
    (gates / "change").touch()
    await until((gates / "changed").exists)
    (gates / "change").unlink()
    launch = replace(rig.plan(spec, [new]), early="1.1")
    latest = await run.cut(stay_parked=True)

    def repeat_order():
        new.order(EarlyLaunch(launch=launch, former=FormerNodes(incarnation=run.incarnation, nodes=run.launch.nodes)))
        return half_filled(new)

    restorer = await until(repeat_order)
    await run.stop()
    if start == "after its restorer died":
        restorer.kill()
        await until(lambda: not restorer.is_running())
    run = rig.send(replace(launch, resume={"from an earlier cut": earlier, "afresh": None}.get(start, latest)), [new])
    await run.report(Started)
    if start == "from that cut":
        assert rank_processes([new]) == {restorer}
    else:
        await until(lambda: not restorer.is_running())
    (gates / "go").touch()
    changes = int(start not in ("from an earlier cut", "afresh"))
    assert await rig.printed(await run.report(Exited)) == f"{changes} True\n"
