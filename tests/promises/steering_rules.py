"""Judges what users were told by `checkpoint`, `hold`, `cancel` and `fetch`, and the jobs that wait for others."""

import itertools

from tests.promises.workload import DIGITS_A_STEP

AFTERMATH_S = 5.0  # for which a fault may still cost a job its ranks
_SLACK_S = 0.3  # between two notes of a rank, and for a request to arrive
_HARMLESS = ("copy_disk", "clock_step", "disk_slow", "queue_down", "submit_times_out")


def steering_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job, processes = submission.job, list(record.notes(submission.job).processes.values())
    for before, after in itertools.pairwise(record.all("peeked", job)):
        if behind := [name for name, log in before.logs.items() if len(after.logs.get(name, "")) < len(log)]:
            yield 4, f"what was fetched at {after.at_s:.1f} is older than at {before.at_s:.1f}: {behind}"
    answers = record.all("steered", job)
    for answer in answers:
        saved = next((each.logs for each in record.all("peeked", job) if each.at_s > answer.at_s), {})
        for rank, steps in owed_steps(record, answer, processes).items():
            if (kept := len(saved.get(f"stdout of {rank}", "")) // DIGITS_A_STEP) < steps:
                yield 4, f"{answer.action} at {answer.asked_s:.1f} kept {kept} of rank {rank}'s {steps} steps"
    for hold, release in itertools.pairwise(answers):
        if hold.action == "hold" and hold.state == "queued":
            for process in processes:
                if any(hold.at_s < note.began_s < release.asked_s for note in process.deliveries()):
                    yield 0, f"{process} got a message while its job was held"
    for drained in record.all("drained", job):
        for fetched in record.all("fetched", job):
            wrong = {name for name, _ in fetched.files.items() - drained.files.items()}  # a fetch removes nothing
            if wrong := wrong | {name for name in drained.files if ".yours" in name or ".towline-" in name}:
                yield 0, f"repeated fetches into one directory differ from a single one: {sorted(wrong)}"
    if source := getattr(submission, "takes_from", None):
        ends_s = [
            each.unchanged_until_s for each in record.all("status", source) if each.status["state"] == "completed"
        ]
        if any(process.born_s < min(ends_s, default=float("inf")) for process in processes):
            yield 0, f"it started before {source} had completed"


def owed_steps(record, answer, processes):
    """For each rank that outlived the request and was not replaced: the steps that it had printed by then."""
    if answer.action == "release" or any(answer.asked_s < each.born_s < answer.at_s for each in processes):
        return {}
    is_saved = answer.action == "checkpoint" and answer.state in ("running", "completed")
    promised = answer.partial or is_saved
    failures_s = [note.at_s for each in processes for note in each.notes if note.kind == "f"]
    arrived_s = min(answer.asked_s + _SLACK_S, answer.at_s)
    if not is_saved and any(answer.asked_s - 1 < at_s < arrived_s for at_s in failures_s):
        return {}  # the program failed before the request arrived, and its retry had dropped that work
    was_calm = is_calm(record, answer.asked_s - AFTERMATH_S, answer.at_s)
    may_lack_room = answer.action == "cancel" and record.all("quota") and answer.work_lost
    if not promised and (may_lack_room or not was_calm):
        return {}
    alive_s = answer.asked_s - _SLACK_S * was_calm  # a rank may be stopped before it makes another note
    newest = {each.rank: each for each in processes if each.born_s < answer.asked_s}
    return {
        rank: max((note.peer for note in each.notes if note.kind == "p" and note.at_s < answer.asked_s), default=0)
        for rank, each in newest.items()
        if each.notes[-1].at_s > alive_s
    }


def is_calm(record, since_s, until_s):
    blows = [each for each in record.lab_events if _is_blow(each)]
    spans_s = [(each.at_s, getattr(each, "duration_s", 0) or 0) for each in blows + record.all("signalling")]
    return not any(at_s < until_s and since_s < at_s + duration_s for at_s, duration_s in spans_s)


def _is_blow(event):
    if event.event == "fault":
        return event.kind not in _HARMLESS
    return event.event == "ended" and event.ending not in ("cancelled", "exited")
