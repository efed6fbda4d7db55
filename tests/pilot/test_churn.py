"""Stops and gateway deaths at random moments of launches, cuts and restores cost no right answer and leak nothing."""

import asyncio
import contextlib
import os
import random
from pathlib import Path

import psutil

from tests.support.patience import Patience
from tests.support.scenario import build_drift, files_of, stock_run
from towline.protocol.jobs import Stored
from towline.protocol.orders import Broken, CutStored, Exited, Started, TakeCut

ROUNDS = int(os.environ.get("CHURN_ROUNDS", 15))
SEED = int(os.environ.get("CHURN_SEED", 1))


async def kill_gateways(rig, draw):
    while True:
        await asyncio.sleep(draw.uniform(0.2, 1.0))
        name = f"gateway-{draw.choice('ab')}-{draw.randrange(2)}"
        rig.kill_daemons(name)
        rig.start_daemons(name)


async def cut_again_and_again(run, draw):
    for cut in range(1, 1000):
        run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=cut, stay_parked=draw.random() < 0.2))
        await asyncio.sleep(draw.uniform(0, 0.3))


def holdings(node):
    """Its children and its descriptors, but for the sockets that it may keep to stores, and its checks of the disk."""
    process, names = psutil.Process(node.process.pid), []
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.append(os.readlink(link))
    names = [name for name in names if not name.endswith("/check")]
    sockets = [name for name in names if name.startswith("socket:")]
    return process.children(recursive=True), sorted(name for name in names if name not in sockets), len(sockets) <= 40


async def test_churn(two_sites, tmp_path):
    rig, draw = two_sites, random.Random(SEED)
    nodes = await rig.add_nodes("a", "a", "b")
    command, hurry = [*build_drift(tmp_path / "in", "c"), "1500"], tmp_path / "hurry"
    spec = await rig.spec(5, *command, inputs=tmp_path / "in", env={"STEP_MS": "50", "HURRY": str(hurry)})
    at_first, checkpoint, restores = [holdings(node) for node in nodes], None, 0
    killer = asyncio.create_task(kill_gateways(rig, random.Random(SEED)))
    for _ in range(ROUNDS):
        run = rig.launch(spec, draw.sample(nodes, draw.randint(1, 3)), checkpoint)
        cutter = asyncio.create_task(cut_again_and_again(run, random.Random(draw.random())))
        if awaited := draw.choice([None, Started, CutStored, CutStored]):
            await run.report(awaited)
        await asyncio.sleep(draw.uniform(0, 0.4))
        assert not run.reports(Broken | Exited)
        await run.stop()
        cutter.cancel()
        if cuts := run.reports(CutStored):
            checkpoint, restores = Stored(root=cuts[-1].root, sites=cuts[-1].sites), restores + 1
    hurry.touch()
    run = rig.launch(spec, nodes, checkpoint)
    exited = await run.report(Exited)
    killer.cancel()
    await run.stop()
    assert restores >= 3
    assert (await rig.printed(exited), files_of(await rig.fetch(exited))) == stock_run(tmp_path / "in", 5, command)

    def leftovers():
        return {path.name for path in rig.home.path.glob("sites/*/nodes/*/*/*")}, [holdings(node) for node in nodes]

    patience = Patience(10)
    while (left := leftovers()) != ({"cache"}, at_first) and not patience.is_over:
        await asyncio.sleep(0.1)
    assert left == ({"cache"}, at_first)
