"""A checkpoint now, hold and release, and a limit on the run time."""

import pytest

from tests.simulation.users import User, Wish
from tests.support.scene import Scene
from towline.coordinator.state import incarnations
from towline.protocol import api
from towline.store.server.copies.forwarding import Forwarder


def running(scene, **wish):
    job = scene.submit(**{"steps": 100, "checkpoint_every_s": 1000, **wish})
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    return job


def saved_steps(scene, job):
    return scene.stores.contents[scene.record(job).kept[-1].root].state.files[0][0]


@pytest.mark.parametrize("every_s", [1000, 1, None])
def test_a_checkpoint_that_is_asked_for_holds_all_the_work_so_far(every_s):
    scene = Scene(replicas=3)
    job = running(scene, checkpoint_every_s=every_s)
    for failover in (False, True):
        steps = scene.gangs[-1].steps
        assert scene.ask(api.Steer(action="checkpoint", ids=[job]))[0].saving
        scene.elect(force=failover)
        scene.until(lambda: not scene.record(job).wanted_cut, limit_s=30)
        assert saved_steps(scene, job) >= steps
        scene.wait(5)
    scene.settle()
    assert len(scene.status(job).incarnations) == 1


def test_a_checkpoint_that_is_asked_for_is_copied_while_it_is_written(monkeypatch):
    offered_to = set()
    monkeypatch.setattr(Forwarder, "add", lambda forwarder, *_: offered_to.add(forwarder._to))
    scene = Scene("abc", compute="b")
    job = running(scene)
    offered_to.clear()
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until_checkpoints(job, 1)
    assert offered_to == set(scene.status(job).checkpoints[0].sites) - {"b"}


@pytest.mark.parametrize("every_s", [1000, 1])
def test_a_held_job_loses_no_work_and_holds_no_pilot_until_it_is_released(every_s):
    scene = Scene(replicas=3)
    job = running(scene, ranks=4, checkpoint_every_s=every_s)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots, limit_s=30)
    assert saved_steps(scene, job) == scene.gangs[-1].steps
    scene.elect(force=True)
    scene.wait(100)
    status = scene.status(job)
    assert (status.state, status.held, len(status.incarnations)) == ("queued", True, 1)
    assert "held by admin" in status.reason and not scene.ask(api.GetPilots())
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert [each.resumed_from for each in scene.status(job).incarnations] == [None, status.checkpoints[-1].number]


def test_a_hold_that_cannot_be_saved_says_why_and_a_release_lets_the_same_ranks_go_on():
    scene = Scene("ab", compute="b")
    job = running(scene)
    scene.faults.strike("storage_down", "a", 80)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.wait(60)
    assert "no checkpoint can count" in scene.status(job).reason and scene.record(job).is_live
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert (scene.status(job).state, len(scene.status(job).incarnations)) == ("completed", 1)


def test_a_job_that_is_held_in_the_queue_never_starts():
    scene = Scene(queue_wait_s=20.0)
    job = scene.submit()
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.wait(100)
    assert scene.record(job).incarnation is None
    scene.users[0].cancel(job)
    scene.settle()


def test_the_time_limit_counts_over_incarnations_but_not_waits_or_a_step_of_the_clock():
    scene = Scene(wall_limit_s=40.0, queue_wait_s=10.0)
    job = running(scene, steps=1000, max_time_s=90, checkpoint_every_s=5)
    (replica,) = scene.replicas
    replica.host.crash()
    replica.host.wall_offset_s += 3600
    replica.start()
    scene.until(lambda: scene.record(job).outcome, limit_s=1000)
    status = scene.status(job)
    assert (status.state, status.reason) == ("failed", "it has run for its --max-time of 90 s")
    assert len(status.incarnations) > 2
    assert 45 < scene.stores.contents[status.snapshot.root].state.files[0][0] < 130  # a step takes about a second


@pytest.mark.parametrize("failover", [False, True])
def test_a_job_whose_priority_is_raised_goes_first(failover):
    scene = Scene(compute="b", replicas=3, queue_wait_s=20.0)
    scene.users.append(user := User(scene, "ada", [Wish(ranks=4, steps=10)] * 3))
    scene.until(lambda: user.jobs)
    scene.ask(api.SetPriority(ids=[user.jobs[2]], priority=5))
    scene.elect(force=failover)
    scene.settle()
    assert sorted(user.jobs, key=lambda job: scene.record(job).state.at) == [user.jobs[index] for index in (2, 0, 1)]


@pytest.mark.parametrize("before_the_exit", [False, True])
def test_a_checkpoint_that_is_asked_for_as_the_program_ends_waits_for_the_output(before_the_exit):
    scene = Scene("ab", compute="b")
    job = running(scene, steps=20)
    scene.faults.strike("storage_down", "a", 40)
    scene.until(lambda: scene.record(job).exit or (before_the_exit and scene.gangs[-1].steps >= 19))
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    while (status := scene.status(job)).state != "completed":
        assert status.saving or status.checkpoints
        scene.wait(0.5)


