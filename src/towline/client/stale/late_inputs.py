"""Finds the jobs that have used a version of a file which one shared directory would no longer have held.

A job's output says when it used its inputs, listed and looked in vain (pilot/files/replica/uses.py). The user's
changes are dated by the directory itself, here. `rivals.py` deals with those of other jobs.
"""

import asyncio
import contextlib
import functools
import math
import os
import stat
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path

from towline.client.deliveries import may_be_delivered
from towline.client.fetching.contents import Contents
from towline.client.fetching.record import FetchedPaths, Written, is_as, load_record, written_by_runs
from towline.client.session import Session
from towline.client.stale.job_uses import JobUses
from towline.client.stale.listings import shape_of
from towline.client.stale.rivals import Rivals
from towline.host.change_times import birth_ns
from towline.host.tasks import for_each
from towline.protocol.api import MAX_JOBS_PER_REQUEST, GetJobs
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.store.api import StoreError
from towline.store.looks import SHAPE, shapes_of
from towline.store.times import mtime_of
from towline.store.tree import SOUGHT_NAME_BYTES, WAS_PUT, Directory, File, History, Symlink, is_within, parents_of
from towline.store.tree_namespace import shown

_MOST_DIRECTORIES = 10_000
_JOBS_AT_ONCE = 8
_PATIENCE_S = 120.0  # for each completed job's record
_HINTS_PATIENCE_S = 20.0  # for those of all other jobs together, on which no exit status depends
_MADE_LATE = "in vain, since that was made after its submission. Make it first, or in a job that this one follows"
_CHANGED_LATE = "as it was at its submission, though it had been changed or removed by then. Give each job its own file"


def directories_below(top: str, most: int) -> Iterator[tuple[str, list[str]]]:
    """Each with the names in it, the nearest first. Links are followed, since their targets went with the job."""
    todo, seen = deque([top]), set[tuple[int, int]]()
    while todo and len(seen) < most:
        with contextlib.suppress(OSError):
            status = os.stat(directory := todo.popleft())
            if (status.st_dev, status.st_ino) not in seen:
                seen.add((status.st_dev, status.st_ino))
                entries = list(os.scandir(directory))
                todo += (entry.path for entry in entries if entry.is_dir())
                yield directory, [entry.name for entry in entries]


class _UsersFiles:
    def __init__(self, top: str) -> None:
        self._fetched = FetchedPaths(top)
        self._top, self._record = os.path.realpath(os.fsencode(top)), functools.cache(load_record)
        self._retired = functools.cache(written_by_runs)
        self._with_folders = functools.cache(
            lambda top: {each for path in self._retired(top) for each in (path, *parents_of(path))}
        )

    def brought(self, path: bytes, jobs: Collection[str] | None) -> list[Written]:
        """What a poll or a `run` has written there for one of these jobs, or for any. Those retire their records."""
        entries = filter(None, (self._retired(each).get(path) for each in {self._top, *parents_of(path)}))
        return [each for each in entries if jobs is None or each.job.partition(" ")[0] in jobs]

    def is_from(self, path: bytes, status: os.stat_result, jobs: Collection[str] | None) -> bool:
        return any(each.mtime_ns == mtime_of(status) for each in self.brought(path, jobs))

    def is_a_jobs(self, path: bytes) -> bool:
        """Whether a poll or a `run` has brought it, or a file in it."""
        return any(path in self._with_folders(each) for each in {self._top, path, *parents_of(path)})

    def has(self, path: bytes) -> bool:
        """Whether no fetch has made what lies there, or it has been changed since."""
        if os.fsdecode(path) not in self._fetched:
            return True
        entries = (self._record(each).written.get(path) for each in (self._top, *parents_of(path)))
        times_ns, status = {each.mtime_ns for each in entries if each}, _status_of(path)
        return bool(times_ns and status and stat.S_ISREG(status.st_mode) and mtime_of(status) not in times_ns)


def _status_of(path: bytes) -> os.stat_result | None:
    with contextlib.suppress(OSError):
        return os.lstat(path)
    return None


def _changed_since(top: str, since_ns: int) -> dict[str, int]:
    """When each file or folder that may be new last changed."""
    changed: dict[str, int] = {}
    for directory, names in directories_below(top, _MOST_DIRECTORIES):
        with contextlib.suppress(OSError):
            has_news = os.stat(directory).st_ctime_ns >= since_ns
            for path in (f"{directory}/{name}" for name in names if has_news):
                with contextlib.suppress(OSError):
                    changed[path] = os.lstat(path).st_ctime_ns
    is_users = _UsersFiles(top).has
    return {path: time_ns for path, time_ns in changed.items() if time_ns >= since_ns and is_users(os.fsencode(path))}


