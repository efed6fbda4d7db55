"""Jobs that wait for others, and the accounts, through changes of leader."""

import pytest
from msgspec.structs import replace

from tests.simulation.users import Wish
from tests.support.scene import Scene
from towline.coordinator.gathering import Gathering
from towline.protocol import api, stops
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.queue_job import QueueJob


@pytest.mark.parametrize("fails_at", [-1, 50])
def test_a_job_waits_through_failovers_and_holds_no_slots(fails_at):
    scene = Scene(replicas=3)
    first = scene.submit(steps=60, fails_at=fails_at)
    second = scene.submit(steps=10, needs=(first,))
    scene.until_checkpoints(first, 1)
    scene.elect(force=True)
    scene.wait(3)
    assert scene.status(second).reason == f"it waits for job {first} to complete"
    scene.until(lambda: scene.record(first).exit, step_s=0.001)
    assert scene.record(second).incarnation is None
    scene.elect(force=True)
    scene.until(lambda: scene.record(second).outcome)
    scene.wait(3)
    expected = ("completed", None) if fails_at < 0 else ("failed", f"it needs job {first}, which failed")
    assert (scene.status(second).state, scene.status(second).reason) == expected


@pytest.mark.parametrize("least", [0, 1, 2])
def test_enough_completed_jobs_will_do_once_all_have_ended(least):
    scene = Scene(replicas=3)
    failing, cancelled, good = scene.submit(steps=10, fails_at=5), scene.submit(steps=10**6), scene.submit(steps=10)
    job = scene.submit(steps=10, needs=(failing, cancelled, good), needs_at_least=least)
    scene.until(lambda: scene.record(good).outcome and scene.record(failing).outcome)
    scene.elect(force=True)
    scene.wait(10)
    assert scene.status(job).reason == f"it waits for jobs 1-3 to end, with at least {least} completed"
    scene.users[1].cancel(cancelled)
    scene.until(lambda: scene.record(job).outcome)
    scene.wait(3)
    too_few = "failed", "it needs at least 2 of jobs 1-3 to complete, and jobs 1-2 did not"
    assert (scene.status(job).state, scene.status(job).reason) == (too_few if least == 2 else ("completed", None))


def test_nobody_waits_for_the_job_of_another():
    scene = Scene()
    spec = Wish(1, 1).spec("0" * 64)
    spec.needs = [scene.submit()]
    with pytest.raises(Refusal, match="you have no job 1"):
        scene.ask(api.Submit(key="k", specs=[spec], uploaded_to="a", dry_run=True), Identity("user", "stranger"))


def test_each_incarnation_is_charged_once_through_failovers():
    scene = Scene(replicas=3)
    job = scene.submit(ranks=2, steps=120)
    seen = []
    for checkpoints in (1, 2, 3):
        scene.until_checkpoints(job, checkpoints)
        scene.kill_pilots()
        scene.elect(force=True)
        scene.wait(3)
        seen.append(sum(row.slot_hours for row in scene.ask(api.GetAccounts())))
    scene.settle()
    spans = scene.ask(api.GetTimeline()).runs
    scene.elect(force=True)
    scene.wait(3)
    rows = scene.ask(api.GetAccounts())
    total = sum(row.slot_hours for row in rows)
    assert len(spans) > 2 and total == pytest.approx(sum(2 * (span.end_s - span.start_s) for span in spans) / 3600)
    assert 0 < seen[0] < seen[1] < seen[2] < total
    assert {row.user for row in rows} == {"user0"}
    assert scene.ask(api.GetAccounts(), Identity("user", "stranger")) == []


def follower_of(scene, job, monkeypatch):
    """A batch script with `afterany` on that job."""
    orders = []
    monkeypatch.setattr(Gathering, "carry_out", lambda _, order: orders.append(order))
    spec = Wish(1, 1, needs=(job,)).spec(scene.users[-1].specs[0].inputs)
    spec.queue = QueueJob(queue="slurm", follows={job: "any"})
    monkeypatch.setattr(Wish, "spec", lambda _, inputs: replace(spec, inputs=inputs))
    return scene.submit(ranks=1, steps=1, needs=(job,)), orders


def test_removing_a_job_whose_last_files_cannot_be_copied_fails_its_follower(monkeypatch):
    scene = Scene(sites="ab", compute="b")
    job = scene.submit(ranks=4, steps=500, checkpoint_every_s=1000)
    follower, _ = follower_of(scene, job, monkeypatch)
    scene.until(lambda: any(gang.steps >= 10 for gang in scene.gangs))
    scene.faults.strike("storage_full", "a", 1000)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).exit)
    scene.wait(10)
    scene.removed.add(job)
    scene.ask(api.Remove(ids=[job]))
    scene.until(lambda: scene.record(follower).outcome)
    assert scene.record(follower).state.cause == stops.NeededJobEnded(job, None)


def test_a_job_that_was_placed_but_has_saved_nothing_passes_on_its_inputs(monkeypatch):
    scene = Scene()
    job = scene.submit(steps=10**6, checkpoint_every_s=1000)
    scene.until(lambda: scene.record(job).incarnation, step_s=0.0001)
    scene.kill_pilots()
    scene.ask(api.Cancel(ids=[job]))
    scene.until(lambda: scene.record(job).outcome)
    follower, orders = follower_of(scene, job, monkeypatch)
    scene.until(lambda: orders or scene.record(follower).outcome)
    assert [(each.run.job, each.result) for each in orders[0].followed] == [(int(job), None)]


def test_a_job_is_not_said_to_wait_for_one_that_has_completed():
    scene = Scene()
    short, long = scene.submit(steps=5), scene.submit(steps=10**6)
    job = scene.submit(steps=10, needs=(short, long))
    scene.until(lambda: scene.status(short).state == "completed")
    scene.wait(3)
    assert scene.status(job).reason == f"it waits for job {long} to complete"
