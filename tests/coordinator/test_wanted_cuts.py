"""Whoever wants a cut gets one if enough stores can take it, and a drain costs no work. All is simulated."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from tests.coordinator.test_unasked_cuts import steps_lost
from tests.coordinator.test_uncut_steps import saved_steps
from tests.simulation.users import User, Wish
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.tied_events import stands_at_checkpoint
from towline.protocol import api
from towline.protocol.steps import MAIN
from towline.scheduler.transfers.copies import Copies
from towline.store.admin import StoreAdmin

STORE_FAULTS = pytest.mark.parametrize("fault", ["storage_full", "storage_down"])


def running_job(scene, steps=400, **wish):
    job = scene.submit(steps=steps, checkpoint_every_s=1000, **wish)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 5)
    return job, scene.site_of(job)


def until_known(scene, site):
    scene.until(lambda: any(each.name == site and each.problem for each in scene.ask(api.GetSites())), step_s=0.5)


@STORE_FAULTS
@pytest.mark.parametrize("site", "ab")
@pytest.mark.parametrize("action", ["checkpoint", "hold"])
def test_a_user_gets_a_checkpoint_whichever_store_of_three_is_unfit(action, site, fault):
    job, _ = running_job(scene := Scene(compute="b"))
    scene.faults.strike(fault, site, 1000)
    until_known(scene, site)
    scene.ask(api.Steer(action=action, ids=[job]))
    scene.until(lambda: not scene.record(job).wanted_cut, TIMING.patience_s)
    assert site not in scene.record(job).checkpoints[-1].sites and "cut failed" not in scene.story(job)


@STORE_FAULTS
def test_signals_and_puts_arrive_while_the_jobs_own_store_is_unfit(fault):
    scene = Scene(compute="b")
    scene.wait(5)
    scene.faults.strike(fault, "b", 1000)
    job, _ = running_job(scene, events=4)
    scene.until(lambda: [each.state for each in scene.record(job).events] == ["done"] * 4, 60)


@STORE_FAULTS
@pytest.mark.parametrize("seed", range(4))
def test_a_drain_costs_no_work_whenever_the_other_store_fails_and_for_however_long(seed, fault):
    draw = random.Random(seed)
    job, site = running_job(scene := Scene("ab", compute="ab", seed=seed), steps=2000)
    scene.copy_s, outage_s = 3.0, draw.uniform(2, 5) * TIMING.patience_s
    other, drain = "a" if site == "b" else "b", api.Drain(site=site, draining=True)
    if seed % 2:
        scene.ask(drain)
        scene.until(lambda: scene.record(job).incarnation.is_being_cut, step_s=0.001)
    scene.faults.strike(fault, other, outage_s)
    scene.wait(draw.uniform(0, 2) if seed else 10)
    scene.ask(drain)
    scene.wait(outage_s - 15)
    assert scene.record(job).is_live and f"{site} is being drained" in scene.ask(api.Explain(id=job))
    assert steps_lost(scene, job) == 0 and scene.site_of(job) != site


@pytest.mark.parametrize("cause", ["drain", "notice"])
def test_a_job_that_is_saved_between_steps_leaves_at_the_end_of_its_step(cause):
    job, site = running_job(scene := Scene(), steps=30, after=True, own_restarts=True)
    if cause == "drain":
        scene.ask(api.Drain(site=site, draining=True))
    for allocation in list(scene.queues[site].running) if cause == "notice" else ():
        scene.queues[site].preempt(allocation, "preempted", 200)
    scene.until(lambda: len(scene.record(job).incarnations) > 1, 100)
    assert saved_steps(scene, job) == [MAIN] and (cause == "notice" or scene.site_of(job) != site)
    scene.settle()
    assert scene.status(job).state == "completed"


def test_such_a_job_goes_on_where_it_is_while_its_cut_cannot_count():
    job, site = running_job(scene := Scene("ab", compute="ab"), steps=30, after=True, own_restarts=True)
    scene.faults.strike("storage_full", "a" if site == "b" else "b", 100)
    scene.ask(api.Drain(site=site, draining=True))
    scene.until(lambda: scene.record(job).exit, 80)
    scene.settle()
    assert (scene.status(job).state, len(scene.status(job).incarnations)) == ("completed", 1)


def test_a_cut_that_found_no_room_goes_elsewhere_though_the_store_is_not_quite_full(monkeypatch):
    async def usage(admin, site, *rest, plain=StoreAdmin.usage):
        figures = await plain(admin, site, *rest)
        return replace(figures, full=False, problem=None, free_bytes=1) if figures.full else figures

    monkeypatch.setattr(StoreAdmin, "usage", usage)
    job, site = running_job(scene := Scene(compute="b"))
    scene.faults.strike("storage_full", site, 1000)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots, TIMING.patience_s)
    assert scene.record(job).checkpoints


def test_a_hold_beside_periodic_cuts_leaves_no_work_that_seems_lost():
    scene = Scene()
    job = scene.submit(steps=100_000, checkpoint_every_s=1.0)
    for turn in range(10):
        scene.until(lambda: scene.record(job).ranks == "running")
        scene.wait(1 + turn * 0.037)
        scene.ask(api.Steer(action="hold", ids=[job]))
        scene.until(lambda: (status := scene.status(job)).state == "queued" and not status.saving)
        assert stands_at_checkpoint(scene.record(job)), turn
        scene.ask(api.Steer(action="release", ids=[job]))


@pytest.mark.parametrize("why", ["priority", "notice", "priority, with a busy link"])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_move_with_time_to_spare_costs_no_work_if_the_cut_that_it_builds_on_is_damaged(is_damaged, why, monkeypatch):
    scene = Scene("ab", compute="b")
    wishes = [Wish(ranks=4, steps=2000, checkpoint_every_s=100), Wish(ranks=4, steps=5)]
    scene.users.append(user := User(scene, "ada", wishes))
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 5)
    job, other = user.jobs

    async def make_durable(*arguments, plain=StoreAdmin.make_durable, **options):
        while not may_copy:
            await asyncio.sleep(0.1)
        return await plain(*arguments, **options)

    may_copy, is_free = False, Copies.is_free
    monkeypatch.setattr(StoreAdmin, "make_durable", make_durable)
    scene.until(lambda: scene.record(job).candidates)
    if "busy" in why:
        monkeypatch.setattr(Copies, "is_free", lambda *_, **__: False)
    if "priority" in why:
        scene.ask(api.SetPriority(ids=[other], priority=5))
    for allocation in scene.queues["b"].running if why == "notice" else ():
        scene.queues["b"].preempt(allocation, "preempted", 30.0)
    scene.until(lambda: len(scene.record(job).candidates) == 2)
    assert scene.record(job).incarnation.stay_parked
    earlier, last = (set(scene.stores.contents[each.root].chunks) for each in scene.record(job).candidates)
    reused = (earlier & last) - set(scene.stores.contents[user.specs[0].inputs].chunks)
    assert reused
    for chunk in sorted(reused) if is_damaged else ():
        for server in scene.servers_with(chunk):
            scene.stores.destroy(server, [chunk], silently=True)
    monkeypatch.setattr(Copies, "is_free", is_free)
    may_copy = True
    assert steps_lost(scene, job) == 0
