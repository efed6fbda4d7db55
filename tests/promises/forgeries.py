"""Doctors a real record in one way after another, to show that the checker would have seen each kind of breach.

A forgery takes the record and a completed job. It raises StopIteration if that job gives it nothing to doctor.
"""

import copy
import functools
from types import SimpleNamespace

from tests.promises.checker import judge
from tests.promises.legs_rules import judge_members
from tests.promises.record import Record


def _first(record, event, job, test=lambda _: True):
    return next(filter(test, record.all(event, job)))


def _member_of(job):
    return job.rpartition("-")[0]


def lose_a_job(record, job):
    acknowledged_s = _first(record, "acknowledged", job).at_s
    _first(record, "listed", None, lambda each: each.asked_s > acknowledged_s).jobs = []


def submit_a_leg_twice(record, job):
    record.all("listed")[-1].jobs.append([job, "999999"])


def lose_the_next_leg(record, job):
    member = _first(record, "member", None, lambda each: job in each.legs[:-1])
    record.all("status", member.legs[member.legs.index(job) + 1]).clear()


def accept_a_changed_repeat(record, job):
    _first(record, "changed repeat", job).accepted = True


def take_back_an_end(record, job):
    record.all("status", job).insert(-1, copy.deepcopy(record.all("status", job)[-1]))
    record.all("status", job)[-2].status["state"] = "cancelled"


def blame_the_program_for_a_node(record, job):
    record.all("status", job)[-1].status |= {"state": "failed", "reason": "No space left on device"}


def keep_one_copy(record, job):
    for audit in record.all("audited", job):
        audit.sites = audit.sites[:1]


def change_a_result(record, job):
    _first(record, "fetched", job).files["restart.0"] = "from other forcing"


def change_stdout(record, job):
    _first(record, "fetched", job).stdout = "with a line twice"


def roll_back_a_checkpoint(record, job):
    _first(record, "saved", job, lambda each: "order.0" in each.orders).orders["order.0"][1] = "of another life"


def _gets_a_message(record, job):
    return next(
        (process, index)
        for process in record.notes(job).processes.values()
        for index, note in enumerate(process.notes)
        if note.kind == "r" and note.peer != process.rank
    )


def repeat_a_message(record, job):
    process, index = _gets_a_message(record, job)
    process.notes.insert(index, process.notes[index])


def let_an_old_gang_talk(record, job):
    process, index = _gets_a_message(record, job)
    process.notes[index] = process.notes[index]._replace(began_s=record.end_s)


def repeat_a_put(record, job):
    put, orders = _first(record, "put", job, lambda each: each.accepted), _first(record, "fetched", job).orders
    orders["order.taken"] = f"{orders.get('order.taken', '')}{put.file}\n"


def lose_a_put(record, job):
    record.all("put", job).append(SimpleNamespace(job=job, file="put.0", accepted=True))


def deliver_twice(record, job):
    record.all("arrived", _member_of(job)).append(_first(record, "arrived", _member_of(job)))


def deliver_uncounted_work(record, job):
    _first(record, "arrived", _member_of(job), lambda each: each.file == "order.seen.0").digest = "of another life"


def complete_before_delivering(record, job):
    _first(record, "destination", job).files.remove("hist.0")


def run_while_held(record, job):
    record.all("held", job).append(SimpleNamespace(state="queued", since_s=0, at_s=record.end_s))


def repeat_a_signal(record, job):
    notes = (each.notes for each in record.notes(job).processes.values())
    own, note = next((own, note) for own in notes for note in own if note.kind == "u")
    own.append(note)


_WORDS_OF_THE_BREACH = {
    lose_a_job: "is not listed",
    submit_a_leg_twice: "one key made",
    lose_the_next_leg: "sbatch printed",
    accept_a_changed_repeat: "under its key",
    take_back_an_end: "and then completed",
    blame_the_program_for_a_node: "no fault of its own",
    keep_one_copy: "is whole only at",
    change_a_result: "these files differ",
    change_stdout: "its stdout differs",
    roll_back_a_checkpoint: "was rolled back",
    repeat_a_message: "twice",
    let_an_old_gang_talk: "of a newer gang",
    repeat_a_put: "took effect 2 times",
    lose_a_put: "took effect 0 times",
    deliver_twice: "more than once",
    deliver_uncounted_work: "did not count",
    complete_before_delivering: "destination lacked",
    run_while_held: "was held",
    repeat_a_signal: "but its user sent",
}


def try_forgeries(directory):
    """Yields each one's name, and whether it was caught, or None if the record has nothing for it to doctor."""
    record = Record(directory)
    completed = sorted({each.job for each in record.all("fetched")})
    legs = [job for job in completed if record.all("stock leg", job)]
    signalled = [job for job in completed if record.all("signal taken", job)]
    for forge, words in _WORDS_OF_THE_BREACH.items():
        is_caught = None
        for job in signalled if forge is repeat_a_signal else legs:
            record = Record(directory)
            record.notes = functools.cache(record.notes)
            record.all("member")[:] = record.all("member", _member_of(job))
            record.all("submitting")[:] = record.all("submitting", job)
            before = {*judge(record), *judge_members(record)}
            try:
                forge(record, job)
            except StopIteration:
                continue
            if is_caught := any(words in each.text for each in {*judge(record), *judge_members(record)} - before):
                break
        yield forge.__name__.replace("_", " "), is_caught