async def missed_inputs(session: Session, jobs: Sequence[JobStatus], since: float | None) -> dict[JobId, list[Path]]:
    """Of the jobs whose input directory is on this machine. `since` is a Unix time before their submission."""
    jobs = [job for job in jobs if job.snapshot and job.input_path and job.user == session.network.identity.name]
    changed_since = functools.cache(_changed_since)
    first_ns = int(1e9 * (since or min((job.inputs_at or job.submitted_at for job in jobs), default=0.0)))
    changed = {top: await asyncio.to_thread(changed_since, top, first_ns) for top in {job.input_path for job in jobs}}
    missed: dict[JobId, list[Path]] = {}

    async def look(job: JobStatus) -> None:
        from_ns, until_ns = int(1e9 * (since or job.inputs_at or job.submitted_at)), 1e9 * (job.ended_at or math.inf)
        is_later_leg = job.alias and not since  # only its inputs tell when its chain began
        news = (path for path, at_ns in changed[job.input_path].items() if from_ns <= at_ns)
        # A folder may have come in time, and have changed since.
        has_news = any(changed[job.input_path][path] <= until_ns or os.path.isdir(path) for path in news)
        if (is_later_leg or has_news) and (uses := await _uses_of(session, job)):
            since_ns = from_ns if since else min(from_ns, uses.submitted_ns)
            late = functools.partial(changed_since, job.input_path, min(since_ns, first_ns))
            missed[job.id] = await _still_missed(
                session, uses, await asyncio.to_thread(_missed_by, uses, since_ns, late)
            )

    await for_each([job for job in jobs if job.state == "completed"], look, _JOBS_AT_ONCE)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_HINTS_PATIENCE_S):
            await for_each([job for job in jobs if job.state != "completed"], look, _JOBS_AT_ONCE)
    return {job.id: missed[job.id] for job in jobs if missed.get(job.id)}


async def _uses_of(session: Session, job: JobStatus) -> JobUses | None:
    """None if the job has been removed, or if it has not completed and its record is out of reach."""
    try:
        async with asyncio.timeout(_PATIENCE_S):
            return await JobUses.read(session, job, _exempt(job))
    except (Refusal, StoreError, TimeoutError, ConnectionError) as error:
        if job.state != "completed" or (isinstance(error, Refusal) and error.code in ("unknown_job", "gone")):
            return None
        raise Refusal(
            f"job {job.id} has completed, but could not be checked: {str(error) or 'the stores do not answer'}. It may"
            f" have missed a file that was made in {job.input_path} after its submission. `towline wait` checks again",
            "unchecked",
        ) from error


def _exempt(job: JobStatus) -> list[str]:
    return [job.call.command, job.call.output, job.call.error] if job.call else []


def _missed_by(uses: JobUses, since_ns: int, late: Callable[[], Collection[str]]) -> list[Path]:
    """`late` lists the directory's new files, which only looks without a whole path need."""
    looks, by_name = dict(uses.looks), uses.output.sought
    is_vague = any(key.startswith(SHAPE) for key in looks) or any(at_ns != WAS_PUT for at_ns in by_name.values())
    for path in (uses.before.resolve(os.fsencode(path)) for path in late()) if is_vague else ():
        times_ns = [looks.get(key, 0) for key in (path, *shapes_of(path))]
        looks[path] = max(by_name.get(os.path.basename(path)[:SOUGHT_NAME_BYTES], 0), *times_ns)
    return _made_before(uses, since_ns, looks)


def _made_before(uses: JobUses, since_ns: int, looks: Mapping[bytes, int]) -> list[Path]:
    """The paths at which the user had made something by the time of the job's look."""
    users = _UsersFiles(uses.job.input_path)

    def is_users(path: bytes, status: os.stat_result) -> bool:
        # If this job has made the file too, `rivals.py` compares it with any other job's.
        is_earlier = users.is_from(path, status, None if path in uses.after.entries else uses.forerunners)
        return users.has(path) and not (is_earlier or _awaits_removal(path, status, uses.inputs.history.get(path)))

    return [
        Path(os.fsdecode(path))
        for path, at_ns in sorted(looks.items())
        if not (path.startswith(SHAPE) or path in uses.before.entries or at_ns >= WAS_PUT)
        and any(is_users(*each) for each in _late_names(uses, path, since_ns, at_ns))
        and not may_be_delivered(os.fsdecode(path), uses.job.deliveries)
    ]


