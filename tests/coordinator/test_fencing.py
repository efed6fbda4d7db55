"""An admin's running job is held, and released again, when the deployment gets a second person."""

import pytest

from tests.simulation import users
from tests.support.scene import Scene
from towline.coordinator.state.machine.bookkeeping import FENCING_HOLDER
from towline.protocol import api
from towline.protocol.identity import Identity


@pytest.mark.parametrize("is_held_by_hand", [False, True])
def test_only_the_automatic_hold_is_released(monkeypatch, is_held_by_hand):
    scene = Scene()
    with monkeypatch.context() as patch:
        patch.setattr(users, "Identity", lambda _, name: Identity("admin", name))
        job = scene.submit(steps=2000, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.users.append(newcomer := users.User(scene, "bob", [users.Wish(2, 10)]))
    scene.until(lambda: scene.record(job).held_by == FENCING_HOLDER)
    if is_held_by_hand:
        scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: newcomer.jobs and scene.record(newcomer.jobs[0]).outcome)
    scene.wait(30)
    status = scene.status(job)
    assert (status.held, len(status.incarnations)) == ((True, 1) if is_held_by_hand else (False, 2))
