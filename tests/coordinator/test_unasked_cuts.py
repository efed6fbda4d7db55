"""Nodes save themselves when their pilot ends while no order can come. All is simulated."""

import pytest

from tests.simulation import stores
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.rollback import RollbackRecovery
from towline.protocol import api
from towline.protocol.store import Fetch, OpenPacks, Put
from towline.store.api import StoreError

AWAY = {"coordinator": ["coordinator_crash"], "agent": ["agent_crash"], "link": ["site_cut_off"]}
AWAY["both"] = AWAY["coordinator"] + AWAY["agent"]


def running_job(sites="ab", **settings):
    scene = Scene(sites, compute="b", max_nodes_per_pilot=1, **settings)
    job = scene.submit(ranks=4, steps=400, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    return scene, job


def steps_lost(scene, job):
    scene.until(lambda: len(scene.record(job).incarnations) > 1, 600, step_s=0.5)
    resume = scene.record(job).resume_point
    return scene.gangs[0].steps - (scene.stores.contents[resume.root].state.files[0][0] if resume else 0)


@pytest.mark.parametrize("away", AWAY)
@pytest.mark.parametrize("end", ["notice", "notice to a follower", "wall limit", "orphan"])
def test_nothing_is_redone(end, away):
    scene, job = running_job(wall_limit_s=200 if end == "wall limit" else None)
    for kind in AWAY["agent" if end == "orphan" and away != "both" else away]:
        scene.faults.strike(kind, "b", 500 if kind == "agent_crash" else 250)
    if end.startswith("notice"):
        pilot = scene.record(job).incarnation.nodes[end != "notice"].pilot
        [allocation] = [each for each in scene.queues["b"].running if each.request.id == pilot]
        scene.queues["b"].preempt(allocation, "preempted", TIMING.lease_s)
    assert steps_lost(scene, job) == 0 and "saved itself" in scene.story(job)
    scene.settle()


@pytest.mark.parametrize("away", ["coordinator", "agent"])
def test_the_ranks_go_on_where_they_are_if_orders_come_back_in_time(away):
    scene, job = running_job(wall_limit_s=None if away == "agent" else 600)
    if away == "agent":
        scene.faults.strike("agent_crash", "b", 2 * (TIMING.orphan_s - 15))
    else:
        scene.faults.strike("coordinator_crash", "b", 600 - TIMING.departure_margin_s + 10 - scene.kernel.now_s)
    scene.until(lambda: scene.record(job).checkpoints, 700, step_s=0.5)
    steps = scene.stores.contents[scene.record(job).resume_point.root].state.files[0][0]
    assert "saved itself" in scene.story(job)
    scene.until(lambda: scene.gangs[-1].steps > steps + 5)
    assert away != "agent" or len(scene.record(job).incarnations) == 1
    scene.settle()


@pytest.mark.parametrize("away", ["coordinator", "agent"])
@pytest.mark.parametrize("seed", range(0, 40, 8))
def test_signals_and_puts_come_once_whenever_the_outage_begins(seed, away):
    scene = Scene(sites="ab", compute="b", max_nodes_per_pilot=1, seed=seed)
    job = scene.submit(ranks=4, steps=100, checkpoint_every_s=1000, events=6, before=True, after=True)
    scene.until(lambda: scene.gangs and any(each.state == "waiting" for each in scene.record(job).events), step_s=0.01)
    scene.wait(0.15 * seed)
    scene.faults.strike(f"{away}_crash", "b", 100)
    scene.queues["b"].preempt(scene.queues["b"].running[0], "preempted", TIMING.lease_s)
    scene.settle()
    assert scene.record(job).outcome == "completed"


def test_an_outage_alone_takes_no_cut():
    scene, job = running_job()
    scene.faults.strike("coordinator_crash", "b", 300)
    scene.wait(350)
    assert "saved itself" not in scene.story(job) and len(scene.record(job).incarnations) == 1


def test_the_cut_does_not_count_once_a_newer_epoch_is_stored():
    scene = Scene(max_nodes_per_pilot=1)
    scene.until_checkpoints(job := scene.submit(steps=400), 1)
    scene.faults.strike("site_cut_off", site := scene.site_of(job), 150)
    scene.queues[site].preempt(scene.queues[site].running[0], "preempted", 20)
    scene.until(lambda: len(scene.record(job).incarnations) > 1)
    before = len(scene.record(job).checkpoints)
    scene.settle()
    assert {each.epoch for each in scene.record(job).checkpoints[before:]} == {scene.record(job).epoch}


def test_a_rank_that_will_not_park_restarts_its_job_from_its_checkpoint_and_uses_no_retry():
    scene = Scene()
    scene.until_checkpoints(job := scene.submit(), 1)
    scene.gangs[0].hosted_launches[0].is_suspended = True
    scene.settle()
    record = scene.record(job)
    assert (record.outcome, record.retries_used, record.incarnations[1].resumed_from) == ("completed", 0, 1)


def preempt_without_coordinator(scene):
    scene.faults.strike("coordinator_crash", "b", 150)
    scene.queues["b"].preempt(scene.queues["b"].running[0], "preempted", 3 * TIMING.lease_s)


@pytest.mark.parametrize("fault", ["storage_full", "storage_down"])
def test_the_nodes_save_their_job_at_another_site_if_their_own_store_is_unfit(fault):
    scene, job = running_job("abc")
    preempt_without_coordinator(scene)
    scene.faults.strike(fault, "b", 140)
    scene.faults.strike("agent_crash", "b", 140)
    assert steps_lost(scene, job) == 0 and "saved itself" in scene.story(job)


def test_they_do_so_too_if_their_store_answers_and_has_room_but_takes_no_write(monkeypatch):
    scene, job = running_job("abc")
    answer_well = stores.WatchedRequests._answer

    async def answer(service, peer, request, chunks):
        if service._site == "b" and isinstance(request, Put | OpenPacks | Fetch):
            raise StoreError("Read-only file system")
        return await answer_well(service, peer, request, chunks)

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer)
    preempt_without_coordinator(scene)
    assert steps_lost(scene, job) == 0 and "saved itself" in scene.story(job)


def test_their_cut_outlasts_a_restart_of_the_sites_daemons():
    scene, job = running_job()
    preempt_without_coordinator(scene)
    scene.wait(4 * TIMING.lease_s)
    scene.kill_pilots()
    scene.faults.strike("agent_crash", "b", 5)
    for server in scene.stores.servers["b"]:
        server.stop(5)
    assert steps_lost(scene, job) == 0 and "saved itself" in scene.story(job)


@pytest.mark.parametrize("asks", ["first", "after the cut is heard of"])
@pytest.mark.parametrize("end", ["notice", "wall limit"])
def test_their_cut_serves_a_user_who_asks_before_the_pilots_end_is_heard_of(end, asks, monkeypatch):
    monkeypatch.setattr(RollbackRecovery, "require_checked", lambda _: None)  # like a leader that was only frozen
    scene, job = running_job(wall_limit_s=200 if end == "wall limit" else None)
    scene.faults.strike("coordinator_crash", "b", 250)
    if end == "notice":
        scene.queues["b"].preempt(scene.queues["b"].running[0], "preempted", TIMING.lease_s)
    scene.wait(245)
    scene.faults.strike("agent_crash", "b", 25)
    if asks != "first":
        scene.until(lambda: scene.record(job).incarnation.stored_cut)
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    assert steps_lost(scene, job) == 0 and not scene.status(job).failed_saves
