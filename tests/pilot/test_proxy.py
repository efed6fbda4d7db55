"""A proxy and its agent: joining, orders that repeat, warnings and the proxy's own end."""

import asyncio
import contextlib
import signal
import socket
from pathlib import Path

import msgspec
import psutil
import pytest

from tests.support.rig import Rig
from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.causes import NodeUnavailable, NoLease
from towline.protocol.deployment import Timing
from towline.protocol.orders import Broken, Exited, Gone, Stalled, Started, Stop
from towline.protocol.pilot import Redeploy, Release


def sleepers(node):
    return [child for child in psutil.Process(node.process.pid).children(recursive=True) if child.name() == "sleep"]


def directories(rig, node):
    memory_dir = Path(node.joins[0].info.endpoint.address.removeprefix("unix:")).parent
    return [path for path in (memory_dir, *rig.home.path.glob("sites/a/nodes/*/*")) if path.exists()]


async def test_repeated_orders_change_nothing(rig):
    [node] = await rig.add_nodes("a")
    run = rig.launch(await rig.spec(2, "sleep", "600"), [node])
    await run.report(Started)
    node.order(run.launch)
    await rig.until(lambda: len(run.reports(Started)) == 2)
    ranks = sleepers(node)
    assert len(ranks) == 2

    await run.stop()
    assert not any(rank.is_running() for rank in ranks)
    never_launched = Incarnation("9", 1)
    node.order(run.launch, Stop(incarnation=never_launched))
    await rig.until(lambda: Gone(incarnation=never_launched) in node.reports)
    rig.stop_agents()
    await rig.start_agents()
    await rig.until(lambda: len(node.joins) == 2)
    assert node.joins[1].incarnations == []


async def test_a_launch_for_an_earlier_proxy_of_the_same_pilot_is_refused(rig):
    [node] = await rig.add_nodes("a")
    node.joins[0].info.endpoint = Endpoint("a", "unix:gone")
    broken = await rig.launch(await rig.spec(2, "sleep", "600"), [node]).report(Broken)
    assert (type(broken.cause), sleepers(node)) == (NodeUnavailable, []) and "afresh" in str(broken.cause)


async def test_a_new_agent_hears_what_happened_while_there_was_none(rig):
    [node] = await rig.add_nodes("a")
    run = rig.launch(await rig.spec(1, "sleep", "600"), [node])
    await run.report(Started)
    rig.stop_agents()
    node.process.send_signal(signal.SIGTERM)
    await asyncio.sleep(0.3)
    await rig.start_agents()
    await rig.until(lambda: len(node.joins) == 2)
    join = node.joins[1]
    assert (join.incarnations, join.instance, join.killed_in_s) == ([run.incarnation], node.joins[0].instance, 0)
    assert Started in map(type, join.reports)
    assert len(sleepers(node)) == 1


@pytest.mark.parametrize("hangs", [False, True])
async def test_a_standby_agent_takes_over_the_running_ranks(tmp_path, hangs):
    rig = Rig(tmp_path)
    deployment = rig.home.deployment
    agents = deployment.sites["a"].agents
    agents.append(msgspec.structs.replace(agents[0], address="unix:run/standby"))
    rig.home.save(deployment)
    async with rig:
        [node] = await rig.add_nodes("a")
        run = rig.launch(await rig.spec(2, "sleep", "600"), [node])
        await run.report(Started)
        ranks = sleepers(node)
        rig.stop_agents()
        with socket.socket(socket.AF_UNIX) as mute:
            if hangs:
                (path := rig.home.path / "run/agent-a").unlink(missing_ok=True)
                with contextlib.chdir(path.parent):  # the whole path may be too long for a socket
                    mute.bind(path.name)
                mute.listen()
            await asyncio.sleep(deployment.timing.lease_s)
            await rig.start_agents(1)
            await rig.until(lambda: len(node.joins) == 2)
            assert node.joins[1].incarnations == [run.incarnation]
            await run.report(Stalled, lambda report: report.cause is None)
            await run.cut()
        assert sleepers(node) == ranks and not run.reports(Broken)


async def test_jobs_share_a_node(rig):
    [node] = await rig.add_nodes("a")
    runs = [rig.launch(await rig.spec(2, "echo", job), [node], job=job) for job in "123"]
    for job, run in zip("123", runs, strict=True):
        assert await rig.printed(await run.report(Exited)) == f"{job}\n{job}\n"


async def test_no_rank_starts_without_a_lease_and_its_loss_is_reported(rig):
    [node] = await rig.add_nodes("a")
    rig.leasing = False
    run = rig.launch(await rig.spec(1, "sleep", "600"), [node])
    await asyncio.sleep(1)
    assert not sleepers(node)
    rig.leasing = True
    await run.report(Started)
    rig.leasing = False
    await run.report(Stalled, lambda report: isinstance(report.cause, NoLease))
    rig.leasing = True
    await run.report(Stalled, lambda report: report.cause is None)
    assert not run.reports(Broken)


async def test_a_released_proxy_leaves_nothing(rig):
    [node] = await rig.add_nodes("a")
    await rig.launch(await rig.spec(1, "sleep", "600"), [node]).report(Started)
    [rank] = sleepers(node)
    assert len(directories(rig, node)) == 2
    node.channel.send(Release())
    assert await asyncio.to_thread(node.process.wait, 30) == 0
    assert not rank.is_running()
    assert directories(rig, node) == []


async def test_the_next_proxy_clears_up_after_a_killed_one(rig):
    [node] = await rig.add_nodes("a")
    await rig.launch(await rig.spec(1, "sleep", "600"), [node]).report(Started)
    [rank], left = sleepers(node), directories(rig, node)
    node.process.kill()
    node.process.wait()
    await rig.add_nodes("a")
    await rig.until(lambda: not any(path.exists() for path in left))
    assert not rank.is_running() or rank.status() == psutil.STATUS_ZOMBIE


async def test_an_orphan_ends_itself(tmp_path):
    async with Rig(tmp_path, timing=Timing(lease_s=1, orphan_s=3)) as rig:
        [node] = await rig.add_nodes("a")
        rig.stop_agents()
        assert await asyncio.to_thread(node.process.wait, 30) == 0


async def test_a_proxy_goes_by_the_orphan_s_of_its_agents_newest_file(tmp_path):
    async with Rig(tmp_path, timing=Timing(lease_s=1, orphan_s=3600)) as rig:
        [node] = await rig.add_nodes("a")
        rig.home.deployment.timing.orphan_s = 3
        node.channel.send(Redeploy(deployment=msgspec.json.encode(rig.home.deployment)))
        rig.stop_agents()
        assert await asyncio.to_thread(node.process.wait, 30) == 0
