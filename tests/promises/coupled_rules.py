"""Judges users' signals, and what `ls` and `cat` showed."""

import itertools
from collections import Counter

from tests.promises.steering_rules import is_calm
from tests.promises.workload import LINKED_LOG, own_input
from towline.protocol.jobs import ENDED

# A signal is owed to a rank that made this many steps later than this time after it was due. No lease is that long.
_DELIVERY_STEPS, _DELIVERY_S = 5, 6.0
_SLACK_S = 2.0  # that a restart adds to the work which it has lost
_RETRY_S = 15.0  # by when a cut is tried again, after a fault has kept one from counting


def coupled_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job = submission.job
    jobs = job, getattr(submission, "goes_on_from", None)  # a checkpoint holds the signals that came before it
    asked = Counter(each.number for each in record.all("signal asked") if each.job in jobs)
    for process in record.notes(job).processes.values():
        got = Counter(note.peer for note in process.history() if note.kind == "u")
        if got - asked:
            yield 0, f"{process} got the signals {dict(got)}, but its user sent {dict(asked)}"
        if missed := owed_signals(record, job, process) - got:
            yield 0, f"{process} ran on without the signals {sorted(missed)}"
        if unseen := delivered_signals(record, job, process) - got.keys():
            yield 0, f"{process} ran on without the signals {sorted(unseen)}, which the status showed as delivered"
        if moved := moved_signals(record, job, process):
            yield 0, f"{process} did not get the signals {moved} at the step at which they first came"
        if overtaking := overtaking_signals(record, job, process):
            yield 0, f"{process} got the signals {overtaking} ahead of one that was sent before"
    if forgotten := forgotten_signals(record, job):
        yield 0, f"it has ended, and its status does not say what became of the signals {forgotten}"
    for listing in record.all("ls", job):
        if listing.files.get("own") != ["file", len(own_input(job))] or listing.files[LINKED_LOG][0] != "link":
            yield 0, f"ls at {listing.at_s:.1f} shows its inputs wrongly"
    for read in record.all("cat", job):
        [whole] = [each.logs[LINKED_LOG] for each in record.all("stock") if each.shape == submission.shape]
        counted = [each.logs[LINKED_LOG] for each in record.all("peeked", job) if each.at_s < read.asked_s]
        if read.follow and record.all("fetched", job):
            counted.append(whole)
        if not whole.startswith(read.text):
            yield 0, f"what cat gave at {read.at_s:.1f} is no part of an uninterrupted run"
        elif len(read.text) < max(map(len, counted), default=0):
            yield 0, f"cat at {read.at_s:.1f} gave less than had counted"


def owed_signals(record, job, process):
    """The signals whose first delivery is late. Each needs a checkpoint, and a restart must first repeat lost work."""
    steps_s = [note.at_s for note in process.notes if note.kind == "p"]
    lost_s = max((_lost_s(life, process) for life in _lives(record, job, process)), default=0.0)
    owed, turn_s, last_s = Counter(), process.born_s + lost_s, None
    for taken in record.all("signal taken", job):
        is_inherited = any(
            (note.kind, note.peer) == ("u", taken.number) for note in process.history()[: process.inherited]
        )
        gap_s = 0.0 if last_s is None or is_inherited else min(taken.at_s - last_s, 30.0)
        turn_s, last_s = max(turn_s + gap_s, taken.at_s), taken.at_s
        late_s = (at_s for at_s in steps_s if at_s > turn_s + _DELIVERY_S)
        if sum(is_calm(record, at_s - _DELIVERY_S - _RETRY_S, at_s) for at_s in late_s) >= _DELIVERY_STEPS:
            owed[taken.number] += 1
    return owed


def delivered_signals(record, job, process):
    """Those that a status showed as delivered two steps before the process's end. No fault excuses their absence."""
    steps_s = [note.at_s for note in process.notes if note.kind == "p"]
    shown = [seen.status for seen in record.all("status", job) if len(steps_s) > 1 and seen.at_s < steps_s[-2]]
    return {event["signal"] for status in shown for event in _signals_in(status) if event["state"] == "done"}


def forgotten_signals(record, job):
    """Faults may put a signal off until the job's end, but then its user must be told."""
    for seen in record.all("status", job)[-1:]:
        told = {event["signal"] for event in _signals_in(seen.status) if event["state"] == "done" or "problem" in event}
        if seen.status["state"] in ENDED:
            return [taken.number for taken in record.all("signal taken", job) if taken.number not in told]
    return []


def _signals_in(status):
    return [event for event in status.get("events", ()) if "signal" in event]


def _lost_s(life, process):
    """At most how long an earlier life has run on from where this process begins."""
    if life.born_s >= process.born_s or not life.notes:
        return 0.0
    kept_s = max([life.born_s, *(note.at_s for note in process.history()[: process.inherited])])
    return max(0.0, min(life.notes[-1].at_s + _DELIVERY_S, process.born_s) - kept_s) + _SLACK_S


def moved_signals(record, job, process):
    """Once any life of a rank has had a signal, every later one has it at that step, whatever the faults.

    A signal that another thread takes may be noted one step later.
    """
    first_steps = {}
    for life in sorted(_lives(record, job, process), key=lambda each: -each.born_s):
        first_steps |= _steps_of_signals(life) if life.born_s < process.born_s else {}
    got, steps = _steps_of_signals(process), sum(note.kind == "p" for note in process.history())
    return [number for number, step in first_steps.items() if abs(got.get(number, max(step, steps)) - step) > 1]


def overtaking_signals(record, job, process):
    """A rank notes its signals once a step, in the order of their numbers, so only whole steps tell their order."""
    got = _steps_of_signals(process)
    taken = [each.number for each in record.all("signal taken", job) if each.number in got]
    return [later for earlier, later in itertools.combinations(taken, 2) if got[later] < got[earlier]]


def _steps_of_signals(process):
    history = process.history()
    steps = itertools.accumulate(note.kind == "p" for note in history)
    return {note.peer: step for note, step in zip(history, steps, strict=True) if note.kind == "u"}


def _lives(record, job, process):
    return [each for each in record.notes(job).processes.values() if each.rank == process.rank]
