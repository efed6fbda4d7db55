"""What the coordinator says would be lost with a site's stores."""

import pytest
from msgspec.structs import replace

from tests.coordinator.test_branches import OWNER, request_for
from tests.coordinator.test_deliveries import DeliveringScene
from tests.simulation.users import WATCH_S
from tests.support.scene import Scene
from towline.coordinator.state.chains.dependencies import Dependencies
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import InputFrom
from towline.protocol.queue_job import QueueJob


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


def follower(scene, job, **fields):
    spec = replace(scene.users[0].specs[0], needs=[job], deliveries=[], **fields)
    request = api.Submit(key=f"after {job}", specs=[spec], uploaded_to="a")
    return scene.ask(request, Identity("user", scene.record(job).user))[0]


def by_input_from(job):
    return {"input_from": [InputFrom(jobs=[job], pattern="*.nc")]}


def by_dependency(job):
    return {"queue": QueueJob(queue="slurm", follows={job: "ok"})}


@pytest.mark.parametrize("taking", [by_input_from, by_dependency])
def test_it_is_also_needed_until_the_jobs_that_follow_those_have_ended(monkeypatch, taking):
    scene = DeliveringScene(monkeypatch)
    monkeypatch.setattr(
        Dependencies, "_gather", lambda self, job, _: self._release(job, scene.users[0].specs[0].inputs)
    )
    scene.until_shown(job := scene.submit(), "completed")
    for _ in ("next", "last"):
        job = follower(scene, job, **taking(job))
        assert [scene.ask(api.CheckStores(leaving=[site])).delivering for site in "ab"] == [[job], []]
        scene.until_shown(job, "completed")
    assert not scene.ask(api.CheckStores(leaving=["a"])).delivering


def remove(scene, job):
    scene.until(lambda: not scene.record(job).holds_slots)
    scene.wait(2 * WATCH_S)  # until its user has seen the end
    scene.removed.add(job)
    scene.ask(api.Remove(ids=[job]), OWNER)


def test_it_is_needed_by_the_branch_of_a_removed_job_that_delivered_there(monkeypatch):
    scene = DeliveringScene(monkeypatch)
    scene.until_checkpoints(parent := scene.submit(steps=1000), 1)
    [branch] = scene.ask(request_for(scene, parent), OWNER)
    scene.users[0].cancel(parent)
    scene.until(lambda: scene.ask(api.CheckStores(leaving=["a"])).delivering == [branch])
    remove(scene, parent)
    assert [scene.ask(api.CheckStores(leaving=[site])).delivering for site in "ab"] == [[branch], []]


@pytest.mark.parametrize("taking", [by_input_from, by_dependency])
def test_and_by_the_followers_of_one(monkeypatch, taking):
    scene = DeliveringScene(monkeypatch)
    monkeypatch.setattr(
        Dependencies, "_gather", lambda self, job, _: self._release(job, scene.users[0].specs[0].inputs)
    )
    scene.until_shown(giver := scene.submit(), "completed")
    for _ in ("next", "last"):
        scene.until_shown(job := follower(scene, giver, **taking(giver)), "running")
        remove(scene, giver)
        assert [scene.ask(api.CheckStores(leaving=[site])).delivering for site in "ab"] == [[job], []]
        scene.until_shown(giver := job, "completed")
    assert not scene.ask(api.CheckStores(leaving=["a"])).delivering


def test_it_is_not_needed_by_a_follower_that_gets_no_files(monkeypatch):
    scene = DeliveringScene(monkeypatch)
    scene.until_shown(job := scene.submit(), "completed")
    waiting = follower(scene, job)
    follower(scene, waiting, **by_input_from(waiting))
    assert not scene.ask(api.CheckStores(leaving=["a"])).delivering
    assert scene.record(waiting).outcome is None


@pytest.mark.parametrize(
    ("roots", "is_needed"),
    [
        ([], True),
        (["/other", "/there/below"], True),
        (["/{user}"], True),
        (["/other", "/there"], False),
        (["/"], False),
    ],
)
def test_a_root_is_needed_until_the_jobs_that_deliver_below_it_have_ended(monkeypatch, roots, is_needed):
    scene = DeliveringScene(monkeypatch)
    job = scene.submit(steps=10)
    assert scene.ask(api.CheckStores(roots={"a": roots})).delivering == [job] * is_needed
    assert not scene.ask(api.CheckStores(roots={"b": roots})).delivering
    scene.until_shown(job, "completed")
    assert not scene.ask(api.CheckStores(roots={"a": roots})).delivering
