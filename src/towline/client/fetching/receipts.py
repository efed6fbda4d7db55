"""Proof that this machine's records have seen every fetch of a job to the directory that it was submitted from.

A receipt is written at submission, and lists each file to which lines of the job or its reruns have been added. A
missing ledger entry alone proves nothing, since the ledger may be lost. Losing a receipt only makes a fetch ask.

Only the submitter has the receipt. Anyone else, such as another account, gives the directory a new stamp before adding
lines. A receipt from before that stamp proves nothing any more.

The receipts also mark whose changes the directory has had, so that a job which follows those gets each change once.
A job without a mark has brought nothing only if the marks are older than the job. Otherwise nothing is known of it.
"""

import contextlib
import enum
import itertools
import math
import os
import secrets
import stat
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.client.fetching.record import (
    changing_files_in,
    is_as,
    load_record,
    read_state,
    remove_state,
    state_file,
    write_state,
    written_by_runs,
)
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus
from towline.protocol.queue_job import Received
from towline.store.api import StoreError
from towline.store.times import mtime_of
from towline.store.tree import Directory, File, Symlink, is_within, parents_of
from towline.store.tree_scan import STAMP_NAME

RECEIPTS_VERSION = 1
_SUFFIX = ".receipts"
_MOST_KEPT = 20_000  # for one directory
_MOST_REMOVALS = 100_000  # likewise, besides those of the newest job
_STAMP_ATTRIBUTE = "user.towline.fetched"
_BEYOND_ALL_IDS = 2**62

_Left = dict[bytes, tuple[int, Directory | File | Symlink | None]]  # by path: a job, and what its fetch has left there


class Had(enum.IntEnum):
    """How much of one job's changes a directory has had."""

    NOTHING = 0
    UNKNOWN = 1  # some of its lines may be there, as after a fetch that was partial or killed
    ALL_BUT_REMOVALS = 2
    ALL = 3


class _Mark(msgspec.Struct, array_like=True):
    had: Had
    submitted_by_at: float  # the job is no newer than this. After a restore, a newer one may have its id
    holds_below: bool = True  # for every folder in the directory. One of `--writes` may leave out the job's own
    brought_by: int = 0  # the job whose fetch first brought all its files
    ended_by_at: float = 0.0  # the job had ended by then. After a restore, it may end again
    before_undo: Had = Had.NOTHING  # what still holds of it for the files that are not in `_Marks.overwritten`

    def has_ended_again(self, ended_at: float) -> bool:
        return 0 < self.ended_by_at < ended_at


