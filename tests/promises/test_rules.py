"""The checker's excuses reach no further than they must. The notes and disks here are made up."""

import contextlib
import sqlite3
from types import SimpleNamespace

import blake3
import pytest

from tests.promises.coupled_rules import (
    delivered_signals,
    forgotten_signals,
    moved_signals,
    overtaking_signals,
    owed_signals,
)
from tests.promises.disks import look_at
from tests.promises.notes import Note, Process
from tests.promises.steering_rules import owed_steps

OLD, NEW = 10, 12


def note(kind, at_s, peer=0):
    return Note(kind, at_s, peer, (0, 0), 0.0, 0.0)


def life(born_s, steps, parent=None, first_step=0, pause_s=0, got=()):
    """A step takes a second. The pause follows the tenth. `got` has pairs of a signal and the time when it came."""
    notes = [note("p", born_s + step + pause_s * (step > 10), first_step + step) for step in range(1, steps + 1)]
    notes += [note("u", at_s, number) for number, at_s in got]
    return Process(born_s, born_s, 0, parent, first_step, 0, 0, "", sorted(notes, key=lambda each: each.at_s))


def record_of(lives, sent=(), statuses=()):
    events = [SimpleNamespace(number=number, at_s=at_s) for number, at_s in sent]
    return SimpleNamespace(
        all=lambda event, job=None: events if event.startswith("signal ") else [*statuses] * (event == "status"),
        notes=lambda job: SimpleNamespace(processes=dict(enumerate(lives))),
        lab_events=[],
    )


@pytest.mark.parametrize(
    ("steps", "got_after_s", "moved"),
    [
        pytest.param(20, 0.5, [], id="it comes at once"),
        pytest.param(20, 2.5, [OLD], id="it comes two steps late"),
        pytest.param(1, None, [], id="the life ends before it could note it"),
        pytest.param(2, None, [OLD], id="it never comes"),
    ],
)
def test_a_repeated_signal_is_owed_at_the_very_step_at_which_it_first_came(steps, got_after_s, moved):
    first = life(0, 50, got=[(OLD, 45.5)])
    second = life(1000, steps, first, first_step=45, got=[(OLD, 1000 + got_after_s)] if got_after_s else [])
    assert moved_signals(record_of([first, second], [(OLD, 45)]), "job", second) == moved


def test_a_repeat_may_not_come_at_an_earlier_step_either():
    first = life(0, 50, got=[(OLD, 45.5)])
    second = life(1000, 50, first, first_step=5, got=[(OLD, 1003)])
    assert moved_signals(record_of([first, second], [(OLD, 45)]), "job", second) == [OLD]


@pytest.mark.parametrize(("steps", "owed"), [(10, set()), (11, {NEW})])
def test_a_first_signal_is_owed_at_once(steps, owed):
    rank = life(1000, steps)
    assert set(owed_signals(record_of([rank], [(NEW, 1000)]), "job", rank)) == owed


@pytest.mark.parametrize(("steps", "owed"), [(50, set()), (64, {NEW})])
def test_a_signal_that_no_life_has_got_is_owed_once_the_lost_work_is_done_again(steps, owed):
    first = life(0, 50)
    second = life(1000, steps, first, first_step=5)
    assert set(owed_signals(record_of([first, second], [(NEW, 500)]), "job", second)) == owed


def status_at(at_s, state, /, **event):
    return SimpleNamespace(at_s=at_s, status={"state": state, "events": [{"signal": NEW, **event}] * bool(event)})


@pytest.mark.parametrize(("steps", "owed"), [(6, set()), (7, {NEW})])
def test_a_signal_that_was_shown_as_delivered_is_owed_two_steps_later(steps, owed):
    rank, seen = life(0, steps), status_at(5.5, "running", state="done")
    assert delivered_signals(record_of([rank], statuses=[seen]), "job", rank) == owed


@pytest.mark.parametrize(
    ("event", "forgotten"),
    [({}, [NEW]), ({"state": "waiting"}, [NEW]), ({"state": "done"}, []), ({"state": "missed", "problem": "x"}, [])],
)
def test_an_ended_job_accounts_for_each_signal(event, forgotten):
    record = record_of([], [(NEW, 5)], [status_at(9, "completed", **event)])
    assert forgotten_signals(record, "job") == forgotten


@pytest.mark.parametrize(("new_at_s", "overtaking"), [(8.5, [NEW]), (9.4, []), (12.5, [])])
def test_a_signal_may_not_overtake_one_that_was_sent_before(new_at_s, overtaking):
    rank = life(0, 20, got=[(OLD, 9.5), (NEW, new_at_s)])
    assert overtaking_signals(record_of([rank], [(OLD, 5), (NEW, 6)]), "job", rank) == overtaking


@pytest.mark.parametrize(("action", "state"), [("hold", "queued"), ("cancel", "cancelled")])
@pytest.mark.parametrize(("failed_s", "answered_s"), [(21.0, 22), (20.7, 20.6)])
def test_a_failure_of_the_program_after_the_request_excuses_no_hold_or_cancel(action, state, failed_s, answered_s):
    (rank := life(0, 20)).notes.append(note("f", failed_s))
    answer = SimpleNamespace(action=action, state=state, partial=False, asked_s=20.5, at_s=answered_s)
    assert owed_steps(record_of([rank]), answer, [rank]) == {0: 20}


@pytest.mark.parametrize(("action", "state", "owed"), [("checkpoint", "running", {0: 20}), ("hold", "queued", {})])
def test_a_failure_of_the_program_does_not_excuse_a_checkpoint_that_reports_success(action, state, owed):
    (rank := life(0, 20)).notes.append(note("f", 20.7))
    answer = SimpleNamespace(action=action, state=state, partial=False, asked_s=20.5, at_s=22)
    assert owed_steps(record_of([rank]), answer, [rank]) == owed


def test_following_a_chunk_out_of_its_pack_does_not_find_another_that_came_late(tmp_path):
    (chunks := tmp_path / "store-0/chunks").mkdir(parents=True)
    moved, late = (blake3.blake3(data).hexdigest() for data in (b"moved", b"late"))
    (chunks / "pack").write_bytes(b"moved")
    with contextlib.closing(sqlite3.connect(chunks.with_name("index.sqlite"), isolation_level=None)) as index:
        index.execute("CREATE TABLE chunks (digest, data, blob)")
        index.execute("INSERT INTO chunks VALUES (?, NULL, 'pack@0+5:')", [moved])
        with look_at(tmp_path) as disks:
            index.executemany("INSERT INTO chunks VALUES (?, ?, NULL)", [(moved, b"moved"), (late, b"late")])
            (chunks / "pack").unlink()
            assert disks.has(moved) and not disks.has(late)
