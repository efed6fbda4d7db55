"""Ranks stay parked until the cut for their move counts, and are then stopped. All is simulated."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.coordinator.test_unasked_cuts import steps_lost
from tests.support.scene import Scene
from towline.pilot.lead.checkpoints import Checkpoints
from towline.protocol.deployment import Timing
from towline.scheduler import costs, jobs
from towline.scheduler.transfers import departures
from towline.store.admin import StoreAdmin


@pytest.fixture
def copying(monkeypatch):
    """A job that passes for heavy, whose last cut is stored and on its way to a second site."""
    monkeypatch.setattr(jobs, "MUCH_UNCOPIED_S", 20.0)
    monkeypatch.setattr(costs, "is_dear", lambda *_: True)
    monkeypatch.setattr(costs, "copy_s", lambda *_: 30.0)
    scene = Scene(wall_limit_s=150)
    job = scene.submit(ranks=4, steps=160, checkpoint_every_s=10_000)
    scene.copy_s = 4.0
    scene.until(lambda: scene.record(job).candidates, step_s=0.1)
    assert scene.record(job).is_live and not scene.record(job).checkpoints
    return scene, job


@pytest.mark.parametrize("fault", [None, "storage lost", "storage_down", "coordinator_crash", "agent_crash", "notice"])
def test_the_stay_is_not_redone(copying, fault):
    scene, job = copying
    site, steps = scene.site_of(job), scene.gangs[0].steps
    if fault == "notice":
        scene.queues[site].preempt(scene.queues[site].running[0], "preempted", 5)
    elif fault == "storage lost":
        scene.stores.damage(site, 1.0)
    elif fault:
        scene.faults.strike(fault, site, 10)
    scene.until(lambda: len(scene.record(job).incarnations) > 1, step_s=0.5)
    resume = scene.record(job).resume_point
    assert resume and scene.stores.contents[resume.root].state.files[0][0] > 0.9 * steps
    assert fault or scene.gangs[0].steps == scene.stores.contents[resume.root].state.files[0][0]
    scene.copy_s = 0.2
    scene.settle()


def lose_a_holder(scene, job, for_s=10**6):
    """The one with the root of the job's newest cut, which has not reached the second site yet."""
    root = scene.record(job).candidates[-1].root
    holder = next(each for each in scene.stores.servers[scene.site_of(job)] if root in each.disk.chunks)
    for server in scene.servers_with(root):
        if server is not holder:
            scene.stores.destroy(server, [root])
            server.stop(0.001)
    holder.stop(for_s, power_off=True)


@pytest.fixture
def copies(monkeypatch):
    """While `are_queued`, a cut's copy neither ends nor reports a failure."""
    plain, copies = StoreAdmin.make_durable, SimpleNamespace(are_queued=False)

    async def make_durable(*arguments, **options):
        while copies.are_queued:
            await asyncio.sleep(0.1)
        return await plain(*arguments, **options)

    monkeypatch.setattr(StoreAdmin, "make_durable", make_durable)
    return copies


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize(("for_s", "seen_by"), [(30, "lead"), (10**6, "lead"), (10**6, "leader")])
def test_a_host_that_dies_while_the_ranks_live_costs_no_work(copies, seed, for_s, seen_by, monkeypatch):
    if seen_by == "leader":
        monkeypatch.setattr(Checkpoints, "_watch_holders", lambda *_: asyncio.Event().wait())
    scene = Scene(seed=seed, timing=Timing())
    job = scene.submit(ranks=4, steps=500, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 60)
    queue, copies.are_queued = scene.queues[scene.site_of(job)], True
    queue.preempt(queue.running[0], "preempted", 60.0)
    scene.until(lambda: scene.record(job).candidates and scene.record(job).incarnation.stay_parked)
    steps, lost = scene.gangs[0].steps, scene.record(job).candidates[-1].cut
    lose_a_holder(scene, job, for_s)
    scene.until(lambda: scene.record(job).candidates[-1].cut > lost, limit_s=8 if seen_by == "lead" else 22)
    assert scene.record(job).is_live and scene.gangs[0].steps == steps, "they have stayed parked"
    copies.are_queued, began_s = False, scene.kernel.now_s
    assert steps_lost(scene, job) == 0 and scene.kernel.now_s < began_s + 2 * scene.deployment.timing.lease_s


