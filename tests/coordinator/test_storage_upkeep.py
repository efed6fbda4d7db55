"""What the coordinator makes of a disk that is wiped or out of reach."""

import pytest

from tests.simulation import stores
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol import api


def problem(scene, site):
    return next(each.problem or "" for each in scene.ask(api.GetSites()) if each.name == site)


def test_a_wiped_store_is_not_named_as_a_holder_until_it_is_repaired():
    scene = Scene("ab", compute="b")
    jobs = [scene.submit(steps=2) for _ in range(3)]
    scene.settle()
    scene.copy_s, scene.marking_rates = 8.0, [0.1]
    scene.stores.damage("b", 1.0)
    said, noticed_by_s = set(), scene.kernel.now_s + 3 + TIMING.lease_s / 2
    while scene.kernel.now_s < noticed_by_s:  # the audit may be over by then
        if "empty or an older" in (text := problem(scene, "b")):
            said.add(text.split()[0])
        scene.wait(0.2)
    while text := problem(scene, "b"):
        said.add(text.split()[0])
        for status in map(scene.status, jobs):
            assert "b" not in status.snapshot.sites or scene.stores.is_whole(status.snapshot.root, "b")
        scene.wait(0.2)
    assert {"store", "repairing:"} <= said
    assert all(sorted(scene.status(job).snapshot.sites) == ["a", "b"] for job in jobs)


def test_a_server_that_is_away_costs_its_site_nothing_at_first_and_is_stood_in_for_later():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=2)
    scene.settle()
    output, (away, other) = scene.record(job).output, scene.stores.servers["b"]
    assert away.disk.chunks
    away.stop(20 * TIMING.patience_s)
    for _ in range(20):
        scene.wait(TIMING.patience_s / 25)
        assert sorted(scene.checker._commits.history.holders[output]) == ["a", "b"]
    scene.until(lambda: other.disk.chunks.keys() >= set(scene.stores.contents[output].chunks))


def test_an_output_that_no_site_can_find_keeps_what_it_may_name_and_says_so():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=2)
    scene.settle()
    output = scene.record(job).output
    scene.destroy(output)
    scene.until(lambda: f"towline remove {job}" in problem(scene, "a"), limit_s=1000, step_s=5)
    scene.submit(steps=30)
    scene.settle()
    assert scene.stores.missing(output) == [output]


@pytest.mark.parametrize("obstacle", [None, "the other copy is out of reach", "somebody fetches it"])
def test_the_older_checkpoint_makes_room_only_while_the_newest_is_safe_and_nobody_reads_it(obstacle):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=400, checkpoint_every_s=30)
    scene.until_checkpoints(job, 2)
    older, newest = scene.record(job).kept
    if obstacle == "somebody fetches it":
        scene.ask(api.Pin(id=job, root=older.root, for_s=100))
    elif obstacle:
        scene.stores.servers["a"][0].stop(60)
        scene.wait(TIMING.lease_s)
    scene.faults.strike("storage_full", "b", 60)
    scene.wait(40)
    assert scene.record(job).kept == ([older, newest] if obstacle else [newest])
    scene.settle()


def test_a_copy_that_arrives_during_a_collection_is_not_taken_for_damaged(monkeypatch):
    answer_at_once = stores.WatchedRequests._answer

    async def answer_late(service, peer, request, chunks):
        answer = await answer_at_once(service, peer, request, chunks)
        if isinstance(request, stores.MarkRoots):
            await stores.pause(service._server.host, 2.0)
        return answer

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer_late)
    scene = Scene("abc", compute="b")
    scene.copy_s, scene.marking_rates = 1.5, [10.0]
    jobs = [scene.submit(steps=150, checkpoint_every_s=2) for _ in range(3)]
    while any(scene.status(job).state != "completed" for job in jobs):
        assert not any("repairing" in problem(scene, site) for site in "abc")
        scene.wait(0.2)