def _late_names(uses: JobUses, path: bytes, since_ns: int, at_ns: int) -> Iterator[tuple[bytes, os.stat_result]]:
    """The path, if it was made between those times. Or else the folders and links with which it has come then.

    A move sets the change time of what is moved and of the folder that gets it, and leaves those of all inside.
    """
    if not (status := _status_of(path)) or status.st_ctime_ns > at_ns:
        return
    if status.st_ctime_ns >= max(since_ns, uses.replaced_ns(path)):
        yield path, status
        return
    late = []
    for name in parents_of(path) if path not in uses.inputs.history else ():
        if name in uses.before.entries or is_within(uses.before.directory, name) or not uses.counts(name):
            continue
        if not ((own := _status_of(name)) and (above := _status_of(os.path.realpath(os.path.dirname(name))))):
            return
        if (came_ns := min(own.st_ctime_ns, above.st_ctime_ns)) > at_ns:
            return
        late += [(name, own)] * (came_ns >= max(since_ns, uses.replaced_ns(name)))
    yield from late


def _missed_in_listings(uses: JobUses, since_ns: int, repeated_ns: int) -> list[Path]:
    """A loop may write a new input and submit, again and again. What it made before `repeated_ns` is for later jobs."""
    users, looks = _UsersFiles(uses.job.input_path), {}
    for folder, listing in uses.listings.items():
        had = set(map(os.fsdecode, uses.before.names_in(folder)))
        shapes, is_top = set(map(shape_of, had)), folder == uses.before.directory
        with contextlib.suppress(OSError):
            for name in filter(listing.sought_ns, set(os.listdir(os.fsdecode(folder))) - had):
                path = folder + b"/" + os.fsencode(name)
                sought_ns = listing.sought_ns(name, may_be_folder=os.path.isdir(path))
                if sought_ns and uses.counts(path) and (status := _status_of(path)):
                    may_be_next = is_top or shape_of(name) in shapes
                    if not (may_be_next and status.st_ctime_ns <= repeated_ns) and not users.is_a_jobs(path):
                        looks[path] = sought_ns
    return _made_before(uses, since_ns, looks)


def _awaits_removal(path: bytes, status: os.stat_result, history: History | None) -> bool:
    """Whether this may be the very thing that an earlier job has removed. Nothing shows that a folder is another."""
    if history and isinstance(base := history.base, File | Symlink):
        return is_as(base, base.mtime_ns, status, path)
    return history is not None and stat.S_ISDIR(status.st_mode)


def _last_changed_folder(path: bytes, top: bytes) -> os.stat_result | None:
    """Of those on the way from the input directory to this one."""
    folders = (_status_of(each) for each in (path, *parents_of(path)) if not is_within(top, each))
    return max(filter(None, folders), key=lambda status: status.st_ctime_ns, default=None)


async def _still_missed(session: Session, uses: JobUses, missed: list[Path]) -> list[Path]:
    """Leaves out what the job then made itself, if that equals the user's. A model writes its own restart file."""
    assert uses.job.snapshot
    contents, left = Contents([session.store.reader(uses.job.snapshot.sites)]), []
    for path in await _not_put(session, uses, missed):
        made, status = uses.after.entries.get(real := bytes(path)), _status_of(os.path.realpath(bytes(path)))
        if (write := uses.writes.get(real)) and write.is_append:  # its lines come back after the user's
            is_equal = True
        elif isinstance(made, File):
            is_equal = bool(status and await contents.holds(os.path.realpath(real), status, made))
        elif isinstance(made, Symlink):
            is_equal = path.is_symlink() and os.readlink(real) == made.target
        else:
            is_equal = made is not None and path.is_dir()
        left += [] if is_equal else [path]
    return left


