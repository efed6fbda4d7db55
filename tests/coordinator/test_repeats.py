"""Copies of requests that arrive late."""

from tests.simulation.rank_processes import RankProcesses
from tests.support.scene import Scene
from towline.protocol import api


def test_a_signal_that_comes_again_after_a_later_one_and_a_failover_is_sent_once(monkeypatch):
    monkeypatch.setattr(RankProcesses, "signal_ranks", lambda *_: True, raising=False)
    scene = Scene(replicas=3)
    job = scene.submit(steps=1000)
    scene.until_checkpoints(job, 1)
    first, second = (api.SendSignal(key=f"k{number}", ids=[job], number=number) for number in (10, 12))
    scene.ask(first), scene.ask(second)
    scene.elect(force=True)
    scene.wait(10)
    assert scene.ask(first) == [job]
    assert scene.record(job).signals == [10, 12]
