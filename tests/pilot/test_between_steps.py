"""With `--checkpoint files`, the lead cuts a job only when one step has ended and the next has not begun."""

import asyncio
import sys

import pytest

from towline.protocol.orders import (
    BetweenSteps,
    CutFailed,
    CutStored,
    Exited,
    Started,
    TakeCut,
    Terminate,
    Terminated,
)

WAIT = "until [ -e {} ]; do sleep 0.05; done".format


async def test_an_order_waits_for_the_steps_end_and_a_lost_step_runs_again_from_its_start(rig, tmp_path):
    steps = {"before": f"{WAIT(tmp_path / 'before')}; date +%s%N | tee stamp", "after": "cat stamp log.*"}
    script = f"echo begun >> log.$PMI_RANK; {WAIT(tmp_path / 'ranks')}; echo ended >> log.$PMI_RANK"
    spec = await rig.spec(2, "sh", "-c", script, checkpoint="files", **steps)
    run = rig.launch(spec, nodes := await rig.add_nodes("a", "a"))
    await run.report(Started)
    cutting = asyncio.create_task(run.cut())
    (tmp_path / "before").touch()
    saved = await rig.fetch(checkpoint := await cutting)
    assert [path.name for path in saved.iterdir()] == ["stamp"]
    stamp = (saved / "stamp").read_text()
    await run.stop()

    run = rig.launch(spec, nodes[::-1], checkpoint)
    await run.report(Started)
    cutting = asyncio.create_task(run.cut())
    (tmp_path / "ranks").touch()
    checkpoint = await cutting
    assert (await rig.fetch(checkpoint) / "log.1").read_text() == "begun\nended\n"
    await run.stop()

    (tmp_path / "ranks").unlink()
    exited = await rig.launch(spec, nodes, checkpoint).report(Exited)
    assert exited.failure is None and await rig.printed(exited) == 2 * stamp + 2 * "begun\nended\n"


async def test_a_helper_of_the_before_step_is_saved_with_it(rig, tmp_path):
    before = f"(echo once >> log; {WAIT(tmp_path / 'go')}; echo helped >> log; touch done) >&- 2>&- &"
    spec = await rig.spec(1, "sh", "-c", f"{WAIT('done')}; cat log", before=before, checkpoint="files")
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    await run.report(BetweenSteps)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "once\nhelped\n"


async def test_a_helper_that_no_image_can_hold_costs_the_checkpoint_and_not_the_job(rig):
    helper = "import socket, time; held = socket.create_server(('127.0.0.1', 0)); open('up', 'w'); time.sleep(600)"
    before = f'{sys.executable} -c "{helper}" >&- 2>&- & {WAIT("up")}'
    run = rig.launch(await rig.spec(1, "true", before=before, checkpoint="files"), await rig.add_nodes("a"))
    await run.report(BetweenSteps)
    run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
    assert not (await run.report(CutFailed)).lasting
    assert (await run.report(Exited)).failure is None


@pytest.mark.parametrize("fault", [{"before": "exit 3"}, {"after": "true"}], ids=["before", "ranks"])
async def test_a_step_that_fails_is_never_saved(rig, fault):
    run = rig.launch(await rig.spec(1, "false", checkpoint="files", **fault), await rig.add_nodes("a"))
    await run.report(Started)
    run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
    assert (await run.report(Exited)).failure and not run.reports(CutStored)


async def test_a_job_that_is_held_between_steps_can_be_halted(rig, tmp_path):
    spec = await rig.spec(1, "touch", "ran", before=WAIT(tmp_path / "go"), checkpoint="files")
    run = rig.launch(spec, await rig.add_nodes("a"))
    await run.report(Started)
    cutting = asyncio.create_task(run.cut(stay_parked=True))
    (tmp_path / "go").touch()
    await cutting
    run.nodes[0].order(Terminate(incarnation=run.incarnation))
    assert not (await rig.fetch(await run.report(Terminated)) / "ran").exists()