async def _not_put(session: Session, uses: JobUses, missed: list[Path]) -> list[Path]:
    """Leaves out the user's own copies of files that were put to an earlier job, which must have removed them."""
    ids = [str(id) for id in uses.inputs.had[-MAX_JOBS_PER_REQUEST:]] if missed else []
    for job in await session.leader.call(GetJobs(ids=ids, missing_ok=True), list[JobStatus]) if ids else ():
        put_ns = 1e9 * max((each.sent_at for each in job.events if each.files), default=0.0)
        older = [path for path in missed if (status := _status_of(bytes(path))) and status.st_ctime_ns <= put_ns]
        if older and job.snapshot:
            with contextlib.suppress(Refusal, StoreError):  # it has been removed, or its data is out of reach
                was_put = (await JobUses.read(session, job)).was_put
                missed = [path for path in missed if not (path in older and was_put(bytes(path)))]
    return missed


def _touched_before(uses: JobUses, since_ns: int, times_ns: Mapping[bytes, int]) -> list[bytes]:
    """The inputs that may have been different here by the time that the job used them."""
    users, touched = _UsersFiles(uses.job.input_path), []
    above = functools.cache(functools.partial(_last_changed_folder, top=uses.before.directory))
    supplied, had = set(uses.inputs.supplied), uses.forerunners
    submitted = {path for at, path in enumerate(uses.before.entries) if at not in supplied}
    submitted -= {  # a folder that an earlier job has made is not `supplied`
        path
        for path, history in uses.inputs.history.items()
        if isinstance(uses.before.entries.get(path), Directory) and not isinstance(history.base, Directory)
    }
    for path, at_ns in times_ns.items():
        if path not in submitted and path not in uses.inputs.history:  # a filled template
            continue
        if status := _status_of(path):
            is_users = users.has(path) and not users.is_from(path, status, had)
            is_candidate = is_users and not may_be_delivered(os.fsdecode(path), uses.job.deliveries)
            sent = uses.before.entries[path] if path in submitted else None
            if isinstance(sent, File) and status.st_ctime_ns < since_ns and (folder := above(os.path.dirname(path))):
                # It may have come with a folder. Moving that sets only the folder's change time.
                may_be_moved = folder.st_ctime_ns != folder.st_mtime_ns or not is_as(sent, sent.mtime_ns, status, path)
                status = folder if may_be_moved else status
        else:  # only its folder tells by when it had gone
            status, is_candidate = next(filter(None, map(_status_of, parents_of(path))), None), path in submitted
        if is_candidate and status and max(since_ns, uses.replaced_ns(path)) <= status.st_ctime_ns <= at_ns:
            touched.append(path)
    return touched


def _stale_reads(uses: JobUses, since_ns: int) -> list[bytes]:
    """Like `_touched_before`. After a file's opening, only a write to that very file counts."""
    held = uses.held_since
    later = _touched_before(uses, since_ns, {path: uses.reads[path] for path in held})
    has_all = functools.cache(functools.partial(_has_all_submitted_files, uses))
    in_place = [path for path in later if _was_written_in_place(path, held[path], since_ns, has_all)]
    return _touched_before(uses, since_ns, uses.reads | held) + in_place


def _has_all_submitted_files(uses: JobUses) -> bool:
    supplied = set(uses.inputs.supplied)
    entries = (each for at, each in enumerate(uses.before.entries.items()) if at not in supplied)
    return all(_status_of(path) for path, entry in entries if isinstance(entry, File))


def _was_written_in_place(path: bytes, since_ns: int, submitted_ns: int, has_all_inputs: Callable[[], bool]) -> bool:
    """Whether the file has changed since then, and already lay there.

    A `chmod` after the write leaves the same times as a move. But a file that is older than the submission would mostly
    have come from another input's place.
    """
    status, folder = _status_of(path), _status_of(os.path.dirname(path))
    if not (status and folder and status.st_ctime_ns >= since_ns):
        return False
    if folder.st_ctime_ns < since_ns:
        return True
    if (born_ns := birth_ns(path)) is None or born_ns >= since_ns:
        return False
    if status.st_mtime_ns == status.st_ctime_ns:  # as no move leaves
        return True
    return born_ns < submitted_ns and since_ns <= status.st_mtime_ns < status.st_ctime_ns and has_all_inputs()


def _is_still_there(uses: JobUses, path: bytes) -> bool:
    """Whether a test would find the same kind of thing, or a link lead to the same place."""
    found, history = uses.before.entries[path], uses.inputs.history.get(path)
    if not isinstance(found, Symlink):
        return os.path.isdir(path) if isinstance(found, Directory) else os.path.isfile(path)
    links = (each for each in (found, history and history.base) if isinstance(each, Symlink))
    ends = {os.path.realpath(os.path.join(os.path.dirname(path), link.target)) for link in links}
    return os.path.realpath(path) in ends