class _Marks(msgspec.Struct):
    """Those of one deployment's jobs."""

    since: int = _BEYOND_ALL_IDS  # the first id from which every fetch has left its mark
    jobs: dict[int, _Mark] = {}
    carried: dict[bytes, set[int]] = {}  # by file: the jobs whose lines came with a later job's version
    from_checkpoints: _Left = {}  # also from lost runs of those that `ran_again`
    ran_again: set[int] = set()  # after a restore, though they had come back before it
    with_lost_lines: set[bytes] = set()  # the files to which those, or jobs after them, may have added in the lost run
    removed: dict[int, set[bytes]] = {}  # by ended job: the paths that its fetch has removed
    overwritten: set[bytes] = set()  # the paths that fetches have written whole while some job was undone
    asked_for: set[int] = set()  # the jobs that a refusal has told the user to fetch first, until they have come

    def had(self, job: int) -> Had:
        return self.jobs[job].had if job in self.jobs else Had.NOTHING if job >= self.since else Had.UNKNOWN

    def follower_that_brought(self, job: JobStatus) -> int:
        """For a job that has a mark. 0 if its own fetch came first, or it has run again after a restore."""
        mark = self.jobs[id := int(job.id)]
        is_other_run = id in self.ran_again or mark.has_ended_again(job.ended_at or 0.0)
        return 0 if is_other_run or mark.brought_by == id else mark.brought_by

    def note_new(self, jobs: set[int]) -> None:
        first = min(jobs, default=_BEYOND_ALL_IDS)
        self.forget(jobs)
        self.since = min(self.since, first)
        for mark in (mark for id, mark in self.jobs.items() if id > first):  # after a restore, their ids come again
            mark.had, mark.before_undo = Had.UNKNOWN, Had.NOTHING

    def forget(self, jobs: set[int]) -> None:
        self.jobs = {job: mark for job, mark in self.jobs.items() if job not in jobs}
        self.carried = {real: left for real, ids in self.carried.items() if (left := ids - jobs)}
        self.ran_again -= jobs
        self.asked_for -= jobs
        self.removed = {job: paths for job, paths in self.removed.items() if job not in jobs}
        self.from_checkpoints = {real: each for real, each in self.from_checkpoints.items() if each[0] not in jobs}

    def doubt_older_than(self, jobs: Iterable[JobStatus]) -> None:
        """Ids rise with time, so a mark that is older than a job with no higher id is from before a restore."""
        times, newest_at = {int(job.id): job.submitted_at for job in jobs}, 0.0
        for id in sorted(times.keys() | self.jobs.keys()):
            newest_at = max(newest_at, times.get(id, 0.0))
            if id in self.jobs and self.jobs[id].submitted_by_at < newest_at:
                self.jobs[id] = _Mark(Had.UNKNOWN, newest_at)
                self.removed.pop(id, None)
                for ids in self.carried.values():
                    ids.discard(id)


class _Receipts(msgspec.Struct):
    version: int
    directory: bytes
    # By deployment and id, oldest first. For each file: the try whose lines were added last.
    jobs: dict[str, dict[bytes, str]] = {}
    stamp: bytes = b""  # the directory's, when it was last looked at
    outdated: set[str] = set()  # the jobs that were submitted before someone else's stamp
    marks: dict[str, _Marks] = {}  # by deployment


def deployment_of(home: Home) -> str:
    """Tells deployments apart, since each has a job 1."""
    return blake3(home.authority.read_bytes()).hexdigest(8) + "/"


def _stamp_of(directory: bytes) -> bytes:
    stamp = b""
    with contextlib.suppress(OSError):
        stamp += os.getxattr(directory, _STAMP_ATTRIBUTE)
    with contextlib.suppress(OSError):
        stamp += Path(os.fsdecode(directory + b"/" + STAMP_NAME)).read_bytes()
    return stamp


def _give_new_stamp(directory: bytes) -> None:
    stamp = secrets.token_hex(8).encode()
    try:
        os.setxattr(directory, _STAMP_ATTRIBUTE, stamp)
    except OSError:  # many network file systems have no extended attributes
        replace_file(path := Path(os.fsdecode(directory + b"/" + STAMP_NAME)), stamp)
        path.chmod(0o644)  # whatever the umask is


def _load(directory: bytes) -> _Receipts:
    receipts = _Receipts(RECEIPTS_VERSION, directory)
    with contextlib.suppress(OSError, StoreError):
        receipts = read_state(directory, _SUFFIX, _Receipts, RECEIPTS_VERSION)
    if (stamp := _stamp_of(directory)) != receipts.stamp:
        receipts.stamp, receipts.outdated = stamp, set(receipts.jobs)
        for marks in receipts.marks.values():
            marks.since = _BEYOND_ALL_IDS
    return receipts


def write_receipts(jobs: Iterable[tuple[JobId, Path]], deployment: str = "") -> None:
    """For jobs that have just been made, each with the real path of its input directory."""
    ids = defaultdict(list)
    for id, directory in jobs:
        ids[os.fsencode(directory)].append(id)
    for real, of_directory in ids.items():
        _add(real, deployment, of_directory)


