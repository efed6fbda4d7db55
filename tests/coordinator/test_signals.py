"""A user's signal reaches the ranks once, and after a restart at the very same point."""

import signal

import pytest

from tests.simulation import events
from tests.simulation.rank_processes import RankProcesses
from tests.simulation.replicas import ControlStore
from tests.support.scene import Scene
from towline.coordinator.state.user_events import UserEvents
from towline.pilot.lead.lead import Lead
from towline.protocol import api
from towline.protocol.base import Refusal


@pytest.fixture
def scene(monkeypatch):
    """Notes the epoch and the step of each delivery."""
    scene, deliver = Scene("ab", compute="b"), RankProcesses.signal_ranks
    scene.got = []

    def note(processes, number):
        scene.got.append((scene.gangs[-1].launch.incarnation.epoch, scene.gangs[-1].steps))
        return deliver(processes, number)

    monkeypatch.setattr(RankProcesses, "signal_ranks", note)
    return scene


def send(scene, job):
    scene.events.signals_sent[job] += 1
    return scene.ask(api.SendSignal(key=f"at {scene.kernel.now_s}", ids=[job], number=signal.SIGUSR1))


def until_step(scene, step):
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= step)


def start(scene, step, steps=100):
    job = scene.submit(ranks=1, steps=steps, checkpoint_every_s=1000)
    until_step(scene, step)
    return job


def hold(scene, job):
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots)


def test_a_restart_repeats_the_last_signal_at_the_same_step_and_no_earlier_one(scene):
    job = start(scene, 10)
    for step in (40, 60):
        until_step(scene, step)
        assert send(scene, job) == [job]
    until_step(scene, 70)
    scene.kill_pilots()
    scene.settle()
    (_, first), (_, second), again = scene.got
    assert (first in (40, 41), second in (60, 61), again) == (True, True, (2, second))


def test_a_signal_waits_while_no_checkpoint_can_count_and_the_ranks_run_on(scene):
    job = start(scene, 10, steps=200)
    scene.faults.strike("storage_down", "a", 60)
    send(scene, job)
    until_step(scene, 50)
    assert not scene.got and scene.status(job).reason
    scene.settle()
    assert len(scene.got) == 1


def test_a_signal_whose_cut_is_lost_waits_until_the_ranks_have_caught_up(scene):
    job = start(scene, 30)
    send(scene, job)
    scene.kill_pilots()
    scene.until(lambda: "waits while the ranks repeat the work" in (scene.status(job).reason or ""), step_s=0.2)
    scene.settle()
    [(epoch, step)] = scene.got
    assert epoch == 2 and 28 <= step < 40


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_neither_a_failover_nor_a_long_run_cuts_that_wait_short(scene, has_checkpoint):
    job = start(scene, 10, steps=500)
    if has_checkpoint:
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until(lambda: scene.gangs[-1].steps >= 400, limit_s=1000, step_s=1)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).epoch == 2 and scene.status(job).state == "running")
    send(scene, job)
    scene.faults.strike("coordinator_crash", "a", 1)
    scene.until(lambda: scene.got, limit_s=1000, step_s=1)
    [(_, step)] = scene.got
    assert 380 <= step < 450


def test_a_job_may_catch_up_while_it_is_being_cancelled(scene, monkeypatch):
    job = start(scene, 10)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).epoch == 2 and scene.status(job).state == "running")
    with monkeypatch.context() as slow:
        slow.setattr(Lead, "order", lambda *_: None)
        scene.ask(api.Cancel(ids=[job]))
        until_step(scene, 30)
    scene.until(lambda: scene.record(job).outcome == "cancelled")


def test_a_signal_waits_for_a_handler_that_comes_later_after_a_restart(scene, monkeypatch):
    job = start(scene, 10)
    send(scene, job)
    scene.kill_pilots()
    monkeypatch.setattr(events, "HANDLER_STEP", 50)
    scene.until(lambda: "waits until the ranks have a handler" in (scene.status(job).reason or ""), step_s=0.2)
    scene.settle()
    assert scene.got in ([(2, 50)], [(2, 51)])


@pytest.mark.parametrize("is_held", [False, True])
def test_signals_that_have_had_to_wait_keep_their_distance(scene, is_held):
    job = start(scene, 90, steps=200)
    hold(scene, job) if is_held else scene.kill_pilots()
    for _ in range(3):
        scene.wait(2)
        assert send(scene, job) == [job]
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert len(set(scene.got)) == len(scene.got) == 3


def test_a_pause_does_not_hold_a_later_signal_back(scene):
    job = start(scene, 20, steps=40)
    send(scene, job)
    until_step(scene, 22)
    hold(scene, job)
    scene.wait(100)
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: scene.status(job).state == "running")
    send(scene, job)
    scene.settle()
    assert [epoch for epoch, _ in scene.got] == [1, 2]


def test_a_signal_to_a_held_job_comes_before_its_ranks_go_on(scene):
    job = start(scene, 25, steps=30)
    hold(scene, job)
    step = scene.gangs[-1].steps
    assert send(scene, job) == [job]
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert scene.got == [(2, step)]


def test_a_job_fails_if_the_checkpoint_of_its_signal_is_destroyed(scene):
    job = start(scene, 20)
    send(scene, job)
    scene.until(lambda: scene.got)
    scene.destroy(scene.record(job).kept[-1].root)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).outcome, limit_s=1000)
    assert "it got SIGUSR1 at checkpoint 1, and every copy" in scene.status(job).reason
    assert len(scene.got) == 1


def test_a_job_in_its_before_step_takes_no_signal(scene):
    job = scene.submit(ranks=1, before=True)
    scene.until(lambda: scene.status(job).state == "running", step_s=0.002)
    assert send(scene, job) == []


def test_a_job_that_is_saved_only_between_steps_refuses_signals(scene):
    job = scene.submit(ranks=1, own_restarts=True)
    until_step(scene, 10)
    with pytest.raises(Refusal, match="--checkpoint process"):
        send(scene, job)


def test_the_story_names_a_signal_that_the_end_has_overtaken(scene):
    job = start(scene, 10, steps=20)
    scene.faults.strike("storage_full", "a", 30)
    scene.wait(3)
    send(scene, job)
    scene.settle()
    assert "SIGUSR1 is not passed on: the job ended first" in scene.story(job)


def test_an_end_that_overtakes_the_report_of_a_signal_shows_that_it_came(scene, monkeypatch):
    job = start(scene, 5, steps=30)
    monkeypatch.setattr(UserEvents, "taken", lambda *_: None)
    send(scene, job)
    scene.until(lambda: scene.record(job).outcome), scene.wait(1)
    assert scene.got and [event.state for event in scene.record(job).events] == ["done"]


def test_a_signal_waits_for_the_handler_of_a_job_whose_start_was_lost_with_a_disk():
    scene = Scene("ab", compute="a", mirrored=True)
    job = scene.submit(steps=500, checkpoint_every_s=1000)
    scene.wait(0.5)
    disk = ControlStore(scene.control.term, scene.control.records)
    scene.faults.strike("storage_down", "b", 20)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps > 5)
    scene.faults.strike("coordinator_crash", "a", 20)
    scene.control, scene.lost_a_disk = disk, True
    scene.stores.damage("a", 1.0)
    scene.kill_pilots()
    scene.until(lambda: len(scene.gangs) > 1 and scene.record(job).ranks == "running")
    send(scene, job), scene.wait(100)
    [(_, step)] = scene.gangs[-1].hosted_launches[0].events[0]
    assert step >= events.HANDLER_STEP