@pytest.mark.parametrize("end", ["notice", "wall limit"])
def test_a_host_that_dies_as_the_pilot_ends_costs_the_lead(copies, end, monkeypatch):
    """The job has nowhere to go until then, and its one periodic cut is over 100 s old."""
    monkeypatch.setattr(departures, "are_slots_coming", lambda *_: False)
    scene = Scene("ab", compute="b", overlap_nodes=0, wall_limit_s=400 if end != "notice" else None)
    job = scene.submit(ranks=4, steps=1000, checkpoint_every_s=250)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 330, limit_s=1000, step_s=1)
    if end == "notice":
        scene.queues["b"].preempt(scene.queues["b"].running[0], "preempted", 40.0)
    scene.until(lambda: len(scene.record(job).checkpoints) > 1, step_s=0.5)
    assert scene.record(job).is_live
    copies.are_queued = True
    scene.until(lambda: not scene.record(job).is_live, step_s=0.5)
    lose_a_holder(scene, job)
    copies.are_queued = False
    assert 0 < steps_lost(scene, job) <= 40


def stopped_with_a_lost_holder(copies, steps):
    """Its notice is shorter than its copy takes."""
    scene = Scene("ab", compute="b", timing=Timing())
    job = scene.submit(ranks=4, steps=1000, checkpoint_every_s=10**4)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= steps, step_s=0.5)
    copies.are_queued = True
    scene.queues["b"].preempt(scene.queues["b"].running[0], "preempted", 8.0)
    scene.until(lambda: not scene.record(job).is_live)
    lose_a_holder(scene, job)
    copies.are_queued = False
    return scene, job


@pytest.mark.parametrize(("work_s", "failovers"), [(5, 0), (50, 0), (150, 0), (150, 2)])
def test_a_stopped_job_waits_for_a_stuck_cut_as_long_as_its_work_took_and_at_least_a_lease(copies, work_s, failovers):
    scene, job = stopped_with_a_lost_holder(copies, work_s)
    scene.until(lambda: scene.record(job).candidates[-1].stuck_since_at, step_s=0.5)
    began_s, wait_s = scene.kernel.now_s, max(work_s, Timing().lease_s)
    for _ in range(failovers):
        scene.wait(20)
        scene.faults.strike("election")
    scene.until(lambda: scene.record(job).epoch > 1, step_s=0.5)
    assert wait_s - 15 < scene.kernel.now_s - began_s < wait_s + Timing().lease_s


def test_another_job_has_its_slots_meanwhile(copies):
    scene, job = stopped_with_a_lost_holder(copies, 250)
    scene.wait(100)  # an audit frees them once, soon after the host's death
    other = scene.submit(ranks=4, steps=10, checkpoint_every_s=10**4)
    scene.until(lambda: scene.record(other).outcome, limit_s=60, step_s=0.5)
    assert scene.record(job).epoch == 1


@pytest.mark.parametrize("seen_by", ["lead", "leader"])
def test_parked_ranks_are_cut_again_if_a_holder_answers_but_its_disk_hangs(copies, seen_by, monkeypatch):
    if seen_by == "leader":
        monkeypatch.setattr(Checkpoints, "_watch_holders", lambda *_: asyncio.Event().wait())
    scene = Scene(timing=Timing())
    job = scene.submit(ranks=4, steps=500, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 60)
    queue, copies.are_queued = scene.queues[site := scene.site_of(job)], True
    queue.preempt(queue.running[0], "preempted", 60.0)
    scene.until(lambda: scene.record(job).candidates and scene.record(job).incarnation.stay_parked)
    stored = scene.record(job).candidates[-1]
    holder = next(each for each in scene.stores.servers[site] if stored.root in each.disk.chunks)
    monkeypatch.setattr(scene.faults, "_server", lambda _: holder)
    scene.faults.strike("store_hung", site, 1000)
    scene.until(lambda: scene.record(job).candidates[-1].cut > stored.cut, limit_s=30)
    assert scene.record(job).is_live
