"""What a job's inputs hold of earlier jobs' changes, and the directory has yet to get.

A fetch applies the difference between what was submitted and the output. A job that follows others did not start from
what was submitted, so each path of its inputs is taken back to the last version that the directory has had.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from towline.client.fetching.receipts import Had
from towline.store.tree import FORGOTTEN, Directory, File, History, Lineage, Symlink, Write
from towline.store.tree_content import extents_within

_Version = Directory | File | Symlink | None


@dataclass
class Lack:
    """Of one path, at which the directory lacks some earlier job's change."""

    version: _Version  # what lies there instead, as far as the inputs tell
    is_start: bool = False  # the input is that version with lines added


def lack_at(history: History, entry: _Version, had: Mapping[int, Had], forgotten: Sequence[int]) -> Lack | None:
    """`entry` is the input at that path. None if the directory has had every change that led to it."""

    def marks_of(write: Write) -> list[Had]:
        return [had.get(job, Had.NOTHING) for job in _writers(write, forgotten)]

    first, writes = history.writes[0], history.writes
    due = [each for each in writes if min(marks_of(each)) < Had.ALL_BUT_REMOVALS]
    if first.is_removal and due == writes[1:] and min(marks_of(first)) < Had.ALL:
        due = writes
    if not due:
        return None
    earlier, are_new_lines = writes[: -len(due)], all(each.is_append and not any(marks_of(each)) for each in due)
    if not (isinstance(entry, File) and are_new_lines and earlier + due == writes):
        return Lack(history.base)
    if earlier and earlier[-1].is_removal:
        return Lack(None)
    if earlier and any(each.mode >= 0 for each in due):  # nothing tells which mode it had before
        return Lack(history.base)
    start = _before(due[0], earlier, history.base, entry)
    return Lack(start or history.base, start is not None)


@dataclass
class Gap:
    """Of a file that lacks lines of earlier jobs, and has some that come after those in the input, or may have."""

    jobs: list[int]  # whose lines it lacks
    size_bytes: int | None  # if nobody else has changed it. None: it may have any part of their lines


def gap_in(history: History, had: Mapping[int, Had]) -> Gap | None:
    """None unless only lines are due."""
    marks = [had.get(each.job, Had.NOTHING) for each in history.writes]
    due = [each for each, mark in zip(history.writes, marks, strict=True) if mark <= Had.UNKNOWN]
    if not all(each.is_append and each.job != FORGOTTEN for each in due):
        return None
    if Had.UNKNOWN in marks:
        return Gap([each.job for each in due], None)
    if not due or due == history.writes[-len(due) :]:
        return None
    return Gap([each.job for each in due], history.writes[-1].end - sum(each.end - each.start for each in due))


def appenders(history: History, forgotten: Sequence[int]) -> list[int]:
    """The jobs whose lines the file holds."""
    return [job for write in history.writes if write.is_append for job in _writers(write, forgotten)]


def has_had_other_try(history: History, lineage: Lineage, had: Mapping[int, Had]) -> bool:
    """Whether the directory lacks the lines of a rerun, and has had an earlier try of that job."""
    due = (job for job in appenders(history, lineage.forgotten) if not had.get(job))
    tries = (old for job in due for old in lineage.tries.get(job, ()) if old not in lineage.parents.get(job, ()))
    return any(map(had.get, tries))


def _writers(write: Write, forgotten: Sequence[int]) -> Sequence[int]:
    return forgotten if write.job == FORGOTTEN and forgotten else [write.job]


def _before(append: Write, earlier: list[Write], base: _Version, file: File) -> File | None:
    """The file as it was before that append, if it existed."""
    if earlier:
        extents = extents_within(file, 0, append.start)
        return replace(file, size_bytes=append.start, mtime_ns=earlier[-1].at_ns, extents=extents)
    if isinstance(base, File) and base.size_bytes == append.start:
        return replace(base, extents=extents_within(file, 0, append.start))
    return None
