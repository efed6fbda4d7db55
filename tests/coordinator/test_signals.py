"""A user's signals reach the ranks once, and after a restart as far into their run as they first did."""

import signal

import pytest

from tests.simulation.rank_processes import RankProcesses
from tests.support.scene import Scene
from towline.protocol import api
from towline.scheduler.transfers import Transfers


@pytest.fixture(params=["cut", "uncut"])
def scene(request, monkeypatch):
    """Notes the epoch and the step of each delivery.

    If uncut, the cut that follows a signal never comes, as when the storage is busy, so a restart repeats the signal.
    """
    if request.param == "uncut":
        monkeypatch.setattr(Transfers, "signalled", lambda *_: None)
    scene = Scene("ab", compute="b")
    scene.got = []

    def note(processes, number):
        scene.got.append((scene.gangs[-1].launch.incarnation.epoch, scene.gangs[-1].steps))

    monkeypatch.setattr(RankProcesses, "signal_ranks", note, raising=False)
    return scene


def send(scene, job):
    return scene.ask(api.SendSignal(key=f"at {scene.kernel.now_s}", ids=[job], number=signal.SIGUSR1))


def until_step(scene, step):
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= step)


@pytest.mark.parametrize("scene", ["cut"], indirect=True)
@pytest.mark.parametrize("checkpoint_every_s", [None, 1000])
def test_a_checkpoint_follows_a_signal_so_that_a_restart_need_not_guess_when_to_repeat_it(scene, checkpoint_every_s):
    job = scene.submit(ranks=1, steps=100, checkpoint_every_s=checkpoint_every_s)
    until_step(scene, 40)
    send(scene, job)
    until_step(scene, 46)
    scene.kill_pilots()
    scene.settle()
    assert ([epoch for epoch, _ in scene.got], scene.record(job).epoch) == ([1], 2)


@pytest.mark.parametrize("scene", ["uncut"], indirect=True)
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_signals_that_a_restart_undoes_come_again_at_about_the_same_steps(scene, has_checkpoint):
    job = scene.submit(ranks=1, steps=100, checkpoint_every_s=1000)
    until_step(scene, 10)
    if has_checkpoint:
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
        scene.until_checkpoints(job, 1)
    for step in (40, 60):
        until_step(scene, step)
        assert send(scene, job) == [job]
    until_step(scene, 70)
    scene.kill_pilots()
    scene.settle()
    assert [epoch for epoch, _ in scene.got] == [1, 1, 2, 2]
    for (_, first), (_, again) in zip(scene.got, scene.got[2:], strict=False):
        assert abs(again - first) < 10


@pytest.mark.parametrize(
    ("scene", "pause"), [("uncut", "no lease"), ("uncut", "parked"), ("cut", "parked")], indirect=["scene"]
)
def test_a_repeated_signal_does_not_wait_out_an_earlier_pause(scene, pause):
    job = scene.submit(ranks=2, steps=100, checkpoint_every_s=1000)
    until_step(scene, 10)
    if pause == "parked":
        scene.faults.strike("storage_down", "a", 200)
        scene.ask(api.Steer(action="hold", ids=[job]))
        scene.wait(20)
        scene.ask(api.Steer(action="release", ids=[job]))
    else:
        scene.faults.strike("coordinator_crash", "a", 60)
    until_step(scene, 60)
    send(scene, job)
    until_step(scene, 70)
    scene.kill_pilots()
    scene.settle()
    (_, first), (_, again) = scene.got
    assert abs(again - first) < 10


@pytest.mark.parametrize(("scene", "is_held"), [("uncut", False), ("uncut", True), ("cut", True)], indirect=["scene"])
def test_signals_that_have_had_to_wait_keep_their_distance(scene, is_held):
    job = scene.submit(ranks=1, steps=200, checkpoint_every_s=1000)
    until_step(scene, 90)
    send(scene, job)
    until_step(scene, 95)
    if is_held:
        scene.ask(api.Steer(action="hold", ids=[job]))
        scene.until(lambda: not scene.record(job).holds_slots)
    else:
        scene.kill_pilots()
        scene.until(lambda: scene.record(job).epoch == 2 and scene.record(job).run.phase == "running")
    for _ in range(3):
        scene.wait(2)
        assert send(scene, job) == [job]
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    steps = [step for epoch, step in scene.got if epoch == 2]
    assert len(set(steps)) == len(steps) == 3 + (not is_held)


def test_a_pause_does_not_hold_a_later_signal_back(scene):
    job = scene.submit(ranks=1, steps=40, checkpoint_every_s=1000)
    until_step(scene, 20)
    send(scene, job)
    until_step(scene, 22)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.wait(100)
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: scene.record(job).epoch == 2 and scene.record(job).run.phase == "running")
    send(scene, job)
    scene.settle()
    assert [epoch for epoch, _ in scene.got] == [1, 2]


def test_a_signal_to_a_held_job_comes_with_its_launch(scene):
    job = scene.submit(ranks=1, steps=30, checkpoint_every_s=1000)
    until_step(scene, 25)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots)
    assert send(scene, job) == [job]
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.settle()
    assert len(scene.got) == 1


def test_a_job_in_its_before_step_takes_no_signal(scene):
    job = scene.submit(ranks=1, before=True)
    scene.until(lambda: scene.record(job).run and scene.record(job).run.phase == "running", step_s=0.002)
    assert send(scene, job) == []


def test_the_story_names_a_signal_that_is_not_passed_on(scene):
    job = scene.submit(ranks=1, own_restarts=True)
    until_step(scene, 10)
    send(scene, job)
    scene.kill_pilots()
    scene.settle()
    assert "SIGUSR1 is not passed on: the processes that it was meant for are gone" in scene.story(job)
