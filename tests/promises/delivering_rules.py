"""Judges what arrived at a job's destination: it is from work that counted, it came once, and in the end it is all."""

import itertools
import math
import re
from collections import Counter, defaultdict

from tests.promises.record import AGAIN
from tests.promises.workload import digest

_ENDED = ("completed", "failed", "cancelled")
_LEDGER = re.compile(r"\.towline-delivery/[^/]+/ledger")
_PIECE = re.compile(r"\.towline-delivery/[^/]+/pieces/[0-9a-f]+")
_SEALED = re.compile(r"\.towline-delivery/earlier-jobs/pieces/[0-9a-f]+")
_REVISITED = re.compile(r"hist\.\d+")
_WHOLE_BYTES = (320_000, 640_000)  # as in historian.c
_NAMING_S = 5.0  # how far a crash between a file's naming and its record can lie from the time when the file is seen


def _matching(result):
    files = result.files | {name: digest(text.encode()) for name, text in result.orders.items()}
    return {name: each for name, each in files.items() if name.startswith(("hist.", "order."))}


def is_delivering(status):
    return status["state"] not in _ENDED and status.get("snapshot") and not status.get("checkpoint", True)


def is_working_file(name):
    return name.startswith(".towline-delivery/") and not (_LEDGER.fullmatch(name) or _SEALED.fullmatch(name))


def uncleared(record, job, names):
    """Those that must yet go. An output that no slimmer one has replaced may name kept pieces."""
    shown = [each.status for each in record.all("status", job)]
    outputs = {each["snapshot"]["root"] for each in shown if is_delivering(each) or each["state"] == "completed"}
    return [name for name in names if is_working_file(name) and (len(outputs) > 1 or not _PIECE.fullmatch(name))]


def was_completed_as_it_is(record, job):
    """`cancel` does that to a job that only awaits its delivery. Its status must then say that files are missing."""
    end = next(each for each in record.all("status", job) if each.status["state"] == "completed")
    was_cancelled = any(each.at_s < end.at_s for each in record.all("cancelling", job))
    return was_cancelled and (end.status["reason"] or "").startswith("not all of its files have been delivered")


def lacking_in(record, delivered, output):
    """If the job was completed as it is, a file may be absent, and one that the program revisits may be its first."""
    job, there = delivered.job, _matching(delivered)
    wrong = sorted(name for name, _ in output.items() - there.items())

    def is_first_version(name):
        versions = {(each.digest, each.size_bytes) for each in record.all("arrived", job) if each.file == name}
        return _REVISITED.fullmatch(name) and versions <= {(there[name], _WHOLE_BYTES[0])}

    if wrong and was_completed_as_it_is(record, job):
        return [name for name in wrong if name in there and not is_first_version(name)]
    return wrong


def strays_in(record, delivered):
    """A job completes before its destination is cleared up only if that takes `patience_s`, or if it is cancelled.

    The clearing must still come.
    """
    job, seen = delivered.job, record.all("status", delivered.job)
    strays = sorted(itertools.filterfalse(_LEDGER.fullmatch, delivered.files.keys() - _matching(delivered).keys()))
    end = next(each for each in seen if each.status["state"] == "completed")
    output = next((each for each in seen if is_delivering(each.status)), end)
    is_slow = any(end.at_s - output.unchanged_until_s > each.patience_s for each in record.all("timing"))
    if is_slow or was_completed_as_it_is(record, job):
        left = [] if record.all("cleared up", job) else uncleared(record, job, strays)
        strays = [name for name in strays if name in left or not is_working_file(name)]
    return list(itertools.filterfalse(_SEALED.fullmatch, strays)) if _may_have_sealed(record, job, end) else strays


def _may_have_sealed(record, job, end):
    """After a rerun, or if both copies of a checkpoint may have gone missing. No user here lends one to a branch."""
    since_s = min((each.at_s for each in record.all("submitting", job)), default=0.0)
    sites = {each.site for each in record.all("destroyed") if since_s < each.at_s and each.began_s < end.at_s}
    return bool(record.all("rerunning", job.removesuffix(AGAIN))) or len(sites) > 1


def _store_crashes_s(record, job):
    """Of the servers at the sites that it delivers to."""
    sites = {target.split(":")[1] for each in record.all("submitting", job) for target in getattr(each, "deliver", ())}
    for event in record.lab_events:
        if event.event == "daemon exited" and event.daemon.startswith(tuple(f"store-{site}-" for site in sites)):
            yield event.at_s
    yield from (event.at_s for event in record.all("signalling") if not hasattr(event, "job"))  # a cold start


def repeated_in(record, job):
    """A file may come again only if its user took it, and a store of that site crashed just as it got its name."""
    times_s, crashes_s = defaultdict(list), list(_store_crashes_s(record, job))
    for each in record.all("arrived", job):
        times_s[each.file, each.digest].append(getattr(each, "at_s", 0.0))

    def is_excused(name, first_s, next_s):
        has_crashed = any(
            abs(crash_s - first_s) < _NAMING_S and max(first_s, crash_s) < next_s for crash_s in crashes_s
        )
        return name.startswith("order.seen.") and has_crashed

    pairs = ((name, *pair) for (name, _), some in times_s.items() for pair in itertools.pairwise(some))
    return sorted({pair[0] for pair in pairs if not is_excused(*pair)})


def redone_in(record, job):
    """The files that a process wrote although it began after they had arrived, and so from a checkpoint with them."""
    arrived_s = {each.file: getattr(each, "at_s", math.inf) for each in reversed(record.all("arrived", job))}
    for process in record.notes(job).processes.values():
        written = (f"order.seen.{note.peer}" for note in process.notes if note.kind == "h")
        yield from (name for name in written if arrived_s.get(name, math.inf) < process.born_s and process.deliveries())


def unfinished_in(record, job):
    """The program closes a file of history with one or two whole records, and changes it at most once."""
    killed_s = min((each.at_s for each in record.all("cancelling", job)), default=math.inf)  # perhaps as it wrote
    arrivals = [each for each in record.all("arrived", job) if each.file.startswith("hist.") and each.at_s < killed_s]
    versions = Counter(name for name, _ in {(each.file, each.digest) for each in arrivals})
    return sorted({each.file for each in arrivals if versions[each.file] > 2 or each.size_bytes not in _WHOLE_BYTES})


def delivering_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job = submission.job
    arrivals = {(each.file, each.digest) for each in record.all("arrived", job)}
    if repeated := repeated_in(record, job):
        yield 0, f"these files were delivered more than once: {repeated}"
    lives = Counter(name for name, _ in arrivals if name.startswith("order.seen."))
    if undone := sorted(name for name, count in lives.items() if count > 1) or sorted(redone_in(record, job)):
        yield 4, f"these files were delivered from work that was then rolled back: {undone}"
    if unfinished := unfinished_in(record, job):
        yield 4, f"these files were delivered as the program never left them: {unfinished}"
    for fetched in record.all("fetched", job):
        output = _matching(fetched)
        if wrong := sorted(name for name, each in arrivals if name.startswith("order.") and each != output.get(name)):
            yield 4, f"these files were delivered while open, or from a run that did not count: {wrong}"
        for delivered in record.all("delivered", job):
            if wrong := lacking_in(record, delivered, output):
                yield 4, f"it was shown as completed while its destination lacked {wrong}"
            if strays := strays_in(record, delivered):
                yield 0, f"its destination was left with {strays}"
        for read in record.all("read after taking", job):
            if read.digest != output[read.file] and read.file not in read.refusal:
                yield 4, f"reading {read.file}, which its user had taken, gave neither its bytes nor its name"
