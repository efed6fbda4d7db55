"""Ranks that are restored before their launch, and run only under it."""

import asyncio
import contextlib

import psutil
import pytest
from msgspec.structs import replace

from tests.pilot.test_moves import COUNT, counted
from towline.protocol.causes import NodeUnavailable
from towline.protocol.orders import Broken, EarlyLaunch, Exited, Started
from towline.store.admin import site_usage


def rank_processes(nodes):
    """The children of the proxies' rank parents."""
    ranks = set()
    for child in (child for node in nodes for child in psutil.Process(node.process.pid).children()):
        with contextlib.suppress(psutil.NoSuchProcess):
            ranks.update(child.children() if "rank_parent" in " ".join(child.cmdline()) else ())
    return ranks


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


async def filled_early(rig):
    """Returns the old run, parked, and the early launch on two other nodes."""
    old, *nodes = await rig.add_nodes("a", "a", "a")
    spec = await rig.spec(2, "sh", "-c", COUNT)
    run = rig.launch(spec, [old])
    await run.report(Started)
    launch = replace(rig.plan(spec, nodes), early="1.1")
    for node in nodes:
        node.order(EarlyLaunch(launch=launch))
    launch = replace(launch, resume=await run.cut(stay_parked=True))
    for node in nodes * 2:
        node.order(EarlyLaunch(launch=launch))
    await until(lambda: len(rank_processes(nodes)) == 2)
    return run, launch, nodes


async def test_the_launch_takes_over_the_processes_and_nothing_runs_or_is_reported_before(rig):
    run, launch, nodes = await filled_early(rig)
    early = rank_processes(nodes)
    await asyncio.sleep(4)  # the program would have ended
    assert rank_processes(nodes) == early and not any(node.reports for node in nodes)
    await run.stop()
    run = rig.send(launch, nodes)
    await run.report(Started)
    assert rank_processes(nodes) == early
    assert await rig.printed(await run.report(Exited)) == counted(0, 1)


async def test_another_launch_of_the_same_epoch_gets_new_processes_and_meets_no_early_node(rig):
    run, launch, nodes = await filled_early(rig)
    early = rank_processes(nodes)
    await run.stop()
    launch = replace(launch, early="", resume=None)
    rig.send(launch, nodes[:1])
    await asyncio.sleep(0.5)  # its lead dials a node that has only the early launch
    run = rig.send(launch, nodes)
    assert await rig.printed(await run.report(Exited)) == counted(0, 1)
    assert not any(rank.is_running() for rank in early)


@pytest.mark.parametrize("why", ["called off", "no longer repeated", "its slots are needed"])
async def test_what_was_given_up_is_killed_and_never_built_again_under_its_name(rig, why):
    run, launch, nodes = await filled_early(rig)
    early = rank_processes(nodes[1:])
    if why == "called off":
        nodes[1].order(EarlyLaunch(launch=launch, called_off=True))
    elif why == "its slots are needed":
        rig.launch(await rig.spec(nodes[1].joins[0].info.slots, "sleep", "600"), nodes[1:], job="2")
    await until(lambda: not any(rank.is_running() for rank in early))
    await run.stop()
    broken = await rig.send(launch, nodes).report(Broken)
    assert isinstance(broken.cause, NodeUnavailable) and "given up" in str(broken.cause)


async def test_an_early_launch_leaves_the_link_to_the_copy_that_is_coming(two_sites):
    rig = two_sites
    old, new = await rig.add_nodes("a", "b")
    run = rig.launch(spec := await rig.spec(2, "sh", "-c", COUNT), [old])
    await run.report(Started)
    launch = replace(rig.plan(spec, [new], await run.cut(stay_parked=True)), early="1.1")
    before = await site_usage(rig.store._fleet, "b")
    new.order(EarlyLaunch(launch=launch, copy_to=["a", "b"]))
    await asyncio.sleep(1)
    assert (await site_usage(rig.store._fleet, "b")).stored_bytes == before.stored_bytes
    await run.stop()
    assert await rig.printed(await rig.send(launch, [new]).report(Exited)) == counted(0, 1)
