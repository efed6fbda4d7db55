"""What holds for the job's state machine as a whole. `tests/simulation/transitions.py` judges each of its steps."""

import itertools
import re
import typing
from pathlib import Path

import mypy.api
import pytest

from tests.simulation import transitions
from tests.simulation.breach import Breach
from tests.simulation.world import World
from tests.support.scene import Scene
from towline.coordinator import state
from towline.coordinator.state.job_states import ENDED, Ended, Queued, Running
from towline.coordinator.state.machine import events, table
from towline.coordinator.state.machine import transitions as rules
from towline.protocol.causes import Cause
from towline.protocol.jobs import JobCause
from towline.protocol.stops import Unsaved

STATE = Path(state.__file__).parent
CAUSES = typing.get_args(JobCause | Unsaved)


def test_only_the_machine_changes_a_job_and_one_module_its_state(tmp_path):
    """mypy is shown a job's records as read-only, and so names every place that writes to one."""
    source = (STATE / "records.py").read_text()
    pattern = r"^class (Job|IncarnationRecord|Candidate|Checkpoint)\(Record.*\n((?:(?: .*)?\n)+)"
    frozen, count = re.subn(
        pattern,
        lambda found: f"class {found[1]}(Record, frozen=True):\n{found[2].replace(': list[', ': Sequence[')}",
        source,
        flags=re.MULTILINE,
    )
    assert count == 4
    shadow = tmp_path / "records.py"
    shadow.write_text(f"from collections.abc import Sequence\n{frozen}")
    options = ["--shadow-file", STATE / "records.py", shadow, "--cache-dir=/dev/null", "--follow-imports=silent"]
    report, _, _ = mypy.api.run([*map(str, options), "--no-pretty", str(STATE)])
    writes = re.findall(r'state/(\S+\.py):\d+: error: Property "(\w+)" defined in "\w+" is read-only', report)
    writes += re.findall(r'state/(\S+\.py):\d+: error: "Sequence\[.*" has no attribute "(\w+)"', report)
    assert {file for file, field in writes if field == "state"} == {"machine/transitions.py"}
    assert {(file, field) for file, field in writes if not file.startswith("machine/")} == {("story.py", "story_lines")}


def test_every_event_has_a_rule():
    assert {event for event, _ in table.RULES} == set(events.Event.__subclasses__())


def test_an_ended_job_is_never_placed_cut_or_ended_again():
    taken = {event for event, stage in table.RULES if stage in ENDED}
    assert taken.isdisjoint({events.Placed, events.CutCounted, events.TerminationWanted, events.CannotRun})


@pytest.mark.parametrize(
    ("event", "target", "complaint"),
    [(events.Started, Queued(), "from Starting .* to Queued"), (events.RanksGone, Running(), "to Running")],
)
def test_the_checker_catches_a_wrong_transition(monkeypatch, event, target, complaint):
    for key in [key for key in table.RULES if key[0] is event]:
        monkeypatch.setitem(table.RULES, key, lambda change, _: setattr(change.job, "state", target))
    scene = Scene()
    with pytest.raises(Breach, match=complaint):
        scene.submit(steps=5)
        scene.settle()


def test_the_checker_catches_a_rule_that_changes_a_job_and_ignores_the_event(monkeypatch):
    def start(change, event):
        rules.start(change, event)
        change.ignore()

    for key in [key for key in table.RULES if key[0] is events.Started]:
        monkeypatch.setitem(table.RULES, key, start)
    scene = Scene()
    with pytest.raises(Breach, match="although it was ignored"):
        scene.submit(steps=5)
        scene.settle()


def course_of(seed):
    """Each event that is applied, with its time and the state that it leaves."""
    course = []

    def noted(job, event, spec, at, real=transitions.checked_apply.__defaults__[0]):
        lines = real(job, event, spec, at)
        course.append((at, job.id, type(event), job.stage))
        return lines

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(transitions.checked_apply, "__defaults__", (noted,))
        return World(seed).run(), course


@pytest.mark.parametrize("seed", range(6))
def test_rewording_every_cause_changes_nothing_that_happens(monkeypatch, seed):
    expected = course_of(seed)
    assert any(stage[0] is Ended for *_, stage in expected[1])
    counter = itertools.count()
    for cause in CAUSES:
        monkeypatch.setattr(cause, "__str__", lambda _: f"wording {next(counter)}")
    assert course_of(seed) == expected


def subclasses(cls):
    return {each for child in cls.__subclasses__() for each in subclasses(child) or {child}}


def test_every_cause_can_be_stored_or_shown_and_its_words_name_only_its_fields():
    nested_only = {cause for cause in subclasses(Cause) if cause.__name__ == "CutProblem"}
    assert subclasses(Cause) - nested_only == set(CAUSES)
    for cause in CAUSES:
        if cause.__str__ is Cause.__str__:
            assert set(re.findall(r"{(\w+)", cause.words)) <= set(cause.__struct_fields__), cause
