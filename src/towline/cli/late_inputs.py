"""Tells users of files that they have made in an input directory since the submission, which the job does not see."""

import contextlib
import functools
import os
import shlex
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from towline.cli.common import as_ranges, note
from towline.client import Client
from towline.client.deliveries import may_be_delivered
from towline.client.fetching.record import FetchedPaths, is_as, written_by_runs
from towline.client.stale.late_inputs import directories_below
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import JobStatus
from towline.store.api import StoreError
from towline.store.tree import parents_of

_MOST_INPUT_DIRECTORIES, _MOST_FOLDERS_IN_EACH = 16, 100
_MOST_NAMED = 3


def note_missed_inputs(client: Client, jobs: Sequence[JobStatus], since: float | None = None) -> bool:
    """Returns whether a job has looked for such a file, or may have. The caller can still bring its files back."""
    try:
        missed = client.missed_inputs(jobs, since)
    except Refusal as refusal:
        if refusal.code != "unchecked":
            raise
        note(str(refusal))
        return True
    by_path: dict[Path, list[JobId]] = {}
    for job, paths in missed.items():
        for path in paths:
            by_path.setdefault(path, []).append(job)
    for path, ids in list(by_path.items())[:_MOST_NAMED]:
        note(
            f"job{'s' * (len(ids) > 1)} {as_ranges(ids)} looked for {path} and did not find it, since it was made after"
            " the submission. Make it first, or send it with `towline put` before the job needs it"
        )
    if any(job.inputs_at and job.id in missed for job in jobs):
        note("a rerun or a branch has the inputs of the job that it comes from. Only a new submission takes new files")
    return bool(by_path)


def note_races(client: Client, jobs: Sequence[JobStatus]) -> bool:
    """Returns whether one of the jobs has missed or undone a change by another of its chain, or may have."""
    doubts = list[str]()
    try:
        races = client.races(jobs, doubts.append)
    except StoreError as error:  # the caller can still bring back the files that are within reach
        note(f"the jobs could not be checked for changes that they missed or undid: {error}")
        return True
    for doubt in doubts[:_MOST_NAMED]:
        note(doubt)
    for id, finding in list(races.items())[:_MOST_NAMED]:
        note(f"job {id} {finding}")
    return bool(races)


class LateInputs:
    """For `run`: names the first few such files as they appear, while there is time to put them."""

    def __init__(self, inputs: Mapping[JobId, Path], home: Path | None, results: Collection[Path]) -> None:
        """`home` is the deployment's, if other commands would not find that by themselves."""
        self._prefix = f"TOWLINE_HOME={shlex.quote(str(home))} " if home else ""
        self._jobs: dict[Path, list[JobId]] = {}
        for job, top in inputs.items():
            self._jobs.setdefault(top, []).append(job)
        self._known = {
            (top, directory): (0, set(names))
            for top in list(self._jobs)[:_MOST_INPUT_DIRECTORIES]
            for directory, names in directories_below(str(top), _MOST_FOLDERS_IN_EACH)
        }
        self._to_name = _MOST_NAMED
        self._results = {str(each) for path in map(Path.resolve, results) for each in (path, *path.parents)}

    def look(self, jobs: Sequence[JobStatus]) -> None:
        for (top, directory), (version, known) in self._known.items() if self._to_name and jobs else ():
            with contextlib.suppress(OSError):
                if (now := os.stat(directory).st_mtime_ns) != version:
                    names = set(os.listdir(directory))
                    self._known[top, directory] = now, known | names
                    fetched, come_back = FetchedPaths(str(top)), functools.cache(functools.partial(_come_back, top))
                    deliveries = [each for job in jobs for each in job.deliveries]
                    for path in (os.path.join(directory, name) for name in sorted(filter(_is_users, names - known))):
                        is_result = path in fetched or os.path.realpath(path) in self._results
                        is_result = is_result or may_be_delivered(path, deliveries)
                        real = os.path.join(os.path.realpath(directory), os.path.basename(path))
                        is_result = is_result or real in come_back()
                        if self._to_name and not is_result and os.path.lexists(path):
                            self._tell(self._jobs[top], path)

    def _tell(self, jobs: list[JobId], path: str) -> None:
        self._to_name -= 1
        note(
            f"{path} was made after the submission, so the job does not see it: it works on a copy. To send it, run"
            f" {self._prefix}towline put {as_ranges(jobs)} {shlex.quote(path)}"
        )


def _come_back(top: Path) -> set[str]:
    """The untouched files of ended jobs, whose records are retired, and the folders that hold them."""
    paths = set[bytes]()
    for real, written in written_by_runs(os.path.realpath(bytes(top))).items():
        with contextlib.suppress(OSError):
            if is_as(written.entry, written.mtime_ns, os.lstat(real), real):
                paths.update([real, *parents_of(real)])
    return set(map(os.fsdecode, paths))


def _is_users(name: str) -> bool:
    """Not one that an editor or a fetch makes."""
    return not name.startswith((".", "#")) and not name.endswith("~")
