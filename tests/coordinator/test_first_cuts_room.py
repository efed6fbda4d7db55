"""Before a job's first cut, its resident memory is only a guess of the room that it needs."""

from tests.simulation.rank_processes import RankProcesses
from tests.support.scene import Scene


def test_memory_that_seems_too_large_frees_nothing_and_alarms_nobody_until_a_cut_has_been_tried(monkeypatch):
    scene = Scene("ab", compute="b")
    scene.until_checkpoints(other := scene.submit(steps=2000, checkpoint_every_s=20), 2)
    monkeypatch.setattr(
        RankProcesses,
        "resident_bytes",
        lambda ranks: 1 << (20 if ranks._context.launch.incarnation.job == other else 50),
    )
    job, reasons = scene.submit(steps=2000, checkpoint_every_s=60), set()
    while not scene.record(job).checkpoints:
        reasons.add(scene.status(job).reason or "")
        scene.wait(1)
        assert scene.kernel.now_s < 300
    assert not any("a cut needs about" in reason for reason in reasons)
    assert "makes room" not in scene.story(other)
