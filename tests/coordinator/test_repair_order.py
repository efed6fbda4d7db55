"""After a disk is lost, the data of live jobs is repaired without waiting for the audit of everything else."""

import pytest

from tests.simulation import stores
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol import api


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_checkpoint_outlives_the_loss_of_both_its_sites_in_turn_while_no_audit_ends(monkeypatch, fails_over):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=400, checkpoint_every_s=30)
    scene.until_checkpoints(job, 1)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots and not scene.record(job).candidates)
    newest = scene.record(job).kept[-1]
    answer_at_once, is_slow = stores.WatchedRequests._answer, True

    async def answer(service, peer, request, chunks):
        while is_slow and isinstance(request, stores.MarkRoots):
            await stores.pause(service._server.host, 1.0)
        return await answer_at_once(service, peer, request, chunks)

    def problem(site):
        return next(each.problem or "" for each in scene.ask(api.GetSites()) if each.name == site)

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer)
    for site in "ba":
        scene.stores.damage(site, 1.0)
        if fails_over:
            scene.until(lambda site=site: "empty or an older disk" in problem(site), step_s=0.1)
            scene.faults.strike("coordinator_crash", "a", 1)
        scene.wait(4 * TIMING.lease_s)
        assert all(scene.stores.is_whole(root, site) for root in (newest.root, scene.users[0].specs[0].inputs))
        assert "being checked" in problem(site)
    is_slow = False
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: scene.record(job).incarnation.resume == newest.root, step_s=0.01)
    scene.settle()
    assert scene.status(job).state == "completed"
