"""Judges users' signals, and what `ls` and `cat` showed."""

from collections import Counter

from tests.promises.workload import LINKED_LOG, own_input

# A signal is owed to a rank that made this many steps later than this time after it was taken. No lease is that long.
_DELIVERY_STEPS, _DELIVERY_S = 5, 6.0
_REPEAT_FACTOR = 1.05  # a repeated signal comes this much later than it first did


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

    It gets that no sooner than an earlier life did, and later signals wait behind it.
    """
    steps_s = [note.at_s for note in process.notes if note.kind == "p"]
    inherited = process.history()[: process.inherited]
    lives = record.notes(job).processes.values()
    cut_s = inherited[-1].at_s if inherited else min(each.born_s for each in lives)
    got_s = [note.at_s for each in lives for note in each.notes if note.kind == "u" and note.at_s < process.born_s]
    repeated_s = process.born_s + _REPEAT_FACTOR * max(0.0, max(got_s, default=cut_s) - cut_s)
    return Counter(
        taken.number
        for taken in record.all("signal taken", job)
        if sum(at_s > max(taken.at_s, repeated_s) + _DELIVERY_S for at_s in steps_s) >= _DELIVERY_STEPS
    )
