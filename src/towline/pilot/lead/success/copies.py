"""The success check's former rule, for jobs that began before `Since.SUCCESS_AFTER_START`.

Their processes do not say which writes are the model's, and they must not meet a new refusal half way. So in their
files only a whole copy of an old log is left out, and its last lines at the start of a file.
"""

import asyncio
import mmap
import os
from pathlib import Path

from towline.pilot.files.replica.model import Inode
from towline.pilot.lead.success.old_logs import Given, OldLogs


async def copied_ranges(path: Path, name: str, inode: Inode | None, old_logs: OldLogs) -> list[tuple[int, int]]:
    """`name` is the file's path from the job's directory."""
    ranges = []
    async for given, _ in old_logs.read_before(inode):
        ranges += await asyncio.to_thread(_copies_of, given, path, name, inode)
    return ranges


def _copies_of(given: Given, path: Path, name: str, inode: Inode | None) -> list[tuple[int, int]]:
    with given.open() as old, path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        old.seek(max(0, old.seek(0, os.SEEK_END) - len(data) - 1))  # one byte more shows whether a line begins there
        original = old.read()
        is_status_file = given.name == name and b"\n" not in original.strip()
        if is_status_file or (not given.id and Path(given.name).resolve() == path):
            return []
        has_replaced_it = given.name == name and inode is not None and inode.id != given.id
        end = _tail_at_start(original, data)
        return [(0, end)] * (0 < end < len(data) + has_replaced_it) + _copies_in(data, original)


def _copies_in(data: mmap.mmap, original: bytes) -> list[tuple[int, int]]:
    ranges, end = [], 0
    while (start := data.find(original, end)) >= 0:
        ranges.append((start, end := start + len(original)))
    return ranges


def _tail_at_start(original: bytes, data: mmap.mmap) -> int:
    """The length of the original's last lines, if the data begins with two or more of them, as `tail` leaves it.

    Elsewhere in a file they prove nothing: every run of a model may end with the same lines.
    """
    first_line, at = data[: data.find(b"\n") + 1], 0
    while first_line and (at := original.find(b"\n" + first_line, at) + 1):
        length = len(original) - at
        if (
            len(first_line) < length <= len(data)
            and data[length - 1] == original[-1]
            and data[:length] == original[at:]
        ):
            return length
    return 0
