"""What the coordinator makes of a disk that is wiped or out of reach."""

from tests.support.scene import Scene
from towline.protocol import api
from towline.sim.deterministic.world import TIMING


def problem(scene, site):
    return next(each.problem or "" for each in scene.ask(api.GetSites()) if each.name == site)


def test_a_wiped_store_is_not_named_as_a_holder_until_it_is_repaired():
    scene = Scene("ab", compute="b")
    jobs = [scene.submit(steps=2) for _ in range(3)]
    scene.settle()
    scene.copy_s, scene.marking_rates = 8.0, [0.1]
    scene.stores.damage("b", 1.0)
    scene.wait(3 + TIMING.lease_s / 2)
    said = set()
    while problem(scene, "b"):
        said.add(problem(scene, "b").split()[0])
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
