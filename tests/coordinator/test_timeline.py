"""What the web page and `status` are told about traffic, outages, moves and the end of an ensemble."""

import pytest

from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.ensembles import by_submission, summarise
from towline.protocol.jobs import JobStatus


def timeline(scene):
    scene.ask(api.GetSites())
    return scene.ask(api.GetTimeline())


def test_traffic_starts_when_it_did_and_outlives_a_failover():
    scene = Scene(replicas=3)
    scene.submit(steps=2)
    scene.settle()
    scene.wait(500)
    job = scene.submit(steps=200, checkpoint_every_s=10)
    scene.until(lambda: scene.record(job).outcome, limit_s=1000)
    scene.wait(100)
    before = timeline(scene)
    began_s = before.jobs[-1].submitted_s - 3 * scene.deployment.timing.lease_s - 1
    assert before.links and all(link.samples[0][0] > began_s and link.samples[0][1] == 0 for link in before.links)
    scene.find_leader(None).host.crash()
    assert timeline(scene).links == before.links


def test_every_checkpoint_is_on_its_run_even_that_of_a_move():
    scene = Scene(wall_limit_s=60.0)
    job = scene.submit(steps=200, checkpoint_every_s=1e4)
    scene.until(lambda: scene.record(job).outcome, limit_s=2000)
    assert sum(len(run.checkpoints_s) for run in timeline(scene).runs) == len(scene.record(job).checkpoints) > 1


def test_an_outage_is_recorded_and_a_failover_is_none():
    scene = Scene(replicas=3)
    scene.submit(steps=2)
    scene.find_leader(None).host.crash()
    for _ in range(20):
        assert all(site.reachable or site.awaited for site in scene.ask(api.GetSites()))
        scene.wait(0.1)
    for replica in scene.replicas:
        replica.start()
    assert timeline(scene).outages == []
    for agent in scene.agents["b"]:
        agent.host.freeze(100)
    scene.wait(80)
    assert [(each.site, each.end_s) for each in timeline(scene).outages] == [("b", None)]
    scene.wait(60)
    (outage,) = timeline(scene).outages
    assert outage.end_s - outage.start_s == pytest.approx(100, abs=10)


def test_a_job_whose_cancel_is_not_confirmed_stays_listed_as_it_was():
    scene = Scene("ab", compute="a", mirrored=True)
    job = scene.submit(steps=1000)
    scene.faults.strike("storage_down", "b", 500)
    with pytest.raises(Refusal, match="not confirmed"):
        scene.ask(api.Cancel(ids=[job]))
    assert [(each.id, each.state) for each in timeline(scene).jobs] == [(job, scene.status(job).state)]


def member(number, state, **fields):
    return JobStatus(id=str(number), state=state, reason=None, ranks=1, incarnations=[], checkpoints=[], **fields)


def test_an_ensembles_end_follows_from_its_estimate_and_then_from_its_completed_members():
    running = member(1, "running", time_s=100, saved_s=30, running_since_at=990)
    waiting = [member(number, "queued", time_s=100) for number in (2, 3)]
    assert summarise([running, *waiting], 1000).ends_in_s == 260
    completed = member(4, "completed", saved_s=150, running_since_at=800, ended_at=850)
    assert summarise([running, *waiting, completed], 1000).ends_in_s == 560
    assert summarise(waiting, 1000).ends_in_s is None
    assert summarise([member(1, "running")], 1000).ends_in_s is None
    assert list(map(len, by_submission([running, *waiting, member(5, "queued", submitted_at=1)]))) == [3, 1]
