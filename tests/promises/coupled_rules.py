"""Judges users' signals, and what `ls` and `cat` showed."""

import itertools
import statistics
from collections import Counter

from tests.promises.steering_rules import AFTERMATH_S, is_calm
from tests.promises.workload import LINKED_LOG, own_input

# A signal is owed to a rank that made this many steps later than this time after it was taken. No lease is that long.
_DELIVERY_STEPS, _DELIVERY_S = 5, 6.0
_REPEAT_FACTOR = 1.05  # a repeated signal comes this much later than it first did
_LONGEST_STEP_S = 4.0  # a longer wait between two notes is a pause, of which no more is repeated
_RECORDED_S = 1.0  # by then the coordinator knows when a signal came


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
        if early := early_repeats(record, job, process):
            yield 0, f"{process} got the signals {early} sooner into its run than they first came"
        if overtaking := overtaking_signals(record, job, process):
            yield 0, f"{process} got the signals {overtaking} ahead of one that was sent before"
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
    """Only this process's own steps count, since a restored one has to be sent the signal again.

    A signal that an earlier life got is due as far into the run as it came then. Any other is due at once, unless one
    that was sent before it is not due yet and has not come.
    """
    steps_s = [note.at_s for note in process.notes if note.kind == "p"]
    got_s = {note.peer: note.at_s for note in process.history() if note.kind == "u"}
    taken_s = {taken.number: taken.at_s for taken in record.all("signal taken", job)}
    lives, owed, turn_s = record.notes(job).processes.values(), Counter(), process.born_s
    for asked in record.all("signal asked", job):
        due_s = max(turn_s, process.born_s + _REPEAT_FACTOR * _first_came_after_s(asked.number, lives, process))
        late_s = max(due_s, taken_s.get(asked.number, float("inf"))) + _DELIVERY_S
        if sum(at_s > late_s for at_s in steps_s) >= _DELIVERY_STEPS:
            owed[asked.number] += 1
        turn_s = max(turn_s, min(due_s, got_s.get(asked.number, due_s)))
    return owed


def early_repeats(record, job, process):
    """The first run surely took a usual step's time for each step that it made well clear of any fault."""
    early, past = [], process.history()[: process.inherited]
    for repeat in [note for note in process.notes if note.kind == "u"]:
        own_rank = [each for each in record.notes(job).processes.values() if each.rank == process.rank]
        first, life = _first_delivery(repeat.peer, own_rank)
        if life is process or life.history()[: process.inherited] != past:  # or its checkpoint is of another run
            continue
        steps_s = [
            note.at_s for note in life.history()[process.inherited :] if note.kind == "p" and note.at_s < first.at_s
        ]
        gaps = list(itertools.pairwise(steps_s))
        if gaps and is_calm(record, first.at_s - AFTERMATH_S, first.at_s + _RECORDED_S):
            usual_s = statistics.median(later - earlier for earlier, later in gaps)
            ran_s = sum(
                min(later - earlier, usual_s)
                for earlier, later in gaps
                if is_calm(record, earlier - AFTERMATH_S, later)
            )
            resumed_s = process.born_s - _LONGEST_STEP_S  # it notes its birth only when its step goes on
            early += [repeat.peer] * (repeat.at_s - resumed_s < ran_s)
    return early


def overtaking_signals(record, job, process):
    """A rank notes its signals once a step, in the order of their numbers, so only whole steps tell their order."""
    history = process.history()
    steps = itertools.accumulate(note.kind == "p" for note in history)
    got = {note.peer: step for note, step in zip(history, steps, strict=True) if note.kind == "u"}
    taken = [each.number for each in record.all("signal taken", job) if each.number in got]
    return [later for earlier, later in itertools.combinations(taken, 2) if got[later] < got[earlier]]


def _first_delivery(number, lives):
    firsts = [(note, each) for each in lives for note in each.notes if (note.kind, note.peer) == ("u", number)]
    return min(firsts, key=lambda pair: pair[0].at_s, default=(None, None))


def _first_came_after_s(number, lives, process):
    """For how long the first life that got the signal had run since the step from which this process goes on."""
    note, life = _first_delivery(number, lives)
    if not note or note.at_s > process.born_s:
        return 0.0
    step = sum(each.kind == "p" for each in process.history()[: process.inherited])
    steps_s = [each.at_s for each in life.history() if each.kind == "p" and each.peer >= step and each.at_s < note.at_s]
    return sum(min(later - earlier, _LONGEST_STEP_S) for earlier, later in itertools.pairwise([*steps_s, note.at_s]))