def _add(directory: bytes, deployment: str, ids: list[JobId]) -> None:
    with changing_files_in(directory + b"\0receipts"), contextlib.suppress(OSError):
        receipts, keys = _load(directory), [deployment + id for id in ids]
        receipts.marks.setdefault(deployment, _Marks()).note_new({int(id) for id in ids if id.isdecimal()})
        for key in keys:
            receipts.jobs.pop(key, None)  # a deployment that has lost its jobs counts from 1 again
            receipts.jobs[key] = {}
        receipts.jobs = dict(itertools.islice(receipts.jobs.items(), max(0, len(receipts.jobs) - _MOST_KEPT), None))
        receipts.outdated = receipts.outdated.difference(keys).intersection(receipts.jobs)
        write_state(directory, _SUFFIX, receipts)


def _marks_in(directory: bytes, deployment: str, jobs: Sequence[JobStatus]) -> _Marks:
    if not os.path.exists(state_file(directory, _SUFFIX)):
        return _Marks()
    marks = _load(directory).marks.get(deployment, _Marks())
    marks.doubt_older_than(jobs)
    return marks


def _with_marks_above(marks: _Marks, directory: bytes, deployment: str, jobs: Sequence[JobStatus]) -> _Marks:
    """A job's changes may have come with those of a follower from a directory above."""
    for above in (_marks_in(parent, deployment, jobs) for parent in parents_of(directory)):
        for id, mark in above.jobs.items():
            if mark.holds_below and mark.had > marks.had(id):
                marks.jobs[id] = mark
        for real, ids in above.carried.items():
            marks.carried.setdefault(real, set()).update(ids)
    return marks


def received_by(
    directory: bytes, deployment: str, jobs: Sequence[JobStatus], earlier: Sequence[JobStatus] = ()
) -> Received:
    """`jobs` are those that a submission from the directory may follow, and `earlier` some that these may have had."""
    marks = _with_marks_above(_marks_in(directory, deployment, jobs), directory, deployment, jobs)
    ends_at = {int(job.id): job.ended_at or math.inf for job in (*earlier, *jobs)}
    lost_runs = {id for id, mark in marks.jobs.items() if mark.has_ended_again(ends_at.get(id, 0.0))}
    by_had = defaultdict(list)
    for id, mark in marks.jobs.items():
        by_had[Had.UNKNOWN if id in lost_runs else mark.had].append(id)
    unfetched = (job for job in jobs if not marks.had(int(job.id)))
    as_tries = [int(job.id) for job in unfetched if any(map(marks.had, _sharing_lines_with(job)))]
    edges = [0, *sorted(id for id in marks.jobs if id < marks.since), marks.since]
    unmarked = [(low + 1, high - 1) for low, high in itertools.pairwise(edges) if high - low > 1]
    return Received(
        directory=directory,
        whole=_spans(by_had[Had.ALL]),
        without_removals=_spans(by_had[Had.ALL_BUT_REMOVALS]),
        unknown=sorted(unmarked + _spans(by_had[Had.UNKNOWN] + as_tries)),
        only_as_tries=_spans(as_tries),
        lost_runs=_spans(lost_runs),
    )


class Standing:
    """What a place has had of one job, and of others."""

    def __init__(self, directory: bytes, deployment: str, job: JobStatus) -> None:
        marks = _with_marks_above(_marks_in(directory, deployment, [job]), directory, deployment, [job])
        own = marks.jobs.get(id := int(job.id))
        self.marked = {str(each) for each in marks.jobs}  # the jobs of which it has had anything
        keys = _load(directory).jobs if os.path.exists(state_file(directory, _SUFFIX)) else {}
        self.known = self.marked.union(key.removeprefix(deployment) for key in keys)  # also those submitted for it
        self.is_asked_for = id in marks.asked_for
        self.is_in_part = bool(own and own.had is Had.UNKNOWN and not own.before_undo)
        has_later = any(each > id and mark.submitted_by_at > job.submitted_at for each, mark in marks.jobs.items())
        self.has_moved_on = has_later and bool(own and max(own.had, own.before_undo) >= Had.ALL_BUT_REMOVALS)
        if own and (id in marks.ran_again or own.has_ended_again(job.ended_at or 0.0)):
            self.has_moved_on = False  # what it has had was a run that a restore has undone


