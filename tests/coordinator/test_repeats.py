"""Copies of requests that arrive late."""

import pytest

from tests.support.scene import Scene
from towline.coordinator import replica
from towline.coordinator.leader import Leader
from towline.protocol import api
from towline.protocol.base import Refusal


def test_a_signal_that_comes_again_after_a_later_one_and_a_failover_is_sent_once():
    scene = Scene(replicas=3)
    job = scene.submit(steps=1000)
    scene.until_checkpoints(job, 1)
    first, second = (api.SendSignal(key=f"k{number}", ids=[job], number=number) for number in (10, 12))
    scene.ask(first), scene.ask(second)
    scene.elect(force=True)
    scene.wait(10)
    assert scene.ask(first) == [job]
    assert [event.signal for event in scene.record(job).events] == [10, 12]


def test_an_unconfirmed_rerun_gives_advice_that_can_be_followed(monkeypatch):
    async def give_up(_):
        raise Refusal("no witness answers")

    scene = Scene(mirrored=True)
    job = scene.submit(steps=5)
    scene.settle()
    monkeypatch.setattr(Leader, "replicated", give_up)
    monkeypatch.setattr(replica, "_tells_of_a_promise", lambda *_: True)
    with pytest.raises(Refusal, match="look in `towline status`") as refused:
        scene.ask(api.Rerun(key="k", ids=[job]), scene.users[0].identity)
    assert "--key" not in str(refused.value)


def test_a_signal_that_comes_again_is_answered_as_it_was_the_first_time():
    scene = Scene(replicas=3)
    ended, running = scene.submit(steps=30), scene.submit(steps=1000)
    scene.until(lambda: len(scene.gangs) == 2 and all(gang.steps > 3 for gang in scene.gangs), step_s=0.5)
    assert scene.ask(api.SendSignal(key="first", ids=[ended], number=10)) == [ended]
    scene.until(lambda: scene.record(ended).outcome)
    second = api.SendSignal(key="second", ids=[ended, running], number=10)
    assert scene.ask(second) == [running]
    scene.elect(force=True)
    scene.wait(10)
    assert scene.ask(second) == [running]
