"""Judges jobs that would have shared one directory under a queue, and that each had a copy of it here.

Two of them are rivals if neither has had the other's changes. A job does not pass if
1. it read an input after a rival had changed or removed that, or found one that a rival had removed or relinked,
2. it looked in vain for a file after a rival had made it, by name or in a listing, and did not make an equal one, or
3. it and a rival both replaced a file, and the versions differ or both had read the old one.

A listing that only may have been after a rival's name passes with a note, if a queue could have run it first.

If the reader has passed before the writer is recorded, the writer carries the failure. The record is a database, since
each poll of the stand-ins is a process of its own, and a member must not cost a look at all others of its array.
"""

import contextlib
import itertools
import math
import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

import msgspec

from towline.chains.tree_history import look_of
from towline.client.fetching.contents import Contents
from towline.client.fetching.record import is_as
from towline.client.session import Session
from towline.client.stale.job_uses import JobUses
from towline.client.stale.listings import Listing
from towline.protocol.base import JobId
from towline.store.api import StoreError
from towline.store.looks import shapes_of
from towline.store.tree import WAS_PUT, File, Symlink, parents_of
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Named, shown

_FOUND, _LISTED = b"?", b"*"  # before a path: only what kind of thing is there matters, or which names are new in it
_MAYBE_FOUND = b"~"  # like _FOUND, for a name that a listing in doubt has shown
_HELD = b"<"  # likewise: the file was open, so only a write to that very file matters
# A key is a path, one of those, or a shape of store/looks.py. No change before `after_ns` matters to that job.
_SCHEMA = """
CREATE TABLE IF NOT EXISTS jobs (job INTEGER PRIMARY KEY, facts BLOB, back_at REAL, has_passed INTEGER);
CREATE TABLE IF NOT EXISTS uses (job INTEGER, key BLOB, at_ns INTEGER, after_ns INTEGER, found BLOB);
CREATE TABLE IF NOT EXISTS writes (job INTEGER, key BLOB, at_ns INTEGER, after_ns INTEGER, replaces INTEGER, what BLOB);
CREATE INDEX IF NOT EXISTS uses_by_job ON uses (job);
CREATE INDEX IF NOT EXISTS uses_by_key ON uses (key, at_ns);
CREATE INDEX IF NOT EXISTS writes_by_job ON writes (job);
CREATE INDEX IF NOT EXISTS writes_by_key ON writes (key, at_ns);
"""
_WRITES_BEFORE_USES = """
SELECT uses.key, found, writes.job, writes.at_ns, what FROM uses JOIN writes USING (key)
WHERE uses.job = ?1 AND writes.at_ns BETWEEN uses.after_ns AND uses.at_ns
AND (?2 IS NULL OR writes.job = ?2 OR substr(uses.key, 1, 1) != CAST('*' AS BLOB))
ORDER BY uses.key, writes.at_ns DESC
"""
_WRITES_BETWEEN = "SELECT job FROM writes WHERE key = ? AND at_ns BETWEEN ? AND ?"
_PASSED_READERS = """
SELECT DISTINCT uses.job FROM writes CROSS JOIN uses USING (key) CROSS JOIN jobs ON jobs.job = uses.job
WHERE writes.job = ? AND uses.job != writes.job AND uses.at_ns >= writes.at_ns AND has_passed
"""
_PASSED_WRITERS = """
SELECT own.what, other.job, other.what
FROM writes AS own CROSS JOIN writes AS other USING (key) CROSS JOIN jobs ON jobs.job = other.job
WHERE own.job = ? AND other.job != own.job AND own.replaces AND other.replaces AND other.at_ns > own.after_ns
AND has_passed
"""
_LOCK_PATIENCE_S = 60.0
_FIRST_LINE_BYTES = 4096
_ADVICE = "Give each job its own file, or let one job wait for the other"