async def _users_change(session: Session, uses: JobUses, since_ns: int, repeated_ns: int) -> str:
    late = functools.partial(_changed_since, uses.job.input_path, since_ns)
    for missed in await _still_missed(session, uses, await asyncio.to_thread(_missed_by, uses, since_ns, late)):
        return f"looked for {shown(bytes(missed))} {_MADE_LATE}"
    unlisted = await asyncio.to_thread(_missed_in_listings, uses, since_ns, repeated_ns)
    for missed in await _still_missed(session, uses, unlisted):
        return f"listed {shown(bytes(missed.parent))}, and so looked for {shown(bytes(missed))} {_MADE_LATE}"
    assert uses.job.inputs
    contents = Contents([session.store.reader(uses.job.inputs.sites)])
    users, had = _UsersFiles(uses.job.input_path), uses.forerunners
    for path in await asyncio.to_thread(_stale_reads, uses, since_ns):
        read, status = uses.before.entries[path], _status_of(real := os.path.realpath(path))
        # The directory may hold an older version, which jobs that this one has had went on to change.
        versions = [read, *(each.entry for each in users.brought(path, had) if not each.is_merged)]
        if status and (history := uses.inputs.history.get(path)) and isinstance(base := history.base, File):
            versions += [base] * (history.writes[0].is_append or is_as(base, base.mtime_ns, status, real))
        for version in versions:
            if status and isinstance(version, File) and await contents.holds(real, status, version):
                break
        else:
            return f"read {shown(path)} {_CHANGED_LATE}"
    for path in await asyncio.to_thread(_touched_before, uses, since_ns, uses.found()):
        if not _is_still_there(uses, path):
            end, status = uses.before.entries.get(uses.before.resolve(path)), _status_of(real := os.path.realpath(path))
            if not (status and isinstance(end, File) and await contents.holds(real, status, end)):
                return f"found {shown(path)} {_CHANGED_LATE}"
    return ""


async def record(session: Session, rivals: Rivals, job: JobStatus, since: float, exempt: Collection[str]) -> None:
    """For a job of the stand-ins, to which the user is a rival too. `since` is as above, or 0 if it is not known."""
    uses = await JobUses.read(session, job, exempt)
    await uses.read_scripts(session)
    since, repeated_at = since or uses.submitted_ns / 1e9, rivals.repeated_at.get(job.id, 0.0)
    finding = (
        await _users_change(session, uses, int(1e9 * since), int(1e9 * repeated_at)) if job.state == "completed" else ""
    )
    await asyncio.to_thread(rivals.add, uses, since, finding)


def _forked_chains(jobs: Sequence[JobStatus]) -> list[list[JobStatus]]:
    """The ended jobs that others have submitted, by chain. If none has submitted two, all are in order."""
    chains = defaultdict[JobId, list[JobStatus]](list)
    for job in sorted(jobs, key=lambda job: int(job.id)):
        if job.call and job.state in ENDED and job.snapshot:
            chains[job.call.place.first].append(job)
    return [chain for chain in chains.values() if len({job.submitter for job in chain}) < len(chain)]


async def races(session: Session, jobs: Sequence[JobStatus], tell: Callable[[str], object]) -> dict[JobId, str]:
    """What each job did for which it does not pass, with the others of its chain among these as its rivals."""
    findings, follows = dict[JobId, str](), defaultdict[JobId, list[JobId]](list)
    for job in sorted(jobs, key=lambda job: int(job.id)):
        if call := job.call:
            named = follows[str(int(job.id) - 1)] if call.follows is None else call.follows
            follows[job.id] = list({job.submitter, *named})
    for chain in _forked_chains(jobs):
        with Rivals.open() as rivals:
            for job in chain:
                with contextlib.suppress(Refusal):  # it has been removed
                    uses = await JobUses.read(session, job, _exempt(job))
                    await uses.read_scripts(session)
                    await asyncio.to_thread(rivals.add, uses, 0.0)
                    rivals.note_ancestors(job.id, follows.__getitem__)
                    rivals.note_order(job.id, follows[job.id])
            findings |= {job.id: await rivals.judge(session, job.id) for job in chain}
            for doubt in rivals.doubts.values():
                tell(doubt)
    return {id: finding for id, finding in findings.items() if finding}