def lacked_by(directory: bytes, deployment: str, jobs: Collection[int]) -> set[int]:
    """Those of the jobs that the marks speak for, and that have not come whole."""
    if not jobs:
        return set()
    marks = _with_marks_above(_marks_in(directory, deployment, ()), directory, deployment, ())
    return {job for job in jobs if job >= marks.since and marks.had(job) < Had.ALL_BUT_REMOVALS}


def received_throughout(before: Received, after: Received) -> Received:
    """For a directory that was read between the two. Of a job that came back meanwhile, any part may have been read."""
    had, arrived = (ids_in(each.whole + each.without_removals) for each in (before, after))
    unknown = sorted(after.unknown + _spans(arrived - had))
    return msgspec.structs.replace(before, unknown=unknown, only_as_tries=after.only_as_tries)


def _bare(entry: Directory | File | Symlink) -> Directory | File | Symlink:
    entry = msgspec.structs.replace(entry, path=b"")
    return msgspec.structs.replace(entry, extents=[]) if isinstance(entry, File) else entry


def _left_by_lost_runs(directory: bytes, deployment: str, marks: _Marks, jobs: Collection[int]) -> _Left:
    """To the run that counts, the output of one that a restore has undone is like a checkpoint."""
    left: _Left = {real: (job, None) for job in sorted(jobs, reverse=True) for real in marks.removed.get(job, ())}
    ids = {str(job): job for job in jobs}
    for real, each in (written_by_runs(directory) | load_record(directory).written).items() if jobs else ():
        if (job := ids.get(each.job.partition(" ")[0])) and each.deployment == deployment and not each.is_merged:
            left[real] = job, _bare(each.entry)
            folders = (above for above in parents_of(real) if above != directory and is_within(above, directory))
            left.update((folder, (job, Directory(b""))) for folder in folders)
    return left


def left_by_checkpoints(
    directories: Iterable[bytes], deployment: str, received: Mapping[bytes, Received]
) -> dict[bytes, int]:
    """As in `Tree.from_checkpoints`. `received` is by directory."""
    left = dict[bytes, int]()
    for directory in directories:
        lost_runs = ids_in(received[directory].lost_runs if directory in received else ())
        marks = _marks_in(directory, deployment, ())
        marked = marks.from_checkpoints | _left_by_lost_runs(directory, deployment, marks, lost_runs)
        left |= {real: job for real, (job, entry) in marked.items() if _is_untouched(real, entry)}
    return dict(sorted(left.items()))


def with_lost_rows(
    directories: Iterable[bytes], deployment: str, received: Mapping[bytes, Received]
) -> dict[bytes, int]:
    """As in `Tree`. A file that its user has changed since its last fetch is taken to have been checked."""
    files = dict[bytes, int]()
    for directory in directories:
        lost_runs = ids_in(received[directory].lost_runs if directory in received else ())
        if jobs := sorted(lost_runs | _marks_in(directory, deployment, ()).ran_again):
            added, written = _load(directory).jobs, written_by_runs(directory) | load_record(directory).written
            for job, real in ((id, each) for id in jobs for each in added.get(f"{deployment}{id}", ())):
                with contextlib.suppress(OSError):
                    if (last := written.get(real)) and last.is_merged and mtime_of(os.lstat(real)) == last.mtime_ns:
                        files[real] = job
    return dict(sorted(files.items()))


def _is_untouched(real: bytes, entry: Directory | File | Symlink | None) -> bool:
    try:
        status = os.lstat(real)
        if entry is None or isinstance(entry, Directory):
            return entry is not None and stat.S_ISDIR(status.st_mode)
        times_ns = entry.mtime_ns, entry.mtime_ns - entry.mtime_ns % 10**9  # some file systems keep only whole seconds
        return any(is_as(entry, each, status, real) for each in times_ns)
    except OSError:
        return entry is None


