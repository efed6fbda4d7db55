"""A job at a silent site is given up only for a restart that can begin."""

import pytest

from tests.support.scene import Scene
from towline.protocol import api


@pytest.mark.parametrize(("silent", "launches"), [("b", 2), ("bc", 1)])
def test_a_paused_job_is_not_stopped_while_its_checkpoint_is_out_of_reach(silent, launches):
    scene = Scene("abc", compute="ab")
    scene.ask(api.Drain(site="a", draining=True))
    scene.faults.strike("storage_down", "a", 40)
    job = scene.submit(steps=150, checkpoint_every_s=1000)
    scene.until(lambda: scene.record(job).run and scene.record(job).run.phase == "running")
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until_checkpoints(job, 1)
    assert sorted(scene.record(job).checkpoints[-1].sites) == ["b", "c"]
    scene.wait(45)
    scene.ask(api.Drain(site="a", draining=False))
    for site in silent:
        scene.faults.strike("site_cut_off", site, 150)
    scene.until(lambda: scene.record(job).outcome == "completed", limit_s=600)
    assert len(scene.record(job).incarnations) == launches
