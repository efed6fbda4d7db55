"""Judges what arrived at a job's destination: it is from work that counted, it came once, and in the end it is all."""

import itertools
import re
from collections import Counter, defaultdict

from tests.promises.workload import digest

_ENDED = ("completed", "failed", "cancelled")
_STAYS = re.compile(r"\.towline-delivery/([^/]+/ledger|earlier-jobs/pieces/[0-9a-f]+)")
_NAMING_S = 5.0  # how far a crash between a file's naming and its record can lie from the time when the file is seen


def _matching(result):
    files = result.files | {name: digest(text.encode()) for name, text in result.orders.items()}
    return {name: each for name, each in files.items() if name.startswith(("hist.", "order."))}


def is_delivering(status):
    return status["state"] not in _ENDED and status.get("snapshot") and not status.get("checkpoint", True)


def strays_in(record, delivered):
    """Clearing up only saves room, so a job completes without it once faults have held that up for `patience_s`."""
    strays = sorted(itertools.filterfalse(_STAYS.fullmatch, delivered.files.keys() - _matching(delivered).keys()))
    seen = record.all("status", delivered.job)
    end = next(each for each in seen if each.status["state"] == "completed")
    output = next((each for each in seen if is_delivering(each.status)), end)
    if any(end.at_s - output.unchanged_until_s > each.patience_s for each in record.all("timing")):
        return [name for name in strays if not name.startswith(".towline-delivery/")]
    return strays


def _store_crashes_s(record):
    for event in record.lab_events:
        if event.event == "daemon exited" and event.daemon.startswith("store"):
            yield event.at_s
    yield from (event.at_s for event in record.all("signalling") if not hasattr(event, "job"))  # a cold start


def repeated_in(record, job):
    """A file may come again only if its user took it, and a store crashed just as it got its name."""
    times_s, crashes_s = defaultdict(list), list(_store_crashes_s(record))
    for each in record.all("arrived", job):
        times_s[each.file, each.digest].append(getattr(each, "at_s", 0.0))

    def is_excused(name, first_s, next_s):
        has_crashed = any(
            abs(crash_s - first_s) < _NAMING_S and max(first_s, crash_s) < next_s for crash_s in crashes_s
        )
        return name.startswith("order.seen.") and has_crashed

    pairs = ((name, *pair) for (name, _), some in times_s.items() for pair in itertools.pairwise(some))
    return sorted({pair[0] for pair in pairs if not is_excused(*pair)})


def delivering_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job = submission.job
    arrivals = {(each.file, each.digest) for each in record.all("arrived", job)}
    if repeated := repeated_in(record, job):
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
