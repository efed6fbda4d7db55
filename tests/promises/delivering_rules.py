"""Judges what arrived at a job's destination: it is from work that counted, it came once, and in the end it is all."""

from collections import Counter

from tests.promises.workload import digest

_ENDED = ("completed", "failed", "cancelled")


def _matching(result):
    files = result.files | {name: digest(text.encode()) for name, text in result.orders.items()}
    return {name: each for name, each in files.items() if name.startswith(("hist.", "order."))}


def is_delivering(status):
    return status["state"] not in _ENDED and status.get("snapshot") and not status.get("checkpoint", True)


def strays_in(record, delivered):
    """Clearing up only saves room, so a job completes without it once faults have held that up for `patience_s`."""
    strays = sorted(delivered.files.keys() - _matching(delivered).keys())
    seen = record.all("status", delivered.job)
    end = next(each for each in seen if each.status["state"] == "completed")
    output = next((each for each in seen if is_delivering(each.status)), end)
    if any(end.at_s - output.unchanged_until_s > each.patience_s for each in record.all("timing")):
        return [name for name in strays if not name.startswith(".towline-delivery/")]
    return strays


def delivering_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job = submission.job
    arrivals = Counter((each.file, each.digest) for each in record.all("arrived", job))
    if repeated := sorted(name for (name, _), count in arrivals.items() if count > 1):
        yield 0, f"these files were delivered more than once: {repeated}"
    lives = Counter(name for name, _ in arrivals if name.startswith("order.seen."))
    if undone := sorted(name for name, count in lives.items() if count > 1):
        yield 4, f"these files were delivered from work that was then rolled back: {undone}"
    for fetched in record.all("fetched", job):
        output = _matching(fetched)
        if wrong := sorted(name for name, each in arrivals if name.startswith("order.") and each != output.get(name)):
            yield 4, f"these files were delivered while open, or from a run that did not count: {wrong}"
        for delivered in record.all("delivered", job):
            if wrong := sorted(name for name, _ in output.items() - _matching(delivered).items()):
                yield 4, f"it was shown as completed while its destination lacked {wrong}"
            if strays := strays_in(record, delivered):
                yield 0, f"its destination was left with {strays}"
        for read in record.all("read after taking", job):
            if read.digest != output[read.file] and read.file not in read.refusal:
                yield 4, f"reading {read.file}, which its user had taken, gave neither its bytes nor its name"
