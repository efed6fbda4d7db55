"""Refuses a repeat under a key if a file outside the inputs has changed that the key's jobs have used, or still may.

The coordinator has already compared the options, the inputs and the software that the job is known to need. What is
left is told by the looks that each job has recorded (protocol/looks.py). A job that has not ended may yet use anything
that went with it, so all of that must be as it was too. What it will read in place, it reads as a new job would.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import stat
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from towline.client.looking import Gone, Live
from towline.client.members import Member
from towline.client.names import all_jobs
from towline.client.session import Session
from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.looks import look_at, names_in
from towline.host.tasks import for_each
from towline.protocol.api import GetJobs
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import ENDED, JobSpec, JobStatus, Stored
from towline.protocol.looks import MOST_LOOKS, Look, Use, decode_looks
from towline.protocol.settings import TIMES_FILE
from towline.protocol.snapshot import decode_snapshot
from towline.protocol.software import (
    COPIES,
    NAME_HASH_BYTES,
    NEVER_LISTED,
    SOFTWARE_FILE,
    SURVEY_FILE,
    NamedFile,
    Software,
    Survey,
    decode_software,
    name_hash,
)
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError
from towline.store.times import mtime_of
from towline.store.tree import File, HardLink, Symlink, parents_of, read_tree
from towline.store.tree_content import StoredContent

_JOBS_AT_ONCE = 16
_PATIENCE_S = 120.0  # for a job that is between two nodes, or whose stores are away
_OTHER_TIME = "that has another time now"
_CACHE = re.compile(rb"/etc/ld\.so\.cache|.*/__pycache__(/.*)?", re.DOTALL)

T = TypeVar("T")


async def require_same_files(session: Session, members: Sequence[Member], ids: Sequence[JobId]) -> None:
    """`ids` are the key's jobs, one for each member. The jobs that they have submitted count too.

    One that has been removed has no output that could mislead.
    """
    jobs = await session.leader.call(GetJobs(ids=list(ids), missing_ok=True), list[JobStatus])
    comparison, member_of = _Comparison(session), dict(zip(ids, members, strict=True))
    may_submit = any(each.spec.batch or each.spec.before or each.spec.after for each in members)
    later = await all_jobs(session, min(map(int, ids))) if may_submit else []
    for job in sorted(later, key=lambda job: int(job.id)):
        if job.id not in member_of and job.submitter in member_of:
            member_of[job.id] = member_of[job.submitter]
            jobs += [job] * (job.state not in ENDED or bool(job.incarnations))
    await for_each(jobs, lambda job: comparison.require_same(job, member_of[job.id]), _JOBS_AT_ONCE)


async def require_same_if_overtaken(
    session: Session, members: Sequence[Member], specs: Sequence[JobSpec], ids: Sequence[JobId]
) -> None:
    """While `specs` were uploaded, another submission may have taken the key. `ids` are then its jobs."""
    with contextlib.suppress(ConnectionError):  # jobs that have been acknowledged must be shown
        first = await session.leader.call(GetJobs(ids=[ids[0]], missing_ok=True), list[JobStatus])
        if first and first[0].bundle and first[0].bundle.root != specs[0].bundle:
            await require_same_files(session, members, ids)


class _Comparison:
    """Members share most of their looks and bundles, so each is fetched and checked once."""

    def __init__(self, session: Session) -> None:
        self._session, self._end_s = session, now_s() + _PATIENCE_S
        self._stored_looks: dict[Digest, list[Look]] = {}
        self._bundles: dict[Digest, _OldBundle] = {}
        self._stdin_times: dict[Digest, int] = {}
        self._turn = asyncio.Lock()
        self._look_again = functools.cache(lambda look: look_at(os.fsdecode(look.path), Use(look.use), look))

    async def require_same(self, job: JobStatus, member: Member) -> None:
        for wait_s in growing_waits():
            try:
                return await self._compare(job, member)
            except (Gone, StoreError) as error:
                if now_s() > self._end_s or (isinstance(error, StoreError) and error.code == "newer"):
                    text = f"this key was used for job {job.id}, and what that has read cannot be learnt just now"
                    why = str(error) or f"it is {job.state}, and its first node does not answer"
                    raise Refusal(f"{text} ({why}). Nothing was submitted; try again later", "key_in_doubt") from None
            await asyncio.sleep(wait_s)
            job = await self._session.job(job.id)

    async def _compare(self, job: JobStatus, member: Member) -> None:
        is_sent, looks = SURVEY_FILE in member.bundle, await self._looks_of(job)
        if looks is None and not is_sent:
            raise _refusal(job, "which ran under an earlier release, and so has no record of the files that it read")
        if len(looks or ()) > MOST_LOOKS:
            raise _refusal(job, f"which has looked at over {MOST_LOOKS:,} paths, too many to compare")
        async with self._turn:
            if changed := await asyncio.to_thread(self._first_changed, looks or ()):
                raise _refusal(job, f"which has looked at {changed}")
            if job.bundle and (stdin := await self._redated_stdin(job.bundle, member)):
                raise _refusal(job, f"whose standard input is {stdin}, and {_OTHER_TIME}")
            if not (is_sent and job.bundle):
                return
            if job.bundle.root not in self._bundles:
                self._bundles[job.bundle.root] = await _OldBundle.read(self._session, job.bundle, member)
            bundle = self._bundles[job.bundle.root]
            if used := await bundle.first_changed(look.path for look in looks or () if look.kind == "brought"):
                raise _refusal(job, f"which has looked at {used}, and that has changed since")
            if used := await asyncio.to_thread(bundle.first_redated, bundle.dated_by(looks or ())):
                raise _refusal(job, f"which has looked at {used}, and {_OTHER_TIME}")
            if looks is not None and (job.state == "completed" or job.partial):
                return
            changed = await bundle.first_changed(bundle.extras) or bundle.first_new(member)
            if changed := changed or await asyncio.to_thread(bundle.first_redated, bundle.datable):
                why = "may yet read it" if job.state not in ENDED else "may have read it"
                raise _refusal(job, f"and {changed} is not as it was then. That job {why}")

    async def _redated_stdin(self, stored: Stored, member: Member) -> Path | None:
        """The copy of a pipe has the time of its submission, which stands for nothing."""
        if not isinstance(path := member.bundle.get("stdin"), Path) or path.is_relative_to("/proc/self/fd"):
            return None
        if stored.root not in self._stdin_times:
            entries = (await read_tree(self._session.store.reader(stored.sites), stored.root)).entries
            files = (each for each in entries if isinstance(each, File))
            self._stdin_times[stored.root] = next((each.mtime_ns for each in files if each.path == b"stdin"), 0)
        return path if self._stdin_times[stored.root] != mtime_of(path.stat()) else None

    async def _looks_of(self, job: JobStatus) -> list[Look] | None:
        """None if it has run and kept no record. Raises Gone or StoreError if they cannot be had just now."""
        if job.state in ("running", "paused") or job.starting_lead:
            with contextlib.closing(Live(self._session, job, job.lead or job.starting_lead)) as live:
                try:
                    if (looks := await live.looks()) is None or job.state != "starting":
                        return looks
                    return [*looks, *(await self._saved_looks(job) or ())]
                except Gone:
                    if job.state != "starting" or (await self._session.job(job.id)).state != "starting":
                        raise
        return await self._saved_looks(job)

    async def _saved_looks(self, job: JobStatus) -> list[Look] | None:
        if not job.snapshot:
            return []
        reader = self._session.store.reader(job.snapshot.sites)
        payload = await reader.get_manifest(job.snapshot.root)
        digest = decode_snapshot(f"the stored data of job {job.id}", payload).looks
        if digest and digest not in self._stored_looks:
            self._stored_looks[digest] = decode_looks(await reader.get_manifest(digest))
        return self._stored_looks[digest] if digest else None

    def _first_changed(self, looks: Sequence[Look]) -> str | None:
        """A change of time is named only if nothing else differs, since most other changes bring one with them."""
        pairs = [(look, self._look_again(look)) for look in looks if look.kind != "brought"]
        for look, now in pairs:
            if not _is_same(look, now):
                return f"{_shown(look.path)}, and {_how_changed(look, now)}"
        return next((f"{_shown(look.path)}, and {_OTHER_TIME}" for look, now in pairs if _is_redated(look, now)), None)


def _is_same(look: Look, now: Look) -> bool:
    if look.kind == "present":
        return now.kind != "absent"
    return all(getattr(look, name) in (None, getattr(now, name)) for name in ("kind", "content", "mode", "size_bytes"))


def _is_redated(look: Look, now: Look) -> bool:
    if look.kind == "directory" and look.path == os.path.realpath(tempfile.gettempdirb()):
        return False  # any program changes its time, and so does a submission
    has_new_change_time = look.version and now.version and look.version[1] != now.version[1]
    return bool(has_new_change_time) or look.mtime_ns not in (None, now.mtime_ns)


def _how_changed(look: Look, now: Look) -> str:
    if look.kind == now.kind == "directory" and look.content is not None:
        then = {look.content[at : at + NAME_HASH_BYTES] for at in range(0, len(look.content), NAME_HASH_BYTES)}
        new = sorted(name for name in names_in(os.fsdecode(look.path), Use(look.use)) if name_hash(name) not in then)
        return f"{_shown(os.fsencode(new[0]))} is new there" if new else "a name has gone from there"
    return "that " + ("is new" if look.kind == "absent" else "is gone" if now.kind == "absent" else "has changed since")


class _OldBundle:
    """What went with a job besides the software that the key stands for: spare commands, and a script's neighbours."""

    def __init__(self, reader: Reader, files: dict[bytes, File], extras: Iterable[bytes]) -> None:
        self._content, self._files, self.extras = StoredContent([reader]), files, set(extras)
        self._verdicts: dict[bytes, bool] = {}
        self._survey, self._listable = Survey(listings={}), list[str]()
        self._times: dict[bytes, int] = {}  # by the submitter's path, for all that went with its time
        self._copied: set[bytes] = set()  # those of them that went as a file or a folder
        self._is_redated = functools.cache(self._has_other_time)
        self.datable: list[bytes] = []  # the paths whose times count while it is not known what the job looks at

    @classmethod
    async def read(cls, session: Session, stored: Stored, member: Member) -> "_OldBundle":
        reader = session.store.reader(stored.sites)
        entries = (await read_tree(reader, stored.root)).entries
        files = {entry.path: entry for entry in entries if isinstance(entry, File)}
        files |= {entry.path: files[entry.target] for entry in entries if isinstance(entry, HardLink)}
        needed, copies = set(map(os.fsencode, member.software)), os.fsencode(COPIES)
        extras = (
            name for name in files if name.startswith(copies + b"/") and needed.isdisjoint((name, *parents_of(name)))
        )
        bundle = cls(reader, files, (name.removeprefix(copies) for name in extras))
        dated = [each for each in entries if not isinstance(each, HardLink) and each.path.startswith(copies + b"/")]
        if os.fsencode(TIMES_FILE) in files:
            bundle._times = await bundle._decoded(TIMES_FILE, msgspec.msgpack.Decoder(dict[bytes, int]).decode)
        bundle._times |= {each.path.removeprefix(copies): each.mtime_ns for each in dated if each.mtime_ns}
        bundle._copied = {
            each.path.removeprefix(copies) for each in dated if each.mtime_ns and not isinstance(each, Symlink)
        }
        software = await bundle._decoded(SOFTWARE_FILE, decode_software)
        if isinstance(software, Software):  # the tree has an empty file in the place of each of these
            bundle.extras -= set(map(os.fsencode, (*software.left_behind, *software.links)))
            bundle._listable = software.listable
        bundle._survey = await bundle._decoded(SURVEY_FILE, _decode_survey)
        bundle.datable = bundle._datable(member)
        return bundle

    def _datable(self, member: Member) -> list[bytes]:
        """All but caches, and folders such as a home or /etc from which single files went, unless they are named."""
        whole = set(map(os.fsencode, member.bundle))
        named = set(map(os.fsencode, (*self._listable, *member.named_outside)))
        return [
            path
            for path in self._times
            if not _CACHE.fullmatch(path)
            and (path in named or not whole.isdisjoint((name := os.fsencode(COPIES) + path, *parents_of(name))))
        ]

    def dated_by(self, looks: Iterable[Look]) -> Iterator[bytes]:
        for look in looks:
            if look.kind == "brought" and (look.use & Use.DATED or os.fsencode(COPIES) + look.path in self._files):
                yield look.path

    def first_redated(self, paths: Iterable[bytes]) -> str | None:
        return next((_shown(path) for path in paths if path in self._times and self._is_redated(path)), None)

    def _has_other_time(self, path: bytes) -> bool:
        """A link went either as it is, or as a copy of its target."""
        with contextlib.suppress(OSError):
            return mtime_of(os.stat(path, follow_symlinks=path in self._copied)) != self._times[path]
        return True

    async def _decoded(self, name: str, decode: Callable[[bytes], T]) -> T:
        file = self._files[os.fsencode(name)]
        return decode(await self._content.read(file, 0, file.size_bytes))

    async def first_changed(self, paths: Iterable[bytes]) -> str | None:
        for path in sorted(self.extras.intersection(paths)):
            if path not in self._verdicts:
                self._verdicts[path] = await self._is_unchanged(path)
            if not self._verdicts[path]:
                return _shown(path)
        return None

    async def _is_unchanged(self, path: bytes) -> bool:
        old = self._files[os.fsencode(COPIES) + path]
        try:
            status = os.stat(path)
            if not stat.S_ISREG(status.st_mode) or (status.st_size, status.st_mode & 0o777) != (
                old.size_bytes,
                old.mode & 0o777,
            ):
                return False
            with open(path, "rb") as file:
                for start in range(0, old.size_bytes, MAX_CHUNK_BYTES):
                    if file.read(MAX_CHUNK_BYTES) != await self._content.read(old, start, start + MAX_CHUNK_BYTES):
                        return False
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            return False
        return True

    def first_new(self, member: Member) -> str | None:
        """A new name in a folder that the job could list, or a change to a file that it names but did not bring."""
        survey = member.bundle[SURVEY_FILE]
        assert isinstance(survey, bytes)
        then, now = self._survey.named, _decode_survey(survey).named
        named = (
            path
            for path in member.named_outside
            if _differs(then.get(key := name_hash(path), False), now.get(key, False))
        )
        return next(map(_shown, map(os.fsencode, itertools.chain(self._new_neighbours(), sorted(named)))), None)

    def _new_neighbours(self) -> Iterator[str]:
        went = {path for name in self._files for path in (name, *parents_of(name))}
        for folder in self._listable:
            if (listing := self._survey.listings.get(name_hash(folder))) and os.path.isdir(folder):
                packed = listing.directories + listing.others
                then = {packed[at : at + NAME_HASH_BYTES] for at in range(0, len(packed), NAME_HASH_BYTES)}
                names = sorted(name for name in os.listdir(folder) if name not in NEVER_LISTED)
                old = [os.path.join(folder, name) for name in names if name_hash(name) in then]
                if all(os.fsencode(COPIES + path) in went or os.path.islink(path) for path in old):
                    yield from (os.path.join(folder, name) for name in names if name_hash(name) not in then)


def _differs(then: NamedFile | bool | None, now: NamedFile | bool | None) -> bool:
    """None stands for a path that had no file, and False for one that the survey does not describe."""
    if isinstance(then, NamedFile) and isinstance(now, NamedFile):
        if then.fingerprint and now.fingerprint:
            return then.fingerprint != now.fingerprint
        return (then.size_bytes, then.mtime_ns) != (now.size_bytes, now.mtime_ns)
    return then is not False and now is not False and then != now


def _decode_survey(data: bytes) -> Survey:
    return msgspec.msgpack.decode(data, type=Survey)


def _shown(path: bytes) -> str:
    return path.removesuffix(b"/.").decode(errors="backslashreplace")


def _refusal(job: JobStatus, how: str) -> Refusal:
    return Refusal(
        f"this key was used for job {job.id}, {how}. Nothing was submitted; give new work a new key", "key_in_use"
    )