class _Job(msgspec.Struct):
    id: int
    made_at: float  # its `JobStatus.submitted_at`. After a restore, another job may have its id
    ended_at: float | None  # and this one may end again
    since_at: float  # its directory holds what had come back before this
    submitted_at: float  # and nothing that came back after this
    had: set[int]
    sites: list[str]
    finding: str  # of a change of the user's
    back_at: float = math.inf
    knows_ancestors: bool = False  # its inputs name the jobs that it has had
    awaited: set[int] = set()  # the jobs that its dependencies name
    is_of_tool: bool = False  # Cylc or Snakemake has submitted it, which knew of no end that a poll had not reported

    def has_had(self, other: "_Job") -> bool:
        return other.id == self.id or other.id in self.had or other.back_at < self.since_at


class _Change(msgspec.Struct, array_like=True):
    path: bytes
    old: Named | None
    new: Named | None
    is_append: bool
    had_read: bool


class Rivals:
    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        self.repeated_at: dict[JobId, float] = {}  # when a script named like that job's was last submitted from there
        self.doubts: dict[JobId, str] = {}  # by job: a note on a listing that has passed in doubt

    @classmethod
    @contextlib.contextmanager
    def open(cls, path: Path | None = None) -> Iterator["Rivals"]:
        """With no path, nothing is kept."""
        try:
            with contextlib.closing(sqlite3.connect(path or "", _LOCK_PATIENCE_S, check_same_thread=False)) as database:
                database.executescript(_SCHEMA)
                yield cls(database)
        except sqlite3.DatabaseError as error:
            raise OSError(f"{path or 'a temporary file'}: {error}") from None

    def has(self, id: JobId, made_at: float, ended_at: float | None) -> bool:
        return (job := self._job(int(id))) is not None and (job.made_at, job.ended_at) == (made_at, ended_at)

    def add(self, uses: JobUses, since_at: float, finding: str = "") -> None:
        """The uses of a job that has not completed do not matter, but its files come back too."""
        job, id, encode = uses.job, int(uses.job.id), msgspec.msgpack.encode
        assert job.inputs and job.snapshot
        writes, own_shapes, new_names = [], set[bytes](), set[bytes]()
        for path, write in sorted(uses.writes.items(), key=lambda each: each[1].at_ns):
            old, new = uses.before.entries.get(path), uses.after.entries.get(path)
            change = encode(_Change(path, old, new, write.is_append, path in uses.reads))
            shapes = shapes_of(path) if old is None else ()
            own_shapes.update(shapes)
            writes.append((id, path, write.at_ns, uses.replaced_ns(path), bool(new) and not write.is_append, change))
            writes += [(id, shape, write.at_ns, 0, False, change) for shape in shapes]
            if path in uses.kept_inodes:
                writes.append((id, _HELD + path, write.at_ns, 0, False, change))
            if old and (type(old) is not type(new) or isinstance(new, Symlink)):
                writes += [(id, kind + path, write.at_ns, 0, False, change) for kind in (_FOUND, _MAYBE_FOUND)]
            for name in (path, *parents_of(path)) if new else ():
                if name in new_names or name in uses.before.entries or name == uses.before.directory:
                    break
                new_names.add(name)
                plain = File(name) if isinstance(uses.after.entries.get(name), File) else None
                made = encode(_Change(name, None, plain, False, False))
                writes.append((id, _LISTED + os.path.dirname(name), write.at_ns, 0, False, made))
        for path, at_ns in uses.new_folders.items():
            made = encode(_Change(path, None, uses.after.entries[path], False, False))
            keys = [path] + [_LISTED + os.path.dirname(path)] * (path not in new_names)
            writes += [(id, key, at_ns, 0, False, made) for key in keys]
        used = [
            (id, key, at_ns, uses.replaced_ns(key), encode(uses.before.entries.get(key)))
            for key, at_ns in (uses.looks | uses.reads | uses.held_since).items()
            if job.state == "completed" and at_ns != WAS_PUT and key not in own_shapes and key not in uses.new_folders
        ]
        if job.state == "completed":
            for path, at_ns in uses.held_since.items():
                used.append((id, _HELD + path, uses.reads[path], at_ns, encode(uses.before.entries[path])))
            sure = uses.found(surely=True)
            for kind, found in ((_FOUND, sure), (_MAYBE_FOUND, dict(uses.found().items() - sure.items()))):
                for path, at_ns in found.items():
                    used.append((id, kind + path, at_ns, uses.replaced_ns(path), encode(uses.before.entries[path])))
            for path, listing in (each for each in uses.listings.items() if each[1].patterns):
                names = {*uses.before.names_in(path), *uses.after.names_in(path)}
                used.append((id, _LISTED + path, max(listing.patterns.values()), 0, encode((listing, names))))
        sites, had = list({*job.inputs.sites, *job.snapshot.sites}), set(map(int, uses.forerunners))
        facts = _Job(id, job.submitted_at, job.ended_at, since_at, uses.submitted_ns / 1e9, had, sites, finding)
        facts.knows_ancestors = bool(uses.inputs.had)
        with self._database as database:
            database.execute("BEGIN IMMEDIATE")
            if not self.has(job.id, job.submitted_at, job.ended_at):  # another poll may have been quicker
                self._forget_lost_run(facts)
                database.execute("INSERT INTO jobs VALUES (?, ?, ?, 0)", (id, encode(facts), math.inf))
                database.executemany("INSERT INTO uses VALUES (?, ?, ?, ?, ?)", used)
                database.executemany("INSERT INTO writes VALUES (?, ?, ?, ?, ?, ?)", writes)

    def _forget_lost_run(self, job: _Job) -> None:
        """After a restore: its own record, and those of the jobs that had followed it then."""
        for (id,) in self._rows("SELECT job FROM jobs WHERE job >= ?", job.id) if self._job(job.id) else ():
            other = self._job(id)
            if id == job.id or (other and job.id in other.had and (other.ended_at or 0) < (job.ended_at or 0)):
                self._forget("job = ?", id)

    def note_ancestors(self, id: JobId, follows: Callable[[JobId], Iterable[JobId]]) -> None:
        """The inputs that an earlier release has gathered do not say whose changes they hold."""
        if (job := self._job(int(id))) and not job.knows_ancestors:
            todo, seen = [id], set[JobId]()
            for each in todo:
                todo += (news := set(follows(each)) - seen)
                seen |= news
            self.note_fetched(id, map(int, seen))

    def note_fetched(self, id: JobId, others: Iterable[int]) -> None:
        """Their files had come to the job's directory, though neither its inputs nor a poll say so."""
        with self._database as database:
            if (job := self._job(int(id))) and not job.had.issuperset(others := set(others)):
                job.had.update(others)
                database.execute("UPDATE jobs SET facts = ? WHERE job = ?", (msgspec.msgpack.encode(job), job.id))

    def note_order(self, id: JobId, awaited: Iterable[JobId], *, is_of_tool: bool = False) -> None:
        with self._database as database:
            if job := self._job(int(id)):
                job.awaited, job.is_of_tool = set(map(int, awaited)), is_of_tool
                database.execute("UPDATE jobs SET facts = ? WHERE job = ?", (msgspec.msgpack.encode(job), job.id))

    def not_back(self) -> list[JobId]:
        return [str(id) for (id,) in self._rows("SELECT job FROM jobs WHERE back_at = ?", math.inf)]

    def note_back(self, times_at: Mapping[JobId, float], oldest_at: float) -> None:
        """Also forgets the jobs that were back before `oldest_at`, since every unended job has had those."""
        with self._database as database:
            rows = [(at, int(id)) for id, at in times_at.items()]
            database.executemany("UPDATE jobs SET back_at = ? WHERE job = ?", rows)
            self._forget("back_at < ?", oldest_at)

    def _forget(self, condition: str, value: float) -> None:
        for table in ("uses", "writes", "jobs"):
            self._rows(f"DELETE FROM {table} WHERE job IN (SELECT job FROM jobs WHERE {condition})", value)

    def _rows(self, query: str, *values: float | None) -> list[sqlite3.Row]:
        return self._database.execute(query, values).fetchall()

    def _job(self, id: int) -> _Job | None:
        for facts, back_at in self._rows("SELECT facts, back_at FROM jobs WHERE job = ?", id):
            return msgspec.structs.replace(msgspec.msgpack.decode(facts, type=_Job), back_at=back_at)
        return None

    async def judge(self, session: Session, id: JobId) -> str:
        """What the job did for which it does not pass, if anything."""
        if not (job := self._job(int(id))):
            return ""
        self._set_passed(job, True)  # first, so that of two that are judged at once, one finds the other
        finding = await self._stale_use(session, job) or job.finding or await self._lost_update(session, job)
        for (reader_id,) in [] if finding else self._rows(_PASSED_READERS, job.id):
            reader = self._job(reader_id)
            if reader and not reader.has_had(job) and (use := await self._stale_use(session, reader, job.id)):
                finding = f"fails in the place of job {reader.id}, which was reported first. That {use}"
                break
        self._set_passed(job, not finding)
        return finding

    def _set_passed(self, job: _Job, has_passed: bool) -> None:
        with self._database:
            self._rows("UPDATE jobs SET has_passed = ? WHERE job = ?", has_passed, job.id)

    async def _stale_use(self, session: Session, job: _Job, only_of: int | None = None) -> str:
        for key, rows in itertools.groupby(self._rows(_WRITES_BEFORE_USES, job.id, only_of), lambda row: row[0]):
            if key.startswith(_LISTED):
                if finding := self._missed_in_listing(job, list(rows)):
                    return finding
                continue
            for _, encoded, writer_id, at_ns, what in rows:
                change = msgspec.msgpack.decode(what, type=_Change)
                if only_of in (None, writer_id) and (writer := self._rival(job, writer_id)):
                    found: Named | None = msgspec.msgpack.decode(encoded, type=Named | None)
                    # The user's newer file has replaced it, or it came back just as the job was being submitted.
                    may_hold = not change.is_append or writer.back_at < job.submitted_at
                    is_held = found and found.mtime_ns >= at_ns and may_hold
                    versions = _Versions(session, change.path, job, writer)
                    is_stale = not is_held and await versions.differ(found, change, self._own(job, key))
                    is_in_doubt = key.startswith(_MAYBE_FOUND)
                    if is_stale and not (is_in_doubt and self._passes_in_doubt(job, writer, change.path)):
                        verb = "found" if is_in_doubt or key.startswith(_FOUND) else "read"
                        return _describe(found, change, writer.id, verb)
                if not change.is_append and key.lstrip(_FOUND + _MAYBE_FOUND + _HELD) == change.path:
                    break
        return ""

    def _passes_in_doubt(self, job: _Job, writer: _Job, path: bytes) -> bool:
        """Only if a queue could have run the job before the writer. It then gets a note."""
        awaited = filter(None, map(self._job, job.awaited))
        if writer.id in job.awaited or any(writer.id in each.had for each in awaited):
            return False
        if not job.is_of_tool and (writer.ended_at or math.inf) < job.submitted_at:
            return False
        self.doubts.setdefault(
            str(job.id),
            f"job {job.id} listed {shown(os.path.dirname(path))} as it was before job {writer.id} made or removed"
            f" {shown(path)}. If it was after that name, let it wait for that job",
        )
        return True

    def _rival(self, job: _Job, id: int) -> _Job | None:
        other = self._job(id) if id not in job.had else None
        return other if other and not job.has_had(other) and not other.has_had(job) else None

    def _missed_in_listing(self, job: _Job, rows: list[sqlite3.Row]) -> str:
        listing, names = msgspec.msgpack.decode(rows[0][1], type=tuple[Listing, set[bytes]])
        for _, _, writer_id, at_ns, what in rows:
            made = msgspec.msgpack.decode(what, type=_Change)
            folder, name = os.path.split(path := made.path)
            for each in (listing.sure, listing) if name not in names else ():
                listed_ns = each.sought_ns(os.fsdecode(name), may_be_folder=not isinstance(made.new, File))
                if at_ns > listed_ns or not (writer := self._rival(job, writer_id)):
                    continue
                removals = self._database.execute(_WRITES_BETWEEN, (_FOUND + path, at_ns, listed_ns)).fetchall()
                if not removals and (each is listing.sure or not self._passes_in_doubt(job, writer, path)):
                    what = f"listed {shown(folder)} and did not find {shown(path)}, though job {writer_id} had made it"
                    return f"{what} by then. Each job works on a copy of the directory. {_ADVICE}"
        return ""

    def _own(self, job: _Job, path: bytes) -> _Change | None:
        rows = self._database.execute("SELECT what FROM writes WHERE +job = ? AND key = ?", (job.id, path)).fetchall()
        return msgspec.msgpack.decode(rows[0][0], type=_Change) if rows else None

    async def _lost_update(self, session: Session, job: _Job) -> str:
        equal = set[bytes]()  # all that have passed made the same version, so one comparison is enough
        for own_what, other_id, other_what in self._rows(_PASSED_WRITERS, job.id):
            own, theirs = (msgspec.msgpack.decode(what, type=_Change) for what in (own_what, other_what))
            both_read = own.had_read and theirs.had_read
            other = self._job(other_id) if both_read or own.path not in equal else None
            if not other or job.has_had(other) or other.has_had(job) or look_of(own.old) == look_of(theirs.new):
                continue
            are_equal, path = _Versions(session, own.path, job, other).are_equal, shown(own.path)
            if await are_equal(own.old, own.new) or await are_equal(theirs.old, theirs.new):
                continue
            if not await are_equal(own.new, theirs.new):
                return f"wrote {path}, which job {other.id} also wrote, and neither followed the other. {_ADVICE}"
            if both_read:
                return f"read and rewrote {path}, and so did job {other.id}, so one change may be lost. {_ADVICE}"
            equal.add(own.path)
        return ""


