"""A deployment on one machine, or a site of one node, has no node to turn to."""

import math

import pytest

from tests.coordinator.test_sick_nodes import finish, scene_with
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.providers import LocalConfig


@pytest.mark.parametrize(("for_s", "outcome"), [(TIMING.patience_s / 2, "completed"), (math.inf, "failed")])
def test_on_one_machine_a_passing_lack_of_processes_is_waited_out_and_a_lasting_one_fails_the_job(for_s, outcome):
    scene = scene_with("fork", nodes=1, provider=LocalConfig())
    scene.queues["b"].can_exclude, scene.queues["b"].machines[0].sick_until_s = False, for_s
    assert finish(scene, [scene.submit(steps=5)], 600)[0] == {outcome}


@pytest.mark.parametrize("other_site", ["open", "drained", "drained later", "never grants"])
def test_a_job_that_keeps_failing_on_a_sites_only_node_waits_for_another_site_only_for_a_time(other_site):
    scene = Scene(node_limit=1, max_nodes_per_pilot=1)
    scene.ask(api.Drain(site="c", draining=True))
    job = scene.submit(fails_at=5, retries=2, checkpoint_every_s=1000)
    scene.until(lambda: len(scene.record(job).incarnations) == 2 and scene.record(job).exit, step_s=0.001)
    if other_site == "never grants":
        scene.deployment.sites["c"].queue_wait_s = 1e6
    if other_site != "drained":
        scene.ask(api.Drain(site="c", draining=False))
    if other_site == "drained later":
        scene.until(lambda: scene.record(job).retries_used == 2)
        scene.ask(api.Drain(site="c", draining=True))
    scene.until(lambda: len(scene.record(job).incarnations) == 3, 4 * TIMING.patience_s)
    assert scene.site_of(job) == ("c" if other_site == "open" else "b")