def ids_in(spans: Iterable[tuple[int, int]]) -> set[int]:
    """For the spans of `Received`, which include their last ids."""
    return {id for first, last in spans for id in range(first, last + 1)}


def _spans(ids: Iterable[int]) -> list[tuple[int, int]]:
    runs = (list(run) for _, run in itertools.groupby(enumerate(sorted(set(ids))), lambda pair: pair[1] - pair[0]))
    return [(run[0][1], run[-1][1]) for run in runs]


def _sharing_lines_with(job: JobStatus) -> list[int]:
    return [int(id) for id in (*job.rerun_of, job.branched_from) if id]


class Arrival:
    """Marks that a job's changes come to a directory, with those of the `earlier` jobs that its inputs hold.

    The caller holds the directory's lock.
    """

    def __init__(self, directory: bytes, deployment: str, job: JobStatus, earlier: Sequence[int]) -> None:
        self._directory, self._deployment, self._job, self._earlier = directory, deployment, job, earlier
        self._holds_below = not os.fsencode(job.input_path).startswith(directory + b"/")
        with self._changing() as (receipts, marks):
            if job.alias and not _sharing_lines_with(job) and not marks.had(int(job.id)):
                receipts.jobs.setdefault(deployment + job.id, {})  # a job has submitted it, so it has none yet
        marks = _with_marks_above(marks, directory, deployment, [job])
        self._had_in: dict[bytes, dict[int, Had]] = {directory: {id: mark.had for id, mark in marks.jobs.items()}}
        self._undone = {id: mark.before_undo for id, mark in marks.jobs.items() if mark.before_undo > mark.had}
        self._overwritten = marks.overwritten
        self.is_repeat = marks.had(int(job.id)) >= Had.ALL_BUT_REMOVALS
        self.was_undone = self._undone.get(int(job.id), Had.NOTHING) >= Had.ALL_BUT_REMOVALS  # after all had come
        own = marks.jobs.get(int(job.id))
        is_other_run = int(job.id) in marks.ran_again or bool(own and own.has_ended_again(job.ended_at or 0.0))
        self.has_had_files = self.is_repeat and not is_other_run
        self.lacks_removals = marks.had(int(job.id)) < Had.ALL
        self.came_with = marks.follower_that_brought(job) if self.is_repeat else 0
        self.carried = {real for real, ids in marks.carried.items() if int(job.id) in ids}

    def files_with_lost_lines(self, ends_at: Mapping[int, float]) -> set[bytes]:
        """Those that may have this job's lines from a run that a restore has undone. `ends_at` is for earlier jobs."""
        ends_at = {id: ends_at.get(id, 0.0) for id in self._earlier} | {int(self._job.id): self._job.ended_at or 0.0}
        with self._changing() as (receipts, marks):
            if again := [id for id, mark in marks.jobs.items() if mark.has_ended_again(ends_at.get(id, 0.0))]:
                first = min(again)
                later = {id for id in marks.jobs if id >= first}
                marks.with_lost_lines.update(real for real, ids in marks.carried.items() if not later.isdisjoint(ids))
                marks.with_lost_lines.update(*(receipts.jobs.get(f"{self._deployment}{id}", ()) for id in later))
                marks.ran_again.update(again)
                marks.from_checkpoints |= _left_by_lost_runs(self._directory, self._deployment, marks, again)
                for id in again:
                    marks.removed.pop(id, None)
                    marks.jobs[id].ended_by_at = ends_at[id]
            return set() if marks.ran_again.isdisjoint(ends_at) else set(marks.with_lost_lines)

    def settle_lost_lines(self, files: Iterable[bytes]) -> None:
        with self._changing() as (_, marks):
            marks.with_lost_lines.difference_update(files)

    def had_in(self, folder: bytes) -> dict[int, Had]:
        """A folder below may have had more, from jobs that were submitted there."""
        if not folder.startswith(self._directory + b"/"):
            return self._had_in[self._directory]
        if folder not in self._had_in:
            had, marks = self.had_in(os.path.dirname(folder)), _marks_in(folder, self._deployment, [self._job])
            more = {id: mark.had for id, mark in marks.jobs.items() if mark.had > had.get(id, Had.NOTHING)}
            self._had_in[folder] = {**had, **more} if more else had
        return self._had_in[folder]

    def undone_but_for(self, real: bytes) -> Mapping[int, Had]:
        """What this file still has of the jobs that `undo` has taken from the directory as a whole."""
        return {} if real in self._overwritten else self._undone

    def begin(self, carried: Mapping[bytes, Sequence[int]], begun_again: Iterable[bytes]) -> None:
        """Call it before any lines are written.

        `carried` has, by file, the jobs of which all lines come with it, though the ledger will not say so. The files
        that are `begun_again` lose the lines that they had.
        """
        with self._changing() as (_, marks):
            own = {int(self._job.id), *_sharing_lines_with(self._job)}
            self._mark(marks, own.union(*carried.values()), Had.UNKNOWN)
            for real in begun_again:
                marks.carried.pop(real, None)
            for real, ids in carried.items():
                marks.carried.setdefault(real, set()).update(ids)

    def note_asked_for(self, jobs: Iterable[int]) -> None:
        with self._changing() as (_, marks):
            marks.asked_for.update(jobs)

    def note_checkpoint(self, entries: Mapping[bytes, Directory | File | Symlink | None]) -> None:
        """Call it before these are written or removed. The job may undo that, and its output would not show it."""
        with self._changing() as (_, marks):
            for real, entry in entries.items():
                marks.from_checkpoints[real] = int(self._job.id), entry and _bare(entry)

    def note_removals(self, paths: Iterable[bytes]) -> None:
        """Call it before these are removed. After a restore, the job may end again without removing them."""
        with self._changing() as (_, marks):
            marks.removed.setdefault(own := int(self._job.id), set()).update(paths)
            excess = sum(map(len, marks.removed.values())) - _MOST_REMOVALS
            for id in sorted(marks.removed.keys() - {own}):
                excess -= len(marks.removed.pop(id)) if excess > 0 else 0

    def undo(self, writers: Iterable[int]) -> None:
        """Call it before the job's files go over later ones, which the fetches of the `writers` have brought.

        The directory then no longer has all of those, of the later jobs with which this one first came, or of any job
        in between, whose version a later one may have replaced.
        """
        with self._changing() as (_, marks):
            own = int(self._job.id)
            undone = {id for id in (*writers, marks.jobs[own].brought_by if own in marks.jobs else 0) if id > own}
            last = max(undone, default=0)
            for id in marks.jobs.keys() - {own, *self._earlier}:
                if own < id <= last or marks.jobs[id].brought_by in undone:
                    marks.jobs[id].before_undo = max(marks.jobs[id].before_undo, marks.jobs[id].had)
                    marks.jobs[id].had, marks.jobs[id].brought_by = Had.UNKNOWN, 0

    def note_overwritten(self, paths: Iterable[bytes]) -> None:
        """Call it after `undo`, and before these are written whole or removed."""
        with self._changing() as (_, marks):
            marks.overwritten.update(paths)
            undone = [mark for mark in marks.jobs.values() if mark.before_undo > mark.had]
            if not undone or len(marks.overwritten) > _MOST_REMOVALS:
                marks.overwritten.clear()
                for mark in undone:
                    mark.before_undo = Had.NOTHING

    def end(self, had: Had, output: Container[bytes] = ()) -> None:
        """`output` has the paths that the job has left."""
        with self._changing() as (_, marks):
            self._mark(marks, ids := {*self._earlier, int(self._job.id)}, had)
            marks.asked_for -= ids
            for real, (job, entry) in list(marks.from_checkpoints.items()):
                is_made = entry is not None
                if job in ids and ((real in output) == is_made or os.path.lexists(real) != is_made):
                    del marks.from_checkpoints[real]
            if removed := marks.removed.get(int(self._job.id)):
                removed -= {real for real in removed if os.path.lexists(real)}

    def _mark(self, marks: _Marks, ids: Iterable[int], had: Had) -> None:
        for id in ids:
            mark = marks.jobs.get(id, _Mark(had, 0.0))
            marks.jobs[id] = _Mark(
                max(mark.had, had), max(mark.submitted_by_at, self._job.submitted_at), self._holds_below
            )
            marks.jobs[id].before_undo = mark.before_undo if had <= Had.UNKNOWN else Had.NOTHING
            marks.jobs[id].brought_by = mark.brought_by or (int(self._job.id) if had > Had.UNKNOWN else 0)
            marks.jobs[id].ended_by_at = max(mark.ended_by_at, (self._job.ended_at or 0.0) * (had > Had.UNKNOWN))
        if oldest := sorted(marks.jobs)[:-_MOST_KEPT]:
            marks.forget(set(oldest))
            marks.since = max(marks.since, oldest[-1] + 1)

    @contextlib.contextmanager
    def _changing(self) -> Iterator[tuple[_Receipts, _Marks]]:
        with changing_files_in(self._directory + b"\0receipts"):
            receipts = _load(self._directory)
            marks = receipts.marks.setdefault(self._deployment, _Marks())
            before = msgspec.msgpack.encode(receipts)
            marks.doubt_older_than([self._job])
            yield receipts, marks
            try:
                if msgspec.msgpack.encode(receipts) != before:
                    write_state(self._directory, _SUFFIX, receipts)
            except OSError:  # receipts that lack a mark would be a false proof
                remove_state(self._directory, _SUFFIX)


