"""Jobs that an earlier release launched or accepted."""

import pytest
from msgspec.structs import replace

from tests.support.scene import Scene
from towline.coordinator.state import submissions
from towline.coordinator.state.machine import transitions
from towline.pilot.node.incarnation import NodeIncarnation
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.levels import FIRST_LEVEL, LEVEL


def test_a_job_keeps_the_level_of_its_first_launch(monkeypatch):
    levels, start = {}, NodeIncarnation.__init__

    def note_level(self, node_resources, launch, *rest):
        levels[launch.incarnation.job, launch.incarnation.epoch] = launch.level
        start(self, node_resources, launch, *rest)

    monkeypatch.setattr(NodeIncarnation, "__init__", note_level)
    scene = Scene()
    with monkeypatch.context() as older:
        older.setattr(transitions, "LEVEL", FIRST_LEVEL)
        old = scene.submit()
        scene.until_checkpoints(old, 1)
    new = scene.submit()
    scene.until_checkpoints(new, 1)
    scene.kill_pilots()
    scene.settle()
    assert [level for (job, _), level in levels.items() if job == old] == [FIRST_LEVEL] * 2
    assert [level for (job, _), level in levels.items() if job == new] == [LEVEL] * 2
    assert "an earlier release launched it" in scene.story(old)
    assert "earlier release" not in scene.story(new)


def test_the_level_is_the_second_word_of_the_page_that_ranks_read(tmp_path):
    NodePage(RunPath(tmp_path), 7)
    assert memoryview((tmp_path / "node.page").read_bytes()).cast("q")[1] == 7


@pytest.mark.parametrize(("level", "message"), [(FIRST_LEVEL, "cannot be compared"), (1, "the input files")])
def test_a_key_from_an_earlier_release_takes_no_changed_inputs(monkeypatch, level, message):
    scene, sent, submit = Scene(), [], submissions.Submissions.submit

    def record(self, user, key, specs, *rest, **options):
        sent.append((user, key, specs))
        return submit(self, user, key, specs, *rest, **options)

    with monkeypatch.context() as older:
        older.setattr(submissions, "LEVEL", level)
        older.setattr(submissions.Submissions, "submit", record)
        scene.submit()
    user, key, [spec] = sent[0]
    with pytest.raises(Refusal, match=f"used for job 1.*{message}"):
        scene.ask(api.Submit(key=key, specs=[replace(spec, inputs="1" * 64)], uploaded_to="a"), Identity("user", user))
