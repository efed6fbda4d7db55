"""Cancelling keeps the work."""

import pytest

from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state import runs
from towline.protocol import api
from towline.protocol.levels import FIRST_LEVEL


def steps_in(scene, root):
    """Of rank 0, whose file and stdout each get a line for every step."""
    state = scene.stores.contents[root].state
    assert state.files[0] == state.stdout[0]
    return state.files[0][0]


def some_way_past_a_checkpoint(scene, **wish):
    job = scene.submit(steps=500, checkpoint_every_s=20, **wish)
    scene.until_checkpoints(job, 1)
    scene.wait(8)
    return job, scene.gangs[-1].steps


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("ranks", [2, 8])
def test_a_cancelled_job_keeps_its_files_as_they_stood_and_its_newest_checkpoint(ranks, failover):
    scene = Scene(replicas=3)
    job, steps = some_way_past_a_checkpoint(scene, ranks=ranks, after=True, retries=1)
    scene.users[0].cancel(job)
    if failover:
        scene.until(lambda: scene.record(job).halting, step_s=0.001)
        scene.elect(force=True)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.reason, status.partial) == ("cancelled", "cancelled by user0", True)
    assert steps_in(scene, status.checkpoint.root) < steps <= steps_in(scene, status.snapshot.root)
    assert len(status.snapshot.sites) == len(status.checkpoint.sites) == 2
    assert len(status.incarnations) == 1 and ranks not in scene.stores.contents[status.snapshot.root].state.files


def test_a_cancel_just_after_the_exit_lets_the_output_count():
    scene = Scene()
    scene.copy_s = 3.0
    job = scene.submit(steps=10)
    scene.until(lambda: scene.record(job).ending, step_s=0.002)
    assert scene.ask(api.Cancel(ids=[job]))[0].state == "paused"
    scene.settle()
    assert (scene.status(job).state, scene.status(job).partial) == ("completed", False)


def test_a_cancel_just_after_a_failure_uses_no_retry_and_keeps_the_files():
    scene = Scene()
    job = scene.submit(fails_at=12, retries=1)
    scene.until(lambda: scene.record(job).ending, step_s=0.001)
    for hosted in scene.gangs[-1].hosted_launches.values():
        hosted.node.host.freeze(3)
    scene.users[0].cancel(job)
    scene.settle()
    status = scene.status(job)
    assert (status.state, len(status.incarnations), steps_in(scene, status.snapshot.root)) == ("cancelled", 1, 12)


def test_a_cut_that_is_on_its_way_counts_for_a_job_whose_ranks_are_gone():
    scene = Scene()
    scene.copy_s = 5.0
    job = scene.submit(steps=500)
    scene.until(lambda: scene.record(job).candidates)
    scene.kill_pilots()
    scene.until(lambda: not scene.record(job).holds_slots)
    assert not scene.record(job).checkpoints
    scene.users[0].cancel(job)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.partial, len(status.incarnations)) == ("cancelled", False, 1)
    assert status.snapshot == status.checkpoint is not None


@pytest.mark.parametrize("fault", ["storage_full", "site_cut_off"])
def test_a_cancel_ends_in_time_with_the_newest_checkpoint_if_the_files_cannot_be_saved(fault):
    scene = Scene("ab", compute="b")
    job, _ = some_way_past_a_checkpoint(scene)
    scene.faults.strike(fault, "a" if fault == "storage_full" else "b", 200)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).outcome, limit_s=2 * TIMING.patience_s)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.partial, status.snapshot) == ("cancelled", False, status.checkpoint)
    assert "could not be saved" in status.reason


def test_a_proxy_of_the_first_release_is_not_asked_to_halt(monkeypatch):
    monkeypatch.setattr(runs, "LEVEL", FIRST_LEVEL)
    scene = Scene()
    job, _ = some_way_past_a_checkpoint(scene)
    scene.users[0].cancel(job)
    scene.settle()
    assert (scene.status(job).state, scene.status(job).partial) == ("cancelled", False)


def test_a_failed_job_keeps_its_newest_checkpoint_beside_its_last_files():
    scene = Scene()
    job = scene.submit(fails_at=20)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.partial) == ("failed", True)
    assert steps_in(scene, status.checkpoint.root) <= steps_in(scene, status.snapshot.root) == 20
