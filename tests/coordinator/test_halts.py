"""Cancelling keeps the work."""

import asyncio

import pytest

from tests.simulation.world import TIMING
from tests.support.scene import ADMIN, Scene
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.lifecycle import Lifecycle
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.store.server.roots import Roots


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
        scene.until(lambda: scene.record(job).is_terminating, step_s=0.001)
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
    scene.until(lambda: scene.record(job).exit, step_s=0.002)
    assert scene.ask(api.Cancel(ids=[job]))[0].state == "paused"
    scene.settle()
    assert (scene.status(job).state, scene.status(job).partial) == ("completed", False)


def test_a_cancel_just_after_a_failure_uses_no_retry_and_keeps_the_files():
    scene = Scene()
    job = scene.submit(fails_at=12, retries=1)
    scene.until(lambda: scene.record(job).exit, step_s=0.001)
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
    status = scene.status(job)
    assert (status.state, status.partial, status.snapshot) == ("cancelled", False, status.checkpoint)
    assert "could not be saved" in status.reason and status.work_lost
    scene.settle()
    later = scene.status(job)
    assert (later.state, later.checkpoint.root) == ("cancelled", status.checkpoint.root)
    assert later.partial == (fault == "storage_full")  # then its own site had stored them
    assert later.partial or (later.snapshot == later.checkpoint and "could not be saved" in later.reason)


@pytest.mark.parametrize("then", ["wait", "failover"])
def test_files_with_one_copy_outlast_the_end_and_are_shown_once_they_have_two(then):
    scene = Scene("ab", compute="b")
    job, steps = some_way_past_a_checkpoint(scene)
    scene.faults.strike("storage_down", "a", 120)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).outcome)
    assert "`fetch` will give that once it has a second copy" in scene.status(job).reason
    if then == "failover":
        scene.faults.strike("coordinator_crash", "a", 3)
    scene.settle()
    status = scene.status(job)
    assert (status.reason, status.partial, status.work_lost) == ("cancelled by user0", True, False)
    assert steps_in(scene, status.snapshot.root) >= steps and len(status.snapshot.sites) == 2


@pytest.mark.parametrize("fails_at", [-1, 30])
def test_an_exit_waits_for_its_second_copy_whatever_its_status_and_despite_a_cancel(fails_at):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=31, fails_at=fails_at, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.faults.strike("storage_down", "a", 6 * TIMING.patience_s)
    scene.until(lambda: scene.record(job).exit)
    scene.wait(2 * TIMING.patience_s)
    assert scene.status(job).state == "paused"
    scene.users[0].cancel(job)
    scene.wait(2 * TIMING.patience_s)
    assert "its work is being saved, but" in scene.status(job).reason
    scene.settle()
    status = scene.status(job)
    assert status.state == ("completed" if fails_at < 0 else "failed") and steps_in(scene, status.snapshot.root) >= 30


def test_a_failed_job_waits_on_its_nodes_while_no_store_takes_its_files():
    scene = Scene("ab", compute="b")
    job = scene.submit(fails_at=30, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    for site in "ab":
        scene.faults.strike("storage_down", site, 5 * TIMING.patience_s)
    scene.wait(4 * TIMING.patience_s)
    assert "It has failed: " in scene.status(job).reason
    scene.settle()
    status = scene.status(job)
    assert (status.state, len(status.incarnations), steps_in(scene, status.snapshot.root)) == ("failed", 1, 30)


def test_a_cancel_whose_pilot_dies_says_that_the_work_is_lost():
    scene = Scene()
    job, _ = some_way_past_a_checkpoint(scene)
    scene.faults.strike("node_freeze", scene.site_of(job), 8)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).is_terminating)
    scene.kill_pilots()
    scene.settle()
    status = scene.status(job)
    assert status.reason.startswith("cancelled by user0; its newest work could not be saved: pilot")
    assert status.work_lost and not status.partial


def test_a_cancel_waits_for_a_slow_copy_on_any_wall_clock(monkeypatch):
    scene = Scene(replicas=3)
    job, steps = some_way_past_a_checkpoint(scene)
    make_durable = Roots.make_durable

    async def slowly(roots, request):
        await asyncio.sleep(11 * TIMING.patience_s)
        return await make_durable(roots, request)

    with monkeypatch.context() as patch:
        patch.setattr(Roots, "make_durable", slowly)
        scene.users[0].cancel(job)
        scene.until(lambda: scene.record(job).exit)
        for replica in scene.replicas:
            replica.host.wall_offset_s += 3600
        scene.elect(force=True)
        scene.until(lambda: scene.record(job).outcome, limit_s=400, step_s=1)
    status = scene.status(job)
    assert status.reason == "cancelled by user0" and steps_in(scene, status.snapshot.root) >= steps


def test_a_cancel_keeps_the_work_of_ranks_whose_start_has_not_been_reported(monkeypatch):
    monkeypatch.setattr(Incarnations, "started", lambda *_: None)
    scene = Scene()
    job = scene.submit(steps=500)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 5)
    assert scene.ask(api.Steer(action="checkpoint", ids=[job]))[0].saving
    scene.users[0].cancel(job)
    scene.settle()
    assert steps_in(scene, scene.status(job).snapshot.root) >= 5


def test_a_job_that_is_ending_is_still_being_saved():
    scene = Scene("ab", compute="b")
    job, _ = some_way_past_a_checkpoint(scene)
    scene.faults.strike("storage_down", "a", 60)
    asked = scene.ask(api.Steer(action="checkpoint", ids=[job]))[0]
    assert scene.ask(api.Cancel(ids=[job]))[0].saving
    scene.until(lambda: scene.record(job).outcome)
    assert scene.status(job).failed_saves > asked.failed_saves