class _Versions:
    """Compares two jobs' versions of a file. One that is neither in the stores nor at its path equals no other."""

    def __init__(self, session: Session, path: bytes, *jobs: _Job) -> None:
        reader = session.store.reader(sorted({site for job in jobs for site in job.sites}))
        self._path, self._content, self._here = path, StoredContent([reader]), Contents([reader])

    async def are_equal(self, one: Named | None, other: Named | None) -> bool:
        if not (isinstance(one, File) and isinstance(other, File)):
            return look_of(one) == look_of(other)
        with _unless_lost():
            return await self._content.are_equal(one, other)
        for back, stored in ((one, other), (other, one)):
            with contextlib.suppress(OSError):
                if one.size_bytes == other.size_bytes and is_as(back, back.mtime_ns, os.lstat(self._path), self._path):
                    return await self._here.begins_with(self._path, stored)
        return False

    async def differ(self, found: Named | None, change: _Change, own: _Change | None) -> bool:
        """Whether a rival's change matters to a job that has `found` this, and then made its `own`."""
        if found or not own or not change.new:
            return not await self.are_equal(found, change.new)
        if not (own.is_append and isinstance(own.new, File) and isinstance(change.new, File)):
            return not await self.are_equal(own.new, change.new)
        # Fortran looks for a file before it appends. So that counts only if both began alike, as with a table's head.
        with _unless_lost():
            starts = [await self._content.read(file, 0, _FIRST_LINE_BYTES) for file in (own.new, change.new)]
            return bool(starts[0]) and starts[0].partition(b"\n")[0] == starts[1].partition(b"\n")[0]
        return True


@contextlib.contextmanager
def _unless_lost() -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        if error.code not in ("lost", "moved"):
            raise


def _describe(found: Named | None, change: _Change, writer: int, verb: str) -> str:
    if found:
        what = f"{verb} {shown(change.path)} as it was before job {writer} {'changed' if change.new else 'removed'} it"
    else:
        what = f"looked for {shown(change.path)} and did not find it, though job {writer} had made it by then"
    if change.is_append and not found:
        return f"{what}. Each job works on a copy of the directory. {_ADVICE}, or make the file before you submit"
    return f"{what}. Each job works on a copy of the directory. {_ADVICE}"
