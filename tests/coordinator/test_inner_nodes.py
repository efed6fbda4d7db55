"""Faults of the nodes that the lead reaches only through others, and of those others. All is simulated."""

import pytest

from tests.coordinator.test_unasked_cuts import steps_lost
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol.gang_tree import GangTree


@pytest.fixture(params=["inner node", "leaf"])
def gang(request):
    scene = Scene(max_nodes_per_pilot=1)
    job = scene.submit(ranks=8, steps=150, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    nodes = scene.record(job).incarnation.nodes
    parents = GangTree([node.endpoint.site for node in nodes]).parents
    [leaf] = [node for node, parent in enumerate(parents) if parent]
    place = nodes[leaf if request.param == "leaf" else parents[leaf]]
    return scene, job, place, scene.queues[place.endpoint.site]


def test_a_frozen_node_is_the_one_that_is_named(gang):
    scene, job, place, queue = gang
    queue.nodes[place.endpoint].freeze(TIMING.patience_s - 5)
    scene.until(lambda: f"{place.name} is out of reach" in (scene.status(job).reason or ""), 20, step_s=0.2)
    scene.settle()
    assert scene.record(job).outcome == "completed" and len(scene.record(job).incarnations) == 1


def test_its_notice_makes_the_gang_save_itself(gang):
    scene, job, place, queue = gang
    scene.faults.strike("coordinator_crash", "a", 250)
    [allocation] = [each for each in queue.running if each.request.id == place.pilot]
    queue.preempt(allocation, "preempted", 2 * TIMING.lease_s)
    assert steps_lost(scene, job) == 0 and "saved itself" in scene.story(job)
    scene.settle()
