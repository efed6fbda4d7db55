"""Which steps must give the success text, and what counts as a step's own words."""

from types import SimpleNamespace

import msgspec
import pytest

from towline.pilot.lead.success.last_steps import LastSteps, StepWords
from towline.pilot.node.scripts.step_pipes import MODEL_MARK
from towline.protocol.jobs import SuccessCheck

BEGINS, ENDS = (1, MODEL_MARK, b"\0"), (1, MODEL_MARK, b"")


@pytest.mark.parametrize(
    ("events", "step", "expected"),
    [
        ("a a b b", "", "b"),
        ("a b a b", "", "ab"),
        ("a b b a", "", "ab"),
        ("a b b c c a", "", "ac"),
        ("a b a b c c", "", "c"),
        ("a a b b ab ab", "a", "a"),
        ("a a", "b", ""),
    ],
)
def test_the_last_steps_are_those_that_had_not_ended_at_the_last_launch(events, step, expected):
    """A program's first event is its launch, and its second is its end. The job moves after each."""
    check, last, running = SuccessCheck(text="DONE", step=step), LastSteps(), {}
    for name in events.split():
        if name not in running:
            request = SimpleNamespace(programs=[SimpleNamespace(argv=[b"env", b"./" + name.encode()])])
            running[name] = last.note_launch(check, request, name)
        elif words := running.pop(name):
            last.note_end(words)
        last = msgspec.msgpack.decode(msgspec.msgpack.encode(last), type=LastSteps)
    assert ("".join(sorted(each.name for each in last.ended)), last.unended) == (expected, {})


@pytest.mark.parametrize(
    ("pieces", "expected"),
    [
        ([(1, 1, b"DO"), (2, 1, b"x"), (1, 1, b"NE")], True),
        ([(1, 1, b"DONE"), (1, 1, b"NESS\n")], False),
        ([(1, 1, b"DO"), (1, 2, b"NE\n")], False),
        ([(1, 1, b"DONE"), BEGINS, (2, 1, b"DONE\n"), ENDS, (1, 1, b"DONE\n")], False),
        ([(1, 1, b"UN"), BEGINS, (1, 2, b"DONE"), ENDS], True),
    ],
)
def test_a_steps_words_are_its_mpi_programs_if_it_has_one(pieces, expected):
    words = StepWords(text="DONE", name="", place=1)
    words.add(pieces)
    words.finish()
    assert words.has_printed == expected
