"""What a job's inputs hold of earlier jobs' changes, and the directory has yet to get.

A fetch applies the difference between what was submitted and the output. A job that follows others did not start from
what was submitted, so each path of its inputs is taken back to the last version that the directory has had.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.client.fetching.receipts import Had
from towline.store.tree import Directory, File, History, Symlink, Write
from towline.store.tree_content import extents_within

_Version = Directory | File | Symlink | None


@dataclass
class Lack:
    """Of one path, at which the directory lacks some earlier job's change."""

    version: _Version  # what lies there instead, as far as the inputs tell
    is_start: bool = False  # the input is that version with lines added
    appenders: list[int] = field(default_factory=list)  # the jobs whose lines come with the file


def lack_at(history: History, entry: _Version, had: Mapping[int, Had]) -> Lack | None:
    """`entry` is the input at that path. None if the directory has had every change that led to it."""
    enough = Had.ALL_BUT_REMOVALS if entry else Had.ALL
    if not (due := [each for each in history.writes if had.get(each.job, Had.NOTHING) < enough]):
        return None
    appenders = [each.job for each in due if each.start >= 0]
    are_all_new_lines = len(appenders) == len(due) and not any(had.get(job) for job in appenders)
    if isinstance(entry, File) and are_all_new_lines and history.writes[-len(due) :] == due:
        start = _before(due[0], history.writes[: -len(due)], history.base, entry)
        return Lack(start or history.base, start is not None, appenders)
    return Lack(history.base, False, appenders)


def _before(append: Write, earlier: list[Write], base: _Version, file: File) -> File | None:
    """The file as it was before that append, if it existed."""
    if earlier:
        extents = extents_within(file, 0, append.start)
        return replace(file, size_bytes=append.start, mtime_ns=earlier[-1].at_ns, extents=extents)
    if isinstance(base, File) and base.size_bytes == append.start:
        return replace(base, extents=extents_within(file, 0, append.start))
    return None
