"""What the account's other jobs have noted on this node. pilot/image/shared_memory.py keeps their directories.

A fenced job has a /dev/shm and System V keys of its own, so it has no such neighbours.
"""

import contextlib
import os
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from towline.pilot.directories import try_lock
from towline.pilot.fence import NoFence
from towline.pilot.process.node_objects import NOTES
from towline.pilot.run_directory import RunPath

BEGUN, JOB = "begun", "job"  # links, whose texts are the epoch and the job's id


class Note(NamedTuple):
    """That a rank makes a file in /dev/shm. It may outlast the file."""

    noted_ns: int
    directory: Path  # of the rank's incarnation

    @property
    def is_alive(self) -> bool:
        try:
            if (lock := try_lock(self.directory)) is None:
                return True
        except FileNotFoundError:
            return False
        os.close(lock)
        return False


def job_in(directory: Path) -> str:
    with contextlib.suppress(OSError):
        return f"another job, {os.readlink(directory / JOB)},"
    return "another job"


class OtherJobs:
    def __init__(self, run_dir: RunPath, fence: NoFence) -> None:
        self._run_dir, self._is_fenced = run_dir, fence.is_up

    @cached_property
    def _own(self) -> Path | None:
        link = self._run_dir.unchecked / NOTES
        return link.readlink().parent if not self._is_fenced and link.is_symlink() else None

    def _directories(self) -> Iterator[Path]:
        if own := self._own:
            job = own.name.partition("-")[0]
            yield from (own.parent / name for name in os.listdir(own.parent) if not name.startswith(job))

    def newest_note(self, path: bytes) -> Note | None:
        return max((note for each in self._directories() for note in _notes_in(each, path)), default=None)

    def is_before_own(self, note: Note, path: bytes) -> bool:
        return self._own is not None and any(note < own for own in _notes_in(self._own, path))

    def mark(self, name: str) -> None:
        """For other jobs to see, as long as this incarnation lives."""
        if self._own:
            with contextlib.suppress(FileNotFoundError):  # it has just ended
                (self._own / name).touch()

    def with_mark(self, name: str) -> Path | None:
        marked = (each for each in self._directories() if (each / name).exists())
        return next((each for each in marked if Note(0, each).is_alive), None)


def _notes_in(directory: Path, path: bytes) -> list[Note]:
    """Until an incarnation has begun, its notes are only of the names that it will want."""
    name = os.fsdecode(os.path.basename(path))
    with contextlib.suppress(FileNotFoundError):
        notes = os.listdir(directory / NOTES) if (directory / BEGUN).is_symlink() else []
        found = (note for note in notes if note[0].isdigit() and note.partition("-")[2] == name)
        return [Note((directory / NOTES / note).lstat().st_mtime_ns, directory) for note in found]
    return []
