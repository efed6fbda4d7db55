"""Nothing waits or restarts for ever without saying why."""

import pytest

from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.incarnations import Incarnations
from towline.protocol import api
from towline.protocol.causes import Failure, NetworkFault
from towline.protocol.waits import Resting, is_saving_smoothly, lacks_room
from towline.site.saved_state import SavedState


def break_each_incarnation(scene, how):
    for gang in scene.gangs[-1:]:
        for each in gang.hosted_launches.values():
            if each.alive and gang.steps and (hosted := each.node._proxy._hosted.get(gang.launch.incarnation)):
                each.node.host.after(0.0, how, hosted.on_node)


def test_a_part_that_keeps_failing_on_healthy_pilots_fails_the_job_with_the_cause():
    scene = Scene()
    job = scene.submit(steps=500, checkpoint_every_s=1000)

    def has_ended():
        break_each_incarnation(scene, lambda member: member.context.break_off("the disk is full"))
        return scene.record(job).outcome

    scene.until(has_ended, step_s=0.1)
    status = scene.status(job)
    assert (status.state, len(status.incarnations)) == ("failed", 3) and "the disk is full" in status.reason


def test_a_job_that_keeps_breaking_off_slows_down_and_says_why_until_a_checkpoint_counts():
    scene, reasons = Scene(), set()
    job = scene.submit(steps=40)
    while scene.kernel.now_s < 200:
        break_each_incarnation(scene, lambda member: member.break_off("a connection broke", NetworkFault))
        scene.wait(0.1)
        if (status := scene.status(job)).state in ("starting", "running") and len(status.incarnations) > 3:
            reasons.add(status.reason)
    assert reasons and all("no checkpoint between, last because a connection broke" in each for each in reasons)
    assert len(status.incarnations) < 20
    scene.until_checkpoints(job, 1)
    assert scene.status(job).reason is None
    scene.settle()


def test_workers_that_die_while_their_agent_loses_its_disk_cost_one_lease():
    scene = Scene("ab", compute="b", node_limit=8, max_nodes_per_pilot=1)
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 1)
    queue, (agent,) = scene.queues["b"], scene.agents["b"]
    dead = {allocation.request.id for allocation in queue.running}
    agent.host.crash()
    for allocation in queue.running:
        for node in allocation.nodes:
            node.host.freeze(10_000)  # so the queue goes on listing them
            node.programs.crash()
    scene.wait(1)
    agent.start(SavedState())
    died_s, other = scene.kernel.now_s, scene.submit(ranks=1, steps=5)
    scene.until(lambda: scene.status(job).state == "paused", limit_s=TIMING.lease_s)
    assert "has not been heard from" in scene.status(job).reason
    scene.until(lambda: scene.record(job).ranks == "gone" or scene.record(job).epoch > 1)
    assert scene.kernel.now_s < died_s + 1.5 * TIMING.lease_s
    scene.until(lambda: scene.record(other).outcome)
    assert len(scene.record(other).incarnations) == 1 and dead.isdisjoint(scene.record(other).incarnation.pilots)


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_a_step_of_the_wall_clock_leaves_the_goodput_below_one(step_s):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 3)
    (replica,) = scene.replicas
    replica.host.crash()
    replica.host.wall_offset_s += step_s
    replica.start()
    scene.until_checkpoints(job, 10)
    (site,) = [site for site in scene.ask(api.GetSites()) if site.name == "b"]
    assert 0.2 < site.useful_slot_s / site.granted_slot_s <= 1


def test_a_job_whose_output_finds_no_room_waits_with_it_and_is_not_run_again():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=10, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs)
    for site in "ab":
        scene.faults.strike("storage_full", site, 6 * TIMING.patience_s)
    scene.wait(4 * TIMING.patience_s)
    status = scene.status(job)
    assert status.state == "paused" and "its output cannot be stored" in status.reason
    scene.settle()
    assert (scene.status(job).state, len(scene.status(job).incarnations)) == ("completed", 1)


def test_a_job_whose_placements_keep_finding_no_node_rests_between_them(monkeypatch):
    scene, refused = Scene(), []
    with monkeypatch.context() as patch:
        patch.setattr(Incarnations, "has_nodes_for", lambda *_: refused.append(scene.kernel.now_s))
        job = scene.submit()
        scene.until(lambda: len(refused) == 8)
        assert isinstance(scene.status(job).cause, Resting) and refused[-1] - refused[-2] > refused[4] - refused[3] > 0
    scene.settle()
    assert (scene.record(job).outcome, scene.record(job).epoch) == ("completed", 1)


def test_a_status_names_the_node_that_a_cause_comes_from():
    scene = Scene()
    job = scene.submit(ranks=4, steps=20, fails_at=5)
    scene.until(lambda: scene.record(job).outcome)
    cause = scene.status(job).cause
    assert isinstance(cause, Failure) and cause.node in [node.name for node in scene.record(job).incarnation.nodes]


def test_the_client_can_tell_a_save_that_waits_for_room_from_one_that_goes_well():
    scene = Scene("ab", compute="b")
    job = scene.cancel_with_one_copy()
    assert is_saving_smoothly(scene.status(job).cause) and not lacks_room(scene.status(job).cause)
    scene.until(lambda: lacks_room(scene.status(job).cause), limit_s=20)
    assert not is_saving_smoothly(scene.status(job).cause)
