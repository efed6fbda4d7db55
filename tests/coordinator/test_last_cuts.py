"""A job with much uncopied work runs on until the cut for its move counts, and is then stopped. All is simulated."""

import pytest

from tests.support.scene import Scene
from towline.scheduler import costs, jobs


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
    assert not (scene.record(job).incarnation.stay_parked or scene.record(job).checkpoints)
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
    assert fault or steps < scene.gangs[0].steps < 1.5 * steps  # it ran on, but not until its wall limit
    scene.copy_s = 0.2
    scene.settle()
