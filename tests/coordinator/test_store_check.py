"""What the coordinator says would be lost with a site's stores."""

import pytest
from msgspec.structs import replace

from tests.coordinator.test_deliveries import DeliveringScene
from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity


def check(scene, *without):
    request = api.CheckStores(without=list(without), token=str(scene.kernel.now_s))
    scene.until(lambda: not scene.ask(request).is_auditing)
    return scene.ask(request)


@pytest.mark.parametrize("age_s", [0, 1000])
def test_one_of_two_sites_may_go_but_not_both(age_s):
    scene = Scene("ab", compute="b")
    assert not check(scene, "a", "b").last_copies
    job = scene.submit()
    scene.until(lambda: scene.record(job).outcome)
    scene.wait(age_s)
    assert not check(scene, "b").last_copies
    assert check(scene, "a", "b").jobs == [job]


def test_a_loss_that_the_records_do_not_show_yet_is_found():
    scene = Scene("ab", compute="b")
    job = scene.submit()
    scene.until(lambda: scene.record(job).outcome)
    scene.wait(30)
    scene.faults.strike("storage_full", "a", 1000)  # so that it is not repaired
    scene.stores.damage("a", 1)
    assert check(scene, "b").jobs == [job]
    assert not check(scene, "a").last_copies


def test_only_an_admin_may_ask():
    with pytest.raises(Refusal, match="only an admin"):
        Scene().ask(api.CheckStores(), Identity("user", "guest"))


def test_a_site_is_needed_until_the_jobs_that_deliver_there_have_ended(monkeypatch):
    scene = DeliveringScene(monkeypatch)
    scene.until_checkpoints(job := scene.submit(), 1)
    assert [scene.ask(api.CheckStores(leaving=[site])).delivering for site in "ab"] == [[job], []]
    scene.until_shown(job, "completed")
    assert not scene.ask(api.CheckStores(leaving=["a"])).delivering


def test_it_is_also_needed_until_the_jobs_that_follow_those_have_ended(monkeypatch):
    scene = DeliveringScene(monkeypatch)
    scene.until_shown(job := scene.submit(), "completed")
    user = Identity("user", scene.record(job).user)
    for key in ("next", "last"):
        spec = replace(scene.users[0].specs[0], needs=[job], deliveries=[])
        [job] = scene.ask(api.Submit(key=key, specs=[spec], uploaded_to="a"), user)
        assert [scene.ask(api.CheckStores(leaving=[site])).delivering for site in "ab"] == [[job], []]
        scene.until_shown(job, "completed")
    assert not scene.ask(api.CheckStores(leaving=["a"])).delivering
