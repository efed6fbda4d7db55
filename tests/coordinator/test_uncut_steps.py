"""A job with `--checkpoint files` is saved between its steps, and given up if one of them fits no pilot."""

import msgspec
import pytest

from tests.simulation.users import Wish
from tests.support.scene import Scene
from towline.coordinator.state.lifecycle import describe
from towline.protocol import api
from towline.protocol.steps import BEFORE, MAIN


def saved_steps(scene, job):
    return [scene.stores.contents[each.root].step for each in scene.record(job).kept]


def test_each_finished_step_becomes_a_checkpoint_and_a_lost_one_runs_again():
    scene = Scene()
    job = scene.submit(steps=30, before=True, after=True, own_restarts=True)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 20)
    assert saved_steps(scene, job) == [BEFORE]
    scene.kill_pilots()
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.reason) == ("completed", None)
    assert [each.resumed_from for each in status.incarnations] == [None, 1]


def test_a_hold_lets_the_running_step_finish():
    scene = Scene()
    job = scene.submit(steps=30, after=True, own_restarts=True)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: (status := scene.status(job)).state == "queued" and not status.saving)
    assert saved_steps(scene, job) == [MAIN] and not scene.status(job).failed_saves
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert scene.status(job).state == "completed"


@pytest.mark.parametrize("before", [False, True])
def test_a_step_that_outlasts_every_pilot_fails_the_job_with_the_remedy(before):
    scene = Scene(wall_limit_s=40.0)
    job = scene.submit(steps=50_000, before=before, own_restarts=True)
    scene.until(lambda: scene.record(job).outcome, limit_s=600, step_s=0.5)
    assert scene.status(job).state == "failed" and "shorter legs" in scene.status(job).reason
    assert 4 <= len(scene.status(job).incarnations) <= 8


def test_one_that_only_loses_its_pilots_by_chance_goes_on():
    scene = Scene()
    job = scene.submit(steps=50_000, own_restarts=True)
    for count in range(1, 13):
        scene.until(lambda count=count: len(scene.gangs) >= count and scene.gangs[-1].steps >= 3)
        scene.kill_pilots()
    scene.until(lambda: "runs again from its start" in (scene.status(job).reason or ""))
    assert scene.status(job).state != "failed"


def test_an_estimate_that_fits_no_pilot_fails_the_job_at_once(monkeypatch):
    spec_of = Wish.spec
    monkeypatch.setattr(Wish, "spec", lambda *args: msgspec.structs.replace(spec_of(*args), time_s=70.0))
    scene = Scene(wall_limit_s=40.0)
    one_step = scene.submit(steps=5, own_restarts=True)
    two_steps = scene.submit(steps=5, after=True, own_restarts=True)
    scene.until(lambda: scene.status(two_steps).state == "completed")
    status = scene.status(one_step)
    assert (status.state, status.incarnations) == ("failed", []) and "shorter legs" in status.reason


def test_the_estimate_of_a_batch_script_says_nothing_of_one_step():
    spec = msgspec.structs.replace(Wish(1, 1, own_restarts=True).spec(""), time_s=1e6, batch=True)
    assert describe("1", "ann", spec).uncut_s == 0