def test_a_failed_job_keeps_its_newest_checkpoint_beside_its_last_files():
    scene = Scene()
    job = scene.submit(fails_at=20)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.partial) == ("failed", True)
    assert steps_in(scene, status.checkpoint.root) <= steps_in(scene, status.snapshot.root) == 20


@pytest.mark.parametrize("cancel_after_s", [1, 3 * TIMING.patience_s])
@pytest.mark.parametrize("held_up", ["Exited", "Terminated", "CutStored", "Exited behind a stuck cut"])
def test_files_whose_report_comes_after_the_end_are_kept_and_shown(held_up, cancel_after_s, monkeypatch):
    scene = Scene("abc", compute="b")
    job = scene.submit(steps=12 if "Exited" in held_up else 500, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= (5 if "stuck" in held_up else 10))
    reports = []
    with monkeypatch.context() as patch:
        if "stuck" in held_up:
            scene.copy_s = 5.0
            scene.ask(api.Steer(action="checkpoint", ids=[job]))
            scene.until(lambda: scene.record(job).candidates)
        patch.setattr(Lifecycle, "report", lambda *args: reports.append(type(args[-1]).__name__))
        if held_up == "Terminated":
            scene.ask(api.Cancel(ids=[job]))
        elif held_up == "CutStored":
            scene.ask(api.Steer(action="checkpoint", ids=[job]))
        if "stuck" in held_up:
            scene.faults.strike("storage_down", "b", 1)
            for site in "ac":
                scene.faults.strike("storage_down", site, 6 * TIMING.patience_s)
        scene.until(lambda: held_up.split()[0] in reports)
        scene.faults.strike("site_cut_off", "b", 8 * TIMING.patience_s)
        scene.wait(cancel_after_s)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).outcome, limit_s=3 * TIMING.patience_s)
    assert not scene.status(job).partial
    scene.until(lambda: scene.record(job).output, limit_s=12 * TIMING.patience_s)
    status = scene.status(job)
    assert (status.state, status.work_lost, len(status.snapshot.sites)) == ("cancelled", False, 2)
    assert status.reason in ("cancelled by user0", "cancelled by admin")
    assert steps_in(scene, status.snapshot.root) >= (12 if "Exited" in held_up else 10)
    scene.settle()


@pytest.mark.parametrize("fails_at", [-1, 30])
def test_a_cancelled_job_whose_output_finds_no_room_for_its_second_copy_can_be_removed(fails_at):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=31, fails_at=fails_at, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.faults.strike("storage_full", "a", 1000)
    scene.until(lambda: scene.record(job).exit)
    scene.wait(2 * TIMING.patience_s)
    with pytest.raises(Refusal, match="cancel it first"):
        scene.ask(api.Remove(ids=[job]))
    assert f"`towline remove {job}` ends the wait" in scene.ask(api.Cancel(ids=[job]))[0].reason
    state = scene.find_leader(None).state  # the scene stops here, since its users expect no removal
    state.ask(ADMIN, api.Remove(ids=[job]))
    state.seal()
    assert not state.tables.jobs and not state.keep("a").roots


@pytest.mark.parametrize("has_exited", [False, True])
def test_a_full_site_keeps_no_part_of_last_files_that_it_cannot_finish_and_takes_them_later(has_exited):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=31 if has_exited else 500, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.faults.strike("storage_full", "a", 6 * TIMING.patience_s)
    if not has_exited:
        scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).exit)
    root, state = scene.record(job).exit.root, scene.find_leader(None).state
    scene.wait(4 * TIMING.patience_s)
    assert [site for site in "ab" if root in [each.root for each in state.keep(site).roots]] == ["b"]
    scene.until(lambda: scene.record(job).output == root, limit_s=4 * TIMING.patience_s)
    scene.settle()


@pytest.mark.parametrize("obstacle", ["needed", "slots"])
def test_a_remove_that_is_refused_ends_no_job(obstacle):
    scene = Scene("ab", compute="b")
    done = scene.submit(ranks=1, steps=2)
    stuck = scene.submit(ranks=1, steps=31, checkpoint_every_s=1000)
    scene.submit(ranks=1, needs=(done, scene.submit(ranks=1, steps=10_000)))
    scene.until(lambda: scene.record(done).outcome)
    scene.faults.strike("storage_full", "a", 1000)
    scene.until(lambda: scene.record(stuck).exit, step_s=0.001)
    if obstacle == "slots":
        scene.faults.strike("agent_crash", "b", 1000)
    state = scene.find_leader(None).state
    job = state.tables.jobs[stuck]
    scene.users[1].cancel(stuck)
    scene.until(lambda: "ends the wait" in state.ask(ADMIN, api.Explain(id=stuck)))
    scene.until(lambda: job.holds_slots == (obstacle == "slots"))
    with pytest.raises(Refusal, match="must first start from it" if obstacle == "needed" else "still being stopped"):
        state.ask(ADMIN, api.Remove(ids=[stuck, done] if obstacle == "needed" else [stuck]))
    assert job.outcome is None


def test_a_failed_attempt_is_retried_although_no_store_takes_its_files():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=1, steps=20, fails_at=10, retries=1, checkpoint_every_s=1000)
    for site in "ab":
        scene.faults.strike("storage_full", site, 150)
    scene.until(lambda: scene.record(job).retries_used, limit_s=100)
    scene.wait(40)
    assert scene.record(job).outcome is None  # the last attempt's files are waited for
    scene.settle()
    assert scene.status(job).state == "failed" and scene.status(job).partial