def test_a_held_job_that_is_stopped_early_is_saving_until_its_cut_counts():
    scene = Scene("ab", compute="b")
    job = running(scene)
    scene.faults.strike("storage_down", "a", 40)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: scene.record(job).candidates)
    scene.faults.strike("rank_killed", "b", 0)
    scene.until(lambda: scene.status(job).state == "queued")
    assert scene.status(job).saving and "held by" not in scene.status(job).reason
    scene.until(lambda: not scene.status(job).saving, limit_s=100)
    assert saved_steps(scene, job) == scene.gangs[-1].steps


@pytest.mark.parametrize("action", ["checkpoint", "hold"])
def test_work_that_is_lost_before_it_is_saved_is_reported(action):
    scene = Scene("ab", compute="b")
    job = running(scene)
    scene.faults.strike("rank_killed", "b", 0)
    assert scene.ask(api.Steer(action=action, ids=[job]))[0].saving
    scene.until(lambda: not scene.status(job).saving, limit_s=100)
    assert scene.status(job).failed_saves == 1


def test_a_checkpoint_that_is_asked_for_while_the_ranks_are_parked_to_stop_does_not_fail():
    scene = Scene("ab", compute="b")
    job = running(scene)
    scene.ask(api.Steer(action="hold", ids=[job]))
    while (status := scene.status(job)).state != "queued" or status.saving:
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
        scene.wait(0.5)
    assert saved_steps(scene, job) == scene.gangs[-1].steps and not status.failed_saves


def test_a_hold_during_a_move_is_content_with_the_moves_cut():
    scene = Scene()
    job = running(scene)
    scene.ask(api.Drain(site=scene.site_of(job), draining=True))
    scene.until(lambda: scene.record(job).incarnation.stay_parked, step_s=0.001)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not (scene.record(job).holds_slots or scene.record(job).wanted_cut))
    assert not scene.record(job).failed_saves and saved_steps(scene, job) == scene.gangs[-1].steps


def test_parked_ranks_stay_parked_through_a_failover_and_use_none_of_their_time_limit():
    scene = Scene("ab", compute="b")
    job = running(scene, steps=20, max_time_s=40)
    scene.faults.strike("storage_down", "a", 80)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: scene.record(job).candidates)
    steps = scene.gangs[-1].steps
    scene.faults.strike("coordinator_crash", "a", 2)
    scene.wait(70)
    assert scene.gangs[-1].steps == steps
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert scene.status(job).state == "completed"


def test_a_frozen_coordinator_takes_at_most_a_lease_from_a_time_limit():
    scene = Scene("ab", compute="b")
    job = running(scene, steps=60, max_time_s=70)
    scene.faults.strike("coordinator_freeze", "a", 90)
    scene.settle()
    assert scene.status(job).state == "completed"


@pytest.mark.parametrize("steps", [12, 100])
def test_work_at_a_site_that_is_out_of_reach_is_called_lost_only_once_that_is_known(steps):
    scene = Scene()
    job = running(scene, steps=steps, ranks=8)
    for site in "bc":
        scene.faults._cut("a", site, 400), scene.faults._cut(site, "a", 400)
    scene.wait(1)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots)
    scene.wait(50)
    status = scene.status(job)
    assert status.saving and not status.failed_saves
    assert "is out of reach, and may have stored its newest work" in status.reason
    scene.until(lambda: not scene.status(job).saving, limit_s=500, step_s=1)
    status = scene.status(job)
    assert (status.state, status.failed_saves) == (("completed", 0) if steps == 12 else ("queued", 1))


def test_remove_waits_for_the_slots_that_an_ended_job_still_holds():
    scene = Scene("ab", compute="b")
    job = running(scene, steps=20)
    scene.until(lambda: scene.record(job).exit, step_s=0.001)
    scene.faults.strike("agent_crash", "b", 30)
    scene.until(lambda: scene.record(job).outcome)
    assert scene.record(job).holds_slots
    scene.checker.committed = lambda changes: None  # its users remove nothing
    scene.ask(api.Remove(ids=[job]))


def test_a_placement_that_comes_to_nothing_drops_no_cut(monkeypatch):
    scene = Scene("ab", compute="b")
    job = running(scene)
    scene.faults.strike("storage_down", "a", 150)
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until(lambda: scene.record(job).candidates)
    refused = []
    monkeypatch.setattr(incarnations, "assignments", lambda *_: refused.append(True) or [])
    scene.kill_pilots()
    scene.until(lambda: refused)
    scene.until_checkpoints(job, 1)
    assert scene.record(job).epoch == 1