class Receipt:
    """One job's. A rerun shares that of the job which was submitted."""

    def __init__(self, directory: bytes, job: str, rerun_of: Sequence[JobId], deployment: str) -> None:
        self.directory, self._job, receipts = directory, job, _load(directory)
        keys = (deployment + id for id in (*rerun_of, job.partition(" ")[0]))
        self._key = next((key for key in keys if key in receipts.jobs), None)
        self._added = receipts.jobs[self._key] if self._key else {}
        self._stamp = receipts.stamp
        self.is_outdated = self._key in receipts.outdated

    @property
    def exists(self) -> bool:
        return self._key is not None

    def has_been_overtaken(self) -> bool:
        """Whether someone else has stamped the directory since this was read."""
        return _stamp_of(self.directory) != self._stamp

    def tries_in(self, names: Iterable[bytes]) -> set[str]:
        """Those whose lines were last added to the file of these names."""
        return {self._added[name] for name in names if name in self._added}

    def note(self, files: Iterable[bytes]) -> None:
        """Call it before adding lines to the files. Raises OSError."""
        if self._key and (news := {real: self._job for real in files if self._added.get(real) != self._job}):
            with changing_files_in(self.directory + b"\0receipts"):
                receipts = _load(self.directory)
                receipts.jobs.get(self._key, {}).update(news)
                write_state(self.directory, _SUFFIX, receipts)

    def void(self) -> None:
        """For when lines are added that cannot be recorded. Removing a file needs no room."""
        self._key = None
        remove_state(self.directory, _SUFFIX)

    def tell_its_holder(self) -> None:
        """Call it before adding lines without the receipt. This account's own receipts stay good. Raises OSError."""
        with changing_files_in(self.directory + b"\0receipts"):
            receipts = _load(self.directory)
            _give_new_stamp(self.directory)
            self._stamp = receipts.stamp = _stamp_of(self.directory)
            if receipts.jobs or receipts.marks:
                with contextlib.suppress(OSError):
                    write_state(self.directory, _SUFFIX, receipts)
