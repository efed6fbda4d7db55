"""Branches and `needs_at_least` in the deterministic simulation, whose invariants hold throughout."""

import pytest

from tests.simulation.world import World
from tests.support.scene import ADMIN, Scene
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

OWNER = Identity("user", "user0")


@pytest.mark.parametrize("first_seed", [0, 10])
def test_branches_and_analyses_keep_the_promises_under_faults(first_seed):
    jobs = []
    for seed in range(first_seed, first_seed + 10):
        (world := World(seed)).run(events=2, ensembles=True)
        jobs += world.checker.jobs.values()
    assert any(job.branch_point and job.outcome == "completed" for job in jobs)


def request_for(scene, parent, key="k", **changed):
    fields = {"parent": parent, "members": [api.BranchMember(number=None)], "name": "b", "once": key}
    return api.Branch(key=key, **{"root": scene.record(parent).kept[-1].root, **fields, **changed})


def test_a_branch_falls_back_on_its_start_after_its_parent_is_removed():
    scene = Scene(replicas=3)
    scene.until_checkpoints(parent := scene.submit(steps=150), 1)
    [branch] = scene.ask(request := request_for(scene, parent), OWNER)
    scene.users[0].cancel(parent)
    scene.until(lambda: scene.record(parent).outcome and not scene.record(parent).holds_slots)
    scene.wait(10)
    scene.removed.add(parent)
    scene.ask(api.Remove(ids=[parent]))
    scene.elect(force=True)
    scene.wait(3)
    assert scene.ask(request, OWNER) == [branch]
    scene.until_checkpoints(branch, len(scene.record(branch).checkpoints) + 2)
    scene.ask(api.Steer(action="hold", ids=[branch]))
    scene.until(lambda: not (scene.record(branch).holds_slots or scene.record(branch).candidates))
    for checkpoint in scene.record(branch).kept:
        scene.destroy(checkpoint.root)
    scene.ask(api.Steer(action="release", ids=[branch]))
    scene.until(lambda: scene.record(branch).outcome, 1000)
    job = scene.record(branch)
    assert (job.outcome, job.incarnations[-1].resumed_from) == ("completed", job.checkpoints[0].number)
    [again] = scene.ask(api.Rerun(key="again", ids=[branch]), OWNER)
    scene.until(lambda: scene.record(again).outcome, 1000)
    assert scene.record(again).incarnations[0].resumed_from == job.checkpoints[0].number


def test_who_may_branch_from_what_and_what_a_key_stands_for():
    scene = Scene()
    scene.until_checkpoints(parent := scene.submit(steps=1000), 2)
    unpinned, pinned = scene.record(parent).kept
    scene.ask(api.Pin(id=parent, root=pinned.root, for_s=1000))
    scene.until_checkpoints(parent, pinned.number + 2)
    for who, changed, text in (
        (Identity("user", "stranger"), {}, "you have no job 1"),
        (ADMIN, {}, "only user0 can branch"),
        (OWNER, {"root": unpinned.root}, "replaced by newer ones"),
        (OWNER, {"members": []}, "1 to 5,000 members"),
    ):
        with pytest.raises(Refusal, match=text):
            scene.ask(request_for(scene, parent, **changed), who)
    [branch] = scene.ask(request_for(scene, parent, root=pinned.root), OWNER)
    assert scene.record(branch).branch_point.checkpoint == pinned
    assert scene.ask(request_for(scene, parent, once="another", root=""), OWNER) == [branch]
    with pytest.raises(Refusal, match="with a difference in `name`"):
        scene.ask(request_for(scene, parent, once="a third", name="other"), OWNER)
