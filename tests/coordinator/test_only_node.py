"""A deployment on one machine has no node to turn to."""

import math

import pytest

from tests.coordinator.test_sick_nodes import finish, scene_with
from tests.simulation.world import TIMING
from towline.protocol.providers import LocalConfig


@pytest.mark.parametrize(("for_s", "outcome"), [(TIMING.patience_s / 2, "completed"), (math.inf, "failed")])
def test_on_one_machine_a_passing_lack_of_processes_is_waited_out_and_a_lasting_one_fails_the_job(for_s, outcome):
    scene = scene_with("fork", nodes=1, provider=LocalConfig())
    scene.queues["b"].can_exclude, scene.queues["b"].machines[0].sick_until_s = False, for_s
    assert finish(scene, [scene.submit(steps=5)], 600)[0] == {outcome}
